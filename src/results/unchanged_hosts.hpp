// Leaves the hosts to which nothing has happened out of a partition's segments, so that their size follows
// the work. A host's totals count from time zero, and a reader keeps the last that it has seen.
#pragma once

#include <span>
#include <vector>

#include "results/measurements.hpp"

namespace slowlight {

// Those of separate sets of hosts add up.
uint64_t checksum_of(std::span<const HostTotals> hosts);

// Stands for the totals that a partition left out, so that a replay is still checked against all of them.
struct OmittedHosts {
  using Plain = void;
  static constexpr const char* kKind = "hosts.omitted";

  uint64_t checksum = 0;
};

class UnchangedHosts {
 public:
  // For each of one placement's segments in turn. The first stays whole.
  void remove_from(Segment& segment);

 private:
  // Of the last segment, which listed the same hosts in the same order.
  std::vector<HostTotals> totals_;
  std::vector<HostCounts> counts_;
};

}  // namespace slowlight
