#include "cluster/store/local_disk.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <atomic>
#include <memory>

#include "base/error.hpp"
#include "base/room_wait.hpp"
#include "base/side_by_side.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {

namespace {

constexpr mode_t kOthersSearch = S_IXGRP | S_IXOTH;

constexpr size_t kCopiedBytes = 4 << 20;

// A run leaves a file for each host, and removing one may wait for the device.
constexpr size_t kFilesPerRemover = 128;
constexpr size_t kRemoversMax = 7;

// A disk is short of room with less free than this share of it, and than this. That is twice what a worker's
// checkpoints leave to its records.
constexpr uint64_t kAmpleShare = 8, kAmpleBytes = 512 << 20;

bool are_one_file(const std::optional<struct stat>& a, const std::optional<struct stat>& b) {
  return a && b && a->st_ino != 0 && a->st_ino == b->st_ino && a->st_dev == b->st_dev;
}

}  // namespace

class LocalDisk::Call {
 public:
  explicit Call(LocalDisk& disk) : disk_(disk) {
    const std::lock_guard lock(disk_.mutex_);
    number_ = *disk_.calls_under_way_.insert(disk_.calls_begun_++).first;
  }
  Call(const Call&) = delete;
  ~Call() {
    const std::lock_guard lock(disk_.mutex_);
    disk_.calls_under_way_.erase(number_);
  }

  void note_progress() {
    const std::lock_guard lock(disk_.mutex_);
    disk_.calls_under_way_.erase(number_);
    number_ = *disk_.calls_under_way_.insert(disk_.calls_begun_++).first;
  }

 private:
  LocalDisk& disk_;
  uint64_t number_;
};

LocalDisk::LocalDisk(const Path& folder, uint64_t spared_bytes, mode_t mode)
    : path_(folder),
      root_(open_file(folder, O_RDONLY | O_DIRECTORY)),
      spared_bytes_(spared_bytes),
      mode_(mode) {}

void LocalDisk::check_room(const std::string& name, uint64_t bytes) const {
  struct statvfs status {};
  if (fstatvfs(root_.get(), &status) < 0) fail("write", name);
  if (status.f_bavail * status.f_frsize < spared_bytes_ + bytes)
    throw Error("less than {} MB would be left on the disk of {}", spared_bytes_ / 1'000'000, path_.string());
}

Disk::Room LocalDisk::room() {
  const Call call(*this);
  struct statvfs status {};
  if (fstatvfs(root_.get(), &status) < 0 || status.f_blocks == 0) return {};  // The write will tell.
  return {status.f_bavail * status.f_frsize,
          std::min(status.f_blocks * status.f_frsize / kAmpleShare, kAmpleBytes)};
}

Fd LocalDisk::open(const std::string& name, int flags) const {
  return Fd(static_cast<int>(RoomWait::write(path_ / name, [&] {
    return openat(root_.get(), name.empty() ? "." : name.c_str(), flags | O_CLOEXEC | O_NOFOLLOW, mode_);
  })));
}

void LocalDisk::fail(const char* action, const std::string& name) const {
  const int code = errno;
  const std::string text =
      fmt::format("cannot {} {}: {}", action, (path_ / name).string(), std::generic_category().message(code));
  if (code == EIO || code == EBADMSG || code == EUCLEAN) throw Unreadable("{}", text);
  if (code == EACCES) throw Forbidden("{}", text);
  throw Error("{}", text);
}

std::optional<Bytes> LocalDisk::read(const std::string& name, uint64_t offset, uint64_t bytes_max) {
  Call call(*this);
  const Fd file = open(name, O_RDONLY);
  if (!file && (errno == ENOENT || errno == ENOTDIR)) return std::nullopt;
  struct stat status {};
  if (!file || fstat(file.get(), &status) < 0) fail("read", name);
  const auto size = static_cast<uint64_t>(status.st_size);
  Bytes bytes(std::min(bytes_max, size - std::min(size, offset)), '\0');
  for (size_t done = 0; done < bytes.size(); call.note_progress()) {
    const ssize_t count =
        pread(file.get(), bytes.data() + done, std::min(bytes.size() - done, kCopiedBytes), offset + done);
    if (count < 0 && errno != EINTR) fail("read", name);
    if (count == 0) bytes.resize(done);
    if (count > 0) done += count;
  }
  return bytes;
}

