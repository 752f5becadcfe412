#include "base/file.hpp"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <array>
#include <cstdio>
#include <vector>

#include "base/error.hpp"
#include "base/room_wait.hpp"
#include "base/short_path.hpp"

namespace slowlight {
namespace {

Path draft_of(const Path& path) { return fmt::format("{}.{}.tmp", path.string(), gettid()); }

void replace_by_draft(const Path& path, const Path& draft, ByteView bytes, int flags) {
  try {
    Fd file = open_file(draft, O_WRONLY | O_CREAT | O_TRUNC | flags);
    write_all(file, bytes, draft);
    close_written(std::move(file), draft);
    const std::string action = "replace " + path.string();
    or_throw(RoomWait::write(path, [&] { return std::rename(draft.c_str(), path.c_str()); }), action);
  } catch (const Error&) {
    unlink(draft.c_str());
    throw;
  }
}

void sync_name(const Path& path) {
  const std::string action = "flush the folder of " + path.string();
  or_throw(fsync(open_file(absolute(path).parent_path(), O_RDONLY | O_DIRECTORY).get()), action);
}

// As `chattr +D` does. On ext4 a rename out of it is then durable when it is first seen. Some file systems
// refuse the attribute, and others take it and do nothing.
void make_renames_synchronous(const Path& folder) {
  const Fd fd = open_file(folder, O_RDONLY | O_DIRECTORY);
  int flags = 0;
  ioctl(fd.get(), FS_IOC_GETFLAGS, &flags);
  flags |= FS_DIRSYNC_FL;
  ioctl(fd.get(), FS_IOC_SETFLAGS, &flags);
}

// XFS has no such rename, but holds readers off until a synchronous clone is durable. Returns whether it did.
bool replace_by_clone(const Path& path, const Path& draft, ByteView bytes, ByteView stand_in) {
  struct statfs system {};
  if (statfs(draft.parent_path().c_str(), &system) != 0 || system.f_type != XFS_SUPER_MAGIC) return false;
  replace_by_draft(path, draft, stand_in, O_DSYNC);
  sync_name(path);
  const Fd source = open_file(draft, O_RDWR | O_CREAT | O_TRUNC | O_DSYNC);
  unlink(draft.c_str());
  write_all(source, bytes, draft);
  const Fd target = open_file(path, O_WRONLY | O_DSYNC);
  return ioctl(target.get(), FICLONE, source.get()) == 0 && fsync(target.get()) == 0;
}

}  // namespace

Fd open_file(const Path& path, int flags) {
  const std::string action = "open " + path.string();
  const auto call = [&] { return open(path.c_str(), flags | O_CLOEXEC, 0666); };
  return Fd(static_cast<int>(or_throw(RoomWait::write(path.native(), call), action)));
}

void write_all(const Fd& fd, ByteView bytes, const Path& path) {
  const std::string action = "write " + path.string();
  const auto call = [&] { return TEMP_FAILURE_RETRY(write(fd.get(), bytes.data(), bytes.size())); };
  while (!bytes.empty()) bytes.remove_prefix(or_throw(RoomWait::write(path.native(), call), action));
}

void close_written(Fd fd, const Path& path) {
  const int error = close(fd.release()) < 0 ? errno : 0;
  if (error != 0 && error != EINTR)
    throw Error("cannot write {}: {}", path.string(), std::generic_category().message(error));
}

Bytes read_file(const Path& path) {
  const Fd fd = open_file(path, O_RDONLY);
  const std::string action = "read " + path.string();
  Bytes bytes;
  if (struct stat status{}; fstat(fd.get(), &status) == 0) bytes.reserve(status.st_size);
  std::array<char, 65536> buffer;
  while (const ssize_t size =
             or_throw(TEMP_FAILURE_RETRY(read(fd.get(), buffer.data(), buffer.size())), action)) {
    bytes.append(buffer.data(), size);
  }
  return bytes;
}

void replace_file(const Path& path, ByteView bytes) { replace_by_draft(path, draft_of(path), bytes, 0); }

void replace_private_file(const Path& path, ByteView bytes) {
  const Path draft = draft_of(path);
  fchmod(open_file(draft, O_WRONLY | O_CREAT).get(), 0600);  // some file systems have no modes
  replace_by_draft(path, draft, bytes, 0);
}

bool is_closed_mode(uint64_t mode) {
  return (mode & S_IROTH) == 0 || (S_ISDIR(mode) && (mode & S_IXOTH) == 0);
}

void replace_file_durably(const Path& path, ByteView bytes) {
  replace_by_draft(path, draft_of(path), bytes, O_DSYNC);
  sync_name(path);
}

// The draft gets a folder of its own, since after a crash the attribute would stay, and be inherited.
void replace_file_once_durable(const Path& path, ByteView bytes, ByteView stand_in) {
  const Path folder = draft_of(path);
  const std::string action = "make " + folder.string();
  or_throw(RoomWait::write(path, [&] { return mkdir(folder.c_str(), 0777); }), action);
  try {
    make_renames_synchronous(folder);
    if (!replace_by_clone(path, folder / "draft", bytes, stand_in))
      replace_by_draft(path, folder / "draft", bytes, O_DSYNC);
  } catch (const Error&) {
    rmdir(folder.c_str());
    throw;
  }
  rmdir(folder.c_str());
  sync_name(path);
}

void remove_drafts_of(const Path& path) {
  for (const Path& entry : fs::directory_iterator(absolute(path).parent_path())) {
    const std::string number = entry.stem().extension();
    if (entry.extension() == ".tmp" && entry.stem().stem() == path.filename() &&
        number.find_last_not_of("0123456789") == 0)
      remove_all(entry);
  }
}

void walk_tree(const Path& folder, const std::function<void(const Path&, fs::file_type)>& visit) {
  std::vector<Path> entries;
  for (const auto& entry : fs::directory_iterator(ShortPath(folder).path()))
    entries.push_back(folder / entry.path().filename());
  for (const Path& path : entries) {
    const fs::file_type type = fs::symlink_status(ShortPath(path).path()).type();
    visit(path, type);
    if (type == fs::file_type::directory) walk_tree(path, visit);
  }
}

void sync_tree(const Path& folder) {
  const auto sync = [](const Path& path, fs::file_type type = fs::file_type::directory) {
    if (type != fs::file_type::symlink)
      or_throw(fsync(open_file(ShortPath(path).path(), O_RDONLY).get()), "write " + path.string());
  };
  sync(folder);
  sync(folder / "..");
  walk_tree(folder, sync);
}

}  // namespace slowlight
