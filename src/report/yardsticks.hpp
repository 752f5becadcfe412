// Rivals that run on hosts with other delays, or with another MTU, have other ideals. Their slowdowns then
// rank nothing, and so are drawn apart.
#pragma once

#include "report/run_groups.hpp"

namespace slowlight {

// For each group, what sets its ideals apart from a rival's, or nothing. Groups that differ in an amount are
// points of a trend, and no rivals.
std::vector<std::string> yardsticks_of(const std::vector<RunGroup>& groups);

}  // namespace slowlight
