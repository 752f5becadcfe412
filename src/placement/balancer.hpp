// Decides, between epochs, what to do about the machines that keep the others waiting.
//
// There are three remedies: other shares, a spare in a machine's place, and going on without the machine. One
// rule chooses. Each remedy is credited with what it would have saved in every epoch, less a little for
// noise. As with renting skis, it is taken once that has paid for it, if enough of the run is left to pay
// again. Other shares are cheap, so they come first, and the rest is credited only with what they cannot
// save. Shares that are fitted to an epoch always look good on it, so they earn nothing but in later ones.
// journal/nobody-waits.md has the measurements.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "placement/placement.hpp"
#include "results/epoch.hpp"

namespace slowlight::placement {

struct Laggard {
  PartitionId partition = 0;
  bool needs_spare = false;  // or else the others are faster without it too
  bool is_choked = false;    // by its link or its disk, so its state would be slow to get
};

class Balancer {
 public:
  struct Outlook {
    double shift_s = 0;            // the wall time of handing elements over
    double move_s = 0;             // that of a checkpoint and a restore
    double left_s = 0;             // that the run is likely to go on as it is
    std::vector<double> spares;    // their capacities, the best first; if there is none, one is imagined
    bool seeks_strongest = false;  // a machine gives way to a stronger spare, though it is all that it claims
    std::set<PartitionId> sharing;  // those whose machine has other workers too
    bool proposes = true;           // other shares, which takes a tenth of a second on a large network
  };

  struct Remedy {
    std::optional<Placement> shares;  // to be given to follow(), once they hold
    std::vector<Laggard> laggards;    // the worst first
  };

  // The layout outlives it. `expected` has the elements' loads.
  Balancer(const Layout& layout, std::vector<double> expected)
      : layout_(layout), expected_(std::move(expected)) {}

  // For new machines, with what they claim and what is known of them.
  void start(Placement placement, std::vector<double> claimed, std::vector<double> capacities);
  void follow(Placement placement);

  // After each epoch, with an entry for each partition.
  Remedy observe(std::span<const EpochCosts> costs, const Outlook& outlook);

  const Placement& placement() const { return placement_; }
  std::span<const double> claimed() const { return claimed_; }
  std::span<const double> capacities() const { return capacities_; }

 private:
  // What one remedy would have saved, since that was last nothing.
  struct Credit {
    void add(double saving_s, double noise, double epoch_s);

    double saved_s = 0;
    double wall_s = 0;
    double gain = 0;  // the share of that time, with the noise
  };

  // The epochs in a row in which a machine has stalled the others.
  struct Spell {
    uint32_t epochs = 0;
    double wall_s = 0;
  };

  // The epochs since the last change of placement or load. The older ones fade.
  struct Sample {
    std::vector<double> loads;    // by element, in seconds on a machine of capacity 1
    std::vector<double> packets;  // by partition
    uint32_t epochs = 0;
  };

  std::vector<double> loads_in(std::span<const EpochCosts> costs) const;
  bool is_like_sample(std::span<const double> loads) const;
  bool add_to_sample(std::span<const EpochCosts> costs, std::span<const double> loads, double kept);
  void fit(bool proposes);
  bool is_slow(PartitionId partition) const;
  std::vector<double> stalls_s(std::span<const EpochCosts> costs) const;
  std::vector<PartitionId> worth_leaving(std::span<const Credit> credits, size_t most,
                                         const Outlook& outlook) const;
  std::vector<Laggard> find_laggards(std::span<const EpochCosts> costs, double wall_s,
                                     const Outlook& outlook);

  const Layout& layout_;
  const std::vector<double> expected_;
  Placement placement_;
  Placement proposal_;
  std::vector<double> claimed_;     // capacities, by partition
  std::vector<double> capacities_;  // as the run has shown them to be
  Sample sample_;
  Credit of_proposal_;
  std::vector<Credit> of_spare_, of_absence_;  // by partition
  std::vector<Spell> spells_;                  // likewise

  // How many times over a remedy must pay. Each one taken raises that for a while, so that a load which keeps
  // changing, or a share that is slow anywhere, is chased ever more rarely.
  double shift_patience_ = 1;
  double move_patience_ = 1;
  bool has_named_ = false;  // a laggard, in the last epoch
};

}  // namespace slowlight::placement
