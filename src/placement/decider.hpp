// Decides who works and how much: at the start, after a recovery, and after each epoch.
//
// The Forms say what is known of each machine. From them it makes one RoundModel, and asks that what each
// remedy would gain: other shares, which may leave some with nothing; spares in some machines' places; and
// going on without those. Shares need no restore, so the other two get only what shares cannot gain. Whatever
// is fitted to an epoch looks good on it, so a remedy earns only what the next bears out, by the rule of
// Earnings. journal/one-decider.md has the measurements.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "placement/earnings.hpp"
#include "placement/forms.hpp"
#include "placement/round_model.hpp"

namespace slowlight::placement {

struct Laggard {
  PartitionId partition = 0;
  bool needs_spare = false;  // or else the others are faster without it too
  bool is_choked = false;    // by its link or its disk, so its state would be slow to get
};

struct Remedy {
  std::optional<Placement> shares;
  std::vector<Laggard> laggards;  // the worst first
};

// From the costs of all partitions, with the members numbered from zero.
std::vector<EpochCosts> costs_of(const Team& team, std::span<const EpochCosts> costs);

class Decider {
 public:
  // What a team of at most `units` can be given: so many equal parts, with this stride.
  struct Grain {
    uint32_t units = 1;
    Duration stride{};
  };

  struct Outlook {
    double shift_s = 0;            // the wall time of handing elements over
    double move_s = 0;             // that of a checkpoint and a restore
    double left_s = 0;             // that the run is likely to go on as it is
    uint32_t units = 1;            // as in Grain
    std::vector<double> spares;    // their capacities, the best first; if there is none, one is imagined
    bool seeks_strongest = false;  // a machine gives way to a stronger spare, though it is all that it claims
    // A placement that the machines can hold, with these shares, by partition, of these loads, by element.
    std::function<std::optional<Placement>(std::span<const double> shares, std::span<const double> loads)>
        divide;
  };

  // `expected` has the elements' loads. Unless it `picks_team`, nobody sits out for a cheaper exchange.
  Decider(std::vector<double> expected, bool picks_team);

  // For a division among new machines: the share of each, in any unit. All have one, unless fewer are clearly
  // faster. `round_trip_s` is the usual one between two machines.
  std::vector<double> first_shares(std::span<const Candidate> all, std::span<const Grain> grains,
                                   double round_trip_s) const;

  // The same, as near to the `last` placement as is good, if an epoch has been seen. It has been renumbered,
  // and its partitions beyond `all` are gone.
  std::optional<std::vector<double>> next_shares(const Placement& last, std::span<const Candidate> all,
                                                 uint32_t units) const;

  // As far as the run has shown them to differ from what they claim.
  std::vector<double> capacities(std::span<const Candidate> all) const;

  std::span<const double> loads() const { return forms_.loads(); }

  // The run has been divided afresh.
  void start(size_t machines);

  // After an epoch under `placement`, which covered `length`, with the costs of all.
  Remedy observe(const Placement& placement, std::span<const Candidate> all, Duration length,
                 std::span<const EpochCosts> costs, const Outlook& outlook);

 private:
  struct Epoch;

  // The epochs in a row in which a machine has been slow or has stalled the others, and those of stalls.
  struct Spell {
    uint32_t epochs = 0, stalled = 0;
    double stalled_s = 0;
  };

  std::vector<RoundModel::Runner> idle_runners(std::span<const Candidate> all, double load) const;
  std::vector<double> stalls_s(const Epoch& epoch) const;
  RoundModel model_of(const Epoch& epoch) const;
  std::optional<Placement> find_shares(const Epoch& epoch, const RoundModel& model,
                                       std::span<const double> best);
  std::vector<Laggard> find_laggards(const Epoch& epoch, const RoundModel& model, double best_s);

  const double expected_load_;
  const bool picks_team_;
  Forms forms_;
  double work_ = 0;               // of the last epoch: seconds at capacity 1 for a virtual one
  double memory_bytes_ = 0;       // of the run then
  double exchange_s_ = 0;         // and what RoundModel has
  std::vector<double> proposal_;  // by partition: the part of all load that it should gain; -1 to sit out
  double unproven_s_ = 0;         // of the last epoch, which earns too, as far as the next bears it out
  std::vector<Spell> spells_;     // by partition
  Earnings of_shares_{/*dearer_by=*/2}, of_spares_{4}, of_absence_{4};
  bool has_named_ = false;  // a laggard, in the last epoch
};

}  // namespace slowlight::placement
