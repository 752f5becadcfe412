// The state folder that a sweep's local workers share, as its runs need it after the sweep.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/file.hpp"
#include "cluster/store/manifest.hpp"

namespace slowlight {

std::optional<RunId> id_of_run(const Path& folder);

// That of the sweep around `run`. Empty if it has nothing of that run, or if the run has its own.
Path state_in_sweep_of(const Path& run);

// Whether it may hold the only sound copy of a run other than those `in_use`: of one that is unfinished, or
// of one that has been moved away.
bool has_state_of_other_runs(const Path& sweep, const std::set<std::string>& in_use);

}  // namespace slowlight
