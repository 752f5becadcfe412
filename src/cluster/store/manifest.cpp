#include "cluster/store/manifest.hpp"

#include <algorithm>

#include "base/compress.hpp"
#include "base/model.hpp"
#include "cluster/store/stored.hpp"
#include "experiment/units.hpp"

namespace slowlight {

namespace {

std::shared_ptr<const Bytes> pack(std::vector<Manifest> manifests) {
  std::vector<ManifestCopy> copies;
  copies.reserve(manifests.size());
  for (Manifest& manifest : manifests) copies.push_back({std::move(manifest)});
  Bytes packed = compress(encode(copies));
  packed.shrink_to_fit();
  return std::make_shared<const Bytes>(std::move(packed));
}

std::vector<Manifest> unpack(ByteView packed) {
  std::vector<Manifest> manifests;
  for (ManifestCopy& copy : decode<std::vector<ManifestCopy>>(decompress(packed, SIZE_MAX)))
    manifests.push_back(std::move(copy.manifest));
  return manifests;
}

}  // namespace

// They are mostly read in turn.
const Manifest& Epochs::find(size_t epoch, Block& block) const {
  if (epoch / kPerBlock >= packed_.size()) return last_.at(epoch - packed_.size() * kPerBlock);
  thread_local std::pair<std::shared_ptr<const Bytes>, Block> last_read;
  if (const auto& packed = packed_[epoch / kPerBlock]; last_read.first != packed)
    last_read = {packed, std::make_shared<const std::vector<Manifest>>(unpack(*packed))};
  block = last_read.second;
  return (*block)[epoch % kPerBlock];
}

Manifest& Epochs::emplace_back(Manifest manifest) {
  if (last_.size() == kPerBlock) {
    has_pins_.push_back(std::ranges::any_of(last_, [](const Manifest& each) { return !each.pins.empty(); }));
    packed_.push_back(pack(std::exchange(last_, {})));
  }
  return last_.emplace_back(std::move(manifest));
}

void Epochs::replace(const Manifest& manifest) {
  const size_t block = manifest.epoch / kPerBlock;
  if (block >= packed_.size()) return void(last_.at(manifest.epoch - packed_.size() * kPerBlock) = manifest);
  std::vector<Manifest> manifests = unpack(*packed_[block]);
  manifests[manifest.epoch % kPerBlock] = manifest;
  if (!manifest.pins.empty()) has_pins_[block] = true;
  packed_[block] = pack(std::move(manifests));
}

void Epochs::keep_first(size_t count) {
  if (count >= size()) return;
  const size_t blocks = count == 0 ? 0 : (count - 1) / kPerBlock;
  if (blocks < packed_.size()) last_ = unpack(*packed_[blocks]);
  packed_.resize(blocks);
  has_pins_.resize(blocks);
  last_.resize(count - blocks * kPerBlock);
}

void Epochs::add_pins_to(Pins& pins) const {
  const auto add = [&](const std::vector<Manifest>& manifests) {
    for (const Manifest& manifest : manifests)
      pins.insert(pins.end(), manifest.pins.begin(), manifest.pins.end());
  };
  for (size_t block = 0; block < packed_.size(); ++block) {
    if (has_pins_[block]) add(unpack(*packed_[block]));
  }
  add(last_);
}

uint64_t Manifest::identity() const { return stands_for != 0 ? stands_for : checksum(encode(*this)); }

Pins History::pins() const {
  Pins all = run.pins;
  epochs.add_pins_to(all);
  return all;
}

void History::take_replacements(const std::vector<Manifest>& replacements) {
  for (const Manifest& manifest : replacements) epochs.replace(manifest);
  unproven.clear();
  is_of_another_model = false;
  model = kModel;
}

std::string show_instant(VirtualTime time) { return format_duration(std::chrono::nanoseconds(to_ns(time))); }

std::string name_of(EpochNumber epoch, Incarnation incarnation) {
  return fmt::format("{:06}-{}-{:08x}", epoch, incarnation.number, incarnation.nonce);
}

}  // namespace slowlight
