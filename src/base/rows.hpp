// The text of a long table's rows. A run may have a thousand million cells, so this writes them with no
// format to interpret, one check for room each, and a look-up for every four digits.
#pragma once

#include <array>
#include <bit>
#include <concepts>
#include <cstring>
#include <optional>
#include <vector>

#include "base/compress.hpp"
#include "base/ids.hpp"

namespace slowlight {

class Rows {
 public:
  // Not a cell: those that follow are likely to be as they were after the last Like with this key.
  struct Like {
    uint32_t key = 0;
  };

  // A cell with an IPv4 address, which is in host byte order.
  struct Dotted {
    uint32_t address = 0;
  };

  // Of whole numbers, texts that need no quotes, and numbers that may be missing.
  void add(const auto&... cells) {
    const size_t room = (room_for(cells) + ...);
    if (text_.size() - size_ < room) text_.resize(2 * (size_ + room));
    char* out = text_.data() + size_;
    ((out = add_cell(out, cells)), ...);
    out[-1] = '\n';
    size_ = out - text_.data();
  }

  ByteView text() const { return {text_.data(), size_}; }
  std::span<const RepeatHint> hints() const { return hints_; }
  void clear() {
    size_ = 0;
    hints_.clear();
  }

 private:
  static constexpr uint32_t kGroup = 10'000;

  // The four digits of each number below kGroup, the first in the lowest byte.
  static constexpr auto kDigits = [] {
    std::array<uint32_t, kGroup> digits{};
    for (uint32_t n = 0; n < kGroup; ++n)
      digits[n] = 0x30303030 | n / 1000 | n / 100 % 10 << 8 | n / 10 % 10 << 16 | n % 10 << 24;
    return digits;
  }();

  static char* add_cell(char* out, const auto& cell) {
    out = put(out, cell);
    *out = ',';
    return out + 1;
  }

  // The comma or newline before it repeats too.
  char* add_cell(char* out, Like like) {
    if (out != text_.data()) hints_.push_back({static_cast<uint32_t>(out - text_.data() - 1), like.key});
    return out;
  }

  static size_t room_for(Like) { return 0; }
  static size_t room_for(Dotted) { return 20; }
  static size_t room_for(ByteView text) { return text.size() + 1; }
  static size_t room_for(std::optional<int64_t>) { return 24; }

  static char* put(char* out, ByteView text) { return out + text.copy(out, text.size()); }

  static char* put(char* out, Dotted cell) {
    for (int shift = 24; shift >= 0; shift -= 8) {
      out = put_digits(out, cell.address >> shift & 255);
      *out++ = '.';
    }
    return out - 1;
  }

  template <class Number>
  static char* put(char* out, std::optional<Number> number) {
    return number ? put(out, *number) : out;
  }

  template <class Kind>
  static char* put(char* out, Id<Kind> id) {
    return put_digits(out, id.number);
  }

  static char* put(char* out, std::integral auto number) {
    auto size = static_cast<uint64_t>(number);
    if (number < 0) {
      *out++ = '-';
      size = -size;
    }
    return put_digits(out, size);
  }

  // May write three bytes beyond the last digit.
  [[gnu::always_inline]] static char* put_digits(char* out, uint64_t number) {
    if (number >= kGroup) return put_groups(out, number);
    // The leading zeros of "0" are three, not four.
    const uint32_t digits = kDigits[number];
    const int zeros = std::countr_zero((digits & 0x0f0f0f) | 1 << 24) / 8;
    const uint32_t shown = digits >> 8 * zeros;
    std::memcpy(out, &shown, 4);
    return out + 4 - zeros;
  }

  [[gnu::noinline]] static char* put_groups(char* out, uint64_t number) {
    out = put_digits(out, number / kGroup);
    std::memcpy(out, &kDigits[number % kGroup], 4);
    return out + 4;
  }

  Bytes text_;
  size_t size_ = 0;
  std::vector<RepeatHint> hints_;
};

}  // namespace slowlight
