// The manual's hash, for sampling and for links' checksums, in its three steps.
#pragma once

#include <cstdint>

namespace slowlight::verify {

constexpr uint64_t fold(uint64_t word) { return word ^ word >> 30; }

constexpr uint64_t stir(uint64_t word) {
  word *= 0xbf58476d1ce4e5b9;
  return (word ^ word >> 27) * 0x94d049bb133111eb;
}

constexpr uint64_t scramble(uint64_t word) { return stir(fold(word)) ^ stir(fold(word)) >> 31; }

// The last step changes none of the top bits.
constexpr bool is_sampled_fold(uint64_t folded) { return stir(folded) >> 52 == 0; }
constexpr bool is_in_sample(uint64_t packet) { return is_sampled_fold(fold(packet)); }

}  // namespace slowlight::verify
