// open and its relatives, and the working folder.
#include <sys/mman.h>

#include <sys/mman.h>

#include "runtime/fd/pipe.hpp"
#include "runtime/fs/builtin.hpp"
#include "runtime/fs/folder_file.hpp"
#include "runtime/fs/huge_pages.hpp"
#include "runtime/fs/proc_folders.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/fs/surroundings.hpp"
#include "runtime/fs/walk.hpp"

namespace slowlight::runtime {
namespace {

// What a 64-bit kernel adds to the flags of every file opened by name. libc defines O_LARGEFILE as 0.
constexpr int kLargeFile = 0100000;

// There is no cache and no disk, so O_SYNC and O_DIRECT hold trivially. As in Linux, O_ASYNC needs fcntl.
constexpr int kKeptFlags =
    O_ACCMODE | O_APPEND | O_NONBLOCK | O_SYNC | O_DIRECT | O_DIRECTORY | O_NOFOLLOW | O_NOATIME | kLargeFile;

// A built-in file that is open. One that varies is printed by a read from its start, and later reads go on in
// that text, so a program that reads it in pieces never joins those of two versions.
class GeneratedFile final : public NodeFile {
 public:
  using NodeFile::NodeFile;

  long read_at(Buffers& buffers, uint64_t offset) override {
    const bool never_varies = node.size != 0;
    if (!never_varies && (offset == 0 || text_.empty())) {
      // Linux's `environ` goes by the memory, and only ends.
      if (node.builtin->describe != nullptr && node.name != "environ" && is_reaped(*node.parent))
        return -ESRCH;
      text_.resize(printed_bytes(node));
      const StandIns stand_ins;
      const GuestVector whole{GuestPtr(text_.data()), text_.size()};
      Buffers copy({&whole, 1});
      Printer text(copy, 0);
      print_builtin(node, text);
    }
    Printer out(buffers, offset);
    if (never_varies) print_builtin(node, out);
    out << std::string_view(text_.data(), text_.size());
    return buffers.done_or(out.faulted() ? -EFAULT : 0);
  }

  long write_at(Buffers& buffers, uint64_t) override {
    Thread* thread = node.builtin->describe != nullptr ? thread_of(node) : current.thread;
    return thread != nullptr ? node.builtin->change(buffers, *thread) : -ESRCH;
  }

