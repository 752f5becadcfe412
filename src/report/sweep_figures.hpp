// The numbers behind the figures against a setting.
#pragma once

#include "report/run_groups.hpp"

namespace slowlight {

// The group's part of means.csv, with Jain's index and the counters of each tier: a list of rows that each
// have `seeds` and `figures`, and a `class` and `size`, or a `tier`, or neither for the whole run. A figure
// is [mean, margin], and a mean of null is infinite. The list is empty unless the runs are complete.
nlohmann::json sweep_figures(const RunGroup& group);

}  // namespace slowlight
