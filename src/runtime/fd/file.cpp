#include "runtime/fd/file.hpp"

#include "runtime/fs/process_files.hpp"
#include "runtime/kernel.hpp"
#include "runtime/player_marks.hpp"

namespace slowlight::runtime {

void* File::operator new(size_t size) { return arena().allocate(size); }

void File::operator delete(void* memory, size_t size) { arena().free(memory, size); }

long File::control(int command, uintptr_t) {
  if (command == F_GETPIPE_SZ || command == F_SETPIPE_SZ) return -EBADF;
  note_unsupported("fcntl", command);
  return -EINVAL;
}

void File::stat(struct stat& status) {
  if (inode_ == 0) inode_ = ++current.host->files->last_inode;
  status.st_dev = kAnonymousDevice;
  status.st_ino = inode_;
  status.st_mode = is_socket() ? S_IFSOCK | permissions : 0600;
  status.st_nlink = 1;
  status.st_blksize = kPageBytes;
  status.st_atim = status.st_mtim = status.st_ctim = realtime_at(kTimeZero);
}

uint32_t File::ready() {
  const uint32_t events = poll();
  if (kind == FileKind::kOther || kind == FileKind::kEvents || kind == FileKind::kTimer ||
      kind == FileKind::kSignals)
    return events;  // as in Linux
  return events | (events & POLLIN ? POLLRDNORM : 0) | (events & POLLOUT ? POLLWRNORM : 0);
}

long File::await(uint32_t events, VirtualTime deadline, bool is_partly_done) {
  return await_on(waiters, interest_in(events), deadline, is_partly_done);
}

long File::await_on(WaitQueue& queue, uint32_t interest, VirtualTime deadline, bool is_partly_done) {
  switch (wait_for_file(queue, deadline, interest, is_partly_done)) {
    case Wake::kReady:
      return 0;
    case Wake::kTimeout:
      return -EAGAIN;
    case Wake::kStop:
      return kNeverRestart;
    case Wake::kSignal:
      break;
  }
  return deadline >= kNever ? kRestartable : -EINTR;
}

[[gnu::noinline]] void File::close() {
  if (noted_port != 0) mark_port(*this, 0);
  notify(kFileClosed);
  delete this;
}

}  // namespace slowlight::runtime
