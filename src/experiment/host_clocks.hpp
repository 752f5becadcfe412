// Hosts whose clocks differ from virtual time: host.clock_offset and host.clock_drift.
#pragma once

#include <vector>

#include "base/host_clock.hpp"
#include "experiment/layers.hpp"

namespace slowlight {

struct Experiment;

// Each host draws its own clock from between these two.
struct ClockRange {
  HostClock least, most;

  bool operator==(const ClockRange&) const = default;
  void serialize(auto& archive) { archive(least, most); }
};

// From the `host` section. No clock may be more than `behind_max` behind.
ClockRange read_clock_range(const Layers& section, Duration behind_max);

// Flows' times are read and reported on their hosts' clocks, and so those must be true.
void require_true_clocks_for_flows(const Setting& section, const Experiment& experiment);

HostClock clock_of(const Experiment& experiment, HostId host);

// By host. Empty if all show virtual time.
std::vector<HostClock> clocks_of(const Experiment& experiment, uint32_t hosts);

}  // namespace slowlight
