#include "freestanding/packed_page.hpp"

#include <bit>

namespace slowlight::packed_page {
namespace {

constexpr size_t kGroupWords = 64;
constexpr uint64_t kLowBits = 0x0101'0101'0101'0101;

struct [[gnu::packed, gnu::may_alias]] Group {
  uint64_t present, relative;
};

struct [[gnu::packed, gnu::may_alias]] Word {
  uint8_t present;
  uint64_t bytes;  // the next word begins after the last of them
};

// The lowest bit of each byte that is not zero.
uint64_t marks_of(uint64_t word) {
  return (((word & 0x7f * kLowBits) + 0x7f * kLowBits) | word) >> 7 & kLowBits;
}

}  // namespace

[[gnu::target("bmi2")]] uint8_t* pack(std::span<const uint64_t, kWords> page, uint8_t* to) {
  for (size_t first = 0; first < kWords; first += kGroupWords) {
    Group& group = *reinterpret_cast<Group*>(to);
    to += sizeof group;
    uint64_t present = 0, relative = 0;
    for (size_t at = kGroupWords; at-- > 0;) present = 2 * present + (page[first + at] != 0);
    for (uint64_t rest = present; rest != 0; rest &= rest - 1) {
      const uint64_t& word = page[first + std::countr_zero(rest)];
      const auto address = reinterpret_cast<uint64_t>(&word);
      const uint64_t is_near = -uint64_t{(word ^ address) >> 32 == 0};
      const uint64_t value = word ^ (address & is_near), marks = marks_of(value);
      relative |= rest & -rest & is_near;
      *reinterpret_cast<Word*>(to) = {static_cast<uint8_t>(__builtin_ia32_pext_di(marks, kLowBits)),
                                      __builtin_ia32_pext_di(value, 0xff * marks)};
      to += 1 + std::popcount(marks);
    }
    group = {present, relative};
  }
  return to;
}

[[gnu::target("bmi2")]] void unpack(const uint8_t* from, std::span<uint64_t, kWords> page) {
  for (size_t first = 0; first < kWords; first += kGroupWords) {
    const Group group = *reinterpret_cast<const Group*>(from);
    from += sizeof group;
    for (uint64_t rest = group.present; rest != 0; rest &= rest - 1) {
      const int at = std::countr_zero(rest);
      const Word packed = *reinterpret_cast<const Word*>(from);
      const uint64_t marks = __builtin_ia32_pdep_di(packed.present, kLowBits);
      uint64_t& word = page[first + at];
      word = __builtin_ia32_pdep_di(packed.bytes, 0xff * marks) ^
             (reinterpret_cast<uint64_t>(&word) & -(group.relative >> at & 1));
      from += 1 + std::popcount(marks);
    }
  }
}

}  // namespace slowlight::packed_page
