// Has a spare get ready while the run waits for a worker that is silent, or works on with one that has
// given notice. The spare copies that worker's part of the checkpoint, and derives its hosts' flows. Nothing
// is given up for this, so a worker that is heard from again simply goes on.
#pragma once

#include "cluster/protocol/assignment.hpp"
#include "cluster/protocol/checkpoint_copier.hpp"

namespace slowlight {

// While the run is running.
void cast_understudies(WorkerPool& pool, RunWorkers& workers, const Assignment& assignment,
                       CheckpointCopier& copier);

}  // namespace slowlight
