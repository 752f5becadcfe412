// What workers claim that they can do, before a run has shown it.
#pragma once

#include <span>
#include <vector>

#include "cluster/protocol/messages.hpp"

namespace slowlight {

// Small differences in speed are taken for noise, since a tidy cut along the topology is worth more.
std::vector<double> capacities_of(std::span<const MachineInfo> machines);

bool are_alike(double a, double b);

}  // namespace slowlight
