// The numbers behind one run's part of a report: what it measured over time, its drops and marks, and its
// epochs.
#pragma once

#include <nlohmann/json.hpp>

#include "report/interval_figures.hpp"

namespace slowlight {

// The story is of `flow`, or else of the slowest.
nlohmann::json run_figures(const Path& folder, const nlohmann::json& summary, const RunNetwork& network,
                           std::optional<int64_t> flow);

}  // namespace slowlight
