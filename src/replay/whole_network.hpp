// All of a stored run's hosts and switches in this process, on one thread, where a debugger can stop them.
#pragma once

#include "replay/stored_run.hpp"

namespace slowlight::replay {

// Compares the hosts' totals with the run's at the end of each epoch, and prints the findings. False if they
// differ, or if something fails.
bool replay_network(const StoredRun& run, const Experiment& experiment, FileStore& store, const Path& folder,
                    VirtualTime until);

}  // namespace slowlight::replay
