// Memory for waiting bodies. Each core puts a million through it in a second, and they are freed in another
// order, often by another thread. malloc would visit each one's cold neighbours, and give pages back that it
// needs again a window later.
//
// Here the buffer that was freed last, and so was just read, is the next to be filled. The process keeps the
// most that it ever needed of each size. Any thread may call these.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/prefetch.hpp"

namespace slowlight::bodies {

// Buffers are whole cache lines: any number up to 16, and then eight sizes for each doubling.
using SizeClass = uint8_t;

constexpr SizeClass class_for(size_t bytes) {
  const size_t lines = (bytes - 1) / kCacheLineBytes, doublings = std::bit_width(lines / 16);
  return 8 * doublings + (lines >> doublings);
}

constexpr size_t bytes_of_class(SizeClass size) {
  return kCacheLineBytes * (size < 16 ? size + 1 : (size % 8 + 9) << (size / 8 - 1));
}

inline constexpr size_t kBufferBytesMax = 72 << 10;

void* take_buffer(SizeClass size);
void give_buffer(void* buffer, SizeClass size);

}  // namespace slowlight::bodies
