// The protocol::RestoreSteps that bring back a host's processes, with the memory that they shared.
//
// Only a fork makes Linux share private pages. So one process is spawned, and forks the others in turn.
// Before each fork it takes on those of the child's pages that another process has too, at the same address.
// The child drops all else, and gets the rest. In the end the forker becomes the last process in the same
// way.
#pragma once

#include "supervisor/checkpoint_image.hpp"
#include "supervisor/restore_plan.hpp"

namespace slowlight::supervisor {

// There is at least one process. `pages` outlives the result.
RestoredProcess plan_processes(HostId host, std::vector<ProcessImage> processes, PageReader& pages);

}  // namespace slowlight::supervisor
