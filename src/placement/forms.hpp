// What a run has shown of its machines and of its load, and what that foretells.
//
// A machine is known by its pace while it has its cores, and by the time of which it is robbed. Both outlast
// a recovery. journal/one-decider.md has the measurements.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "placement/placement.hpp"
#include "results/epoch.hpp"

namespace slowlight::placement {

struct Candidate {
  std::string name;     // of its process
  double capacity = 1;  // that it claims
  double robbed = 0;    // the time that its threads lose, over the time that they run
  double memory_bytes = 0;
  uint32_t machine = 0;   // the same for workers that share one
  double stopped = 0;     // as `robbed`, for the stops of its process alone
  bool is_gauged = true;  // or else its readings say nothing of its machine
};

class Forms {
 public:
  struct Forecast {
    double slowness = 1;  // over what it claims, while it has its cores
    double robbed = 0;
    bool is_sibling = false;  // its machine has other workers
    bool is_crowded = false;  // and it loses no more than those

    double with_robbery() const { return slowness * (1 + robbed); }
  };

  // With the elements' loads.
  explicit Forms(std::vector<double> expected) : expected_(std::move(expected)), loads_(expected_.size()) {}

  // After an epoch, with the costs of all. What has passed counts for about `memory_s`.
  void learn(const Placement& placement, std::span<const Candidate> all, std::span<const EpochCosts> costs,
             double memory_s);

  // If they were given work. Those of the `team` have some.
  std::vector<Forecast> forecast(std::span<const Candidate> all, const Team& team) const;

  // By element: its seconds in a window, on a usual machine of capacity 1. Zero before the first epoch.
  std::span<const double> loads() const { return loads_; }

 private:
  // The older part fades.
  struct Mean {
    void add(double next, double seconds, double memory_s);

    double value = 0, weight_s = 0;
  };

  // While it sits out, all that is known against it fades.
  struct Form {
    Mean recent, lasting;   // the logarithm of its slowness
    Mean robbed;            // at work
    double reading = 0;     // of its gauge, after the last epoch
    double grudge = 0;      // the robbery that is forecast from those two
    uint32_t absences = 0;  // that it has begun while slow or robbed
    bool plays = false;
  };

  void learn_loads(const Placement& placement, std::span<const EpochCosts> costs,
                   std::span<const double> work, double wall_s);

  const std::vector<double> expected_;
  std::map<std::string, Form> forms_;  // by name
  std::vector<double> loads_;
  double loads_weight_s_ = 0;
};

// Of two machines the quicker is the usual one. There is at least one value.
double lower_median(std::vector<double> values);

}  // namespace slowlight::placement