std::vector<std::string> LocalDisk::list(const std::string& folder) {
  const Call call(*this);
  Fd fd = open(folder, O_RDONLY | O_DIRECTORY);
  if (!fd && (errno == ENOENT || errno == ENOTDIR)) return {};
  if (!fd) fail("list", folder);
  const std::unique_ptr<DIR, int (*)(DIR*)> entries(fdopendir(fd.release()), closedir);
  if (!entries) fail("list", folder);
  std::vector<std::string> names;
  for (;;) {
    errno = 0;
    const dirent* entry = readdir(entries.get());
    if (!entry && errno != 0) fail("list", folder);
    if (!entry) return names;
    const std::string_view name = entry->d_name;
    // Another user's run, in a state folder that both use.
    const bool is_closed = folder.empty() && entry->d_type != DT_REG && name.starts_with("run-") &&
                           faccessat(root_.get(), entry->d_name, R_OK, 0) < 0 && errno == EACCES;
    if (name != "." && name != ".." && !is_closed) names.emplace_back(name);
  }
}

void LocalDisk::make_folder(const std::string& name) {
  const Call call(*this);
  const auto make = [&] { return mkdirat(root_.get(), name.c_str(), 0700); };
  if (RoomWait::write(path_ / name, make) < 0 && errno != EEXIST) fail("make the folder", name);
  if (const Fd folder = open(name, O_RDONLY | O_DIRECTORY))
    fchmod(folder.get(), 0700);  // an earlier release's
  if (on_written) on_written(name);
}

// The disk stays at most a piece behind, so neither the last sync nor anyone else's has much to wait for.
void LocalDisk::append(const std::string& name, ByteView bytes) { write(name, bytes, true); }

void LocalDisk::append_in_haste(const std::string& name, ByteView bytes) { write(name, bytes, false); }

void LocalDisk::make_closed_file(const std::string& name) { LocalDisk(path_, 0, 0600).append(name, ""); }

bool LocalDisk::is_closed(const std::string& name) {
  const auto status = status_of(name);
  return status && (status->st_mode & (S_IRGRP | S_IROTH)) == 0;
}

// Only those who lose the right to search it keep the right to list it. So the mode still says who they are,
// even after a crash, and the sticky bit says that it was not the owner who barred them.
void LocalDisk::bar_others() {
  const auto status = status_of("");
  if (!status || (status->st_mode & kOthersSearch) == 0) return;
  const mode_t taken = kOthersSearch | (~status->st_mode & kOthersSearch) << 2;
  if (change_mode(status->st_mode, (status->st_mode & ~taken) | S_ISVTX)) sync("");
}

void LocalDisk::admit_others() {
  const auto status = status_of("");
  if (!status || (status->st_mode & (S_ISVTX | kOthersSearch)) != S_ISVTX) return;
  change_mode(status->st_mode, (status->st_mode & ~S_ISVTX) | (status->st_mode & (S_IRGRP | S_IROTH)) >> 2);
}

// Some file systems have no modes, and another user's folder is theirs to close.
bool LocalDisk::change_mode(mode_t from, mode_t to) {
  if (from == to) return false;
  const Call call(*this);
  if (fchmod(root_.get(), to & ALLPERMS) == 0) return true;
  if (errno != EPERM && errno != ENOTSUP && errno != ENOSYS) fail("change the mode of", "");
  return false;
}

void LocalDisk::write(const std::string& name, ByteView bytes, bool keeps_pace) {
  Call call(*this);
  if (spared_bytes_ > 0) check_room(name, bytes.size());
  Fd file = open(name, O_WRONLY | O_CREAT | O_APPEND);
  if (!file) fail("write", name);
  if (on_written) on_written(name);
  for (; !bytes.empty(); call.note_progress()) {
    const ByteView piece = bytes.substr(0, kCopiedBytes);
    write_all(file, piece, path_ / name);
    if (keeps_pace &&
        sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) < 0 &&
        errno != ENOSYS) {
      fail("write", name);
    }
    bytes.remove_prefix(piece.size());
    if (on_written) on_written(name);
  }
  close_written(std::move(file), path_ / name);
  if (on_written) on_written(name);
}

// A piece at a time, so that a long file on a slow disk is no hang.
void LocalDisk::sync(const std::string& name) {
  Call call(*this);
  const Fd file = open(name, O_RDONLY);
  struct stat status {};
  if (!file || fstat(file.get(), &status) < 0) fail("save", name);
  for (off_t at = 0; S_ISREG(status.st_mode) && at + off_t{kCopiedBytes} < status.st_size;
       at += kCopiedBytes) {
    constexpr int kWriteAndWait =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if (sync_file_range(file.get(), at, kCopiedBytes, kWriteAndWait) < 0 && errno != ENOSYS)
      fail("save", name);
    call.note_progress();
  }
  if (fsync(file.get()) < 0) fail("save", name);
}

