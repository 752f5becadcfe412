#include "runtime/signal/async_io.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "runtime/signal/signals.hpp"

namespace slowlight::runtime {

// Lives from the first such setting until its file closes.
struct FileOwner : Waiter, ListNode<> {
  explicit FileOwner(File& file) : Waiter(on_events), file(file) {
    file.waiters.add(*this);
    this_host().file_owners.push_back(*this);
  }

  static void on_events(Waiter& waiter, uint32_t events) {
    auto& self = static_cast<FileOwner&>(waiter);
    if (events & kFileClosed) return arena().destroy(&self);
    if (!(self.file.flags & O_ASYNC) || self.file.kind == FileKind::kPipe ||
        self.file.kind == FileKind::kUnixSocket || self.file.kind == FileKind::kLinuxSocket)
      return;
    if (events == POLLOUT && !self.file.take_news_of_room()) return;
    self.send(events & POLLIN    ? POLL_IN
              : events & POLLOUT ? POLL_OUT
              : events & POLLERR ? POLL_ERR
                                 : POLL_HUP);
  }

  void send(int code) const {
    for_each_receiver([&](auto& receiver) { send_to(receiver, code); });
  }

  void for_each_receiver(const auto& visit) const {
    if (owner.type == F_OWNER_TID) {
      if (Thread* thread = find_thread(owner.pid)) visit(*thread);
      return;
    }
    for (Process& process : this_host().processes) {
      if (owner.pid == (owner.type == F_OWNER_PID ? process.pid : process.group)) visit(process);
    }
  }

  // A plain SIGIO also stands in for a chosen signal whose queue is full.
  template <class Receiver>
  void send_to(Receiver& receiver, int code) const {
    siginfo_t info = make_signal(signal, code);
    info.si_band = code == POLL_IN    ? POLLIN | POLLRDNORM
                   : code == POLL_OUT ? POLLOUT | POLLWRNORM | POLLWRBAND
                   : code == POLL_ERR ? POLLERR
                   : code == POLL_PRI ? POLLPRI | POLLRDBAND
                                      : POLLHUP | POLLERR;
    info.si_fd = fd;
    if (signal == 0 || !send_signal(receiver, info)) send_signal(receiver, make_signal(SIGIO, SI_KERNEL));
  }

  File& file;
  f_owner_ex owner{F_OWNER_PID, 0};
  int signal = 0;  // 0 for a plain SIGIO
  int fd = -1;
};

namespace {

FileOwner& owner_of(File& file) {
  for (FileOwner& known : this_host().file_owners) {
    if (&known.file == &file) return known;
  }
  return *arena().create<FileOwner>(file);
}

bool exists(const f_owner_ex& owner) {
  for (const Process& process : this_host().processes) {
    if (process.group == owner.pid) return true;
  }
  return find_process(owner.pid) || find_thread(owner.pid);
}

long set_owner(File& file, const f_owner_ex& owner) {
  if (owner.type != F_OWNER_TID && owner.type != F_OWNER_PID && owner.type != F_OWNER_PGRP) return -EINVAL;
  if (owner.pid != 0 && !exists(owner)) return -ESRCH;
  owner_of(file).owner = owner;
  return 0;
}

// As F_SETOWN and F_GETOWN have it: a group is negative.
long set_owner(File& file, int number) {
  if (number == INT32_MIN) return -EINVAL;
  return set_owner(file, {number < 0 ? F_OWNER_PGRP : F_OWNER_PID, number < 0 ? -number : number});
}

int owner_number(File& file) {
  const f_owner_ex& owner = owner_of(file).owner;
  return owner.type == F_OWNER_PGRP ? -owner.pid : owner.pid;
}

}  // namespace

bool set_async(File& file, int fd, bool on) {
  if (!file.is_stream() && file.kind != FileKind::kNotifier) return !on;
  file.flags = (file.flags & ~O_ASYNC) | (on ? O_ASYNC : 0);
  if (on) owner_of(file).fd = fd;
  return true;
}

void signal_owner(File& file, int code) {
  if (file.flags & O_ASYNC) owner_of(file).send(code);
}

void signal_urgent_data(File& file) {
  const FileOwner& owner = owner_of(file);
  owner.for_each_receiver([](auto& receiver) { send_signal(receiver, make_signal(SIGURG, SI_KERNEL)); });
  if (owner.signal != 0) signal_owner(file, POLL_PRI);
}

std::optional<long> control_socket_owner(File& file, uint32_t request, uintptr_t argument) {
  if (!file.is_socket()) return std::nullopt;
  const GuestPtr<void> pointer(argument);
  if (request == FIOGETOWN || request == SIOCGPGRP)
    return write_guest(pointer, owner_number(file)) ? 0 : -EFAULT;
  if (request != FIOSETOWN && request != SIOCSPGRP) return std::nullopt;
  int number = 0;
  return read_guest(number, pointer) ? set_owner(file, number) : -EFAULT;
}

std::optional<long> control_owner(File& file, int command, uintptr_t argument) {
  const auto number = static_cast<int>(argument);
  const GuestPtr<void> pointer(argument);
  switch (command) {
    case F_SETOWN:
      return set_owner(file, number);
    case F_GETOWN:
      return owner_number(file);
    case F_SETOWN_EX: {
      f_owner_ex owner{};
      return read_guest(owner, pointer) ? set_owner(file, owner) : -EFAULT;
    }
    case F_GETOWN_EX:
      return write_guest(pointer, owner_of(file).owner) ? 0 : -EFAULT;
    case F_SETSIG:
      if (number != 0 && !is_signal(number)) return -EINVAL;
      owner_of(file).signal = number;
      return 0;
    case F_GETSIG:
      return owner_of(file).signal;
    default:
      return std::nullopt;
  }
}

}  // namespace slowlight::runtime
