// The numbers behind the figures of what `measure` records in intervals: queues, utilization and goodput. A
// figure has at most about a thousand points, so one may stand for several intervals.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/file.hpp"
#include "topology/topology.hpp"
#include "verify/settings.hpp"

namespace slowlight {

// From the run's record, and empty if that cannot be read.
struct RunNetwork {
  std::unique_ptr<const Topology> topology;
  std::vector<std::string> measured_ports;  // an idle one has no row in ports.csv
  std::set<int64_t> measured_receivers;     // likewise, in goodput.csv
  std::set<std::string> drawn_ports;        // measured ones that faults by rule struck
  std::map<size_t, std::set<std::pair<int64_t, int64_t>>> episodes_ns;  // by the place of their rule
};

// Adds `faults`, and whichever of `queues`, `tier_curves`, `all_ports` and `goodput` the run has measured.
void add_interval_figures(const Path& folder, const verify::Settings& settings, const nlohmann::json& summary,
                          const RunNetwork& network, nlohmann::json& figures);

}  // namespace slowlight