 private:
  Vector<char> text_{arena()};
};

class WritableFile final : public NodeFile {
 public:
  WritableFile(Node& node, int flags) : NodeFile(node, flags) { ++node.writers; }
  ~WritableFile() override { --node.writers; }
};

long open_node(Node& node, int flags, FileRef& file) {
  const bool changes = (flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC);
  if (node.type == NodeType::kFolder) {
    if (changes || (flags & O_CREAT)) return -EISDIR;
    file = FileRef(new FolderFile(node, flags & kKeptFlags));
    return 0;
  }
  if (node.type == NodeType::kLink || node.type == NodeType::kShortcut) return -ELOOP;
  if (node.type == NodeType::kSocket) return -ENXIO;
  if (node.type == NodeType::kFifo && (flags & O_DIRECT)) return -EINVAL;
  if (node.type == NodeType::kFifo)
    return open_named_pipe(node.pipe, FileRef(new NodeFile(node, O_PATH)), flags & kKeptFlags, file);
  if (node.builtin != nullptr && node.builtin->open != nullptr)
    return node.builtin->open(node, flags & kKeptFlags, file);
  if (node.type == NodeType::kGenerated) {
    if (changes && !node.builtin->is_writable) {
      note_kernel_file("writing ", *node.parent, node.name);
      return -EROFS;
    }
    file = FileRef(new GeneratedFile(node, flags & kKeptFlags));
    return 0;
  }
  if (node.type != NodeType::kDevice) {
    if (changes && node.zone == Zone::kReadOnly) return -EROFS;
    if (changes && is_reserved(node.parent, node.name)) return -EACCES;
    if (changes && node.runners != 0) return -ETXTBSY;
    if (const long error = flags & O_TRUNC ? resize_file(node, 0) : 0) return error;
    if (node.from_launcher && !node.find_blob()) return -EACCES;
  }
  flags &= kKeptFlags;
  file = FileRef((flags & O_ACCMODE) != O_RDONLY ? new WritableFile(node, flags) : new NodeFile(node, flags));
  return 0;
}

long open_place(Place& place, int flags, uint32_t mode, FileRef& file) {
  if (place.exists() && (flags & O_CREAT) && (flags & O_EXCL)) return -EEXIST;
  if (!place.exists()) {
    if (!(flags & O_CREAT) || is_kernel_folder(*place.folder)) return miss(place);
    if (place.must_be_folder) return -EISDIR;
    if (const long error = check_creatable(place)) return error;
    place.node = &create_at(place, NodeType::kFile, mode);
    flags &= ~O_TRUNC;
  }
  if ((flags & O_DIRECTORY) && (place.node == nullptr || place.node->type != NodeType::kFolder))
    return -ENOTDIR;
  if (place.file != nullptr) {  // /dev/stdout, say
    file = FileRef(flags & O_PATH ? place.file : place.file->reopen(flags & kKeptFlags));
    return file ? 0 : -ENXIO;
  }
  if (flags & O_PATH) {
    file = FileRef(new NodeFile(*place.node, flags & ~O_CLOEXEC));
    return 0;
  }
  if ((flags & O_TMPFILE) != O_TMPFILE) return open_node(*place.node, flags, file);
  if ((flags & O_ACCMODE) == O_RDONLY) return -EINVAL;
  if (place.node->zone == Zone::kReadOnly) return -EROFS;
  return open_node(make_written_node(NodeType::kFile, Zone::kScratch, mode & ~current.process->files->umask),
                   flags & ~O_TMPFILE, file);
}

long sys_openat(int folder_fd, GuestString path, int flags, uint32_t mode) {
  flags = flags & O_PATH ? flags & (O_PATH | O_CLOEXEC | O_DIRECTORY | O_NOFOLLOW) : flags | kLargeFile;
  if ((flags & O_CREAT) && (flags & O_DIRECTORY)) return -EINVAL;
  const bool follows = !(flags & O_NOFOLLOW) && (flags & (O_CREAT | O_EXCL)) != (O_CREAT | O_EXCL);
  Place place;
  FileRef file;
  const long fd = descriptors().set_aside();  // first, so that no file is made or emptied in vain
  if (fd < 0) return fd;
  long error = find_place(folder_fd, path, follows ? 0 : AT_SYMLINK_NOFOLLOW, place);
  if (error == 0) error = open_place(place, flags, mode, file);
  if (error == 0) return descriptors().install_aside(file.get(), flags & O_CLOEXEC, fd);
  descriptors().give_back(fd);
  return error;
}

long sys_open(GuestString path, int flags, uint32_t mode) { return sys_openat(AT_FDCWD, path, flags, mode); }
long sys_creat(GuestString path, uint32_t mode) { return sys_open(path, O_CREAT | O_WRONLY | O_TRUNC, mode); }

long sys_memfd_create(GuestString name, uint32_t flags) {
  const bool is_huge = (flags & MFD_HUGETLB) && has_huge_pages(flags);
  if (is_huge) flags &= ~(MFD_HUGETLB | uint32_t{MAP_HUGE_MASK} << MAP_HUGE_SHIFT);
  if (flags & MFD_HUGETLB) note_unsupported("memfd_create MFD_HUGETLB (huge pages)");
  if ((flags & ~(MFD_CLOEXEC | MFD_ALLOW_SEALING)) != 0) return -EINVAL;
  std::string_view unused;
  if (const long error = view_guest_string(name, 250, unused)) return error == -EFAULT ? error : -EINVAL;
  Node& node = make_written_node(NodeType::kFile, Zone::kScratch, 0777);
  node.data->is_huge = is_huge;
  return descriptors().install(new NodeFile(node, O_RDWR | kLargeFile), flags & MFD_CLOEXEC);
}

long change_folder(Node*& held, int fd, GuestString path, int at_flags) {
  Place place;
  if (const long error = find_existing(fd, path, at_flags, place)) return error;
  if (place.node == nullptr || place.node->type != NodeType::kFolder) return -ENOTDIR;
  place.node->retain();
  std::exchange(held, place.node)->release();
  return 0;
}

long sys_chroot(GuestString path) { return change_folder(current.process->files->root, AT_FDCWD, path, 0); }
long sys_chdir(GuestString path) { return change_folder(current.process->files->folder, AT_FDCWD, path, 0); }
long sys_fchdir(int fd) {
  return fd < 0 ? -EBADF : change_folder(current.process->files->folder, fd, nullptr, AT_EMPTY_PATH);
}

long sys_getcwd(GuestPtr<char> guest, size_t capacity) {
  const Node& folder = *current.process->files->folder;
  if (folder.parent == nullptr) return -ENOENT;
  char buffer[kPathBytesMax];
  const Node* root = current.process->files->root;
  const size_t root_bytes = root != root->parent ? root->path(buffer).size() : 0;
  const std::span<char> room(buffer, sizeof buffer - 1);
  std::string_view path = as_told(folder, folder.path(room), room);
  if (path.empty()) return -ENAMETOOLONG;
  buffer[path.size()] = '\0';
  if (folder.is_within(*root)) path = &folder == root ? "/" : path.substr(root_bytes);
  if (path.size() >= capacity) return -ERANGE;
  return copy_to_guest(guest, path.data(), path.size() + 1) ? static_cast<long>(path.size() + 1) : -EFAULT;
}

long sys_umask(uint32_t mask) { return std::exchange(current.process->files->umask, mask & ACCESSPERMS); }

}  // namespace

long open_program(int folder_fd, const char* path, int at_flags, FileRef& program) {
  Place place;
  if (const long error = find_place(folder_fd, std::string_view(path), at_flags, place)) return error;
  if (!place.exists()) return miss(place);
  if (place.node != nullptr && place.node->type == NodeType::kLink) return -ELOOP;
  const bool runs =
      place.node != nullptr && place.node->type == NodeType::kFile && (place.node->permissions & 0111);
  if (!runs) return -EACCES;
  return place.node->writers != 0 ? -ETXTBSY : open_node(*place.node, O_RDONLY, program);
}

SYSCALL(open, sys_open);
SYSCALL(openat, sys_openat);
SYSCALL(creat, sys_creat);
SYSCALL(memfd_create, sys_memfd_create);
SYSCALL(chroot, sys_chroot);
SYSCALL(chdir, sys_chdir);
SYSCALL(fchdir, sys_fchdir);
SYSCALL(getcwd, sys_getcwd);
SYSCALL(umask, sys_umask);

}  // namespace slowlight::runtime
