#include "nic/shared_tails.hpp"

#include <cstring>
#include <utility>

#include "freestanding/wide.hpp"

namespace slowlight::nic {
namespace {

// Bounds what is wasted on payloads that begin alike and then differ: one comparison and one copy in so many.
constexpr uint16_t kPause = 64;

uint64_t word_at(const uint8_t* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

}  // namespace

uint32_t key_of(const uint8_t* bytes) {
  return (word_at(bytes) * 0x9e3779b97f4a7c15 + word_at(bytes + 8)) * 0xbf58476d1ce4e5b9 >> 32 | 1U << 31;
}

[[gnu::hot]] bool are_equal(const uint8_t* first, const uint8_t* second, uint32_t bytes) {
  if (bytes >= wide::kBytesMin) [[likely]] {
    if (wide::is_available) return wide::are_equal(first, second, bytes);
    return wide::prefers_halves ? wide::are_equal_by_halves(first, second, bytes)
                                : wide::are_equal_by_quarters(first, second, bytes);
  }
  if (bytes < 8) return std::memcmp(first, second, bytes) == 0;
  uint64_t difference = word_at(first + bytes - 8) ^ word_at(second + bytes - 8);
  for (uint32_t at = 0; at + 8 < bytes; at += 8) difference |= word_at(first + at) ^ word_at(second + at);
  return difference == 0;
}

[[gnu::hot, gnu::flatten, gnu::noinline]] bool SharedTails::compare(TransmitPool& pool, const uint8_t* tail,
                                                                    uint32_t bytes) {
  distrust();
  const uint32_t key = key_of(tail);
  const uint32_t number = key % PoolLayout::kTails;
  Place& place = places_[number];
  if (place.pause != 0) {
    --place.pause;
    return false;
  }
  if (place.key != key) {
    if (std::exchange(place.candidate, key) != key) return false;
    if (pool.is_tail_in_use(number)) {
      place.pause = kPause;
      return false;
    }
    place = {.key = key};
    ++last_name_;
    std::memcpy(pool.tail(number) - sizeof last_name_, &last_name_, sizeof last_name_);
  }
  uint8_t* held = pool.tail(number);
  if (!are_equal(held, tail, std::min<uint32_t>(bytes, place.bytes))) {
    place = {.pause = kPause};
    return false;
  }
  // Packets that refer to the place end before these bytes.
  if (bytes > place.bytes) {
    std::memcpy(held + place.bytes, tail + place.bytes, bytes - place.bytes);
    place.bytes = bytes;
  }
  compared_ = {tail, bytes, number};
  return true;
}

}  // namespace slowlight::nic
