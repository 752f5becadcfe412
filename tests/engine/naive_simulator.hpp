// The fabric's model, written again in the plainest way: one queue of events for the whole network, whole
// packets, routes by breadth-first search, and every quantity counted afresh when it is needed. It shares
// only the settings, the times of outages and the hash functions with the real one.
#pragma once

#include "engine/scenario.hpp"

namespace slowlight {

Observed simulate_naively(const Scenario& scenario);

}  // namespace slowlight
