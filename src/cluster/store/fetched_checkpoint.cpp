#include "cluster/store/fetched_checkpoint.hpp"

#include <algorithm>

#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

constexpr size_t kWriteBytes = 4 << 20;

}  // namespace

FetchedCheckpoint::~FetchedCheckpoint() {
  try {
    if (scratch_bytes_ > 0) own_disk_.remove(scratch_);
  } catch (const std::exception&) {  // The next prune tries again.
  }
}

void FetchedCheckpoint::fetch(ReadableDisk& disk, const PartName& name, std::span<const ElementId> elements) {
  std::vector<ElementId> lacking;
  std::ranges::copy_if(elements, std::back_inserter(lacking),
                       [this](ElementId id) { return !chunks_.contains(id); });
  const auto take = [&](BundleId id, ByteView bundle, const std::string& file, uint64_t offset) {
    if (held_.contains(id)) return;
    if (&disk == &own_disk_) {
      places_[id] = {file, offset, bundle.size(), checksum(bundle)};
    } else if (bundle.size() <= room_) {
      room_ -= held_.emplace(id, bundle).first->second.size();
    } else {
      places_[id] = {scratch_, scratch_bytes_, bundle.size(), checksum(bundle)};
      scratch_bytes_ += bundle.size();
      if ((spilled_ += bundle).size() >= kWriteBytes) write_spilled();
    }
  };
  chunks_.merge(load_chunks(disk, name, lacking, take));
  if (!spilled_.empty()) write_spilled();
}

bool FetchedCheckpoint::check_again() {
  if (is_writing_) return false;
  if (!spilled_.empty()) write_spilled();
  return std::ranges::all_of(places_, [this](const auto& entry) {
    const Place& place = entry.second;
    return checksum(own_disk_.read_or_none(place.file, place.offset, place.bytes)) == place.checksum;
  });
}

void FetchedCheckpoint::write_spilled() {
  is_writing_ = true;
  own_disk_.append_in_haste(scratch_, std::exchange(spilled_, {}));
  is_writing_ = false;
}

Bytes FetchedCheckpoint::load(BundleId id) const {
  if (const auto held = held_.find(id); held != held_.end()) return held->second;
  const auto place = places_.find(id);
  if (place == places_.end()) throw DecodeError("a checkpoint lacks some of its pages");
  const auto& [file, offset, bytes, sum] = place->second;
  auto bundle = own_disk_.read(file, offset, bytes);
  if (!bundle) throw Error("{} was removed while it was being restored", file);
  return std::move(*bundle);
}

}  // namespace slowlight
