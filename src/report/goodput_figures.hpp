// The numbers behind the figures of goodput.csv: rates over time, and how fairly they were shared.
#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "base/file.hpp"
#include "verify/settings.hpp"

namespace slowlight {

// Adds `goodput`, unless the table is empty. At least `receivers` were measured, until `end_ns`.
void add_goodput(const Path& folder, const verify::Settings& settings, const nlohmann::json& summary,
                 const std::set<int64_t>& receivers, int64_t end_ns, nlohmann::json& figures);

}  // namespace slowlight
