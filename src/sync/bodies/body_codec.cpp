#include "sync/bodies/body_codec.hpp"

#include <emmintrin.h>
#include <lz4.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/prefetch.hpp"
#include "base/random.hpp"

// A record is: a 16-bit lead; new chunks; the hosts and the length, if they differ from the history's; the
// sequence; the matches, likewise; the head; and each literal that is left, before, between and after the
// matches.

namespace slowlight::bodies {
namespace {

constexpr uint16_t kSlotMask = 0x3ff;
constexpr uint16_t kSameCopy = 1 << 10;
constexpr unsigned kMatchCountShift = 11;
constexpr uint16_t kNewChunks = 1 << 13;
constexpr uint16_t kNewEnds = 1 << 14;
constexpr uint16_t kNewLength = 1 << 15;
static_assert(Matches::kMax == 3);

// What comes next in the list of new chunks.
enum ListItem : uint8_t { kListEnd, kChunk, kForgetAll };

constexpr size_t kUsualEntryBytes = 128;  // what a body with the usual headers uses of its history

constexpr size_t kCompressBytesMin = 256;
constexpr uint32_t kCompressRetryEvery = 256;

constexpr size_t kFieldsBytesMax = 256;  // from the ends to the head's end
using Head = decltype(BodyHistory::Entry::head);

uint16_t slot_of(BodyKey key, size_t bytes) {
  const bool control = bytes < BodyHistory::kHeadBytes;  // these would spoil the data packets' history
  return (key.source.number * kGoldenRatio ^ (2 * key.destination.number + control)) * kGoldenRatio >> 48 &
         kSlotMask;
}

// Which of a head's bytes differ from the last one's.
class Changes {
 public:
  static constexpr size_t kPartBytes = 16;

  void add(size_t part, uint16_t mask) { bits_[part / 4] |= uint64_t{mask} << part % 4 * kPartBytes; }

  void for_each(const auto& visit) const {
    for (size_t half = 0; half < bits_.size(); ++half) {
      for (uint64_t bits = bits_[half]; bits != 0; bits &= bits - 1)
        visit(half * 64 + std::countr_zero(bits));
    }
  }

