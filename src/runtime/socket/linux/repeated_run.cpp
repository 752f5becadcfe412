#include "runtime/socket/linux/repeated_run.hpp"

#include <cstring>
#include <utility>

#include "nic/shared_tails.hpp"
#include "runtime/kernel.hpp"

namespace slowlight::runtime {

using contract::PoolLayout;

std::optional<uint32_t> RepeatedRun::find(Part written) {
  const uintptr_t place = reinterpret_cast<uintptr_t>(written.data()) - origin_;
  if (place > bytes_ || !has(place, written)) return std::nullopt;
  misses_ -= misses_ != 0;
  return place;
}

bool RepeatedRun::should_adopt(Part written) {
  if (written.size() < nic::SharedTails::kBytesMin || written.size() > room_) return false;
  const bool begins_buffer = std::exchange(missed_end_, written.data() + written.size()) != written.data();
  if (++misses_ <= kMissesMax || !begins_buffer) return false;
  misses_ = 0;
  return true;
}

void RepeatedRun::adopt(Part written) {
  if (!data_) data_ = static_cast<uint8_t*>(arena().allocate(room_));
  published_bytes_ = 0;
  origin_ = reinterpret_cast<uintptr_t>(written.data());
  bytes_ = written.size();
  memcpy(data_, written.data(), bytes_);
}

// Packets that refer to the pool's copy end before the bytes that it gains.
bool RepeatedRun::publish() {
  constexpr uint32_t kPause = 64;
  if (published_bytes_ == bytes_) return true;
  if (published_bytes_ == 0 && (pause_ != 0 || pool_.is_tail_in_use(PoolLayout::kSliceTail))) {
    pause_ = pause_ != 0 ? pause_ - 1 : kPause;
    return false;
  }
  memcpy(pool_.repeated() + published_bytes_, data_ + published_bytes_, bytes_ - published_bytes_);
  published_bytes_ = bytes_;
  return true;
}

bool RepeatedRun::has(uint32_t place, Part part) {
  if (place + part.size() > room_) return false;
  if (part.data() == data_ + place) return true;
  const size_t known = std::min<size_t>(part.size(), bytes_ - place);
  if (known != 0 && (data_[place] != part[0] || !nic::are_equal(data_ + place, part.data(), known)))
    return false;
  if (known == part.size()) return true;
  memcpy(data_ + bytes_, part.data() + known, part.size() - known);
  bytes_ += part.size() - known;
  return true;
}

}  // namespace slowlight::runtime
