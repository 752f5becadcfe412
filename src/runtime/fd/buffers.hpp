// The memory that one read or write call names, and how much of it has been used.
#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstddef>
#include <span>

#include "runtime/fd/call_array.hpp"
#include "runtime/guest_memory.hpp"
#include "runtime/link/link.hpp"

namespace slowlight::runtime {

// As in Linux, one call moves at most this.
inline constexpr size_t kTransferBytesMax = 0x7fff'f000;

// An iovec.
struct GuestVector {
  GuestPtr<void> base;
  size_t bytes;
};

class Buffers {
 public:
  // `vectors` are the runtime's own, and outlive this. What they point to is checked as it is copied.
  explicit Buffers(std::span<const GuestVector> vectors) : Buffers(vectors, bytes_of(vectors)) {}
  Buffers(std::span<const GuestVector> vectors, size_t all_bytes) : vectors_(vectors), bytes_(all_bytes) {}

  size_t left() const { return left_; }
  size_t done() const { return bytes_ - left_; }
  std::span<const GuestVector> vectors() const { return vectors_; }  // used or not

  // Each moves `size` <= left() bytes and advances. False means EFAULT.
  bool put(const void* from, size_t size) {
    return move(size, [&](GuestPtr<void> guest, size_t at, size_t bytes) {
      return copy_to_guest(guest, static_cast<const char*>(from) + at, bytes);
    });
  }
  bool take(void* to, size_t size) {
    return move(size, [&](GuestPtr<const void> guest, size_t at, size_t bytes) {
      return copy_from_guest(static_cast<char*>(to) + at, guest, bytes);
    });
  }

  // Like put(), from two places. Not even a fault shows where `head` ended.
  bool put(std::span<const uint8_t> head, const uint8_t* rest, size_t size) {
    return move(size, [&](GuestPtr<void> guest, size_t at, size_t bytes) {
      const auto [to, passed] = guest_writable(guest.as<uint8_t>(), bytes);
      if (!passed) return false;
      const size_t near = at < head.size() ? std::min(bytes, head.size() - at) : 0;
      if (near != 0) __builtin_memcpy(to, head.data() + at, near);
      if (near != bytes) __builtin_memcpy(to + near, rest + (at + near - head.size()), bytes - near);
      return true;
    });
  }

  // Like take(), into a packet.
  bool take_for_sending(void* to, size_t size) {
    return move(size, [&](GuestPtr<const void> guest, size_t at, size_t bytes) {
      const auto from = guest_readable(guest, bytes);
      if (from) link::copy_for_sending(static_cast<char*>(to) + at, from.data, bytes);
      return from.passed;
    });
  }

  void skip(size_t size) {
    if (size == 0) return;
    left_ -= size;
    for (offset_ += size; offset_ > vector_->bytes; ++vector_) offset_ -= vector_->bytes;
  }

  // The `size` bytes that begin `ahead` bytes on, which are within left(). Null unless they are readable and
  // in one vector.
  const uint8_t* peek(size_t ahead, size_t size) const {
    const GuestVector* vector = vector_;
    for (ahead += offset_; ahead >= vector->bytes; ++vector) ahead -= vector->bytes;
    if (size > vector->bytes - ahead) return nullptr;
    const auto first = guest_readable(vector->base.as<uint8_t>(ahead), size);
    return first ? first.data : nullptr;
  }

  // The unused part of the current vector, which is empty only if nothing is left.
  GuestVector piece() {
    if (left_ == 0) return {};
    for (; offset_ == vector_->bytes; offset_ = 0) ++vector_;
    return {vector_->base.as<void>(offset_), vector_->bytes - offset_};
  }

  // By at most piece().bytes.
  void advance(size_t size) {
    offset_ += size;
    left_ -= size;
  }

  // A call's result: the bytes moved if there are any, or else `error`.
  long done_or(long error) const { return done() != 0 ? static_cast<long>(done()) : error; }

 private:
  static size_t bytes_of(std::span<const GuestVector> vectors) {
    size_t bytes = 0;
    for (const GuestVector& vector : vectors) bytes += vector.bytes;
    return bytes;
  }

  // The position is kept in locals, since the compiler must assume that a copy changes the members.
  bool move(size_t size, const auto& copy) {
    if (size == 0) return true;
    const GuestVector* vector = vector_;
    size_t offset = offset_, at = 0;
    for (;; ++vector, offset = 0) {
      const size_t bytes = std::min(size - at, vector->bytes - offset);
      if (bytes == 0) [[unlikely]]
        continue;
      if (!copy(vector->base.as<void>(offset), at, bytes)) [[unlikely]]
        break;
      offset += bytes;
      if ((at += bytes) == size) break;
    }
    vector_ = vector;
    offset_ = offset;
    left_ -= at;
    return at == size;
  }

  std::span<const GuestVector> vectors_;
  const GuestVector* vector_ = vectors_.data();  // the current one
  size_t offset_ = 0;                            // within it
  size_t bytes_;
  size_t left_ = bytes_;
};

// A call's own copy of a guest's array of vectors: other threads may change or unmap that while the call
// waits.
class Vectors {
 public:
  // Checks them as readv does, and cuts them to kTransferBytesMax. Returns 0, -EINVAL or -EFAULT.
  long read_from(GuestPtr<const GuestVector> guest, size_t count) {
    if (count > IOV_MAX) return -EINVAL;
    const auto given = guest_readable(guest, count * sizeof(GuestVector));
    if (!given) return -EFAULT;
    GuestVector* copy = copy_.resize(count);
    size_t sum = 0, bits = 0;
    for (size_t i = 0; i < count; ++i) {
      const auto [base, bytes] = given.data[i];
      copy[i] = {base, bytes};
      sum += bytes;
      bits |= bytes;
    }
    bytes_ = sum;
    return (sum | bits) <= kTransferBytesMax ? 0 : cut();
  }

  // Once that has succeeded.
  std::span<const GuestVector> items() const { return copy_.items(); }
  Buffers buffers() const { return {items(), bytes_}; }

 private:
  [[gnu::cold, gnu::noinline]] long cut() {
    constexpr size_t kAddressSpaceBytes = size_t{1} << 47;
    bytes_ = 0;
    for (GuestVector& vector : copy_.items()) {
      if (vector.bytes >= kAddressSpaceBytes) return vector.bytes > SSIZE_MAX ? -EINVAL : -EFAULT;
      vector.bytes = std::min(vector.bytes, kTransferBytesMax - bytes_);
      bytes_ += vector.bytes;
    }
    return 0;
  }

  CallArray<GuestVector> copy_;
  size_t bytes_ = 0;
};

}  // namespace slowlight::runtime
