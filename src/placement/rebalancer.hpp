// Decides, between epochs, whether to move elements off the partitions that keep the others waiting.
//
// A move is a checkpoint and a restore under the new placement, so it must repay seconds. A placement that
// is fitted to the last few epochs always looks good on them, so it is put on trial: it is credited with what
// it would have saved in the epochs that follow. As with renting skis, the move comes once that has paid for
// it, and only if enough of the run is left to pay for it again.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "placement/placement.hpp"
#include "results/epoch.hpp"

namespace slowlight::placement {

class Rebalancer {
 public:
  struct Outlook {
    double move_s = 0;  // the wall time of a checkpoint and a restore
    double left_s = 0;  // that the run is likely to go on as it is
  };

  // `placement` was made for these `capacities` and `expected` loads. The layout outlives the rebalancer.
  Rebalancer(const Layout& layout, Placement placement, std::vector<double> capacities,
             std::vector<double> expected);

  // After each epoch, with an entry for each partition. If it returns a placement, the caller moves to it,
  // and goes on with this same rebalancer.
  std::optional<Placement> observe(std::span<const EpochCosts> costs, const Outlook& outlook);

  const Placement& placement() const { return placement_; }
  std::span<const double> claimed() const { return claimed_; }
  std::span<const double> capacities() const { return capacities_; }

 private:
  // The epochs since the last move, or since the load shifted. The older ones fade.
  struct Trial {
    Placement proposal;
    std::vector<double> loads;    // by element, in seconds on a machine of capacity 1
    std::vector<double> recent;   // the same, of the last few epochs
    std::vector<double> packets;  // by partition
    double saved_s = 0;           // by each proposal, in the epochs after it was made
    double wall_s = 0;
    uint32_t epochs = 0;
  };

  std::vector<double> loads_in(std::span<const EpochCosts> costs) const;
  double saving_s(std::span<const double> loads, double critical_s) const;
  void begin_trial();
  void learn_capacities();
  bool has_shifted() const;

  const Layout& layout_;
  Placement placement_;
  std::vector<double> claimed_;     // capacities, by partition
  std::vector<double> capacities_;  // as the run has shown them to be
  std::vector<double> expected_;
  Trial trial_;
  double patience_ = 1;   // how many times over a trial must pay for its move
  double settled_s_ = 0;  // since the last move
  double last_wall_s_ = 0;
};

}  // namespace slowlight::placement
