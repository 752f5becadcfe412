// The last few tails that an activation has staged. Its packets mostly come from a sender or two, and a copy
// of each one's tail would push the hosts and the switches out of the cache.
#pragma once

#include <array>

#include "supervisor/host_packets.hpp"

namespace slowlight::supervisor {

class StagedTails {
 public:
  // Arrival::tail_back for a packet that will lie at `offset`.
  uint16_t refer(const Delivery& packet, uint32_t offset) {
    static_assert(Body::kHeadBytes == contract::Arrival::kHeadBytes &&
                  Staging::kInstantBytesMax / 64 < UINT16_MAX);
    if (packet.body.tail == nullptr || packet.bytes <= Body::kHeadBytes) return 0;
    for (const Tail& tail : tails_) {
      if (tail.source == packet.body.tail && tail.bytes >= packet.bytes) return (offset - tail.offset) / 64;
    }
    tails_[count_++ % tails_.size()] = {packet.body.tail, offset + Body::kHeadBytes, packet.bytes};
    return 0;
  }

 private:
  struct Tail {
    const char* source;
    uint32_t offset;
    uint32_t bytes;  // of its packet
  };

  std::array<Tail, 4> tails_{};
  uint32_t count_ = 0;
};

}  // namespace slowlight::supervisor
