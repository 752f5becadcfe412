// Calls that make, remove and move names.
#include <cstdio>

#include "runtime/bpf.hpp"
#include "runtime/cyclic_id.hpp"
#include "runtime/fs/builtin.hpp"
#include "runtime/fs/file_system.hpp"
#include "runtime/fs/folder_file.hpp"
#include "runtime/fs/walk.hpp"

namespace slowlight::runtime {
namespace {

using Change = JournalRecord::Kind;

bool is_folder(const Node* node) { return node != nullptr && node->type == NodeType::kFolder; }

bool is_proper(std::string_view name) { return !name.empty() && name != "." && name != ".."; }

bool are_on_one_mount(const Node& first, const Node& second) {
  return first.zone == second.zone &&
         lies_in_builtin(first, kBpfFolder) == lies_in_builtin(second, kBpfFolder);
}

// Returns 0 and the new node, or an error.
long create(int fd, GuestString path, NodeType type, uint32_t mode, Node*& node) {
  Place place;
  if (const long error = find_place(fd, path, AT_SYMLINK_NOFOLLOW, place)) return error;
  if (place.exists()) return -EEXIST;
  if (place.must_be_folder && type != NodeType::kFolder) return -ENOENT;
  if (const long error = check_creatable(place)) return error;
  node = &create_at(place, type, mode);
  return 0;
}

long sys_mkdirat(int fd, GuestString path, uint32_t mode) {
  Node* node = nullptr;
  return create(fd, path, NodeType::kFolder, mode, node);
}

long sys_mknodat(int fd, GuestString path, uint32_t mode) {
  Node* node = nullptr;
  if (S_ISFIFO(mode)) return create(fd, path, NodeType::kFifo, mode, node);
  if (S_ISSOCK(mode)) return create(fd, path, NodeType::kSocket, mode, node);
  if (S_ISREG(mode) || (mode & S_IFMT) == 0) return create(fd, path, NodeType::kFile, mode, node);
  if (S_ISCHR(mode) || S_ISBLK(mode)) note_unsupported("mknod of a device");
  return -EPERM;
}

long sys_symlinkat(GuestString target, int fd, GuestString path) {
  std::string_view text;
  if (const long error = view_guest_string(target, kPathBytesMax, text)) return error;
  if (text.empty()) return -ENOENT;
  Node* node = nullptr;
  if (const long error = create(fd, path, NodeType::kLink, 0, node)) return error;
  node->permissions = ACCESSPERMS;
  node->target = keep_text(text);
  node->record(Change::kLink, 0, node->target);
  return 0;
}

long sys_linkat(int from_fd, GuestString from_path, int to_fd, GuestString to_path, int flags) {
  if ((flags & ~(AT_SYMLINK_FOLLOW | AT_EMPTY_PATH)) != 0) return -EINVAL;
  Place from;
  Place to;
  const int from_flags = (flags & AT_EMPTY_PATH) | (flags & AT_SYMLINK_FOLLOW ? 0 : AT_SYMLINK_NOFOLLOW);
  if (const long error = find_existing(from_fd, from_path, from_flags, from)) return error;
  if (const long error = find_place(to_fd, to_path, AT_SYMLINK_NOFOLLOW, to)) return error;
  if (const long error = to.exists() ? -EEXIST : check_creatable(to)) return error;
  if (to.folder->zone == Zone::kWorking) note_unsupported("hard link in the working folder");
  if (from.node == nullptr || !are_on_one_mount(*from.node, *to.folder)) return -EXDEV;
  if (from.node->type != NodeType::kFile && !is_folder(from.node))
    note_unsupported("hard link to a special file");
  if (from.node->zone == Zone::kWorking || from.node->type != NodeType::kFile) return -EPERM;
  if (const long error = make_writable(*from.node, from.node->size)) return error;
  Node& name = create_at(to, NodeType::kFile, 0);
  name.inode = from.node->inode;
  name.original = from.node;
  ++from.node->further_names;
  from.node->retain();
  return 0;
}

long check_removable(const Place& place) {
  if (place.folder->zone == Zone::kReadOnly) return -EROFS;
  return !is_proper(place.name) || place.node == nullptr || place.node->builtin != nullptr ? -EBUSY : 0;
}

bool may_be_in_output(const Node& node) {
  return node.type == NodeType::kFolder ||
         ((node.type == NodeType::kFile || node.type == NodeType::kLink) && !node.from_launcher);
}

long sys_unlinkat(int fd, GuestString path, int flags) {
  if ((flags & ~AT_REMOVEDIR) != 0) return -EINVAL;
  Place place;
  if (const long error = find_existing(fd, path, kNameItself, place)) return error;
  if (is_folder(place.node) != (flags != 0)) return flags != 0 ? -ENOTDIR : -EISDIR;
  if (place.name == ".") return -EINVAL;
  if (const long error = check_removable(place)) return error;
  if (flags != 0 && !is_empty_folder(*place.node)) return -ENOTEMPTY;
  if (may_be_in_output(*place.node)) place.node->record(Change::kRemove);
  place.folder->touch();
  announce_gone(*place.entry);
  announce(*place.entry, IN_DELETE);
  place.entry->detach();
  return 0;
}

long check_rename(const Place& from, const Place& to) {
  if (!are_on_one_mount(*from.folder, *to.folder)) return -EXDEV;
  if (is_reserved(from.folder, from.name) || is_reserved(to.folder, to.name)) return -EACCES;
  if (const long error = check_removable(from)) return error;
  if (const long error = to.exists() ? check_removable(to) : check_creatable(to)) return error;
  if (!is_folder(from.node)) return is_folder(to.node) ? -EISDIR : to.must_be_folder ? -ENOTDIR : 0;
  if (to.folder->is_within(*from.node)) return -EINVAL;
  if (to.exists() && !is_folder(to.node)) return -ENOTDIR;
  if (to.exists() && to.node != from.node && !is_empty_folder(*to.node)) return -ENOTEMPTY;
  if (from.node->from_launcher) return -EXDEV;  // as on an overlay mount: mv then copies it
  return check_depth(to, from.node);
}

long sys_renameat2(int from_fd, GuestString from_path, int to_fd, GuestString to_path, uint32_t flags) {
  if (flags & RENAME_EXCHANGE) note_unsupported("renameat2 RENAME_EXCHANGE");
  if (flags & RENAME_WHITEOUT) note_unsupported("renameat2 RENAME_WHITEOUT");
  if ((flags & ~RENAME_NOREPLACE) != 0) return -EINVAL;
  Place from;
  Place to;
  if (const long error = find_existing(from_fd, from_path, kNameItself, from)) return error;
  if (const long error = find_place(to_fd, to_path, kNameItself, to)) return error;
  if (flags != 0 && to.exists()) return -EEXIST;
  if (const long error = check_rename(from, to)) return error;
  if (from.node == to.node) return 0;
  Node& node = *from.entry;
  if (const long error = node.type == NodeType::kFile ? make_writable(node, node.size) : 0) return error;
  if (node.type == NodeType::kLink && std::exchange(node.from_launcher, false))
    node.record(Change::kLink, 0, node.target);

  if (to.exists() && may_be_in_output(*to.node)) to.node->record(Change::kRemove);
  char buffer[kPathBytesMax];
  const std::string_view new_path = output_path(*to.folder, buffer, to.name);
  if (may_be_in_output(node)) node.record(Change::kRename, 0, new_path);
  node.parent->touch();
  to.folder->touch();
  const uint32_t cookie = file_system().moves =
      next_cyclic_id(file_system().moves, 1, INT32_MAX, [](int) { return false; });
  announce(node, IN_MOVED_FROM, cookie);
  if (to.entry != nullptr) announce_gone(*to.entry);
  node.retain();
  node.detach();
  if (to.entry != nullptr) to.entry->retain();
  to.folder->adopt(node, to.name);
  node.record_modes();
  mark_mover(node, to.node);
  if (to.entry != nullptr) to.entry->release();
  announce(node, IN_MOVED_TO, cookie);
  announce(node, IN_MOVE_SELF);
  node.release();
  return 0;
}

long sys_mkdir(GuestString path, uint32_t mode) { return sys_mkdirat(AT_FDCWD, path, mode); }
long sys_mknod(GuestString path, uint32_t mode) { return sys_mknodat(AT_FDCWD, path, mode); }
long sys_symlink(GuestString target, GuestString path) { return sys_symlinkat(target, AT_FDCWD, path); }
long sys_link(GuestString from, GuestString to) { return sys_linkat(AT_FDCWD, from, AT_FDCWD, to, 0); }
long sys_unlink(GuestString path) { return sys_unlinkat(AT_FDCWD, path, 0); }
long sys_rmdir(GuestString path) { return sys_unlinkat(AT_FDCWD, path, AT_REMOVEDIR); }
long sys_rename(GuestString from, GuestString to) { return sys_renameat2(AT_FDCWD, from, AT_FDCWD, to, 0); }
long sys_renameat(int from_fd, GuestString from, int to_fd, GuestString to) {
  return sys_renameat2(from_fd, from, to_fd, to, 0);
}

}  // namespace

SYSCALL(mkdir, sys_mkdir);
SYSCALL(mkdirat, sys_mkdirat);
SYSCALL(mknod, sys_mknod);
SYSCALL(mknodat, sys_mknodat);
SYSCALL(symlink, sys_symlink);
SYSCALL(symlinkat, sys_symlinkat);
SYSCALL(link, sys_link);
SYSCALL(linkat, sys_linkat);
SYSCALL(unlink, sys_unlink);
SYSCALL(unlinkat, sys_unlinkat);
SYSCALL(rmdir, sys_rmdir);
SYSCALL(rename, sys_rename);
SYSCALL(renameat, sys_renameat);
SYSCALL(renameat2, sys_renameat2);

}  // namespace slowlight::runtime
