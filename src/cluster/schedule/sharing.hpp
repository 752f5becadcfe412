// How a sweep shares out cores and machines. A run uses one core or one machine more efficiently than many,
// since it then waits for no other. So as many go side by side as fit, and each gets more only if some would
// be idle.
#pragma once

#include <cstdint>

namespace slowlight {

// Free or not. Linux does not enforce `ulimit -m`, but batch systems and people state a share by it.
uint64_t allowed_memory_bytes();

struct SweepSize {
  uint64_t runs = 0;
  uint64_t hosts = 0;  // of the largest
};

struct Room {
  uint64_t cores = 0;
  uint64_t memory_bytes = 0;
  uint64_t processes = 0;

  Room& operator+=(const Room& other);
  Room& operator-=(const Room& other);  // down to nothing

  // What runs may take: of memory and process ids, a part of what is free.
  static Room of_this_machine();
};

// An estimate, with one core.
Room room_for(uint64_t hosts);
uint64_t runs_that_fit(Room each, Room all);

// On one machine. `threads` is what each run must have, or zero.
uint32_t runs_side_by_side(SweepSize size, Room room, uint32_t threads);

// On `workers` machines, each of which has `memory_bytes` for it.
uint32_t workers_for_each_run(SweepSize size, uint32_t workers, uint64_t memory_bytes);

}  // namespace slowlight
