// What links that go down mean for one switch's PFC.
//
// A dead link holds nobody back: its sender is released, and its queues drain into the gap. If the switch is
// still full when the link returns, the sender is paused again so early that no packet of it gets through.
#pragma once

#include <vector>

#include "experiment/experiment.hpp"

namespace slowlight {

struct OutageStep {
  enum class Kind : uint8_t {
    kWitness,  // a link goes down somewhere, which may end a deadlock that this switch is in
    kRelease,
    kHold
  };

  VirtualTime time;
  Kind kind{};
  uint32_t port = 0;  // whose far end is released or held

  auto operator<=>(const OutageStep&) const = default;
};

// Ascending. None for a switch without PFC.
std::vector<OutageStep> outage_steps(const Experiment& experiment, const Topology& topology, NodeId node);

}  // namespace slowlight
