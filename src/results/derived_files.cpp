#include "results/derived_files.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <set>
#include <vector>

#include "base/error.hpp"
#include "base/file_checksum.hpp"
#include "base/percent_escape.hpp"
#include "base/room_wait.hpp"
#include "base/side_by_side.hpp"
#include "base/system.hpp"
#include "base/take_tree.hpp"

namespace slowlight {
namespace {

constexpr size_t kFilesPerThread = 4;
constexpr size_t kStatusesPerThread = 1024;

// Syncing a whole file system waits for other users' writes too. Syncing one file by itself takes as long as
// writing so much of those, and a few files take no time either way.
constexpr uint64_t kDirtyKibPerFile = 24;
constexpr size_t kFewFiles = 1000;

// A growing file goes to the disk in such pieces, or the run's end would wait for its last half minute.
constexpr uint64_t kFlushedPieceBytes = 8 << 20;

// Of all the rest if `bytes` is zero. This only hastens, so it may fail.
void start_flush(const Fd& file, uint64_t from, uint64_t bytes) {
  sync_file_range(file.get(), static_cast<off_t>(from), static_cast<off_t>(bytes), SYNC_FILE_RANGE_WRITE);
}

// FUSE, for one, does not pass it on to its server.
bool honours_syncfs(const Fd& folder) {
  constexpr std::array<int64_t, 5> kTypes = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                             TMPFS_MAGIC, NFS_SUPER_MAGIC};
  struct statfs system {};
  return fstatfs(folder.get(), &system) == 0 && std::ranges::count(kTypes, system.f_type) > 0;
}

// Of the whole machine.
uint64_t dirty_kib() {
  return read_number("/proc/meminfo", "Dirty:").value_or(UINT32_MAX) +
         read_number("/proc/meminfo", "Writeback:").value_or(0);
}

XXH64_state_t new_hash() {
  XXH64_state_t state;
  XXH64_reset(&state, 0);
  return state;
}

void expect_success(const std::error_code& error, const std::string& path) {
  if (error) throw Error("cannot write {}: {}", path, error.message());
}

void expect_success(int64_t result, const std::string& path) {
  if (result < 0) expect_success({errno, std::generic_category()}, path);
}

int64_t with_room(const std::string& path, const std::function<int64_t()>& call) {
  const int64_t result = RoomWait::write(path, call);
  expect_success(result, path);
  return result;
}

Fd open_folder(const Path& folder) {
  RoomWait::make_folders(folder);
  return open_file(folder, O_RDONLY | O_DIRECTORY);
}

}  // namespace

DerivedFiles::DerivedFiles(Path folder) : folder_(std::move(folder)), root_(open_folder(folder_)) {}

Path DerivedFiles::held(const std::string& name) const {
  return fmt::format("/proc/self/fd/{}/{}", root_.get(), name);
}

// The way through /proc is slower, so it is only for names that must be cut short.
ShortPath DerivedFiles::below_root(const std::string& name) const {
  return ShortPath(ShortPath::is_short(name) ? name : held(name).native());
}

Path DerivedFiles::path_in_place(const std::string& name) const {
  struct stat own {};
  struct stat named {};
  if (fstat(root_.get(), &own) < 0 || stat(folder_.c_str(), &named) < 0 || own.st_dev != named.st_dev ||
      own.st_ino != named.st_ino)
    throw Error("{} was removed or replaced during the run", folder_.string());
  return folder_ / name;
}

