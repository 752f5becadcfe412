// Where the experiment's texts are private, the ledger has only one copy of them. The run's record has
// another, but only as the coordinator and the workers hold it.
#pragma once

#include "cluster/run/output_folder.hpp"
#include "cluster/store/manifest.hpp"

namespace slowlight {

// And `run` has no other.
bool has_damaged_answers(OutputFolder& folder, const RunRecord& run);

// If they are lost or damaged, and `run` has them.
void mend_private_answers(OutputFolder& folder, const RunRecord& run);

}  // namespace slowlight
