// Bodies between two machines, without loss and without I/O. Three things shrink them, the cheapest first:
//
// - What the Dictionary matched travels as a reference. A chunk is sent down a lane once, before its first
// use, and is then known by its place in that order.
// - A body's first bytes, and its reference, are sent only where they differ from the last body's between the
//   same two hosts.
// - The rest goes through LZ4 for as long as that pays, and is tried again now and then when it doesn't.
#pragma once

#include <utility>
#include <vector>

#include "sync/bodies/stored_body.hpp"
#include "transport/compact.hpp"

namespace slowlight::bodies {

// What both ends remember of recent bodies.
class BodyHistory {
 public:
  static constexpr size_t kHeadBytes = 128;
  struct alignas(64) Entry {
    BodyKey key;
    uint16_t bytes = 0;
    StoredBody::Copy copy{};  // its only one; `from` is null if it had none, or if that chunk is forgotten
    std::array<char, kHeadBytes> head{};
  };

  BodyHistory(uint32_t partitions, uint32_t lanes);
  Entry& at(size_t slot) { return entries_[slot & (entries_.size() - 1)]; }
  void forget_chunks();

 private:
  std::vector<Entry> entries_;
};

// The most that one lane may make a decoder keep.
size_t chunk_bytes_max(uint32_t partitions, uint32_t lanes);

class BodyEncoder {
 public:
  BodyEncoder(const Dictionary& dictionary, uint32_t partitions, uint32_t lanes = 1);

  // Appends one record. `matches` are the dictionary's for `body`, which may stop short within the last.
  // The record's first two bytes go to `leads`, which may be `out` too. They say what its decoder must load.
  void encode(BodyKey key, ByteView body, const Matches& matches, Bytes& leads, Bytes& out);

  // Starts to load what that will need, for a body of this length.
  void prefetch(BodyKey key, size_t bytes);

 private:
  bool was_sent(ChunkId id) const { return id < numbers_.size() && numbers_[id] != 0; }
  void encode_chunks(const Matches& matches, Bytes& out);
  void encode_literal(ByteView literal, Bytes& out);

  const Dictionary& dictionary_;
  BodyHistory history_;
  size_t chunk_bytes_max_;
  std::vector<uint32_t> numbers_;  // by ChunkId: its place among the chunks sent, from 1; or 0
  uint32_t chunks_sent_ = 0;
  size_t chunk_bytes_ = 0;
  uint32_t generation_ = 0;
  uint32_t compress_after_ = 0;  // this many more long literals
};

class BodyDecoder {
 public:
  explicit BodyDecoder(uint32_t partitions, uint32_t lanes = 1);

  // Reads one record. Throws WireError.
  std::pair<BodyKey, StoredBody> decode(transport::CompactReader& leads, transport::CompactReader& in);

  // Starts to load what that will need for all these.
  void prefetch(transport::CompactReader leads);

  // The chunks that it has stopped using, to which earlier bodies may refer. Their bytes never move.
  using Chunks = std::vector<Bytes>;
  bool has_forgotten() const { return !forgotten_.empty(); }
  Chunks take_forgotten() { return std::exchange(forgotten_, {}); }

 private:
  void decode_chunks(transport::CompactReader& in);
  StoredBody::Copy decode_copy(transport::CompactReader& in, size_t from, size_t body_bytes) const;

  BodyHistory history_;
  size_t chunk_bytes_max_;
  Chunks chunks_, forgotten_;
  size_t chunk_bytes_ = 0;
};

}  // namespace slowlight::bodies