mode_t DerivedFiles::mode_of(const std::string& name) const {
  struct stat status {};
  if (fstatat(root_.get(), below_root(name).c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0)
    return status.st_mode;
  if (const int error = errno; error != ENOENT && error != ENOTDIR)
    throw Error("cannot read {}: {}", (folder_ / name).string(), std::generic_category().message(error));
  return 0;
}

void DerivedFiles::make_parents(const std::string& name) const {
  const Path parent = Path(name).parent_path();
  RoomWait::change(folder_ / parent, [&](std::error_code& error) {
    fs::create_directories(ShortPath(held(parent), true).path(), error);
  });
}

void DerivedFiles::prepare_folder(const std::string& name) const {
  mkdirat(root_.get(), below_root(name).c_str(), 0777);
}

DerivedFiles::Stamp::Stamp(const struct stat& status)
    : bytes(status.st_size), modified_ns(status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec) {}

void DerivedFiles::change(const std::string& name, const auto& action) {
  const std::string path = folder_.native() + '/' + name;  // a Path would be cut into its parts
  const auto create = [&] {
    return openat(root_.get(), below_root(name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666);
  };
  Fd file(create());
  if (!file) {
    make_parents(name);
    file = Fd(static_cast<int>(with_room(path, create)));
  }
  struct stat status {};
  expect_success(fstat(file.get(), &status), path);
  std::unique_lock lock(mutex_);
  const auto [found, is_new] = entries_.try_emplace(name, Entry{.hash = new_hash()});
  lock.unlock();
  Entry& entry = found->second;
  const Stamp before(status);
  if (before.bytes != entry.stamp.bytes) note_damage(name);
  entry.was_touched |= !is_new && before.modified_ns != entry.stamp.modified_ns;
  const auto stamp = [&] {
    expect_success(fstat(file.get(), &status), path);
    entry.stamp = Stamp(status);
  };
  try {
    const uint64_t bytes = action(file, path, entry, before.bytes);
    stamp();
    if (entry.stamp.bytes != bytes) note_damage(name);
  } catch (const Error&) {  // A write that failed half-way is nobody else's doing.
    stamp();
    throw;
  }
  close_written(std::move(file), path);
}

void DerivedFiles::note_damage(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (!damaged_) damaged_ = name;
}

void DerivedFiles::create(const std::string& name, ByteView bytes) {
  remove(name);
  append(name, bytes);
}

void DerivedFiles::write(const std::string& name, std::optional<uint64_t> offset, ByteView bytes) {
  change(name, [&](const Fd& file, const std::string& path, Entry& entry, uint64_t size) {
    const uint64_t start = offset.value_or(size);
    if (start != size) entry.hash.reset();
    if (entry.hash) XXH64_update(&*entry.hash, bytes.data(), bytes.size());
    for (size_t done = 0; done < bytes.size();) {
      done += with_room(path, [&] {
        return TEMP_FAILURE_RETRY(
            pwrite(file.get(), bytes.data() + done, bytes.size() - done, static_cast<off_t>(start + done)));
      });
    }
    const uint64_t end = std::max(size, start + bytes.size());
    const uint64_t from = size - size % kFlushedPieceBytes, to = end - end % kFlushedPieceBytes;
    if (from != to) start_flush(file, from, to - from);
    return end;
  });
}

void DerivedFiles::resize(const std::string& name, uint64_t bytes) {
  change(name, [&](const Fd& file, const std::string& path, Entry& entry, uint64_t) {
    entry.hash.reset();
    with_room(path, [&] { return ftruncate(file.get(), static_cast<off_t>(bytes)); });
    return bytes;
  });
}

void DerivedFiles::set_mode(const std::string& name, mode_t mode) {
  S_ISDIR(mode) ? make_folder(name) : append(name, {});
  if (is_closed_mode(mode)) has_closed_ = true;
  const mode_t kept = (mode & 0755) | (S_ISDIR(mode) ? S_IRWXU : S_IRUSR | S_IWUSR);
  const Path path = folder_ / name;
  struct stat status {};
  expect_success(fstatat(root_.get(), below_root(name).c_str(), &status, 0), path);
  // Some file systems have no modes.
  if (fchmodat(root_.get(), below_root(name).c_str(), kept | (status.st_mode & S_ISGID), 0) < 0 &&
      errno != EPERM && errno != ENOTSUP)
    expect_success(-1, path);
}

void DerivedFiles::make_folder(const std::string& name) {
  make_parents(name + '/');
  const std::lock_guard lock(mutex_);
  unlisted_[name] = true;
}

void DerivedFiles::make_link(const std::string& name, const std::string& target) {
  make_parents(name);
  with_room(folder_ / name, [&] { return symlinkat(target.c_str(), root_.get(), below_root(name).c_str()); });
  const std::lock_guard lock(mutex_);
  unlisted_[name] = false;
}

void DerivedFiles::remove(const std::string& name) {
  {
    const std::lock_guard lock(mutex_);
    take_tree(entries_, name);
    take_tree(unlisted_, name);
  }
  if (struct stat status{};
      fstatat(root_.get(), below_root(name).c_str(), &status, AT_SYMLINK_NOFOLLOW) < 0 && errno == ENOENT)
    return;
  std::error_code error;
  fs::remove_all(ShortPath(held(name)).path(), error);
  expect_success(error, folder_ / name);
}

void DerivedFiles::rename(const std::string& from, const std::string& to) {
  remove(to);
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [name, entry] : take_tree(entries_, from))
      entries_[to + name.substr(from.size())] = entry;
    for (const auto& [name, is_folder] : take_tree(unlisted_, from))
      unlisted_[to + name.substr(from.size())] = is_folder;
  }
  if (mode_of(from) == 0) return;
  make_parents(to);
  with_room(folder_ / to, [&] {
    return renameat(root_.get(), below_root(from).c_str(), root_.get(), below_root(to).c_str());
  });
}

