#include "placement/round_model.hpp"

#include <algorithm>
#include <numeric>
#include <queue>
#include <tuple>

namespace slowlight::placement {
namespace {

using Runner = RoundModel::Runner;

// A machine's time varies by about this share from window to window, and until the next shift.
constexpr double kWander = 0.1;
// A core is taken for about so long at a time. A machine needs its own in the exchange too, up to this long.
constexpr double kTheftSeconds = 0.006, kExposedSeconds = 0.01;
// Finer steps than so many for each member gain nothing. Among many they are coarser, so that the search
// takes no longer than for so many units in all.
constexpr double kUnitsPerMemberMax = 32, kUnitsMax = 512;
// What a unit must save to move, as a share of the deadline over the units' number.
constexpr double kMoveCost = 0.08;
constexpr int kDeadlinesTried = 6;
// A load that is twice what a machine has room for counts as so many rounds more.
constexpr double kWithoutRoom = 10;

// By the law of sync/pacing/scaling.hpp.
double exchange_among(const RoundModel& model, double members) {
  return model.exchange_s * std::log(2 * members) / std::log(2.0 * model.members);
}

// What a runner adds to a round: the mean time by which it ends after `deadline_s`, and its delays.
double overrun_s(const RoundModel& model, const Runner& runner, double load, double deadline_s) {
  if (load <= 0) return 0;
  const double calm_s = load * runner.s_per_load, slack_s = deadline_s - calm_s;
  const double wander_s = kWander * calm_s + 1e-12;
  const double stolen_s = runner.robbed * (calm_s + std::min(model.exchange_s, kExposedSeconds));
  const double over_s = slack_s > 0 ? wander_s / 2 * std::exp(-slack_s / wander_s) +
                                          stolen_s * std::exp(-slack_s / (kTheftSeconds + stolen_s))
                                    : wander_s / 2 + stolen_s - slack_s;
  const double excess = std::max(load / runner.load_max - 1, 0.0);
  return over_s + runner.delay_s + kWithoutRoom * excess * (calm_s + model.exchange_s);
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

size_t members_of(std::span<const double> loads) {
  return std::ranges::count_if(loads, [](double load) { return load > 0; });
}

// A knapsack: the least cost of the first runners, by the number of units that they hold together. A shift
// lasts as long as its largest letter, so none takes on more than a usual share at once.
std::vector<double> best_loads_for(const RoundModel& model, double unit, double deadline_s) {
  const std::vector<double> present = model.present_loads();
  const double member_s = exchange_among(model, model.members + 1) - model.exchange_s;
  std::vector<int> held(present.size());
  std::ranges::transform(present, held.begin(), [&](double load) {
    return load > 0 ? std::max(1, static_cast<int>(std::lround(load / unit))) : 0;
  });
  const auto load_of = [&](size_t id, int units) {
    return units == 0 ? 0 : std::max(present[id] + (units - held[id]) * unit, 1e-6 * unit);
  };
  const int total = std::reduce(held.begin(), held.end());
  const int gained_max = std::max<int>(2, (total - 1) / model.members + 1);
  const int most = present.size() > 1 && total > 1 ? total - 1 : total;  // a team has two
  std::vector<double> least(total + 1, INFINITY);
  least[0] = 0;
  std::vector<std::vector<int>> choices(present.size(), std::vector<int>(total + 1));
  for (size_t id = 0; id < present.size(); ++id) {
    std::vector<double> next(total + 1, INFINITY);
    for (int units = 0; units <= std::min(held[id] + gained_max, most); ++units) {
      const double cost_s = overrun_s(model, model.runners[id], load_of(id, units), deadline_s) +
                            (units > 0 || model.runners[id].stays ? member_s : 0) +
                            kMoveCost * deadline_s / total * std::abs(units - held[id]);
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

std::vector<double> RoundModel::present_loads() const {
  std::vector<double> loads(runners.size());
  std::ranges::transform(runners, loads.begin(), &Runner::load);
  return loads;
}

double RoundModel::round_s(std::span<const double> loads) const {
  double others_s = rest_s, paying = 0;
  for (size_t id = 0; id < runners.size(); ++id) {
    others_s += runners[id].stall_s;
    paying += loads[id] > 0 || runners[id].stays;
  }
  return slowest_of(*this, loads).expected_s + exchange_among(*this, paying) + others_s;
}

std::vector<double> RoundModel::best_loads(uint32_t units) const {
  std::vector<double> best = present_loads();
  const double size = members_of(best);
  const double finest =
      std::clamp(std::floor(kUnitsMax / std::sqrt(size * runners.size())), 2.0, kUnitsPerMemberMax);
  const double load = std::reduce(best.begin(), best.end());
  const double unit = load / std::min<double>(units, finest * size);
  double best_s = round_s(best);
  // From the present deadline down to what all could meet, and then that of the best so far.
  const double high_s = 1.25 * slowest_of(*this, best).deadline_s;
  double speed = 0;
  for (const Runner& runner : runners) speed += 1 / runner.s_per_load;
  const double low_s = std::min(high_s / 2, load / speed * std::max(1.0, 1.0 * runners.size() / units));
  for (int step = 0; step <= kDeadlinesTried + 1; ++step) {
    const double deadline_s = step < kDeadlinesTried
                                  ? high_s * std::pow(low_s / high_s, step / (kDeadlinesTried - 1.0))
                                  : slowest_of(*this, best).deadline_s;
    std::vector<double> loads = best_loads_for(*this, unit, deadline_s);
    if (const double own_s = round_s(loads); own_s < best_s) std::tie(best, best_s) = std::tie(loads, own_s);
  }
  return best;
}

// The calmest, of whichever number is fastest. Each unit goes to the one that would be done
// soonest.
std::vector<double> RoundModel::first_loads(double load, uint32_t units, size_t members_min) const {
  const size_t most = std::min<size_t>(runners.size(), units);
  const double usual = load / most;
  std::vector<size_t> ranked(runners.size());
  std::iota(ranked.begin(), ranked.end(), 0);
  std::ranges::stable_sort(ranked, {}, [&](size_t id) {
    return std::pair(!runners[id].stays, overrun_s(*this, runners[id], usual, 0));
  });
  std::vector<double> best;
  double best_s = INFINITY;
  for (size_t size = most; size >= std::min(members_min, most); size -= 1 + size / 64) {
    const size_t count = std::min<size_t>(units, kUnitsPerMemberMax * size);
    std::vector<double> loads(runners.size());
    std::priority_queue<std::pair<double, size_t>> soonest;
    for (size_t given = 0; given < count; ++given) {
      const size_t id = given < size ? ranked[given] : soonest.top().second;
      if (given >= size) soonest.pop();
      loads[id] += load / count;
      soonest.emplace(-overrun_s(*this, runners[id], loads[id] + load / count, 0), id);
    }
    if (const double own_s = round_s(loads); own_s < best_s) std::tie(best, best_s) = std::tie(loads, own_s);
  }
  return best;
}

}  // namespace slowlight::placement
