// A trace as `traffic.file`: its ranks are put on hosts, and it becomes one job of flows.
#pragma once

#include "experiment/experiment.hpp"
#include "experiment/formats/data_file.hpp"
#include "experiment/setting.hpp"

namespace slowlight {

// `text` is the file, or null for a Chakra trace.
void read_trace_file(const Setting& section, DataFile* text, const Experiment& experiment,
                     const Topology& topology, TrafficSettings& traffic);

}  // namespace slowlight