bool DerivedFiles::differs(const std::string& name, const Entry& entry, bool if_in_doubt) const {
  const ShortPath path(folder_.native() + '/' + name);
  struct stat status {};
  if (stat(path.c_str(), &status) < 0 || Stamp(status).bytes != entry.stamp.bytes) return true;
  if (!entry.was_touched && Stamp(status).modified_ns == entry.stamp.modified_ns) return false;
  return entry.hash ? XXH64_digest(&*entry.hash) != checksum_of_file(path.path()) : if_in_doubt;
}

std::optional<std::string> DerivedFiles::find_damaged(bool if_in_doubt) const {
  if (damaged_) return damaged_;
  std::vector<const Entries::value_type*> files;
  for (const auto& file : entries_) files.push_back(&file);
  std::vector<char> is_damaged(files.size());
  const auto look_at = [&](size_t index) {
    is_damaged[index] = differs(files[index]->first, files[index]->second, if_in_doubt) ? 1 : 0;
  };
  side_by_side(files.size(), look_at, std::min(busy_threads(), files.size() / kStatusesPerThread));
  if (const auto first = std::ranges::find(is_damaged, 1); first != is_damaged.end())
    return files[first - is_damaged.begin()]->first;
  for (const auto& [name, is_folder] : unlisted_) {
    if (!is_folder && !is_symlink(symlink_status(ShortPath(folder_ / name).path()))) return name;
  }
  return std::nullopt;
}

uint64_t DerivedFiles::checksum_of(const std::string& name, const Entry& entry) const {
  return entry.hash ? XXH64_digest(&*entry.hash) : checksum_of_file(ShortPath(folder_ / name).path());
}

void DerivedFiles::write_list(ByteView first_rows) const {
  std::string rows = "path,bytes,xxh64\n";
  rows += first_rows;
  for (const auto& [name, entry] : entries_)
    rows +=
        fmt::format("{},{},{:016x}\n", percent_escaped(name), entry.stamp.bytes, checksum_of(name, entry));
  (has_closed_ ? replace_private_file : replace_file)(path_in_place(kFileListName), rows);
}

// A failure may be that of another's file, and is told only once. Each file's own sync then has the answer.
bool DerivedFiles::sync_whole() {
  std::unique_lock lock(mutex_);
  const size_t files = entries_.size();
  lock.unlock();
  if (files <= kFewFiles || has_failed_whole_ || !honours_syncfs(root_) ||
      dirty_kib() > files * kDirtyKibPerFile)
    return false;
  has_failed_whole_ = syncfs(root_.get()) < 0;
  return !has_failed_whole_;
}

// With all the data on its way first, the device gets long queues.
void DerivedFiles::start_flushing() {
  if (sync_whole()) return;
  std::vector<std::string> paths;
  std::unique_lock lock(mutex_);
  for (const auto& [name, entry] : entries_) paths.push_back(folder_.native() + '/' + name);
  lock.unlock();
  const auto flush = [&](size_t index) {
    if (const Fd file{open(ShortPath(paths[index]).c_str(), O_RDONLY | O_CLOEXEC)}) start_flush(file, 0, 0);
  };
  side_by_side(paths.size(), flush, std::min(busy_threads(), paths.size() / kFilesPerThread));
}

// Side by side, so that the file system can serve many with one flush.
void DerivedFiles::make_durable() {
  if (sync_whole()) return;
  constexpr size_t kThreadsMax = 128;
  std::set<std::string> folders{""};
  std::vector<std::string> names{kFileListName};
  const auto add_folders_of = [&](const std::string& name) {
    for (size_t slash = 0; (slash = name.find('/', slash + 1)) != std::string::npos;)
      folders.insert(name.substr(0, slash));
  };
  for (const auto& [name, entry] : entries_) add_folders_of(names.emplace_back(name));
  for (const auto& [name, is_folder] : unlisted_) add_folders_of(is_folder ? name + '/' : name);
  names.insert(names.end(), folders.begin(), folders.end());
  const auto sync = [&](size_t index) {
    const Path path = folder_ / names[index];
    expect_success(fsync(open_file(ShortPath(path).path(), O_RDONLY).get()), path);
  };
  side_by_side(names.size(), sync, std::min(kThreadsMax, names.size() / kFilesPerThread));
}

}  // namespace slowlight
