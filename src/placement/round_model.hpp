// How long a round takes under any shares, and which shares are best. One that gets nothing sits out, so they
// are also the team.
//
// A round waits for each window's slowest, and among many machines that is seldom the one with the highest
// mean. So each is known by its pace and by the tail of its delays. The slowest is expected by
// t + sum(mean overrun of t), for any t, and nearly at the least such sum. That sum has a term for each
// machine, so the best shares can be found exactly.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

namespace slowlight::placement {

struct RoundModel {
  struct Runner {
    double load = 0;             // that it has now
    double s_per_load = 0;       // its pace while it has its cores
    double robbed = 0;           // the time that it loses, over the time that it needs them
    double delay_s = 0;          // what else it holds up each round by, while it has any load
    double stall_s = 0;          // and by its link or its disk, even while it has none
    double load_max = INFINITY;  // for its memory
    bool stays = false;          // the exchange is not counted cheaper without it
  };

  // `loads` has an entry for each runner.
  double round_s(std::span<const double> loads) const;
  std::vector<double> present_loads() const;

  // Those with the shortest round that one shift can reach, if all can be divided into so many equal parts.
  std::vector<double> best_loads(uint32_t units) const;

  // The best of all for `load`, where nobody has any yet, on `members_min` or more. The `exchange_s` is that
  // among `members`.
  std::vector<double> first_loads(double load, uint32_t units, size_t members_min) const;

  std::vector<Runner> runners;
  size_t members = 1;
  double exchange_s = 0;  // after the slowest, among so many members
  double rest_s = 0;      // that no shares change
};

}  // namespace slowlight::placement
