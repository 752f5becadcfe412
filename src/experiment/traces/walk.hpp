// Goes through a trace's steps in the order that they would have if no flow met another, and makes their
// flows. That order pairs sends with receives, and decides who gets a group first.
#pragma once

#include "experiment/traces/moments.hpp"

namespace slowlight {

// Returns its collectives, by number. Refuses a trace that could not end.
std::vector<CollectiveAlgorithm> walk_trace(const Trace& trace, MomentFlows& flows);

}  // namespace slowlight
