// The numbers behind the figures of what programs log in series.csv, and of tcp.csv.
#pragma once

#include <nlohmann/json.hpp>

#include "base/file.hpp"
#include "report/flow_spans.hpp"
#include "verify/settings.hpp"

namespace slowlight {

// Adds `series`, with a figure for each name, and `series_warnings` about what could not be drawn.
void add_series_figures(const Path& folder, const verify::Settings& settings, const nlohmann::json& summary,
                        nlohmann::json& figures);

// The same figures, of only a flow's two hosts while it was under way. Lines that bear its number come first.
nlohmann::json series_around(const Path& folder, const verify::Settings& settings, const FlowSpan& flow);

}  // namespace slowlight
