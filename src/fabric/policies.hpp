// A switch is its ports and four policies: Router, Admission, Marker and OwnPolicy. Nobody else knows their
// features. Each has `coupling(tier, ports)`, which says in these bits what it needs. See
// journal/switch-policies.md.
#pragma once

#include <span>

#include "experiment/switch_settings.hpp"

namespace slowlight {

// With none of these, a port is a queue that depends on its own arrivals alone.
enum PortCoupling : uint32_t {
  kMoreThanQueues = 1,  // it still does, but needs state or steps that a plain port lacks
  kComparesPorts = 2,   // a packet's way depends on the queues of the ports that it could take
  kKeepsFlows = 4,      // or on earlier packets with its flow's hash that could take the same ports
  kSharesBuffer = 8,    // all ports affect each other, but only near a BufferRule's threshold
  kTurnsBack = 16,      // a packet may leave by any port at any time, so nothing can be promised
  kMakesPackets = 32,   // not all that it sends has come from a host
};

using PortKinds = std::span<const PortSettings>;

// Of all policies together.
uint32_t coupling_of(const TierSettings& tier, PortKinds ports);
inline uint32_t coupling_of(const TierSettings& tier) { return coupling_of(tier, tier.ports); }
uint32_t coupling_of(const SwitchSettings& settings);

}  // namespace slowlight
