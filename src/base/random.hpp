// Seeded randomness. Every stream is keyed by the seed and by model identities, so that no draw depends on
// which thread or machine makes it. Results depend on these exact functions. Usable without libc.
#pragma once

#include <cstdint>

namespace slowlight {

// The SplitMix64 finalizer: a bijection in which every input bit affects every output bit.
constexpr uint64_t mix(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

inline constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

// Hashes a list of words, in order.
constexpr uint64_t mix(uint64_t first, uint64_t second, auto... rest) {
  return mix(mix(first + kGoldenRatio) ^ second, static_cast<uint64_t>(rest)...);
}

class Random {
 public:
  Random() = default;
  constexpr explicit Random(uint64_t key) : state_(mix(key)) {}

  constexpr uint64_t next() { return mix(state_ += kGoldenRatio); }
  constexpr void skip(uint64_t draws) { state_ += draws * kGoldenRatio; }

  // Uniform in [0, bound).
  constexpr uint64_t below(uint64_t bound) { return static_cast<__uint128_t>(next()) * bound >> 64; }

  void serialize(auto& archive) { archive(state_); }

 private:
  uint64_t state_ = 0;
};

}  // namespace slowlight
