#include "cluster/worker/thrifty_disk.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace slowlight {
namespace {

// Left free: a share of the disk, for other workers and runs, and room for the records of some epochs.
constexpr uint64_t kShare = 16, kShareBytesMax = 256 << 20, kEpochs = 8;

}  // namespace

void ThriftyDisk::append(const std::string& name, ByteView bytes) {
  admit(name, bytes.size());
  disk_.append(name, bytes);
}

void ThriftyDisk::append_in_haste(const std::string& name, ByteView bytes) {
  admit(name, bytes.size());
  disk_.append_in_haste(name, bytes);
}

void ThriftyDisk::admit(const std::string& name, uint64_t bytes) {
  const std::string_view inside = std::string_view(name).substr(name.find('/') + 1);
  if (inside.starts_with("segments/") && bytes > longest_record_) longest_record_ = bytes;
  // The pages of "epoch 0" are those that a restore sets aside, and cannot do without.
  if (!inside.starts_with("checkpoints/") &&
      (!inside.starts_with("pages/") || inside.starts_with("pages/000000-")))
    return;
  std::error_code unknown;
  const std::filesystem::space_info room = std::filesystem::space(disk_.path(), unknown);
  const uint64_t spared = std::min(room.capacity / kShare, kShareBytesMax) + kEpochs * longest_record_;
  if (unknown || room.capacity == 0 || room.available >= spared + bytes) return;
  throw Error("cannot write {}: No space left on device, but for {} MB that the results need",
              (disk_.path() / name).string(), room.available / 1'000'000);
}

}  // namespace slowlight
