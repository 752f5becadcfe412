// Decides, between epochs, whether a slow machine should give way to a spare.
//
// As in rebalancer.hpp, that is once the spare would have saved what a move costs. A share whose programs are
// costly looks like a slow machine wherever it goes, so each change makes the next wait longer.
#pragma once

#include "placement/rebalancer.hpp"

namespace slowlight::placement {

class LaggardWatch {
 public:
  // The first two are by partition.
  struct Machines {
    std::span<const double> claimed;  // capacities
    std::span<const double> expected_load;
    std::optional<double> spare;  // its capacity, if that is not as the laggard claims
  };

  std::optional<PartitionId> observe(std::span<const EpochCosts> costs, const Machines& machines,
                                     const Rebalancer::Outlook& outlook);

  // One is likely to be named soon, so moving work off it would be in vain.
  bool is_closing_in() const { return suspect_.epochs > 0 && !suspect_.is_named && patience_ == 1; }

  // The machines are no longer the same. Returns whether one was under suspicion.
  bool restart();

 private:
  struct Suspect {
    PartitionId partition = 0;
    uint32_t epochs = 0;  // in a row
    double saved_s = 0;
    bool is_named = false;
  };

  Suspect suspect_;
  double patience_ = 1;
};

}  // namespace slowlight::placement
