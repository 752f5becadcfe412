// close, dup, fcntl and ioctl.
#include <linux/close_range.h>
#include <sys/ioctl.h>

#include "runtime/fd/descriptors.hpp"
#include "runtime/sched/host.hpp"
#include "runtime/signal/async_io.hpp"

namespace slowlight::runtime {
namespace {

long sys_close(int fd) { return descriptors().close_and_linger(fd); }

long sys_close_range(uint32_t first, uint32_t last, uint32_t flags) {
  if (first > last || (flags & ~(CLOSE_RANGE_CLOEXEC | CLOSE_RANGE_UNSHARE)) != 0) return -EINVAL;
  if ((flags & CLOSE_RANGE_UNSHARE) && this_process().threads.count() > 1) {
    note_unsupported("close_range CLOSE_RANGE_UNSHARE among threads");
    return -EINVAL;
  }
  Descriptors& table = descriptors();
  for (uint32_t fd = first; fd <= last && fd < table.capacity(); ++fd) {
    if (table.find(fd) == nullptr) continue;
    if (flags & CLOSE_RANGE_CLOEXEC) {
      table.set_close_on_exec(fd, true);
    } else {
      table.close_and_linger(fd);
    }
  }
  return 0;
}

long sys_dup(int fd) {
  File* file = descriptors().find(fd);
  return file != nullptr ? descriptors().install(file, false) : -EBADF;
}

long sys_dup3(int fd, int new_fd, int flags) {
  if (fd == new_fd || (flags & ~O_CLOEXEC) != 0) return -EINVAL;
  File* file = descriptors().find(fd);
  if (file == nullptr || static_cast<uint32_t>(new_fd) >= descriptors().limit) return -EBADF;
  const FileRef replaced = file_at(new_fd);
  const long result = descriptors().install_at(file, flags != 0, new_fd);
  replaced.linger_if_last();
  return result;
}

long sys_dup2(int fd, int new_fd) {
  if (fd != new_fd) return sys_dup3(fd, new_fd, 0);
  return descriptors().find(fd) != nullptr ? fd : -EBADF;
}

long set_flags(File& file, int fd, int flags) {
  constexpr int kSettable = O_APPEND | O_NONBLOCK | O_NOATIME | O_DIRECT;
  if ((flags & O_DIRECT) && file.kind != FileKind::kNode) {
    if (file.kind == FileKind::kPipe) note_unsupported("O_DIRECT on a pipe");
    return -EINVAL;
  }
  set_async(file, fd, flags & O_ASYNC);
  file.flags = (file.flags & ~kSettable) | (flags & kSettable);
  return 0;
}

long sys_fcntl(int fd, int command, uintptr_t argument) {
  const FileRef file = file_at(fd);
  if (!file) return -EBADF;
  Descriptors& table = descriptors();
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      if (static_cast<uint32_t>(argument) >= table.limit) return -EINVAL;
      return table.install(file.get(), command == F_DUPFD_CLOEXEC, argument);
    case F_GETFD:
      return table.closes_on_exec(fd) ? FD_CLOEXEC : 0;
    case F_SETFD:
      table.set_close_on_exec(fd, (argument & FD_CLOEXEC) != 0);
      return 0;
    case F_GETFL:
      return file->flags;
    case F_SETFL:
      return file->flags & O_PATH ? -EBADF : set_flags(*file, fd, static_cast<int>(argument));
    default:
      if (file->flags & O_PATH) return -EBADF;
      if (const std::optional<long> result = control_owner(*file, command, argument)) return *result;
      return file->control(command, argument);
  }
}

// No file is a terminal, and programs ask in order to find that out. Sockets list their own omissions.
long ask_file(File& file, uint32_t request, uintptr_t argument) {
  const long result = file.ioctl(request, argument);
  if (file.kind == FileKind::kVerbs) return result;  // libibverbs asks, and does without
  if (result == -ENOTTY && _IOC_TYPE(request) != 'T' && !file.is_socket()) note_unsupported("ioctl", request);
  return result;
}

long sys_ioctl(int fd, uint32_t request, uintptr_t argument) {
  const FileRef file = file_at(fd);
  if (!file || (file->flags & O_PATH)) return -EBADF;
  if (request == FIOCLEX || request == FIONCLEX) {
    descriptors().set_close_on_exec(fd, request == FIOCLEX);
    return 0;
  }
  if (const std::optional<long> result = control_socket_owner(*file, request, argument)) return *result;
  if (request != FIONBIO && request != FIOASYNC) return ask_file(*file, request, argument);
  int on = 0;
  if (!read_guest(on, GuestPtr<void>(argument))) return -EFAULT;
  if (request == FIOASYNC) return set_async(*file, fd, on != 0) ? 0 : -ENOTTY;
  file->flags = (file->flags & ~O_NONBLOCK) | (on != 0 ? O_NONBLOCK : 0);
  return 0;
}

}  // namespace

SYSCALL(close, sys_close);
SYSCALL(close_range, sys_close_range);
SYSCALL(dup, sys_dup);
SYSCALL(dup2, sys_dup2);
SYSCALL(dup3, sys_dup3);
SYSCALL(fcntl, sys_fcntl);
SYSCALL(ioctl, sys_ioctl);

}  // namespace slowlight::runtime
