// Which bytes of the TCP streams into one host have arrived, so that each counts once: the first time.
//
// A stream is known from its SYN until all of it is there, so what is held follows the open connections. Only
// a mark is kept of the latest that have ended, since late copies of their segments may come, the SYN's too.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "base/random.hpp"
#include "fabric/mptcp_mapping.hpp"

namespace slowlight {

class TcpStreams {
 public:
  TcpStreams() = default;
  TcpStreams(TcpStreams&&) = default;  // a copy would keep pointers into the original
  TcpStreams& operator=(TcpStreams&&) = default;

  // `stream` stands for the source and both ports. Returns how many of the segment's `bytes` are new.
  uint32_t add(uint64_t stream, uint32_t sequence, uint8_t flags, uint32_t bytes, MptcpMapping mapping = {});

  // Starts to load what add() will probably need.
  void prefetch(uint64_t stream) { __builtin_prefetch(recent(stream).stream, 1); }

  // The host had no socket for one of its segments.
  void note_refusal(uint64_t stream);

  void serialize(auto& archive) { archive(streams_, mptcp_data_, ended_, ended_count_); }

 private:
  // Positions count from the stream's first byte, and so do not wrap as sequence numbers do.
  struct Stream {
    uint32_t first_sequence = 0;
    uint32_t syn_bytes = 0;              // Fast Open's, which MPTCP does not number
    int64_t next = 0;                    // all before it has arrived
    int64_t end = INT64_MAX;             // once a FIN has told
    std::map<int64_t, int64_t> islands;  // what has arrived beyond `next`: the end of each run, by its start

    uint32_t add(int64_t from, int64_t to);
    void serialize(auto& archive) { archive(first_sequence, syn_bytes, next, end, islands); }
  };

  // Few of a host's streams are busy at one time, and each step down the tree would miss the cache.
  struct Recent {
    uint64_t key = 0;
    Stream* stream = nullptr;
  };

  void forget(uint64_t stream);
  Recent& recent(uint64_t key) { return recent_[key * kGoldenRatio >> 60]; }

  std::array<Recent, 16> recent_;
  std::map<uint64_t, Stream> streams_;
  Stream mptcp_data_;  // of all connections, whose random numbers keep them apart. Each leaves one island
  std::vector<uint64_t> ended_;  // a ring
  uint64_t ended_count_ = 0;
};

}  // namespace slowlight
