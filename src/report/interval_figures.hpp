// The numbers behind the figures of what `measure` records in intervals: queues, utilization and goodput. A
// figure has at most about a thousand points, so one may stand for several intervals.
#pragma once

#include <nlohmann/json.hpp>

#include "base/file.hpp"
#include "verify/settings.hpp"

namespace slowlight {

// Adds `faults`, and whichever of `queues`, `all_ports` and `goodput` the run has measured.
void add_interval_figures(const Path& folder, const verify::Settings& settings, const nlohmann::json& summary,
                          const std::vector<std::string>& measured_ports, nlohmann::json& figures);

}  // namespace slowlight
