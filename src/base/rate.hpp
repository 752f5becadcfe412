// Link rates, and the one rule for how long a packet occupies a link. Usable without libc.
#pragma once

#include <compare>
#include <cstdint>

#include "base/time.hpp"

namespace slowlight {

// What Ethernet adds to each IP packet: preamble 8, header 14, checksum 4 and gap 12.
inline constexpr uint32_t kFramingBytes = 38;

// Ethernet pads a shorter IP packet to this.
inline constexpr uint32_t kPaddedBytesMin = 46;

constexpr uint32_t wire_bytes(uint32_t ip_bytes) {
  return (ip_bytes < kPaddedBytesMin ? kPaddedBytesMin : ip_bytes) + kFramingBytes;
}

struct Rate {
  uint64_t bits_per_second = 0;

  // Rounded up to a whole picosecond. `bytes` is below 2 million.
  constexpr Duration time_for(uint64_t bytes) const {
    return Duration{(bytes * 8'000'000'000'000 + bits_per_second - 1) / bits_per_second};
  }

  // From an IP packet's first bit to its last, with framing.
  constexpr Duration serialization(uint32_t ip_bytes) const { return time_for(wire_bytes(ip_bytes)); }

  auto operator<=>(const Rate&) const = default;
  void serialize(auto& archive) { archive(bits_per_second); }
};

// A link's rate for the packets that begin before some time, at which a fault begins or ends.
struct RateSpell {
  Rate rate;
  VirtualTime until = kNever;
};

}  // namespace slowlight
