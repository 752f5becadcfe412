#include "base/compress.hpp"

#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>
#include <zstd_errors.h>

#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <vector>

#include "base/check.hpp"
#include "base/error.hpp"
#include "base/side_by_side.hpp"

namespace slowlight {
namespace {

constexpr uint32_t kRepeatBytesMin = 4;
constexpr uint32_t kRepeatBytesMax = 1024;
constexpr uint32_t kDistanceMax = 256 << 10;  // within the window of Effort::kOrdinary

// Four windows of Effort::kOrdinary, so that few repeats are lost at the cuts.
constexpr size_t kPartBytes = 2 << 20;

// `write` is given a context, and room for the frame.
Bytes frame_of(ByteView bytes, Effort effort, const auto& write) {
  thread_local std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(nullptr, ZSTD_freeCCtx);
  if (!context) context.reset(ZSTD_createCCtx());
  if (!context) throw std::bad_alloc();
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_and_parameters);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, static_cast<int>(effort));
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  const size_t room = ZSTD_compressBound(bytes.size());
  const auto frame = std::make_unique_for_overwrite<char[]>(room);  // of which little is touched
  const size_t size = write(context.get(), frame.get(), room);
  if (ZSTD_getErrorCode(size) == ZSTD_error_memory_allocation) throw std::bad_alloc();
  CHECK(!ZSTD_isError(size));
  return {frame.get(), size};
}

// Up to `limit`, or a few bytes less.
uint32_t common_bytes(const char* a, const char* b, size_t limit) {
  uint32_t count = 0;
  for (uint64_t x = 0, y = 0; count + sizeof x <= limit; count += sizeof x) {
    memcpy(&x, a + count, sizeof x);
    memcpy(&y, b + count, sizeof y);
    if (x != y) return count + std::countr_zero(x ^ y) / 8;
  }
  return count;
}

// In Zstandard's blocks, each ended by its last literals.
std::vector<ZSTD_Sequence> find_repeats(ByteView bytes, std::span<const RepeatHint> hints) {
  constexpr int kKeyBits = 10;
  std::array<uint32_t, 1 << kKeyBits> last{};
  std::vector<ZSTD_Sequence> repeats;
  repeats.reserve(hints.size() + bytes.size() / ZSTD_BLOCKSIZE_MAX + 1);
  for (uint32_t done = 0; done < bytes.size();) {
    const uint32_t end = std::min<size_t>(done + ZSTD_BLOCKSIZE_MAX, bytes.size());
    for (; !hints.empty() && hints.front().at < end; hints = hints.subspan(1)) {
      const auto [at, key] = hints.front();
      const uint32_t from = std::exchange(last[key * 0x9e3779b1 >> (32 - kKeyBits)], at);
      if (at < done || from >= at || at - from > kDistanceMax) continue;
      const uint32_t count = common_bytes(&bytes[at], &bytes[from], std::min(end - at, kRepeatBytesMax));
      if (count < kRepeatBytesMin) continue;
      repeats.push_back({at - from, at - done, count});
      done = at + count;
    }
    repeats.push_back({0, end - done});
    done = end;
  }
  return repeats;
}

void decompress_into(std::span<char> room, ByteView frames) {
  // Making one asks the CPU for its features, which is slow in a virtual machine.
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  if (!context) throw std::bad_alloc();
  const size_t result =
      ZSTD_decompressDCtx(context.get(), room.data(), room.size(), frames.data(), frames.size());
  if (ZSTD_isError(result)) throw Error("compressed data is damaged: {}", ZSTD_getErrorName(result));
}

}  // namespace

Bytes compress(ByteView bytes, Effort effort) {
  return frame_of(bytes, effort, [&](ZSTD_CCtx* context, char* frame, size_t room) {
    return ZSTD_compress2(context, frame, room, bytes.data(), bytes.size());
  });
}

Bytes compress_in_parts(ByteView bytes, Bytes head, std::span<const size_t> cuts) {
  std::vector<ByteView> parts;
  for (size_t done = 0; parts.empty() || done < bytes.size(); done += parts.back().size()) {
    while (!cuts.empty() && cuts.front() <= done) cuts = cuts.subspan(1);
    parts.push_back(
        bytes.substr(done, cuts.empty() ? kPartBytes : std::min(cuts.front() - done, kPartBytes)));
  }
  std::vector<Bytes> frames(parts.size());
  side_by_side(
      parts.size(), [&](size_t part) { frames[part] = compress(parts[part]); },
      bytes.size() <= kPartBytes ? 1 : std::min(bytes.size() / kPartBytes + 1, busy_threads()));
  size_t size = head.size();
  for (const Bytes& frame : frames) size += frame.size();
  head.reserve(size);
  for (const Bytes& frame : frames) head += frame;
  return head;
}

Bytes compress(ByteView bytes, std::span<const RepeatHint> hints) {
  if (hints.empty()) return compress(bytes);
  CHECK(bytes.size() <= INT32_MAX);
  const std::vector<ZSTD_Sequence> repeats = find_repeats(bytes, hints);
  return frame_of(bytes, Effort::kOrdinary, [&](ZSTD_CCtx* context, char* frame, size_t room) {
    ZSTD_CCtx_setParameter(context, ZSTD_c_minMatch, kRepeatBytesMin);
    ZSTD_CCtx_setParameter(context, ZSTD_c_blockDelimiters, ZSTD_sf_explicitBlockDelimiters);
    return ZSTD_compressSequences(context, frame, room, repeats.data(), repeats.size(), bytes.data(),
                                  bytes.size());
  });
}

Bytes decompress(ByteView frame, size_t bytes_max, Bytes spare) {
  const unsigned long long size = ZSTD_findDecompressedSize(frame.data(), frame.size());
  if (size >= ZSTD_CONTENTSIZE_ERROR || size > bytes_max) throw Error("compressed data has a damaged header");
  Bytes bytes = std::move(spare);
  bytes.resize(size);
  // That has checked every frame's header and length. Short frames make one part with those that follow.
  std::vector<std::pair<std::span<char>, ByteView>> parts;
  std::span<char> room = bytes;
  while (room.size() > kPartBytes) {
    size_t plain = 0, packed = 0;
    while (plain < kPartBytes) {
      plain += ZSTD_getFrameContentSize(frame.data() + packed, frame.size() - packed);
      packed += ZSTD_findFrameCompressedSize(frame.data() + packed, frame.size() - packed);
    }
    if (plain >= room.size()) break;
    parts.emplace_back(room.first(plain), frame.substr(0, packed));
    room = room.subspan(plain);
    frame.remove_prefix(packed);
  }
  parts.emplace_back(room, frame);
  side_by_side(
      parts.size(), [&](size_t part) { decompress_into(parts[part].first, parts[part].second); },
      parts.size() == 1 ? 1 : busy_threads());
  return bytes;
}

}  // namespace slowlight
