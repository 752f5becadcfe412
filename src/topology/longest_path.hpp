// How long a network's paths of fewest hops get.
#pragma once

#include "topology/topology.hpp"

namespace slowlight {

// Between two hosts that reach each other without the links that are `down`, which are ascending.
uint32_t most_switches_on_a_path(const Topology& topology, std::span<const LinkId> down);

}  // namespace slowlight
