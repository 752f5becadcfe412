// Hand-packed fields, for the records of which there are millions a second. All else uses base/codec.hpp.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "base/bytes.hpp"
#include "base/varint.hpp"
#include "transport/channel.hpp"

namespace slowlight::transport {

template <class T>
ByteView bytes_of(const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// A few fields on their way into a record. It checks no size, and so is several times quicker than Bytes.
template <size_t kBytesMax>
class Fields {
 public:
  Fields() = default;
  Fields(const Fields&) = delete;

  void push_back(char byte) { *end_++ = byte; }
  Fields& append(ByteView bytes) {
    end_ += bytes.copy(end_, bytes.size());
    return *this;
  }
  ByteView view() const { return {room_.data(), end_}; }

 private:
  std::array<char, kBytesMax> room_;
  char* end_ = room_.data();
};

using slowlight::put_number;  // into Bytes or Fields

// Short when `value` is near `previous`, on either side.
inline void put_change(auto& out, uint64_t value, uint64_t previous) {
  const uint64_t change = value - previous;
  put_number(out, change << 1 ^ -(change >> 63));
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

  static void require(bool valid) {
    if (!valid) throw WireError("a record is malformed");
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

  // Takes this byte if it is the next.
  bool skip(uint8_t byte) {
    const bool next = rest_.starts_with(static_cast<char>(byte));
    rest_.remove_prefix(next);
    return next;
  }

  uint64_t number() {
    const auto value = take_varint([this] { return fixed<uint8_t>(); });
    require(value.has_value());
    return *value;
  }

  uint64_t number_below(uint64_t bound) {
    const uint64_t value = number();
    require(value < bound);
    return value;
  }

  uint64_t change(uint64_t previous) {
    const uint64_t folded = number();
    return previous + (folded >> 1 ^ -(folded & 1));
  }

  ByteView bytes() { return take(number()); }

 private:
  ByteView rest_;
};

}  // namespace slowlight::transport
