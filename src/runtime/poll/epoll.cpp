// epoll. As in Linux, a file's notification only makes its item a candidate, and a wait asks each candidate
// what holds now. So a wait costs what is ready, not what is watched, and the order of events is Linux's.
#include <sys/epoll.h>

#include "freestanding/vector.hpp"
#include "runtime/fd/descriptors.hpp"
#include "runtime/fd/timeout.hpp"
#include "runtime/fs/file_system.hpp"
#include "runtime/sched/polling.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kModes = EPOLLET | EPOLLONESHOT | EPOLLWAKEUP | EPOLLEXCLUSIVE;
constexpr uint32_t kWithExclusive =
    EPOLLIN | EPOLLOUT | EPOLLERR | EPOLLHUP | EPOLLWAKEUP | EPOLLET | EPOLLEXCLUSIVE;
constexpr int kNestingMax = 4;

class Epoll;

struct Item : Waiter, ListNode<Epoll>, ListNode<Rivals> {
  Item(Epoll& epoll, File& file, int fd, Item* next);

  uint32_t ready() const { return file.ready() & event.events & ~kModes; }

  Epoll& epoll;
  File& file;
  epoll_event event{};
  int fd;
  Item* next;  // with the same number: a closed descriptor's item lasts while its file is open elsewhere
};

// A thread in epoll_wait.
struct Sleeper : ListNode<> {
  const Thread& thread = this_thread();
};

void join_rivals(Item& item);

class Epoll final : public File {
 public:
  Epoll() : File(FileKind::kEpoll, O_RDWR) {}

  ~Epoll() override {
    for (Item*& item : by_fd_) {
      while (item != nullptr) remove(*item);
    }
  }

  uint32_t poll() override {
    for (Item& item : candidates_) {
      if (item.ready() != 0) return POLLIN;
    }
    return 0;
  }

  long change(int operation, File& file, int fd, const epoll_event& event) {
    if (static_cast<size_t>(fd) >= by_fd_.size()) by_fd_.resize(fd + 1);
    Item* item = by_fd_[fd];
    while (item != nullptr && &item->file != &file) item = item->next;
    if (operation == EPOLL_CTL_ADD) {
      if (item != nullptr) return -EEXIST;
      if (leads_here(file, 0)) return -ELOOP;
      item = by_fd_[fd] = arena().create<Item>(*this, file, fd, by_fd_[fd]);
      file.waiters.add(*item);
      if (event.events & EPOLLEXCLUSIVE) join_rivals(*item);
    }
    if (item == nullptr) return -ENOENT;
    if (operation == EPOLL_CTL_DEL) {
      remove(*item);
      return 0;
    }
    if (item->event.events & EPOLLEXCLUSIVE) return -EINVAL;
    item->event = {event.events | EPOLLERR | EPOLLHUP, event.data};
    item->interest = (event.events & EPOLLEXCLUSIVE ? 0 : interest_in(event.events)) | kFileClosed;
    if (item->ready() != 0) propose(*item);
    return 0;
  }

  // Returns how many events it wrote, or -EFAULT.
  long collect(GuestPtr<epoll_event> guest, int capacity) {
    long count = 0;
    const Item* last = candidates_.back();
    for (bool more = last != nullptr; more && count < capacity;) {
      Item& item = *candidates_.front();
      more = &item != last;
      const uint32_t events = item.ready();
      if (events != 0 && !write_guest(guest + count, epoll_event{events, item.event.data})) {
        return count != 0 ? count : -EFAULT;
      }
      candidates_.pop_front();
      if (events == 0) continue;
      ++count;
      if (item.event.events & EPOLLONESHOT) {
        item.event.events &= kModes;
        item.interest = kFileClosed;
      } else if (!(item.event.events & EPOLLET)) {
        candidates_.push_back(item);
      }
    }
    return count;
  }

  Wake sleep(VirtualTime deadline) {
    Sleeper sleeper;
    sleepers_.push_back(sleeper);
    return wait_unless_stopped(waiters, deadline, POLLIN);
  }

  bool has_candidates() const { return !candidates_.empty(); }

  bool has_sleeper() const {
    for (const Sleeper& sleeper : sleepers_) {
      if (sleeper.thread.blocked && sleeper.thread.process->state == Process::State::kRunning) return true;
    }
    return false;
  }

  void propose(Item& item) {
    if (!Candidates::is_linked(item)) candidates_.push_back(item);
    notify(POLLIN);
  }

  void remove(Item& item) {
    Item** link = &by_fd_[item.fd];
    while (*link != &item) link = &(*link)->next;
    *link = item.next;
    arena().destroy(&item);
  }

 private:
  using Candidates = List<Item, Epoll>;

  // Whether watching `file` would close a loop, or nest too deeply.
  bool leads_here(File& file, int depth) const {
    if (file.kind != FileKind::kEpoll) return false;
    if (&file == this || depth >= kNestingMax) return true;
    for (const Item* item : static_cast<Epoll&>(file).by_fd_) {
      for (; item != nullptr; item = item->next) {
        if (leads_here(item->file, depth + 1)) return true;
      }
    }
    return false;
  }

  Candidates candidates_;
  List<Sleeper> sleepers_;
  Vector<Item*> by_fd_{arena()};
};

void on_file_events(Waiter& waiter, uint32_t events) {
  auto& item = static_cast<Item&>(waiter);
  if (events == kFileClosed) {
    item.epoll.remove(item);
  } else {
    item.epoll.propose(item);
  }
}

