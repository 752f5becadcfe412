// What a run of a sweep is expected to cost, which decides the runs' order and the time said to be left.
#pragma once

#include "cluster/schedule/scheduler.hpp"
#include "experiment/experiment.hpp"

namespace slowlight {

Demand demand_of(const Experiment& experiment);

}  // namespace slowlight
