// Puts a file's flows in the order of a run: by start time, and each after those that it waits for.
#pragma once

#include <span>
#include <vector>

#include "experiment/formats/data_file.hpp"
#include "traffic/wait_table.hpp"

namespace slowlight {

struct Wait {
  uint32_t flow = 0, awaited = 0;  // positions in the file
  uint64_t line = 0;               // that asks for it

  // As in Waits, and the same for all that `flow` waits for.
  Duration delay{};
  uint32_t enough = 0;
};

struct OrderedFlows {
  std::vector<Flow> flows;
  WaitTable waits;  // with positions in `flows` for ids
};

// A flow starts no earlier than those that it waits for. Otherwise, equal starts keep the file's order.
// Refuses flows that wait for each other.
OrderedFlows put_in_order(const DataFile& file, std::vector<Flow> flows, std::span<Wait> waits);

}  // namespace slowlight