Item::Item(Epoll& epoll, File& file, int fd, Item* next)
    : Waiter(on_file_events), epoll(epoll), file(file), fd(fd), next(next) {}

}  // namespace

// A file's items with EPOLLEXCLUSIVE. They hear of an event in turn, up to the first that wakes a thread.
struct Rivals : Waiter, ListNode<> {
  explicit Rivals(File& file) : Waiter(on_events), file(file) {
    file.waiters.add(*this);
    file_system().rivals.push_back(*this);
  }

  static void on_events(Waiter& waiter, uint32_t events) {
    auto& self = static_cast<Rivals&>(waiter);
    if (events == kFileClosed) return arena().destroy(&self);
    for (Item& item : self.items) {
      if (!(interest_in(item.event.events) & events)) continue;
      const bool wakes = item.epoll.has_sleeper();
      item.epoll.propose(item);
      if (wakes && !(events & (POLLHUP | POLLRDHUP))) return;
    }
  }

  File& file;
  List<Item, Rivals> items;
};

namespace {

void join_rivals(Item& item) {
  for (Rivals& rivals : file_system().rivals) {
    if (&rivals.file == &item.file) return rivals.items.push_back(item);
  }
  arena().create<Rivals>(item.file)->items.push_back(item);
}

long sys_epoll_create1(int flags) {
  if ((flags & ~EPOLL_CLOEXEC) != 0) return -EINVAL;
  return descriptors().install(new Epoll, flags != 0);
}

long sys_epoll_create(int size) { return size > 0 ? sys_epoll_create1(0) : -EINVAL; }

long sys_epoll_ctl(int epoll_fd, int operation, int fd, GuestPtr<const epoll_event> guest_event) {
  epoll_event event{};
  if (operation != EPOLL_CTL_DEL && !read_guest(event, guest_event)) return -EFAULT;
  File* epoll = descriptors().find(epoll_fd);
  File* file = descriptors().find(fd);
  if (epoll == nullptr || file == nullptr || (file->flags & O_PATH)) return -EBADF;
  if (file->kind == FileKind::kNode) return -EPERM;
  if (epoll->kind != FileKind::kEpoll || epoll == file) return -EINVAL;
  if (operation < EPOLL_CTL_ADD || operation > EPOLL_CTL_MOD) return -EINVAL;
  if ((event.events & EPOLLEXCLUSIVE) &&
      (operation == EPOLL_CTL_MOD || file->kind == FileKind::kEpoll || (event.events & ~kWithExclusive))) {
    return -EINVAL;
  }
  return static_cast<Epoll*>(epoll)->change(operation, *file, fd, event);
}

[[gnu::hot, gnu::flatten, gnu::noinline]] long wait_until(int fd, GuestPtr<epoll_event> events, int capacity,
                                                          VirtualTime deadline) {
  const FileRef file = file_at(fd);
  if (!file) return -EBADF;
  if (capacity <= 0 || file->kind != FileKind::kEpoll) return -EINVAL;
  for (bool interrupted = false;;) {
    const long count = static_cast<Epoll&>(*file).collect(events, capacity);
    if (count != 0 || now() >= deadline) return count;
    if (interrupted) return -EINTR;
    Footprint& footprint = current.host->port->footprint;
    footprint.set(Footprint::kEpoll, file.get(), sizeof(Epoll));
    footprint.set(Footprint::kEvents, events.address());
    const Wake woken = static_cast<Epoll&>(*file).sleep(deadline);
    if (woken == Wake::kStop) return kNeverRestart;
    interrupted = woken == Wake::kSignal;
  }
}

bool is_idle(int fd) {
  const File* file = descriptors().find(fd);
  return file != nullptr && file->kind == FileKind::kEpoll &&
         !static_cast<const Epoll*>(file)->has_candidates();
}

long sys_epoll_wait(int fd, GuestPtr<epoll_event> events, int capacity, int timeout_ms) {
  if (timeout_ms == 0 && is_idle(fd) && capacity > 0) return note_repeatable(0, 4);
  return wait_until(fd, events, capacity, deadline_in_ms(timeout_ms));
}

long sys_epoll_pwait(int fd, GuestPtr<epoll_event> events, int capacity, int timeout_ms,
                     GuestPtr<const void> mask, size_t bytes) {
  if (!mask && timeout_ms == 0 && is_idle(fd) && capacity > 0) return note_repeatable(0, 5);
  if (const long error = use_signal_mask_during_call(mask, bytes)) return error;
  return wait_until(fd, events, capacity, deadline_in_ms(timeout_ms));
}

long sys_epoll_pwait2(int fd, GuestPtr<epoll_event> events, int capacity, GuestPtr<const timespec> timeout,
                      GuestPtr<const void> mask, size_t bytes) {
  VirtualTime deadline;
  if (const long error = read_deadline(timeout, deadline)) return error;
  if (const long error = use_signal_mask_during_call(mask, bytes)) return error;
  return wait_until(fd, events, capacity, deadline);
}

}  // namespace

SYSCALL(epoll_create, sys_epoll_create);
SYSCALL(epoll_create1, sys_epoll_create1);
SYSCALL(epoll_ctl, sys_epoll_ctl);
POLLING_SYSCALL(epoll_wait, sys_epoll_wait);
POLLING_SYSCALL(epoll_pwait, sys_epoll_pwait);
POLLING_SYSCALL(epoll_pwait2, sys_epoll_pwait2);

}  // namespace slowlight::runtime
