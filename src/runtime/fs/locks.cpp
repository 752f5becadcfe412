#include "runtime/fs/locks.hpp"

#include <sys/file.h>
#include <unistd.h>

#include "runtime/fd/descriptors.hpp"
#include "runtime/fs/file_system.hpp"
#include "runtime/fs/node_file.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint64_t kToTheEnd = UINT64_MAX;

bool overlap(const Lock& a, const Lock& b) {
  return a.node == b.node && a.by_flock == b.by_flock && a.start < b.end && b.start < a.end;
}

// Whether two locks of one owner are to be one.
bool join(const Lock& a, const Lock& b) {
  return a.node == b.node && a.by_flock == b.by_flock && a.type == b.type && a.start <= b.end &&
         b.start <= a.end;
}

// Returns 0 or an error.
long read_range(const NodeFile& file, const struct flock& request, Lock& lock) {
  if (request.l_whence < SEEK_SET || request.l_whence > SEEK_END) return -EINVAL;
  const int64_t base = request.l_whence == SEEK_CUR   ? file.position
                       : request.l_whence == SEEK_END ? file.node.size
                                                      : 0;
  int64_t from = 0;
  int64_t to = 0;
  if (__builtin_add_overflow(base, request.l_start, &from) ||
      __builtin_add_overflow(from, request.l_len, &to)) {
    return -EOVERFLOW;
  }
  if (from < 0 || to < 0) return -EINVAL;
  lock.start = std::min(from, to);
  lock.end = from == to ? kToTheEnd : std::max(from, to);
  return 0;
}

long sys_flock(int fd, int operation) {
  const FileRef file = file_at(fd);
  if (!file || (file->flags & O_PATH)) return -EBADF;
  const int action = operation & ~LOCK_NB;
  const Node* node = node_of(file.get());
  if (node == nullptr) note_unsupported("flock on a pipe or socket");
  if (node == nullptr || (action != LOCK_SH && action != LOCK_EX && action != LOCK_UN)) return -EINVAL;
  Lock lock{node, LockOwner::of(static_cast<NodeFile&>(*file)), 0, kToTheEnd, F_UNLCK, true};
  file_system().locks.set(lock, false);  // as in Linux, a conversion lets go first
  if (action == LOCK_UN) return 0;
  lock.type = action == LOCK_SH ? F_RDLCK : F_WRLCK;
  return file_system().locks.set(lock, !(operation & LOCK_NB));
}

}  // namespace

const Lock* Locks::obstacle(const Lock& wanted) const {
  if (wanted.type == F_UNLCK) return nullptr;
  for (const Lock& held : locks_) {
    const bool exclusive = held.type == F_WRLCK || wanted.type == F_WRLCK;
    if (exclusive && held.owner != wanted.owner && overlap(held, wanted)) return &held;
  }
  return nullptr;
}

// As in Linux, only processes' locks are followed, and only so far.
bool Locks::would_deadlock(const Lock& wanted) const {
  constexpr int kStepsMax = 10;
  const Lock* held = obstacle(wanted);
  for (int step = 0; step < kStepsMax && held != nullptr && held->owner.file == nullptr; ++step) {
    if (held->owner == wanted.owner) return true;
    const LockOwner holder = std::exchange(held, nullptr)->owner;
    for (const Request& request : waiting_) {
      if (request.lock.owner == holder) held = obstacle(request.lock);
    }
  }
  return false;
}

// As in Linux, an owner's locks on a file lie together, the lowest first. F_GETLK shows that order.
void Locks::add(const Lock& lock) {
  size_t place = locks_.size();
  for (size_t i = 0; i < locks_.size(); ++i) {
    const Lock& held = locks_[i];
    if (held.owner != lock.owner || held.node != lock.node || held.by_flock != lock.by_flock) continue;
    place = held.start < lock.start ? i + 1 : i;
    if (place == i) break;
  }
  locks_.insert(place, lock);
}

long Locks::set(const Lock& wanted, bool may_wait) {
  while (obstacle(wanted) != nullptr) {
    if (!may_wait) return -EAGAIN;
    if (would_deadlock(wanted)) return -EDEADLK;
    Request request(wanted);
    waiting_.push_back(request);
    if (wait(released_) == Wake::kSignal) return kRestartable;
  }
  for (size_t i = locks_.size(); i-- > 0;) {
    const Lock held = locks_[i];
    if (held.owner != wanted.owner || !overlap(held, wanted)) continue;
    locks_.erase(i);
    Lock before = held;
    Lock after = held;
    before.end = wanted.start;
    after.start = wanted.end;
    if (before.start < before.end) add(before);
    if (after.start < after.end) add(after);
    released_.notify();
  }
  if (wanted.type == F_UNLCK) return 0;
  Lock whole = wanted;
  for (size_t i = locks_.size(); i-- > 0;) {
    if (locks_[i].owner != wanted.owner || !join(locks_[i], wanted)) continue;
    whole.start = std::min(whole.start, locks_[i].start);
    whole.end = std::max(whole.end, locks_[i].end);
    locks_.erase(i);
  }
  add(whole);
  return 0;
}

void Locks::release_all(const Node& node, LockOwner owner) {
  for (const bool by_flock : {false, true}) set({&node, owner, 0, kToTheEnd, F_UNLCK, by_flock}, false);
}

bool is_lock_command(int command) {
  return (command >= F_GETLK && command <= F_SETLKW) || (command >= F_OFD_GETLK && command <= F_OFD_SETLKW);
}

long lock_command(NodeFile& file, int command, GuestPtr<struct flock> guest) {
  struct flock request;
  if (!read_guest(request, guest)) return -EFAULT;
  const LockOwner owner = command >= F_OFD_GETLK ? LockOwner::of(file) : LockOwner::of_process();
  Lock lock{.node = &file.node, .owner = owner, .type = request.l_type};
  if (lock.type != F_RDLCK && lock.type != F_WRLCK && lock.type != F_UNLCK) return -EINVAL;
  if (const long error = read_range(file, request, lock)) return error;
  Locks& locks = file_system().locks;
  if (command != F_GETLK && command != F_OFD_GETLK) {
    if ((lock.type == F_RDLCK && !file.readable()) || (lock.type == F_WRLCK && !file.writable()))
      return -EBADF;
    return locks.set(lock, command == F_SETLKW || command == F_OFD_SETLKW);
  }
  request.l_type = F_UNLCK;
  if (const Lock* held = locks.obstacle(lock)) {
    request.l_type = held->type;
    request.l_whence = SEEK_SET;
    request.l_start = held->start;
    request.l_len = held->end == kToTheEnd ? 0 : held->end - held->start;
    request.l_pid = held->owner.pid;
  }
  return write_guest(guest, request) ? 0 : -EFAULT;
}

SYSCALL(flock, sys_flock);

}  // namespace slowlight::runtime
