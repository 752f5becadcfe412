// Numbers at seven bits to a byte, the lowest first.
#pragma once

#include <cstdint>
#include <optional>

namespace slowlight {

// `out` is anything with push_back(char).
inline void put_number(auto& out, uint64_t number) {
  for (; number >= 0x80; number >>= 7) out.push_back(static_cast<char>(number | 0x80));
  out.push_back(static_cast<char>(number));
}

// Nothing if it goes on for too long.
inline std::optional<uint64_t> take_varint(const auto& next_byte) {
  uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const uint64_t byte = static_cast<uint8_t>(next_byte());
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  return std::nullopt;
}

}  // namespace slowlight
