// What some of an experiment's hosts need of the machine that runs them.
#pragma once

#include <span>

#include "experiment/experiment.hpp"
#include "supervisor/process/machine.hpp"
#include "topology/topology.hpp"

namespace slowlight::supervisor {

MachineNeeds needs_of(const Experiment& experiment, const Topology& topology, std::span<const HostId> hosts,
                      unsigned threads, unsigned peers);

}  // namespace slowlight::supervisor
