#include "cluster/store/manifest.hpp"

#include <algorithm>
#include <span>

#include "base/compress.hpp"
#include "base/model.hpp"
#include "cluster/store/stored.hpp"
#include "experiment/units.hpp"

namespace slowlight {

namespace {

void add_outline(std::span<const Manifest> manifests, std::vector<Epochs::Outline>& outline) {
  for (const Manifest& manifest : manifests) {
    if (outline.empty() || outline.back().incarnation != manifest.incarnation ||
        !outline.back().checkpoints.empty() || outline.back().has_pins)
      outline.push_back({manifest.incarnation, manifest.epoch});
    outline.back().end = manifest.epoch + 1;
    outline.back().has_pins = !manifest.pins.empty();
    for (const Checkpoint& checkpoint : manifest.checkpoints)
      outline.back().checkpoints.push_back(checkpoint.id);
  }
}

}  // namespace

Epochs::Packed::Packed(std::vector<Manifest> manifests) {
  add_outline(manifests, outline);
  std::vector<ManifestCopy> copies;
  copies.reserve(manifests.size());
  for (Manifest& manifest : manifests) copies.push_back({std::move(manifest)});
  bytes = compress(encode(copies));
  bytes.shrink_to_fit();
}

std::vector<Manifest> Epochs::Packed::unpack() const {
  std::vector<Manifest> manifests;
  for (ManifestCopy& copy : decode<std::vector<ManifestCopy>>(decompress(bytes, SIZE_MAX)))
    manifests.push_back(std::move(copy.manifest));
  return manifests;
}

// They are mostly read in turn.
const Manifest& Epochs::find(size_t epoch, Block& block) const {
  if (epoch / kPerBlock >= packed_.size()) return last_.at(epoch - packed_.size() * kPerBlock);
  thread_local std::pair<std::shared_ptr<const Packed>, Block> last_read;
  if (const auto& packed = packed_[epoch / kPerBlock]; last_read.first != packed)
    last_read = {packed, std::make_shared<const std::vector<Manifest>>(packed->unpack())};
  block = last_read.second;
  return (*block)[epoch % kPerBlock];
}

Manifest& Epochs::emplace_back(Manifest manifest) {
  if (last_.size() == kPerBlock) packed_.push_back(std::make_shared<Packed>(std::exchange(last_, {})));
  return last_.emplace_back(std::move(manifest));
}

void Epochs::replace(const Manifest& manifest) {
  const size_t block = manifest.epoch / kPerBlock;
  if (block >= packed_.size()) return void(last_.at(manifest.epoch - packed_.size() * kPerBlock) = manifest);
  std::vector<Manifest> manifests = packed_[block]->unpack();
  manifests[manifest.epoch % kPerBlock] = manifest;
  packed_[block] = std::make_shared<Packed>(std::move(manifests));
}

void Epochs::keep_first(size_t count) {
  if (count >= size()) return;
  const size_t blocks = count == 0 ? 0 : (count - 1) / kPerBlock;
  if (blocks < packed_.size()) last_ = packed_[blocks]->unpack();
  packed_.resize(blocks);
  last_.resize(count - blocks * kPerBlock);
}

std::vector<Epochs::Outline> Epochs::outline() const {
  std::vector<Outline> all;
  for (const auto& packed : packed_) all.insert(all.end(), packed->outline.begin(), packed->outline.end());
  add_outline(last_, all);
  return all;
}

void Epochs::add_pins_to(Pins& pins) const {
  const auto add = [&](const std::vector<Manifest>& manifests) {
    for (const Manifest& manifest : manifests)
      pins.insert(pins.end(), manifest.pins.begin(), manifest.pins.end());
  };
  for (const auto& packed : packed_) {
    if (std::ranges::any_of(packed->outline, &Outline::has_pins)) add(packed->unpack());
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
  damaged_records.clear();
  is_of_another_model = false;
  model = kModel;
}

std::string show_instant(VirtualTime time) { return format_duration(std::chrono::nanoseconds(to_ns(time))); }

std::string name_of(EpochNumber epoch, Incarnation incarnation) {
  return fmt::format("{:06}-{}-{:08x}", epoch, incarnation.number, incarnation.nonce);
}

}  // namespace slowlight
