// What one partition knows that bears on the buffers of the switches above the ToRs. See promiser.hpp.
#pragma once

#include <array>
#include <vector>

#include "fabric/layout.hpp"

namespace slowlight {

// The packets that are in one switch or on their way to it, in bytes.
struct Stock {
  uint64_t bytes = 0;
  uint64_t held_of_input_max = 0;  // of one input's, as far as the receiver counts them
  uint64_t sent_on_input_max = 0;  // and as far as the sender does. Only one partition sends on a link.
  uint64_t lossy_queue_max = 0;    // at one port
  uint64_t lossy_bound_max = 0;    // for one port, from anywhere in the network

  void add(const Stock& other) {
    bytes += other.bytes;
    held_of_input_max += other.held_of_input_max;
    sent_on_input_max = std::max(sent_on_input_max, other.sent_on_input_max);
    lossy_queue_max = std::max(lossy_queue_max, other.lossy_queue_max);
    lossy_bound_max += other.lossy_bound_max;
  }

  bool operator==(const Stock&) const = default;

  static constexpr std::array kFields{&Stock::bytes, &Stock::held_of_input_max, &Stock::sent_on_input_max,
                                      &Stock::lossy_queue_max, &Stock::lossy_bound_max};
};

struct Census {
  Census() { reached.fill(kNever); }

  void add(const Census& other) {
    for (size_t stage = 0; stage < reached.size(); ++stage)
      reached[stage] = std::min(reached[stage], other.reached[stage]);
    stocks.insert(stocks.end(), other.stocks.begin(), other.stocks.end());
    unrouted_lossy_bytes += other.unrouted_lossy_bytes;
    uncounted += other.uncounted;
    needs_joined |= other.needs_joined;
  }

  // By stage: none of its elements does anything more before this, but for what ToRs send to their hosts.
  std::array<VirtualTime, static_cast<size_t>(Stage::kTorDown) + 1> reached;
  std::vector<std::pair<NodeId, Stock>> stocks;  // a switch may have several, or none
  uint64_t unrouted_lossy_bytes = 0;             // whose way depends on the queues that they meet
  bool needs_joined = false;                     // an upper switch pauses somebody, or a packet is a stray

  // The packets sent to upper switches, less those that they have received and those found on their way. It
  // wraps around, and all partitions' must add up to 0.
  uint64_t uncounted = 0;
};

}  // namespace slowlight
