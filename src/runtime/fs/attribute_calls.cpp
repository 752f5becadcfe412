// Calls that change a file's size, mode, owner or times, and those that only concern a real disk.
#include <linux/falloc.h>
#include <sys/time.h>

#include "runtime/fd/descriptors.hpp"
#include "runtime/fs/mapped_files.hpp"
#include "runtime/fs/node_file.hpp"
#include "runtime/fs/walk.hpp"
#include "runtime/fs/watches.hpp"

namespace slowlight::runtime {
namespace {

// Runs change(node) on a node that guests may change. Pipes and the like have no attributes to keep.
long change_node(int fd, GuestString path, int flags, const auto& change) {
  if ((flags & ~(AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH)) != 0) return -EINVAL;
  Place place;
  if (const long error = find_existing(fd, path, flags, place)) return error;
  if (place.node == nullptr) {
    note_unsupported("attributes of a pipe or socket (are not kept)");
    return 0;
  }
  return place.node->zone == Zone::kReadOnly ? -EROFS : change(*place.node);
}

long change_attribute(int fd, GuestString path, int flags, const auto& change) {
  return change_node(fd, path, flags, [&](Node& node) {
    change(node);
    node.has_own_attributes |= node.type != NodeType::kFolder;
    announce(node, IN_ATTRIB);
    return 0L;
  });
}

long resize(Node& node, int64_t size) {
  if (node.type != NodeType::kFile || size < 0) return node.type == NodeType::kFolder ? -EISDIR : -EINVAL;
  return is_reserved(node.parent, node.name) ? -EACCES : resize_file(node, size);
}

long sys_truncate(GuestString path, int64_t size) {
  return change_node(AT_FDCWD, path, 0,
                     [&](Node& node) { return node.runners != 0 ? -ETXTBSY : resize(node, size); });
}

long sys_ftruncate(int fd, int64_t size) {
  File* file = descriptors().find(fd);
  if (file == nullptr) return -EBADF;
  return node_of(file) != nullptr && file->writable() ? resize(*node_of(file), size) : -EINVAL;
}

long sys_fallocate(int fd, int mode, int64_t offset, int64_t bytes) {
  File* file = descriptors().find(fd);
  if (file == nullptr || !file->writable()) return -EBADF;
  if (offset < 0 || bytes <= 0) return -EINVAL;
  Node* node = node_of(file);
  if (node == nullptr || node->type != NodeType::kFile) return -ENODEV;
  if ((mode & ~FALLOC_FL_KEEP_SIZE) != 0) {
    note_unsupported("fallocate mode", mode);
    return -EOPNOTSUPP;
  }
  const uint64_t end = static_cast<uint64_t>(offset) + bytes;
  if (const long error = make_writable(*node, node->size)) return error;
  if (!node->data->claim_all(offset, end)) return -ENOSPC;
  return mode == 0 && end > node->size ? resize_file(*node, end) : 0;
}

long change_mode(int fd, GuestString path, uint32_t mode, int flags) {
  return change_attribute(fd, path, flags, [&](Node& node) {
    if (std::exchange(node.permissions, mode & ALLPERMS) != (mode & ALLPERMS)) node.record_modes(true);
  });
}

long sys_chmod(GuestString path, uint32_t mode) { return change_mode(AT_FDCWD, path, mode, 0); }
long sys_fchmod(int fd, uint32_t mode) {
  File* file = descriptors().find(fd);
  if (file == nullptr || (file->flags & O_PATH)) return -EBADF;
  if (!file->is_socket()) return change_mode(fd, nullptr, mode, AT_EMPTY_PATH);
  file->permissions = mode & ALLPERMS;
  return 0;
}
long sys_fchmodat(int fd, GuestString path, uint32_t mode) { return change_mode(fd, path, mode, 0); }

long sys_fchownat(int fd, GuestString path, uint32_t user, uint32_t group, int flags) {
  return change_attribute(fd, path, flags, [&](Node& node) {
    if (user != ~0U) node.user = user;
    if (group != ~0U) node.group = group;
  });
}

long sys_chown(GuestString path, uint32_t user, uint32_t group) {
  return sys_fchownat(AT_FDCWD, path, user, group, 0);
}
long sys_fchown(int fd, uint32_t user, uint32_t group) {
  return sys_fchownat(fd, nullptr, user, group, AT_EMPTY_PATH);
}
long sys_lchown(GuestString path, uint32_t user, uint32_t group) {
  return sys_fchownat(AT_FDCWD, path, user, group, AT_SYMLINK_NOFOLLOW);
}

// The times of the last access and of the last modification.
long sys_utimensat(int fd, GuestString path, GuestPtr<const timespec> guest_times, int flags) {
  timespec times[] = {{0, UTIME_NOW}, {0, UTIME_NOW}};
  if (guest_times != nullptr && !read_guest(times, guest_times)) return -EFAULT;
  for (timespec& time : times) {
    if (time.tv_nsec == UTIME_NOW) time = realtime_at(now());
    if (time.tv_nsec != UTIME_OMIT && !is_valid({0, time.tv_nsec})) return -EINVAL;
  }
  return change_attribute(fd, path, flags | (path == nullptr ? AT_EMPTY_PATH : 0), [&](Node& node) {
    flush_stores(node);
    node.accessed = times[0].tv_nsec != UTIME_OMIT ? times[0] : node.accessed.value_or(node.modified);
    if (times[1].tv_nsec != UTIME_OMIT) node.modified = times[1];
  });
}

// Nothing is cached, and what an epoch commits is durable: so syncing and advice have nothing to do.
long check_is_file(int fd, long error_if_not) {
  File* file = descriptors().find(fd);
  return file == nullptr ? -EBADF : node_of(file) != nullptr ? 0 : error_if_not;
}

long sys_fsync(int fd) { return check_is_file(fd, -EINVAL); }
long sys_fadvise(int fd, int64_t /*offset*/, int64_t bytes, uint32_t advice) {
  if (const long error = check_is_file(fd, -ESPIPE)) return error;
  return bytes < 0 || advice > POSIX_FADV_NOREUSE ? -EINVAL : 0;
}
long sys_sync_file_range(int fd, int64_t offset, int64_t bytes, uint32_t flags) {
  constexpr uint32_t kFlags =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  return offset < 0 || bytes < 0 || (flags & ~kFlags) ? -EINVAL : check_is_file(fd, -ESPIPE);
}
long sys_sync() { return 0; }

}  // namespace

SYSCALL(truncate, sys_truncate);
SYSCALL(ftruncate, sys_ftruncate);
SYSCALL(fallocate, sys_fallocate);
SYSCALL(chmod, sys_chmod);
SYSCALL(fchmod, sys_fchmod);
SYSCALL(fchmodat, sys_fchmodat);
SYSCALL(chown, sys_chown);
SYSCALL(fchown, sys_fchown);
SYSCALL(lchown, sys_lchown);
SYSCALL(fchownat, sys_fchownat);
SYSCALL(utimensat, sys_utimensat);
SYSCALL(fsync, sys_fsync);
SYSCALL(fdatasync, sys_fsync);
SYSCALL(syncfs, sys_fsync);
SYSCALL(readahead, sys_fsync);
SYSCALL(sync_file_range, sys_sync_file_range);
SYSCALL(fadvise64, sys_fadvise);
SYSCALL(sync, sys_sync);

}  // namespace slowlight::runtime
