#include "placement/round_model.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace slowlight::placement {
namespace {

using Runner = RoundModel::Runner;

// A machine's pace will have wandered by about this share before the next shift.
constexpr double kWander = 0.1;
// An exchange grows by this power of the members' number.
constexpr double kExchangeExponent = 0.5;
// A shift lasts as long as its largest letter, so a member takes on at most so many units at once, and a
// newcomer a usual share.
constexpr int kUnitsGainedMax = 2;
// What a unit must save to move, as a share of the deadline over the members' number.
constexpr double kMoveCost = 0.02;
constexpr int kDeadlinesTried = 6;
// A load beyond a machine's memory counts as this many times as slow.
constexpr double kWithoutRoom = 10;

// The mean time by which it ends after `deadline_s`.
double overrun_s(const RoundModel& model, const Runner& runner, double load, double deadline_s) {
  if (load <= 0) return 0;
  const double usual_s = load * runner.s_per_load * (load > runner.load_max ? kWithoutRoom : 1);
  const double known = runner.load > 0 ? runner.load : model.usual_load;
  const double delay_s =
      runner.delay_s * (load + model.usual_load) / (known + model.usual_load) + kWander * usual_s / 2;
  const double tail_s = std::hypot(runner.tail_s, kWander * usual_s), slack_s = deadline_s - usual_s;
  return slack_s > 0 ? delay_s * std::exp(-slack_s / tail_s) : delay_s - slack_s;
}

struct Slowest {
  double deadline_s = 0, expected_s = 0;
};

// The bound is convex in the deadline.
Slowest slowest_of(const RoundModel& model, std::span<const double> loads) {
  const auto bound_s = [&](double deadline_s) {
    double sum_s = deadline_s;
    for (size_t id = 0; id < loads.size(); ++id)
      sum_s += overrun_s(model, model.runners[id], loads[id], deadline_s);
    return sum_s;
  };
  double low_s = 0, high_s = bound_s(0);
  for (int step = 0; step < 30; ++step) {
    const double third_s = (high_s - low_s) / 3;
    bound_s(low_s + third_s) < bound_s(high_s - third_s) ? high_s -= third_s : low_s += third_s;
  }
  return {high_s, bound_s(high_s)};
}

double members_of(std::span<const double> loads) {
  return static_cast<double>(std::ranges::count_if(loads, [](double load) { return load > 0; }));
}

std::vector<double> present_loads(const RoundModel& model) {
  std::vector<double> loads(model.runners.size());
  std::ranges::transform(model.runners, loads.begin(), &Runner::load);
  return loads;
}

// A knapsack: the least cost of the first runners, by the number of units that they hold together.
std::vector<double> best_loads_for(const RoundModel& model, double unit, double deadline_s) {
  const std::vector<double> present = present_loads(model);
  const double members = members_of(present), member_s = kExchangeExponent * model.exchange_s / members;
  std::vector<int> held(present.size());
  std::ranges::transform(present, held.begin(), [&](double load) {
    return load > 0 ? std::max(1, static_cast<int>(std::lround(load / unit))) : 0;
  });
  const auto load_of = [&](size_t id, int units) {
    return units == 0 ? 0 : std::max(present[id] + (units - held[id]) * unit, unit / 2);
  };
  const int total = std::reduce(held.begin(), held.end()), usual = total / static_cast<int>(members);
  std::vector<double> least(total + 1, INFINITY);
  least[0] = 0;
  std::vector<std::vector<int>> choices(present.size(), std::vector<int>(total + 1));
  for (size_t id = 0; id < present.size(); ++id) {
    std::vector<double> next(total + 1, INFINITY);
    for (int units = 0; units <= std::max(held[id] + kUnitsGainedMax, held[id] == 0 ? usual : 0); ++units) {
      const double cost_s = overrun_s(model, model.runners[id], load_of(id, units), deadline_s) +
                            (units > 0 ? member_s : 0) +
                            kMoveCost * deadline_s / members * std::abs(units - held[id]);
      for (int sum = units; sum <= total; ++sum) {
        if (least[sum - units] + cost_s >= next[sum]) continue;
        next[sum] = least[sum - units] + cost_s;
        choices[id][sum] = units;
      }
    }
    least = std::move(next);
  }
  std::vector<double> loads(present.size());
  for (size_t id = present.size(), left = total; id-- > 0; left -= choices[id][left])
    loads[id] = load_of(id, choices[id][left]);
  return loads;
}

}  // namespace

double RoundModel::round_s(std::span<const double> loads) const {
  return slowest_of(*this, loads).expected_s +
         exchange_s * std::pow(members_of(loads) / members_of(present_loads(*this)), kExchangeExponent);
}

std::vector<double> RoundModel::best_loads(double unit) const {
  std::vector<double> best = present_loads(*this);
  const double present_s = slowest_of(*this, best).deadline_s;
  double best_s = round_s(best);
  for (int step = 0; step < kDeadlinesTried; ++step) {
    std::vector<double> loads = best_loads_for(*this, unit, present_s * std::pow(0.8, step - 1));
    if (const double own_s = round_s(loads); own_s < best_s && members_of(loads) > 1) {
      best = std::move(loads);
      best_s = own_s;
    }
  }
  return best;
}

}  // namespace slowlight::placement