bool LocalDisk::rename(const std::string& from, const std::string& to) {
  const Call call(*this);
  const int root = root_.get();
  int64_t result = RoomWait::write(
      path_ / to, [&] { return renameat2(root, from.c_str(), root, to.c_str(), RENAME_NOREPLACE); });
  if (result < 0 && (errno == EINVAL || errno == ENOSYS)) {  // NFS has no such rename
    result = RoomWait::write(path_ / to, [&] { return linkat(root, from.c_str(), root, to.c_str(), 0); });
    if (result == 0) unlinkat(root, from.c_str(), 0);
  }
  if (result < 0 && errno != EEXIST) fail("save", to);
  // NFS repeats a request whose answer was lost, and then finds the link that it has made.
  if (result < 0 && are_one_file(status_of(from), status_of(to))) {
    unlinkat(root, from.c_str(), 0);
    result = 0;
  }
  if (result == 0 && on_written) on_written(to);
  return result == 0;
}

void LocalDisk::rename_over(const std::string& from, const std::string& to) {
  const Call call(*this);
  const int root = root_.get();
  if (RoomWait::write(path_ / to, [&] { return renameat(root, from.c_str(), root, to.c_str()); }) < 0)
    fail("save", to);
  if (on_written) on_written(to);
}

void LocalDisk::remove(const std::string& name) {
  Call call(*this);
  if (unlinkat(root_.get(), name.c_str(), 0) == 0 || errno == ENOENT) return;
  if (errno != EISDIR) fail("remove", name);
  const std::vector<std::string> entries = LocalDisk::list(name);
  const auto remove_entry = [&](size_t index) {
    LocalDisk::remove(fmt::format("{}/{}", name, entries[index]));
    call.note_progress();
  };
  side_by_side(entries.size(), remove_entry, 1 + std::min(entries.size() / kFilesPerRemover, kRemoversMax));
  // Another worker that shares this folder may still be writing to it, and will remove it afterwards.
  if (unlinkat(root_.get(), name.c_str(), AT_REMOVEDIR) < 0 && errno != ENOENT && errno != ENOTEMPTY) {
    fail("remove", name);
  }
}

void LocalDisk::touch() {
  const Call call(*this);
  if (futimens(root_.get(), nullptr) < 0 || fsync(root_.get()) < 0) fail("save", "");
}

LocalDisk::Calls LocalDisk::calls() const {
  const std::lock_guard lock(mutex_);
  return {calls_begun_, calls_under_way_.empty() ? std::nullopt : std::optional(*calls_under_way_.begin())};
}

// The lock shows who has it: a standby leaves out the first bytes.
bool LocalDisk::try_lock(Holder holder) {
  lock_ = open("lock", O_RDWR | O_CREAT);
  struct flock whole {
    .l_type = F_WRLCK, .l_start = holder == Holder::kStandby ? 64 : 0
  };
  if (lock_ && fcntl(lock_.get(), F_OFD_SETLK, &whole) == 0) return true;
  if (!lock_ || (errno != EAGAIN && errno != EACCES)) fail("lock", "lock");
  return false;
}

std::optional<LocalDisk::Holder> LocalDisk::lock_holder() const {
  const Fd file = open("lock", O_RDONLY);
  struct flock whole {
    .l_type = F_RDLCK
  };
  if (!file || fcntl(file.get(), F_OFD_GETLK, &whole) < 0 || whole.l_type == F_UNLCK) return std::nullopt;
  return whole.l_start > 0 ? Holder::kStandby : Holder::kOwner;
}

std::optional<struct stat> LocalDisk::status_of(const std::string& name) const {
  struct stat status {};
  if (fstatat(root_.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH) < 0)
    return std::nullopt;
  return status;
}

uint64_t LocalDisk::fingerprint(uint64_t id, const std::string& boot_id) const {
  const auto status = status_of("");
  if (!status) fail("read", "");
  return checksum(fmt::format("{} {} {} {}", id, boot_id, status->st_dev, status->st_ino));
}

bool LocalDisk::is_in_place() const {
  struct stat held {};
  struct stat named {};
  return fstat(root_.get(), &held) == 0 && stat(path_.c_str(), &named) == 0 && held.st_dev == named.st_dev &&
         held.st_ino == named.st_ino;
}

}  // namespace slowlight
