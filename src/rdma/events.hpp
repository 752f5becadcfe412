// What a host's NICs have to tell it and it has not been given yet, as the records of contract/rdma.hpp.
#pragma once

#include <new>

#include "contract/rdma_port.hpp"
#include "rdma/wire.hpp"

namespace slowlight::rdma {

using namespace contract::rdma;

class Events {
 public:
  // The most that one activation is given.
  static constexpr uint32_t kListBytesMax = 1 << 20;

  // With all that follows it.
  void add(const Record& event);
  void place(VirtualTime time, uint8_t nic, const Piece& to, const Payload& payload);

  // Whether any placement is of more than zeros.
  bool places_bytes() const { return placements_of_bytes_ != 0; }

  // The time of the first that wakes the host, or kNever.
  VirtualTime first_waking() const { return first_waking_; }
  void watch(const Watch& watch);
  const Watch& watch() const { return watch_; }

  // The host does not run before this time. So placements of zeros up to there can be joined.
  [[gnu::noinline]] void join_before(VirtualTime time);

  // Whether so much lies before that time that the host should take it, though nothing wakes it.
  bool is_crowded() const { return joined_ + joined_kept_ >= kCrowdBytes; }

  // The latest horizon, up to this one, whose events fit one list.
  [[gnu::noinline]] VirtualTime fit(VirtualTime horizon) const;

  // Copies those before a horizon that fits, and forgets them. Returns their length.
  uint32_t take(VirtualTime horizon, char* to);

  // The payload in the placements up to a time of the last list's activation.
  uint64_t placed_by(VirtualTime time, ByteView last_list) const;

  void serialize(Encoder& archive);
  void serialize(Decoder& archive);

 private:
  static constexpr size_t kCrowdBytes = 256 << 10;

  // Makes room for a record, whose time must then be `last_`.
  char* append(Record wanted);
  void keep(const SharedBytes& owner, ByteView bytes);
  void find_first_waking();
  void serialize_records(auto& archive);

  std::vector<char> records_;
  uint64_t used_ = 0;
  uint64_t joined_ = 0;         // the bytes that join_before() has been through
  uint32_t zero_run_ = 0;       // how many placements of zeros those end in
  uint32_t instant_bytes_ = 0;  // listed at the time `last_`
  VirtualTime last_;
  VirtualTime first_waking_ = kNever;
  Watch watch_;
  uint64_t placements_of_bytes_ = 0;
  uint64_t placed_ = 0;  // by all that were taken

  // The bytes of the placements that are listed without them, and how many those are: in all, and in
  // `joined_`.
  Queue<std::pair<SharedBytes, ByteView>> kept_;
  uint64_t kept_bytes_ = 0, joined_kept_ = 0;
};

}  // namespace slowlight::rdma