 private:
  std::array<uint64_t, BodyHistory::kHeadBytes / 64> bits_{};
};

// A mask of the parts that differ, for each a mask of its bytes that differ, and then those bytes.
[[gnu::always_inline]] inline void encode_head(ByteView bytes, Head& last, transport::FieldWriter& out) {
  const auto load = [](const char* at) { return _mm_loadu_si128(reinterpret_cast<const __m128i*>(at)); };
  const auto differences = [&](size_t at) -> uint16_t {
    return ~_mm_movemask_epi8(_mm_cmpeq_epi8(load(&bytes[at]), load(&last[at])));
  };
  Changes changes;
  uint8_t parts = 0;
  std::array<uint16_t, BodyHistory::kHeadBytes / Changes::kPartBytes> masks;
  size_t count = 0;
  for (size_t at = 0; at < bytes.size(); at += Changes::kPartBytes) {
    const size_t beyond = std::max(at + Changes::kPartBytes, bytes.size()) - bytes.size();
    const uint16_t mask = beyond <= at ? differences(at - beyond) >> beyond : UINT16_MAX >> beyond;
    changes.add(at / Changes::kPartBytes, mask);
    parts |= (mask != 0) << at / Changes::kPartBytes;
    masks[count] = mask;
    count += mask != 0;
  }
  out.append(transport::bytes_of(parts));
  for (const uint16_t mask : std::span(masks).first(count)) out.append(transport::bytes_of(mask));
  changes.for_each([&](size_t at) { out.push_back(last[at] = bytes[at]); });
}

void decode_head(transport::CompactReader& record, Head& head) {
  transport::CompactReader in = record;  // in registers, though bytes are stored
  Changes changes;
  for (uint8_t parts = in.fixed<uint8_t>(); parts != 0; parts &= parts - 1)
    changes.add(std::countr_zero(parts), in.fixed<uint16_t>());
  changes.for_each([&](size_t at) { head[at] = in.fixed<char>(); });
  record = in;
}

// Returns the end of what it wrote.
char* decode_literal(transport::CompactReader& in, size_t size, char* out) {
  const ByteView packed = size < kCompressBytesMin ? ByteView() : in.bytes();
  if (packed.empty()) return out + in.take(size).copy(out, size);
  transport::CompactReader::require(LZ4_decompress_safe(packed.data(), out, packed.size(), size) ==
                                    static_cast<int>(size));
  return out + size;
}

}  // namespace

// The host pairs that two partitions share fall with the square of their number.
BodyHistory::BodyHistory(uint32_t partitions, uint32_t lanes)
    : entries_(std::bit_floor(std::clamp((1U << 17) / partitions / partitions / lanes, 8U, kSlotMask + 1U))) {
}

void BodyHistory::forget_chunks() {
  for (Entry& entry : entries_) entry.copy = {};
}

size_t chunk_bytes_max(uint32_t partitions, uint32_t lanes) {
  return (size_t{1} << 30) / std::min(std::max(partitions, 4U) * lanes, 1024U);
}

BodyEncoder::BodyEncoder(const Dictionary& dictionary, uint32_t partitions, uint32_t lanes)
    : dictionary_(dictionary),
      history_(partitions, lanes),
      chunk_bytes_max_(chunk_bytes_max(partitions, lanes)) {}

void BodyEncoder::encode_chunks(const Matches& matches, Bytes& out) {
  if (generation_ != dictionary_.generation() ||
      chunk_bytes_ + Matches::kMax * UINT16_MAX > chunk_bytes_max_) {
    transport::put_number(out, kForgetAll);
    generation_ = dictionary_.generation();
    numbers_.clear();
    history_.forget_chunks();
    chunks_sent_ = 0;
    chunk_bytes_ = 0;
  }
  for (const Match& match : matches.all()) {
    if (was_sent(match.chunk)) continue;
    if (numbers_.size() <= match.chunk) numbers_.resize(match.chunk + 1);
    numbers_[match.chunk] = ++chunks_sent_;
    const ByteView chunk = dictionary_.chunk(match.chunk);
    transport::put_number(out, kChunk);
    transport::put_bytes(out, chunk);
    chunk_bytes_ += chunk.size();
  }
  transport::put_number(out, kListEnd);
}

void BodyEncoder::encode_literal(ByteView literal, Bytes& out) {
  if (literal.size() >= kCompressBytesMin) {
    std::array<char, UINT16_MAX / 2> packed;
    int size = 0;  // LZ4 gives up unless it can halve the bytes
    if (compress_after_ == 0)
      size = LZ4_compress_default(literal.data(), packed.data(), literal.size(), literal.size() / 2);
    transport::put_bytes(out, ByteView(packed.data(), size));
    if (size > 0) return;
    compress_after_ = (compress_after_ + kCompressRetryEvery - 1) % kCompressRetryEvery;
  }
  out.append(literal);
}

void BodyEncoder::prefetch(BodyKey key, size_t bytes) {
  prefetch_bytes(&history_.at(slot_of(key, bytes)), kUsualEntryBytes);
}

void BodyEncoder::encode(BodyKey key, ByteView body, const Matches& matches, Bytes& leads, Bytes& out) {
  size_t bytes = body.size();
  if (matches.count > 0)
    bytes = std::max<size_t>(bytes, matches.all().back().at + matches.all().back().bytes);
  const uint16_t slot = slot_of(key, bytes);
  BodyHistory::Entry& last = history_.at(slot);
  const Match& first = matches.items[0];
  const StoredBody::Copy copy = matches.count == 1
                                    ? StoredBody::Copy{dictionary_.place(first), first.at, first.bytes}
                                    : StoredBody::Copy{};
  const bool is_current = generation_ == dictionary_.generation();
  const bool same_copy = is_current && copy.from != nullptr && copy == last.copy;
  const bool new_chunks = !same_copy && std::ranges::any_of(matches.all(), [&](const Match& match) {
    return !is_current || !was_sent(match.chunk);
  });
  const uint16_t lead =
      slot | (same_copy ? kSameCopy : 0) | matches.count << kMatchCountShift | (new_chunks ? kNewChunks : 0) |
      (key.source != last.key.source || key.destination != last.key.destination ? kNewEnds : 0) |
      (bytes != last.bytes ? kNewLength : 0);
  for (const char byte : transport::bytes_of(lead)) leads.push_back(byte);
  if (lead & kNewChunks) encode_chunks(matches, out);
  std::array<char, kFieldsBytesMax + transport::FieldWriter::kSlackBytes> room;
  transport::FieldWriter fields(room.data());
  if (lead & kNewEnds) {
    fields.number(key.source.number);
    fields.number(key.destination.number);
  }
  if (lead & kNewLength) fields.number(bytes);
  fields.change(key.sequence, last.key.sequence);
  last.key = key;
  last.bytes = bytes;
  last.copy = copy;

  size_t at = 0;
  for (const Match& match : matches.all().first(same_copy ? 0 : matches.count)) {
    for (const size_t number :
         {size_t{numbers_[match.chunk] - 1}, size_t{match.from}, match.at - at, size_t{match.bytes}})
      fields.number(number);
    at = match.at + match.bytes;
  }
  at = std::min(BodyHistory::kHeadBytes, matches.count > 0 ? first.at : body.size());
  encode_head(body.substr(0, at), last.head, fields);
  out.append(room.data(), fields.end() - room.data());
  for (const Match& match : matches.all()) {
    if (at < match.at) encode_literal(body.substr(at, match.at - at), out);
    at = match.at + match.bytes;
  }
  if (at < bytes) encode_literal(body.substr(at), out);
}

BodyDecoder::BodyDecoder(uint32_t partitions, uint32_t lanes)
    : history_(partitions, lanes), chunk_bytes_max_(chunk_bytes_max(partitions, lanes)) {}

void BodyDecoder::decode_chunks(transport::CompactReader& in) {
  while (const uint64_t item = in.number_below(kForgetAll + 1)) {
    if (item == kForgetAll) {
      std::ranges::move(std::exchange(chunks_, {}), std::back_inserter(forgotten_));
      history_.forget_chunks();
      chunk_bytes_ = 0;
      continue;
    }
    const ByteView chunk = in.bytes();
    chunk_bytes_ += chunk.size();
    transport::CompactReader::require(chunk.size() > BodyHistory::kHeadBytes &&
                                      chunk_bytes_ <= chunk_bytes_max_);
    chunks_.emplace_back(chunk);
  }
}

// One that lies after `from` in its body.
StoredBody::Copy BodyDecoder::decode_copy(transport::CompactReader& in, size_t from,
                                          size_t body_bytes) const {
  const ByteView chunk = chunks_[in.number_below(chunks_.size())];
  const ByteView rest = chunk.substr(in.number_below(chunk.size()));
  const size_t at = from + in.number_below(body_bytes - from);
  const size_t bytes = in.number_below(std::min(rest.size(), body_bytes - at) + 1);
  return {rest.data(), static_cast<uint16_t>(at), static_cast<uint16_t>(bytes)};
}

void BodyDecoder::prefetch(transport::CompactReader leads) {
  while (!leads.empty()) prefetch_bytes(&history_.at(leads.fixed<uint16_t>() & kSlotMask), kUsualEntryBytes);
}

std::pair<BodyKey, StoredBody> BodyDecoder::decode(transport::CompactReader& leads,
                                                   transport::CompactReader& in) {
  const auto lead = leads.fixed<uint16_t>();
  BodyHistory::Entry& last = history_.at(lead & kSlotMask);
  if (lead & kNewChunks) decode_chunks(in);
  if (lead & kNewEnds) {
    last.key.source = NicId(in.number_below(kNicsMax));
    last.key.destination = NicId(in.number_below(kNicsMax));
  }
  if (lead & kNewLength) last.bytes = in.number_below(UINT16_MAX + 1);
  last.key.sequence = in.change(last.key.sequence);

  std::array<StoredBody::Copy, Matches::kMax> room{last.copy};
  const auto copies = std::span(room).first(lead >> kMatchCountShift & Matches::kMax);
  if (lead & kSameCopy) {
    transport::CompactReader::require(copies.size() == 1 && last.copy.from != nullptr &&
                                      last.copy.at + last.copy.bytes <= last.bytes);
  } else {
    for (size_t from = 0; StoredBody::Copy & copy : copies) {
      copy = decode_copy(in, from, last.bytes);
      from = copy.at + copy.bytes;
    }
    last.copy = copies.size() == 1 ? copies[0] : StoredBody::Copy{};
  }

  StoredBody body(last.bytes, copies);
  char* literal = body.literal();
  size_t at = std::min<size_t>(BodyHistory::kHeadBytes, copies.empty() ? last.bytes : copies[0].at);
  decode_head(in, last.head);
  literal = std::copy_n(last.head.data(), at, literal);
  for (const StoredBody::Copy& copy : copies) {
    if (at < copy.at) literal = decode_literal(in, copy.at - at, literal);
    at = copy.at + copy.bytes;
  }
  if (at < last.bytes) decode_literal(in, last.bytes - at, literal);
  return {last.key, std::move(body)};
}

}  // namespace slowlight::bodies
