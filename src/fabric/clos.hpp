// The pods of a network that is a Clos, however its nodes and cables are numbered.
//
// It has two or three tiers of switches, and links only between neighbouring tiers. Without its top tier it
// falls into pods, and every top switch has a link into each. An aggregation switch has a link to every ToR
// that it could serve. So every shortest path goes up and then down.
#pragma once

#include <optional>

#include "topology/topology.hpp"

namespace slowlight {

struct Clos {
  Tier top = Tier::kCore;
  uint32_t pods = 1;
  IdTable<NodeId, uint32_t> pod_of;  // kNowhere in the top tier
};

inline bool rises(const Topology& topology, LinkId link) {
  return topology.node(topology.link(link).to).tier > topology.node(topology.link(link).from).tier;
}

// Nothing if it is none, or has only one pod. In two tiers a pod is a rack, or a few in a large network.
std::optional<Clos> find_clos(const Topology& topology);

// The pods that a fat tree was given.
Clos pods_of_fat_tree(const Topology& topology);

}  // namespace slowlight
