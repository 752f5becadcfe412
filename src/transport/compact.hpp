// Hand-packed fields, for the records of which there are millions a second. All else uses base/codec.hpp.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <type_traits>
#include <utility>

#include "base/bytes.hpp"
#include "base/varint.hpp"
#include "transport/channel.hpp"

namespace slowlight::transport {

template <class T>
ByteView bytes_of(const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// Small on either side of zero.
inline uint64_t fold(uint64_t change) { return change << 1 ^ -(change >> 63); }
inline uint64_t unfold(uint64_t folded) { return folded >> 1 ^ -(folded & 1); }

// The numbers of base/varint.hpp, up to eight bytes at once and without a branch.
namespace word_numbers {

inline constexpr uint64_t kEnd = uint64_t{1} << 56;
inline constexpr uint64_t kMoreBits = 0x8080808080808080;

inline uint64_t spread(uint64_t bits) {
  bits = (bits & 0xfffffff) | (bits & 0xfffffff0000000) << 4;
  bits = (bits & 0x3fff00003fff) | (bits & 0xfffc0000fffc000) << 2;
  return (bits & 0x7f007f007f007f) | (bits & 0x3f803f803f803f80) << 1;
}

inline uint64_t gather(uint64_t bytes) {
  bytes = (bytes & 0x7f007f007f007f) | (bytes & 0x7f007f007f007f00) >> 1;
  bytes = (bytes & 0x3fff00003fff) | (bytes & 0x3fff00003fff0000) >> 2;
  return (bytes & 0xfffffff) | (bytes & 0xfffffff00000000) >> 4;
}

}  // namespace word_numbers

// Writes fields into room that is known to be there, and may spoil kSlackBytes beyond them.
class FieldWriter {
 public:
  static constexpr size_t kSlackBytes = 8;

  explicit FieldWriter(char* room) : end_(room) {}

  char* end() const { return end_; }
  void push_back(char byte) { *end_++ = byte; }
  FieldWriter& append(ByteView bytes) {
    std::memcpy(end_, bytes.data(), bytes.size());
    end_ += bytes.size();
    return *this;
  }

  // Its lowest `bytes`.
  void word(uint64_t word, size_t bytes) {
    std::memcpy(end_, &word, sizeof word);
    end_ += bytes;
  }

  [[gnu::always_inline]] void number(uint64_t value) {
    if (value >= word_numbers::kEnd) [[unlikely]]
      return put_number(*this, value);
    const uint64_t bytes = word_numbers::spread(value);
    const unsigned last = (std::bit_width(bytes | 1) - 1) / 8;
    const uint64_t word = bytes | (word_numbers::kMoreBits & ((uint64_t{1} << 8 * last) - 1));
    std::memcpy(end_, &word, sizeof word);
    end_ += last + 1;
  }
  [[gnu::always_inline]] void change(uint64_t value, uint64_t previous) { number(fold(value - previous)); }

 private:
  char* end_;
};

// A few fields on their way into a record. It checks no size, and so is several times quicker than Bytes.
template <size_t kBytesMax>
class Fields : public FieldWriter {
 public:
  Fields() : FieldWriter(room_) {}
  Fields(const Fields&) = delete;

  ByteView view() const { return {room_, end()}; }

 private:
  char room_[kBytesMax + kSlackBytes];
};

using slowlight::put_number;  // into Bytes or Fields

// Short when `value` is near `previous`, on either side.
inline void put_change(auto& out, uint64_t value, uint64_t previous) {
  put_number(out, fold(value - previous));
}

inline void put_bytes(Bytes& out, ByteView bytes) {
  put_number(out, bytes.size());
  out.append(bytes);
}

// Takes fields off the front of some bytes. Throws WireError rather than read beyond them.
class CompactReader {
 public:
  explicit CompactReader(ByteView bytes) : rest_(bytes) {}

  bool empty() const { return rest_.empty(); }

  [[gnu::always_inline]] static void require(bool valid) {
    if (!valid) [[unlikely]]
      refuse();
  }

  ByteView take(size_t size) {
    require(size <= rest_.size());
    const ByteView bytes(rest_.data(), size);
    rest_.remove_prefix(size);
    return bytes;
  }

  template <class T>
  T fixed() {
    T value;
    std::memcpy(&value, take(sizeof value).data(), sizeof value);
    return value;
  }

  // Takes up to eight bytes. They are the low ones of the result, and the others mean nothing.
  [[gnu::always_inline]] uint64_t word(size_t bytes) {
    uint64_t word = 0;
    if (rest_.size() >= sizeof word) [[likely]] {
      std::memcpy(&word, rest_.data(), sizeof word);
      rest_.remove_prefix(bytes);
      return word;
    }
    for (unsigned shift = 0; const char byte : take(bytes))
      word |= uint64_t{static_cast<uint8_t>(byte)} << std::exchange(shift, shift + 8);
    return word;
  }

  // Takes this byte if it is the next.
  bool skip(uint8_t byte) {
    const bool next = rest_.starts_with(static_cast<char>(byte));
    rest_.remove_prefix(next);
    return next;
  }

  [[gnu::always_inline]] uint64_t number() {
    uint64_t word = word_numbers::kMoreBits;
    if (rest_.size() >= sizeof word) std::memcpy(&word, rest_.data(), sizeof word);
    const uint64_t lasts = ~word & word_numbers::kMoreBits;
    if (lasts == 0) [[unlikely]] {
      const auto [value, bytes] = bytewise_number(rest_);
      return rest_.remove_prefix(bytes), value;
    }
    rest_.remove_prefix(std::countr_zero(lasts) / 8 + 1);
    return word_numbers::gather(word & (lasts - 1));
  }

  uint64_t number_below(uint64_t bound) {
    const uint64_t value = number();
    require(value < bound);
    return value;
  }

  [[gnu::always_inline]] uint64_t change(uint64_t previous) { return previous + unfold(number()); }

  ByteView bytes() { return take(number()); }

 private:
  [[noreturn, gnu::cold, gnu::noinline]] static void refuse() { throw WireError("a record is malformed"); }

  // With its length.
  [[gnu::noinline]] static std::pair<uint64_t, size_t> bytewise_number(ByteView bytes) {
    CompactReader in(bytes);
    const auto value = take_varint([&] { return in.fixed<uint8_t>(); });
    require(value.has_value());
    return {*value, bytes.size() - in.rest_.size()};
  }

  ByteView rest_;
};

}  // namespace slowlight::transport
