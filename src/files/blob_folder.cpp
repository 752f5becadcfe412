#include "files/blob_folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <cinttypes>
#include <random>

#include "base/error.hpp"
#include "base/room_wait.hpp"

namespace slowlight {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kPagedBytesMax = 64 << 20;  // a larger file is hardly a program for thousands of hosts

}  // namespace

BlobId blob_id(ByteView bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {.high = hash.high64, .low = hash.low64};
}

std::optional<BlobId> blob_named(const std::string& name) {
  BlobId blob;
  sscanf(name.c_str(), "%16" SCNx64 "%16" SCNx64, &blob.high, &blob.low);
  return name == blob.name().data() ? std::optional(blob) : std::nullopt;
}

BlobHash::BlobHash() : state_(XXH3_createState(), XXH3_freeState) { XXH3_128bits_reset(state_.get()); }

void BlobHash::add(ByteView bytes) { XXH3_128bits_update(state_.get(), bytes.data(), bytes.size()); }

BlobId BlobHash::value() const {
  const XXH128_hash_t hash = XXH3_128bits_digest(state_.get());
  return {.high = hash.high64, .low = hash.low64};
}

BlobId blob_id_of_blocks(const std::function<ByteView()>& next_block) {
  BlobHash hash;
  for (ByteView block = next_block(); !block.empty(); block = next_block()) hash.add(block);
  return hash.value();
}

BlobId blob_id_of_file(const Path& path) {
  const Fd fd = open_file(path, O_RDONLY);
  const std::string action = "read " + path.string();
  std::array<char, 65536> block;
  return blob_id_of_blocks([&] {
    const ssize_t size = or_throw(TEMP_FAILURE_RETRY(::read(fd.get(), block.data(), block.size())), action);
    return ByteView(block.data(), size);
  });
}

BlobFolder::BlobFolder(Path folder) : folder_(std::move(folder)) { RoomWait::make_folders(folder_); }

bool BlobFolder::holds(BlobId blob) const {
  return access(path(blob).c_str(), F_OK) == 0 && blob_id_of_file(path(blob)) == blob;
}

std::optional<Bytes> BlobFolder::read(BlobId blob) const {
  if (access(path(blob).c_str(), F_OK) != 0) return std::nullopt;
  Bytes bytes = read_file(path(blob));
  if (blob_id(bytes) != blob) return std::nullopt;
  return bytes;
}

BlobId BlobFolder::put(ByteView bytes, mode_t mode) const {
  const BlobId blob = blob_id(bytes);
  put_as(blob.name().data(), bytes, mode);
  return blob;
}

BlobId BlobFolder::put(ByteView bytes, mode_t mode, const BlobFolder& other) const {
  const BlobId blob = blob_id(bytes);
  struct stat theirs {};
  std::error_code is_copied;
  if (stat(other.path(blob).c_str(), &theirs) == 0 && (theirs.st_mode & ALLPERMS & ~mode) == 0)
    fs::create_hard_link(other.path(blob), path(blob), is_copied);
  put_as(blob.name().data(), bytes, mode);
  return blob;
}

void BlobFolder::put_as(std::string_view name, ByteView bytes, mode_t mode) const {
  const Path place = folder_ / name;
  struct stat status {};
  const bool is_there = stat(place.c_str(), &status) == 0;
  // Another original may have the same bytes, and more readers.
  const bool is_narrow = (status.st_mode & 0044) == 0 && (mode & 0044) != 0;
  if (is_there && !is_narrow && blob_id_of_file(place) == blob_id(bytes)) return;
  // Others may be writing the same file, on other machines too.
  thread_local std::mt19937_64 random(uint64_t{std::random_device()()} << 32 | std::random_device()());
  const std::string draft = fmt::format("{}.{:x}", place.string(), random());
  const auto create = [&] { return open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode); };
  const std::string making = "make a file in " + folder_.string(), naming = "rename " + draft;
  Fd fd(static_cast<int>(or_throw(RoomWait::write(draft, create), making)));
  // Linux caches a file in pieces as large as its writes, and locks a whole piece at each page fault.
  const size_t piece = bytes.size() <= kPagedBytesMax ? kPageBytes : bytes.size();
  try {
    for (size_t at = 0; at < bytes.size(); at += piece) write_all(fd, bytes.substr(at, piece), draft);
    close_written(std::move(fd), draft);
    // Of two who write it at once the first stays, since a worker takes another inode for damage.
    const auto put_in_place = [&] {
      const bool is_placed = !is_there && (link(draft.c_str(), place.c_str()) == 0 || errno == EEXIST);
      return is_placed ? unlink(draft.c_str()) : rename(draft.c_str(), place.c_str());
    };
    or_throw(RoomWait::write(place, put_in_place), naming);
  } catch (const Error&) {
    unlink(draft.c_str());
    throw;
  }
}

void BlobFolder::start_flushing(BlobId blob) const {
  if (const Fd file{open(path(blob).c_str(), O_RDONLY | O_CLOEXEC)})
    sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
}

void BlobFolder::make_durable(const std::vector<BlobId>& blobs) const {
  if (blobs.empty()) return;
  const auto sync = [](const Path& path) {
    or_throw(fsync(open_file(path, O_RDONLY).get()), "sync " + path.string());
  };
  for (const BlobId blob : blobs) sync(path(blob));
  sync(folder_);
  sync(folder_ / "..");
}

}  // namespace slowlight
