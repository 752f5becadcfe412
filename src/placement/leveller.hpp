// Chooses the shares of many separate machines, and with them the team, from the times of their windows.
//
// A round waits for each window's slowest, and among many machines that is seldom the one with the highest
// mean. So each is known by its pace and by the tail of its delays. The slowest is expected by
// t + sum(mean overrun of t), for any t, and nearly at the least such sum. That sum has a term for each
// machine, so the best shares can be found exactly. They are credited as in the Balancer.
// journal/levelling.md has the measurements.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "placement/earnings.hpp"
#include "placement/placement.hpp"
#include "results/epoch.hpp"

namespace slowlight::placement {

class Leveller {
 public:
  struct Machine {
    double capacity = 1;  // that it claims
    double robbed = 0;    // as in the Selector
    double memory_bytes = 0;
  };

  struct Epoch {
    std::span<const Machine> machines;
    std::span<const EpochCosts> costs;  // of all
    // By member and window: how long it took, with as much of a late start as was its own fault.
    std::span<const std::vector<double>> laps_s;
  };

  struct Outlook {
    double shift_s = 0, left_s = 0;  // as in the Balancer
    uint32_t units = 1;              // the load can be divided into so many equal parts
    // A placement with these shares, by partition, of these loads, by element.
    std::function<std::optional<Placement>(std::span<const double> shares, std::span<const double> loads)>
        divide;
  };

  // With the elements' loads.
  explicit Leveller(std::vector<double> expected) : expected_(std::move(expected)) {}

  // For new machines.
  void start(size_t machines);

  // After each epoch under `placement`. Returns a better one.
  std::optional<Placement> observe(const Placement& placement, const Epoch& epoch, const Outlook& outlook);

  // What is known of a machine, or else assumed. The delays are over its usual time in a window.
  struct Form {
    double slowness = 1;  // over what it claims
    double delay_s = 0, delay_squared = 0;
    double weight = 0;  // the seconds that this rests on, which fade
  };

 private:
  void learn(const Placement& placement, const Epoch& epoch);

  const std::vector<double> expected_;
  std::vector<Form> forms_, lasting_;  // by partition
  std::vector<double> loads_;  // by element: its seconds in a window, on a usual machine of capacity 1
  double loads_weight_ = 0;
  // Of the best shares of each epoch. A loss that has cost half a shift is likely to go on.
  Earnings earnings_{{.noise = 0.05, .due = 0.5, .dearer_by = 1.5}};
};

}  // namespace slowlight::placement
