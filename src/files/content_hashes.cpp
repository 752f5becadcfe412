#include "files/content_hashes.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/side_by_side.hpp"
#include "base/stop_signal.hpp"

namespace slowlight {
namespace {

constexpr const char* kOpenPinName = "content hashes";
constexpr const char* kPrivatePinName = "file of private hashes";

constexpr off_t kHashedPieceBytes = 1 << 16;
constexpr uint64_t kSilentBytesMax = 1 << 30;  // about a second's reading

// A piece of zeros is left out, so that it does not matter whether it is a hole.
std::optional<uint64_t> read_and_hash(const Path& path, bool heeds_signals) {
  const Fd fd(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!fd) {
    std::error_code no_link;
    const std::string target = fs::read_symlink(path, no_link);
    return no_link ? std::nullopt : std::optional(XXH3_64bits(target.data(), target.size()));
  }
  char piece[kHashedPieceBytes];
  uint64_t hash = 0;
  for (off_t at = 0;;) {
    if (heeds_signals && stop_signal != 0) return std::nullopt;
    const off_t data = lseek(fd.get(), at, SEEK_DATA);
    if (data < 0 && errno == ENXIO) return hash;
    at = std::max(at, data - data % kHashedPieceBytes);
    const ssize_t count = TEMP_FAILURE_RETRY(pread(fd.get(), piece, sizeof piece, at));
    if (count == 0) return hash;
    if (count < 0) return std::nullopt;
    if (ByteView(piece, count).find_first_not_of('\0') != ByteView::npos)
      hash = XXH3_64bits_withSeed(piece, count, hash + at);
    at += count;
  }
}

}  // namespace

std::optional<uint64_t> hash_of_entry(const Path& path) { return read_and_hash(path, false); }

std::vector<std::optional<uint64_t>> hashes_for_launch(const std::vector<Path>& paths) {
  uint64_t bytes = 0;  // without holes
  for (const Path& path : paths) {
    struct stat status {};
    if (lstat(path.c_str(), &status) == 0) bytes += std::min(status.st_size, status.st_blocks * S_BLKSIZE);
  }
  if (bytes > kSilentBytesMax)
    fmt::print(stderr, "Reading the {} MB of files that programs can see, to notice changes later.\n",
               bytes / 1'000'000);
  std::vector<std::optional<uint64_t>> hashes(paths.size());
  side_by_side(paths.size(), [&](size_t index) { hashes[index] = read_and_hash(paths[index], true); });
  return hashes;
}

std::string private_hashes_file(const Pins& record) {
  const auto pin = std::ranges::find_if(
      record, [](const Pin& each) { return is_note(each) && each.path == kPrivatePinName; });
  return pin != record.end() ? Path(pin->link_target).filename() : "";
}

ContentHashes::ContentHashes(const Pins& record, const Path& blob_folder) {
  for (const Pin& pin : record) {
    if (is_note(pin) && pin.path == kOpenPinName) open_ = decode<Table>(pin.link_target);
  }
  if (const std::string file = private_hashes_file(record); !file.empty() && !blob_folder.empty()) try {
      private_ = decode<Table>(read_file(blob_folder / file));
    } catch (const std::runtime_error&) {  // then only their dates vouch for those files
    }
}

std::optional<uint64_t> ContentHashes::find(uint64_t key) const {
  for (const Table* table : {&open_, &private_}) {
    if (const auto found = table->find(key); found != table->end()) return found->second;
  }
  return std::nullopt;
}

Pins ContentHashes::store(const BlobFolder& blobs, int64_t launch_ns) const {
  Pins pins = {note_pin(kOpenPinName, encode(open_))};
  if (private_.empty()) return pins;
  const std::string name =
      fmt::format("{}{}", kPrivateHashesPrefix, launch_ns);  // a backup may mix in another run's
  blobs.put_as(name, encode(private_), 0600);
  pins.push_back(note_pin(kPrivatePinName, name));
  return pins;
}

}  // namespace slowlight
