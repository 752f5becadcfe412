// The numbers behind a job's timeline: when each host was sending its flows, and its critical path.
#pragma once

#include <nlohmann/json.hpp>

#include "base/file.hpp"

namespace slowlight {

// One for each of the run's first few jobs that have several flows.
nlohmann::json job_timelines(const Path& folder, const nlohmann::json& summary);

}  // namespace slowlight
