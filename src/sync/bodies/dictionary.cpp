#include "sync/bodies/dictionary.hpp"

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/check.hpp"
#include "base/huge_heap.hpp"
#include "base/random.hpp"

namespace slowlight::bodies {
namespace {

constexpr char kAnchorByte = '\xa5';     // one place in 256 of random data, and none of text or zeros
constexpr size_t kKeyBytes = 8;          // that identify an anchor
constexpr size_t kHeaderBytesMax = 128;  // no anchor lies in these: headers repeat when payloads don't
constexpr size_t kMatchBytesMin = 64;
static_assert(Dictionary::kBodyBytesMin == kHeaderBytesMax + kMatchBytesMin);
constexpr size_t kAnchorGapMin = 32;  // bounds the index entries of a chunk that is full of anchors
constexpr int kAnchorsTried = 2;
constexpr size_t kChunkAlignment = 64;

// An index entry is {check: 26, chunk: 22, offset: 16}. With chunk 0 it only says that the anchor was seen.
constexpr unsigned kCheckShift = 38;
constexpr ChunkId chunk_of(uint64_t entry) { return entry >> 16 & 0x3fffff; }

uint64_t word_at(const char* bytes) {
  uint64_t word;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

// The next anchor from `from` on. The last place that could be one always is, so that all content has one.
size_t next_anchor(ByteView bytes, size_t from) {
  const size_t last = bytes.size() - kKeyBytes;
  return from > last ? ByteView::npos : std::min(last, bytes.find(kAnchorByte, from));
}

size_t common_prefix(ByteView a, ByteView b) {
  const size_t size = std::min(a.size(), b.size());
  if (std::memcmp(a.data(), b.data(), size) == 0) return size;
  return std::ranges::mismatch(a, b).in1 - a.begin();
}

size_t common_suffix(ByteView a, ByteView b) {
  const size_t size = std::min(a.size(), b.size());
  size_t same = 0;
  const auto load = [](const char* at) { return _mm_loadu_si128(reinterpret_cast<const __m128i*>(at)); };
  for (; same + 16 <= size; same += 16) {
    const uint16_t differences =
        ~_mm_movemask_epi8(_mm_cmpeq_epi8(load(a.end() - same - 16), load(b.end() - same - 16)));
    if (differences != 0) return same + std::countl_zero(differences);
  }
  while (same < size && a.rbegin()[same] == b.rbegin()[same]) ++same;
  return same;
}

}  // namespace

struct Dictionary::Anchor {
  size_t at;
  std::atomic_ref<uint64_t> slot;
  uint64_t check;  // in its place in an entry
};

Dictionary::Dictionary(size_t bytes)
    : capacity_(std::min(bytes, kBytesMax)),
      slots_(std::bit_ceil(capacity_ / 128)),
      chunks_(allocate_huge(capacity_, kChunkAlignment), free),
      extents_(calloc(capacity_ / (kHeaderBytesMax + kMatchBytesMin) + 1, sizeof(Extent)), free),
      index_(calloc(slots_, sizeof(uint64_t)), free) {
  if (!chunks_ || !extents_ || !index_) throw std::bad_alloc();
}

void Dictionary::clear_if_full() {
  if (used_ <= capacity_) return;
  std::memset(index_.get(), 0, slots_ * sizeof(uint64_t));
  used_ = 0;
  last_id_ = 0;
  ++generation_;
}

ByteView Dictionary::chunk(ChunkId id) const {
  const Extent extent = static_cast<const Extent*>(extents_.get())[id];
  return {start() + extent.start, extent.bytes};
}

Dictionary::Anchor Dictionary::anchor_at(ByteView bytes, size_t at) const {
  const uint64_t hash = mix(word_at(&bytes[at]) + kGoldenRatio);
  return {at, std::atomic_ref(static_cast<uint64_t*>(index_.get())[hash & (slots_ - 1)]),
          hash >> kCheckShift << kCheckShift};
}

std::optional<Match> Dictionary::grow(ByteView body, size_t begin, const Anchor& anchor,
                                      uint64_t entry) const {
  const ByteView known = chunk(chunk_of(entry));
  const size_t offset = entry & 0xffff;
  const size_t before = common_suffix(body.substr(begin, anchor.at - begin), known.substr(0, offset));
  const size_t after = common_prefix(body.substr(anchor.at), known.substr(offset));
  if (before + after < kMatchBytesMin) return std::nullopt;
  return Match{chunk_of(entry), start_of(chunk_of(entry)), static_cast<uint16_t>(offset - before),
               static_cast<uint16_t>(anchor.at - before), static_cast<uint16_t>(before + after)};
}

// A match that starts at `begin` or later. Without one, `seen` tells whether this content has come by before.
std::optional<Match> Dictionary::find(ByteView body, size_t begin, bool& seen) {
  size_t at = next_anchor(body, std::max(begin, kHeaderBytesMax));
  for (int tried = 0; tried < kAnchorsTried && at != ByteView::npos;
       ++tried, at = next_anchor(body, at + kAnchorGapMin)) {
    const Anchor anchor = anchor_at(body, at);
    uint64_t entry = anchor.slot.load(std::memory_order_acquire);
    const bool same = (entry ^ anchor.check) >> kCheckShift == 0;
    if (chunk_of(entry) == 0) {
      seen |= same;
      anchor.slot.compare_exchange_strong(entry, anchor.check, std::memory_order_relaxed);
    } else if (const auto match = same ? grow(body, begin, anchor, entry) : std::nullopt) {
      return match;
    }
  }
  return std::nullopt;
}

ChunkId Dictionary::add(ByteView body) {
  const size_t size = (body.size() + kChunkAlignment - 1) & -kChunkAlignment;
  const size_t start = used_.fetch_add(size);
  if (start + size > capacity_) return 0;
  body.copy(static_cast<char*>(chunks_.get()) + start, body.size());
  const ChunkId id = ++last_id_;
  static_cast<Extent*>(extents_.get())[id] = {static_cast<uint32_t>(start),
                                              static_cast<uint32_t>(body.size())};
  for (size_t at = next_anchor(body, kHeaderBytesMax); at != ByteView::npos;
       at = next_anchor(body, at + kAnchorGapMin)) {
    const Anchor anchor = anchor_at(body, at);
    anchor.slot.store(anchor.check | uint64_t{id} << 16 | at, std::memory_order_release);
  }
  return id;
}

Matches Dictionary::match(ByteView body) {
  CHECK(body.size() <= UINT16_MAX);
  Matches matches;
  size_t begin = 0;
  while (matches.count < Matches::kMax && body.size() >= std::max(begin, kHeaderBytesMax) + kMatchBytesMin) {
    bool seen = false;
    std::optional<Match> found = find(body, begin, seen);
    if (const ChunkId id = !found && seen ? add(body) : 0) {
      const auto at = static_cast<uint16_t>(begin);
      found = Match{id, start_of(id), at, at, static_cast<uint16_t>(body.size() - begin)};
    }
    if (!found) break;
    matches.items[matches.count++] = *found;
    matches.bytes += found->bytes;
    begin = found->at + found->bytes;
  }
  return matches;
}

uint16_t Dictionary::match_before(ByteView head, const Match& tail) const {
  return common_suffix(head, ByteView(start() + tail.chunk_start, tail.from));
}

}  // namespace slowlight::bodies
