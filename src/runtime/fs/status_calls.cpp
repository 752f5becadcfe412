// Calls that ask about a file: stat, statx, statfs, access, readlink and extended attributes.
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <climits>

#include "runtime/bpf.hpp"
#include "runtime/fs/builtin.hpp"
#include "runtime/fs/proc_folders.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/fs/surroundings.hpp"
#include "runtime/fs/told_path.hpp"
#include "runtime/fs/walk.hpp"

namespace slowlight::runtime {
namespace {

long status_of(int fd, GuestString path, int flags, struct stat& status) {
  if ((flags & ~(AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH | AT_NO_AUTOMOUNT | AT_STATX_SYNC_TYPE)) != 0)
    return -EINVAL;
  Place place;
  if (const long error = find_existing(fd, path, flags, place)) return error;
  status = {};
  place.node != nullptr ? place.node->stat(status) : place.file->stat(status);
  return 0;
}

long sys_newfstatat(int fd, GuestString path, GuestPtr<struct stat> guest, int flags) {
  struct stat status;
  if (const long error = status_of(fd, path, flags, status)) return error;
  return write_guest(guest, status) ? 0 : -EFAULT;
}

long sys_stat(GuestString path, GuestPtr<struct stat> guest) {
  return sys_newfstatat(AT_FDCWD, path, guest, 0);
}
long sys_lstat(GuestString path, GuestPtr<struct stat> guest) {
  return sys_newfstatat(AT_FDCWD, path, guest, AT_SYMLINK_NOFOLLOW);
}
long sys_fstat(int fd, GuestPtr<struct stat> guest) {
  return fd < 0 ? -EBADF : sys_newfstatat(fd, nullptr, guest, AT_EMPTY_PATH);
}

long sys_statx(int fd, GuestString path, int flags, uint32_t /*mask*/, GuestPtr<struct statx> guest) {
  struct stat status;
  if (const long error = status_of(fd, path, flags, status)) return error;
  struct statx extended {};
  extended.stx_mask = STATX_BASIC_STATS;
  extended.stx_blksize = status.st_blksize;
  extended.stx_nlink = status.st_nlink;
  extended.stx_uid = status.st_uid;
  extended.stx_gid = status.st_gid;
  extended.stx_mode = status.st_mode;
  extended.stx_ino = status.st_ino;
  extended.stx_size = status.st_size;
  extended.stx_blocks = status.st_blocks;
  extended.stx_mtime = {status.st_mtim.tv_sec, static_cast<uint32_t>(status.st_mtim.tv_nsec)};
  extended.stx_atime = {status.st_atim.tv_sec, static_cast<uint32_t>(status.st_atim.tv_nsec)};
  extended.stx_ctime = extended.stx_mtime;
  extended.stx_rdev_major = status.st_rdev >> 8;
  extended.stx_rdev_minor = status.st_rdev & 0xff;
  extended.stx_dev_minor = status.st_dev;
  return write_guest(guest, extended) ? 0 : -EFAULT;
}

long file_system_status(int fd, GuestString path, int flags, GuestPtr<struct statfs> guest) {
  Place place;
  if (const long error = find_existing(fd, path, flags, place)) return error;
  struct statfs status {};
  status.f_type = place.file == nullptr                 ? TMPFS_MAGIC
                  : place.file->is_socket()             ? SOCKFS_MAGIC
                  : place.file->kind == FileKind::kPipe ? PIPEFS_MAGIC
                                                        : ANON_INODE_FS_MAGIC;
  if (place.node != nullptr && lies_in_builtin(*place.node, kBpfFolder)) status.f_type = BPF_FS_MAGIC;
  status.f_bsize = status.f_frsize = kPageBytes;
  status.f_blocks = status.f_files = status.f_ffree = kWrittenBytesMax / kPageBytes;
  status.f_bfree = status.f_bavail = (kWrittenBytesMax - current.host->files->written_bytes) / kPageBytes;
  status.f_namelen = NAME_MAX;
  constexpr long kFlagsAreValid = 0x20;
  status.f_flags =
      kFlagsAreValid | (place.node != nullptr && place.node->zone == Zone::kReadOnly ? ST_RDONLY : 0);
  return write_guest(guest, status) ? 0 : -EFAULT;
}

long sys_statfs(GuestString path, GuestPtr<struct statfs> guest) {
  return file_system_status(AT_FDCWD, path, 0, guest);
}
long sys_fstatfs(int fd, GuestPtr<struct statfs> guest) {
  return file_system_status(fd, nullptr, AT_EMPTY_PATH, guest);
}

// Guests are root, whom permissions stop only from running what nobody may run.
long sys_faccessat2(int fd, GuestString path, int mode, int flags) {
  if ((mode & ~(R_OK | W_OK | X_OK)) || (flags & ~(AT_EACCESS | AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH)))
    return -EINVAL;
  Place place;
  if (const long error = find_existing(fd, path, flags, place)) return error;
  const Node* node = place.node;
  if (node == nullptr) return mode & X_OK ? -EACCES : 0;
  if ((mode & W_OK) && node->zone == Zone::kReadOnly && node->type != NodeType::kDevice) return -EROFS;
  return (mode & X_OK) && node->type != NodeType::kFolder && !(node->permissions & 0111) ? -EACCES : 0;
}

long sys_faccessat(int fd, GuestString path, int mode) { return sys_faccessat2(fd, path, mode, 0); }
long sys_access(GuestString path, int mode) { return sys_faccessat2(AT_FDCWD, path, mode, 0); }

void print_destination(const Destination& destination, Printer& text) {
  if (destination.node != nullptr) {
    char buffer[kPathBytesMax];
    const Node& node = *destination.node;
    Text room;
    text << told_program_path(as_told(node, node.last_path(buffer), {buffer, sizeof buffer - 1}), room)
         << (node.parent == nullptr ? " (deleted)" : "");
    return;
  }
  if (destination.file == nullptr) return;
  if (const std::string_view name = destination.file->anonymous_name(); !name.empty())
    return void(text << "anon_inode:" << name);
  struct stat status {};
  destination.file->stat(status);
  text << (S_ISSOCK(status.st_mode) ? "socket:[" : S_ISFIFO(status.st_mode) ? "pipe:[" : "anon_inode:[");
  text << status.st_ino << "]";
}

void print_shortcut(const Node& shortcut, Printer& text) {
  if (!is_proc(*shortcut.parent)) return print_destination(follow_shortcut(shortcut), text);
  text << current.process->pid;
  if (shortcut.name == "thread-self") text << "/task/" << follow_shortcut(shortcut).node->name;
}

long sys_readlinkat(int fd, GuestString path, GuestPtr<char> guest, int capacity) {
  if (capacity <= 0) return -EINVAL;
  Place place;
  const int flags = AT_SYMLINK_NOFOLLOW | (fd != AT_FDCWD ? AT_EMPTY_PATH : 0);
  if (const long error = find_existing(fd, path, flags, place)) return error;
  if (place.node == nullptr || !S_ISLNK(format_of(place.node->type))) return -EINVAL;
  const GuestVector vector{guest, static_cast<size_t>(capacity)};
  Buffers buffers({&vector, 1});
  Printer text(buffers, 0);
  text << place.node->target;
  if (place.node->type == NodeType::kShortcut) print_shortcut(*place.node, text);
  return buffers.done_or(-EFAULT);
}

long sys_readlink(GuestString path, GuestPtr<char> guest, int capacity) {
  return sys_readlinkat(AT_FDCWD, path, guest, capacity);
}

// As on a file system without extended attributes. ls and cp ask, and take this in their stride.
long no_attributes() { return -EOPNOTSUPP; }

long refuse_attribute() {
  note_unsupported("setxattr");
  return -EOPNOTSUPP;
}

}  // namespace

SYSCALL(stat, sys_stat);
SYSCALL(lstat, sys_lstat);
SYSCALL(fstat, sys_fstat);
SYSCALL(newfstatat, sys_newfstatat);
SYSCALL(statx, sys_statx);
SYSCALL(statfs, sys_statfs);
SYSCALL(fstatfs, sys_fstatfs);
SYSCALL(access, sys_access);
SYSCALL(faccessat, sys_faccessat);
SYSCALL(faccessat2, sys_faccessat2);
SYSCALL(readlink, sys_readlink);
SYSCALL(readlinkat, sys_readlinkat);
SYSCALL(getxattr, no_attributes);
SYSCALL(lgetxattr, no_attributes);
SYSCALL(fgetxattr, no_attributes);
SYSCALL(listxattr, no_attributes);
SYSCALL(llistxattr, no_attributes);
SYSCALL(flistxattr, no_attributes);
SYSCALL(setxattr, refuse_attribute);
SYSCALL(lsetxattr, refuse_attribute);
SYSCALL(fsetxattr, refuse_attribute);

}  // namespace slowlight::runtime
