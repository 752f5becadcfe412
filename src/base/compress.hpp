// Zstandard frames. Frames laid end to end are a valid .zst file.
#pragma once

#include <span>

#include "base/bytes.hpp"

namespace slowlight {

// Zstandard's levels. In haste it finds repeats, but does not code the bytes between them.
enum class Effort : int8_t { kOrdinary = 1, kHasty = -3 };

// With a checksum.
Bytes compress(ByteView bytes, Effort effort = Effort::kOrdinary);

// The same after `head`. A new frame begins at each of `cuts`, which ascend, and every few megabytes. Threads
// share those if there are many megabytes.
Bytes compress_in_parts(ByteView bytes, Bytes head = {}, std::span<const size_t> cuts = {});

// From `at` on, the bytes are likely to repeat those at the last hint with the same key.
struct RepeatHint {
  uint32_t at = 0;
  uint32_t key = 0;
};

// The same, in half the time, by looking for repeats only where `hints` say, which ascend. A wrong hint costs
// only room.
Bytes compress(ByteView bytes, std::span<const RepeatHint> hints);

// What one of those made. Throws Error if it is damaged or would exceed `bytes_max`. It uses the memory of
// `spare`.
Bytes decompress(ByteView frame, size_t bytes_max, Bytes spare = {});

}  // namespace slowlight
