// Chooses the team: which of a run's machines are in its rounds, and so how many.
//
// A round lasts as long as its slowest machine, and one whose cores are often taken from it is late with
// every frame, however small its share. So a model weighs each machine's work against its stalls, and a
// larger team against dearer rounds. The model is fitted to what the present team's rounds take. As in the
// Balancer, another team is credited with what it would have saved, and is taken once that has paid for the
// shift. journal/calm-machines.md has the measurements.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "placement/earnings.hpp"
#include "placement/placement.hpp"
#include "results/epoch.hpp"

namespace slowlight::placement {

using Team = std::vector<PartitionId>;  // ascending

// From the costs of all partitions, with the members numbered from zero.
std::vector<EpochCosts> costs_of(const Team& team, std::span<const EpochCosts> costs);

class Selector {
 public:
  struct Candidate {
    double capacity = 1;
    double robbed = 0;  // the time that its threads lose, over the time that they run
    double memory_bytes = 0;
    uint32_t machine = 0;  // the same for workers that share one
  };

  // What a team of at most `units` can be given: so many equal parts, with this stride.
  struct Grain {
    uint32_t units = 1;
    Duration stride{};
  };

  struct Outlook {
    double shift_s = 0;  // as in the Balancer
    double left_s = 0;
    Grain grain;
  };

  // Before anything has been measured. `load` is the sum of expected_loads(), and `round_trip_s` the usual
  // one between two machines. Returns all, unless fewer are clearly faster.
  static Team first_team(std::span<const Candidate> all, std::span<const Grain> grains, double load,
                         double round_trip_s);

  // For new machines.
  void start(size_t machines);

  // After each epoch, which covered `length`, with the costs of the team. Returns a better one.
  std::optional<Team> observe(std::span<const Candidate> all, const Team& team, Duration length,
                              std::span<const EpochCosts> costs, const Outlook& outlook);

  // Another team has begun to earn, so other shares for this one would soon be wasted.
  bool is_in_doubt() const { return earnings_.has_any(); }

  // It holds the others up, whatever it says of its cores.
  void blame(PartitionId partition);

  // Whether it loses enough, by itself and not as all on its machine do, to explain that.
  bool is_robbed(std::span<const Candidate> all, PartitionId partition) const;

 private:
  static constexpr double kGainNoise = 0.08;

  struct Grudge {
    double robbed = 0;
    uint32_t count = 0;
  };

  std::vector<Grudge> grudges_;                                 // by partition
  Earnings earnings_{{.noise = kGainNoise, .dearer_by = 1.5}};  // of the best team of each epoch
};

}  // namespace slowlight::placement
