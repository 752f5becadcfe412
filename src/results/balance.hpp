// The audit of an epoch before its commit, and what joins it to its neighbours.
//
// Each partition reduces its records to a few sums, modulo 2^64, so the coordinator need not unpack them.
// Added up, those give the run's seam at the epoch's end, and what the wires and the drops must have been at
// its start. An epoch passes if that is where the last one ended.
#pragma once

#include <optional>
#include <string>
#include <unordered_map>

#include "results/records.hpp"

namespace slowlight {

// What all that was recorded before an instant comes to. It depends on neither epochs nor placement.
struct Seam {
  using Plain = void;
  VirtualTime time;
  uint64_t hosts = 0;    // a hash of their totals, running digests included
  uint64_t wires = 0;    // a hash of the packets on each link
  uint64_t dropped = 0;  // packets

  bool operator==(const Seam&) const = default;
};

// How many of each the network has.
struct NetworkExtent {
  size_t hosts = 0, nodes = 0, links = 0;

  // Whether the records name only such things.
  bool covers(const Segment& records) const;
};

// One partition's share of an epoch, or the sum of all.
struct Balance {
  using Plain = void;
  uint64_t hosts = 0;    // as in the seam at the end
  uint64_t wires = 0;    // likewise
  uint64_t missing = 0;  // packets that were ever sent, and are neither delivered nor in flight
  uint64_t loaded = 0;   // what the epoch put on the wires, less what it took off, hashed like `wires`
  uint64_t drops = 0;    // in the epoch
  uint64_t strays = 0;   // partitions whose records name what the network lacks

  Balance& operator+=(const Balance& other);

  Seam end_at(VirtualTime time) const { return {time, hosts, wires, missing}; }
  // The hosts' part cannot be told from the epoch alone.
  Seam start_at(VirtualTime time) const { return {time, 0, wires - loaded, missing - drops}; }

  // Why the epoch cannot have followed `start`. Nothing if it passes.
  std::optional<std::string> objection(const Seam& start) const;
};

class Bookkeeper {
 public:
  // For each of one partition's segments in turn, from a placement's first, which lists all its hosts.
  Balance close(const Segment& segment, const NetworkExtent& network);

 private:
  std::unordered_map<uint64_t, HostTotals> totals_;  // by host
  Balance of_hosts_;
};

}  // namespace slowlight
