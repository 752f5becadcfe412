// How a run's pace follows the number of its machines. `plan`, `--workers auto` and a run's advice all use
// this one model. No I/O. journal/one-model.md has the measurements behind it.
#pragma once

#include <cstdint>

namespace slowlight::pacing {

// Some machines, and what the placement makes of them.
struct Size {
  uint32_t machines = 1;
  double threads = 1;    // of all together
  double stride = 1;     // the virtual time that a round gains under their cut, in any unit
  double imbalance = 1;  // the busiest one's load over the mean
};

// What the slowest of a window is late by: its share of the load, or on shared machines other tenants too.
enum class Tenancy : uint8_t { kShared, kOwn };

// Wall seconds for a virtual one, by cause.
struct Pace {
  double compute = 0;    // of the machine with the most load
  double chance = 0;     // what waiting for each window's slowest adds
  double latency = 0;    // what the exchanges would cost with nothing to carry
  double bandwidth = 0;  // and beyond that

  double dilation() const { return compute + chance + latency + bandwidth; }

  // A lone machine says nothing of exchanges, so they stay free.
  Pace scaled(const Size& from, const Size& to, Tenancy tenancy = Tenancy::kShared) const;
};

// The share of all packets that change machine.
inline double crossing(uint32_t machines) { return 1 - 1.0 / machines; }

}  // namespace slowlight::pacing
