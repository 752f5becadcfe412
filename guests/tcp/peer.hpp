// The connections to one peer, and how many its coming flows call for.
#pragma once

#include <algorithm>
#include <list>
#include <utility>

#include "common/flow_list.hpp"

namespace guest {

// Nobody knows when flows that wait for others will start, so some connections are kept ready for them: to a
// peer at least and at most, and to all together. It takes a handshake to replace one.
inline constexpr uint32_t kReserveMin = 2, kReserveMax = 16, kReserveOfHost = 64;

// Beyond that, for the flows of which the list tells more.
inline constexpr uint32_t kForetoldMax = 1024;

// The most flows that have started within a short time of each other.
struct Crowd {
  void add(Nanos start, Nanos brief) {
    while (!recent.empty() && recent.front() + brief < start) recent.pop_front();
    recent.push_back(start);
    most = std::max<uint32_t>(most, recent.size());
  }

  std::list<Nanos> recent;
  uint32_t most = 0;
};

struct Peer {
  uint32_t host = 0;
  Nanos brief = 0;  // kBriefTrips of its round trips
  uint32_t address = 0, own_address = 0;
  uint64_t way = 0;
  uint32_t unstarted = 0;         // flows to it
  uint32_t expected = 0;          // those of them that start soon
  uint32_t waiting = 0;           // and those that may, but wait for others
  uint32_t twins = 0;             // waiting flows so far whose id follows the last one's, as in a burst
  uint32_t timed = 0;             // and the other ones with a start of their own
  Crowd crowd;                    // of those
  Crowd far_crowd;                // of the flows that are further off too
  uint32_t open = 0, closed = 0;  // connections
  uint32_t asked = 0;             // its entries in to_top_up_
  Nanos last_start = 0;           // of the last waiting flow to be foreseen
  uint32_t next_id = 0;           // after its id
  bool has_waits = false;
  std::list<int> opening;   // connections in their handshake, the oldest last
  std::list<int> early;     // likewise, but for flows that do not start soon
  std::list<int> spare;     // open ones without a flow, the last used last
  std::list<Flow*> queued;  // flows that found none spare

  std::list<int>& handshakes(bool are_early) { return are_early ? early : opening; }
  size_t unused() const { return opening.size() + spare.size(); }

  void foresee(const Flow& flow) {
    ++(flow.waits ? waiting : expected);
    if (flow.waits) {
      const bool is_twin = std::exchange(next_id, flow.id + 1) == flow.id;
      const bool is_timed = std::exchange(last_start, flow.start) != flow.start && !is_twin;
      twins += is_twin;
      timed += is_timed;
      if (!is_timed) return;
    }
    crowd.add(flow.start, brief);
  }

  uint32_t reserve(uint32_t foretold, uint32_t peers_with_waits) const {
    const uint32_t share =
        std::clamp(kReserveOfHost / std::max(peers_with_waits, 1U), kReserveMin, kReserveMax);
    return std::min(waiting, std::clamp(foretold, share, kForetoldMax));
  }

  // Of unused connections: how many might be of use, and how many of those are no extras.
  size_t wanted(uint32_t peers_with_waits) const {
    return queued.size() + expected + reserve(twins + timed, peers_with_waits);
  }
  size_t needed(uint32_t peers_with_waits) const {
    return queued.size() + crowd.most + reserve(twins, peers_with_waits);
  }
};

}  // namespace guest
