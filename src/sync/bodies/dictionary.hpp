// Finds the stretches of a packet that this machine's hosts have sent before, so that they can travel as
// references. It knows nothing of any protocol, and compares every byte that it claims.
//
// Programs slice a reused buffer at any offset and put headers of any length in front, so a match is found
// from an anchor, a place that the content itself picks, and grown in both directions. A packet becomes a
// chunk of the dictionary only when one of its anchors is seen again: fresh data costs two look-ups and no
// copy.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/bytes.hpp"

namespace slowlight::bodies {

using ChunkId = uint32_t;  // counted from 1

// `bytes` of the body, from `at`, equal those of the chunk, from `from`.
struct Match {
  ChunkId chunk = 0;
  uint32_t chunk_start = 0;  // among all the chunks' bytes
  uint16_t from = 0, at = 0, bytes = 0;
};

struct Matches {
  static constexpr size_t kMax = 3;
  std::array<Match, kMax> items;  // in the body's order, without overlap
  uint32_t count = 0;
  uint32_t bytes = 0;  // in all

  std::span<const Match> all() const { return {items.data(), count}; }
};

class Dictionary {
 public:
  static constexpr size_t kBytesMax = 256 << 20;
  static constexpr size_t kBodyBytesMin = 192;  // that can have a match

  // Memory is touched only as it fills.
  explicit Dictionary(size_t bytes);

  // From any number of threads at once. `body` is shorter than 64 KiB.
  Matches match(ByteView body);
  ByteView chunk(ChunkId id) const;

  // Where the matched bytes are.
  const char* place(const Match& match) const { return start() + match.chunk_start + match.from; }

  // For a body that is `head` and then what `tail` matched: how many of the head's last bytes match too.
  uint16_t match_before(ByteView head, const Match& tail) const;

  // Starts again, so that the dictionary follows what is being sent now. No other call may be in progress.
  void clear_if_full();

  // How often that has happened. Chunk ids mean nothing across it.
  uint32_t generation() const { return generation_; }

 private:
  struct Anchor;
  struct Extent {
    uint32_t start, bytes;
  };
  using Memory = std::unique_ptr<void, decltype(&free)>;

  const char* start() const { return static_cast<const char*>(chunks_.get()); }
  uint32_t start_of(ChunkId id) const { return chunk(id).data() - start(); }
  Anchor anchor_at(ByteView bytes, size_t at) const;
  std::optional<Match> grow(ByteView body, size_t begin, const Anchor& anchor, uint64_t entry) const;
  std::optional<Match> find(ByteView body, size_t begin, bool& seen);
  ChunkId add(ByteView body);

  size_t capacity_;
  size_t slots_;
  Memory chunks_;
  Memory extents_;  // by chunk
  Memory index_;    // of 64-bit entries, by anchor
  std::atomic<size_t> used_ = 0;
  std::atomic<ChunkId> last_id_ = 0;
  uint32_t generation_ = 0;
};

}  // namespace slowlight::bodies
