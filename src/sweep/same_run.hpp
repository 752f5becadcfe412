// Whether an output folder holds a run of today's experiment and files.
#pragma once

#include "sweep/pinned_files.hpp"

namespace slowlight {

// For a folder whose `identity` has the settings of `loaded`: which of its files differs, as "read X, which
// has changed since".
std::optional<std::string> change_since(const Path& folder, const Identity& identity,
                                        const LoadedExperiment& loaded, PinnedFiles& files);

// Throws InputError unless it does. `hidden` are paths that guests must not see.
void require_same_run(const Path& folder, const ExperimentSource& source,
                      const std::vector<std::string>& overrides, std::vector<std::string> hidden);

}  // namespace slowlight
