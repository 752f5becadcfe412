// How long a round takes under any shares, and which shares are best. See leveller.hpp.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace slowlight::placement {

struct RoundModel {
  struct Runner {
    double load = 0;        // that it has now
    double s_per_load = 0;  // its usual pace
    double delay_s = 0;     // the mean of its delays under that load, or a usual one if it has none
    double tail_s = 0;      // a delay is longer by so much e times as rarely
    double load_max = 0;    // for its memory
  };

  // `loads` has an entry for each runner, which sits out if that is zero.
  double round_s(std::span<const double> loads) const;

  // Those with the shortest round that one shift can reach, in steps of `unit`.
  std::vector<double> best_loads(double unit) const;

  std::vector<Runner> runners;
  double usual_load = 0;  // of a member
  double exchange_s = 0;  // after the slowest, among the present members
};

}  // namespace slowlight::placement
