// Which partitions' workers hold each other's parts of a checkpoint.
//
// A checkpoint is lost with all the holders of any one part, so the fewer different sets of holders there
// are, the more losses it survives. The partitions therefore form groups that share no member, each as large
// as a part has copies, or one larger. Neighbours are often lost together, so a group is spread evenly round
// the ring of partitions. See journal/waves-and-silence.md.
#pragma once

#include <stddef.h>

#include <vector>

#include "base/ids.hpp"

namespace slowlight {

// Enough that a tenth of the workers, drawn at random, leave the checkpoint whole 99 times in 100.
inline size_t copies_among(size_t partitions) { return partitions <= 64 ? 3 : partitions <= 320 ? 4 : 5; }

// That partition's group, in the order in which they take its part: itself, and then the furthest. A
// checkpoint may have more parts than there are partitions, which then wrap round.
std::vector<PartitionId> copy_group(PartitionId partition, size_t partitions);

}  // namespace slowlight
