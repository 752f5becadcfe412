// The numbers behind one run's part of a report: what it measured over time, its drops and marks, its epochs
// and its audit.
#pragma once

#include <nlohmann/json.hpp>

#include "base/file.hpp"

namespace slowlight {

nlohmann::json run_figures(const Path& folder, const nlohmann::json& summary,
                           const std::vector<std::string>& measured_ports);

}  // namespace slowlight
