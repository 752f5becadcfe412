// Shares groups out among threads by their recent work. No threads and no clock.
#pragma once

#include <vector>

#include "engine/grouping.hpp"

namespace slowlight {

struct GroupLoad {
  uint64_t recent_ns = 0;
  uint64_t move_ns = 0;  // what giving it another home costs
  Stage stage = Stage::kHost;
  uint16_t home = 0;
};

// Gives each of `threads` a run of neighbours in each stage, which also makes up for what the stages before
// have left uneven. But no home changes unless that would have saved more time than it costs, or most threads
// are no longer needed.
void find_homes(std::span<GroupLoad> groups, size_t threads);

}  // namespace slowlight
