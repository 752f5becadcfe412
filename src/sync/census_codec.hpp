// Censuses as partitions tell them to each other. No I/O.
#pragma once

#include "fabric/census.hpp"

namespace slowlight {

// The stocks' bytes are rounded up to this, which keeps their numbers short.
inline constexpr uint64_t kCensusUnitBytes = 1024;

// Its stocks are in the order of their switches.
Bytes write_census(const Census& census);

// Adds up written censuses. Each may name every core, so the sum keeps one stock for each switch.
class CensusSum {
 public:
  explicit CensusSum(const Topology& topology);

  // Throws WireError.
  void add(ByteView written);
  const Census& total() const { return total_; }
  void clear();

 private:
  uint32_t hosts_;
  Census total_;
};

}  // namespace slowlight
