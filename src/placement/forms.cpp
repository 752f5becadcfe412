#include "placement/forms.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace slowlight::placement {
namespace {

// For how long a member's last pace counts, its lasting one, and an element's load.
constexpr double kRecentSeconds = 3, kPaceSeconds = 60, kLoadSeconds = 10;
// Drift stays below the first ratio. After a larger change the last epochs say little, and after one beyond
// the second, none do.
constexpr double kChange = 1.3, kUpheaval = 2;
// A difference from its lasting pace is partly chance: up to this ratio, only so much of it recurs.
constexpr double kSmallRatio = 1.4, kRecurs = 0.4;
// One that sits out is taken to be this much slower, and to lose so many times what its probes do, and more.
constexpr double kUntried = 1.05, kOfProbes = 3, kDoubt = 0.02;
// The share of a member's forecast that is what it has lost at work for long, and not just now.
constexpr double kOfPast = 0.35;
// A grudge lasts for this share of the memory, and twice as long after each absence for one above the least.
constexpr double kGrudgeShare = 0.25, kGrudgeMin = 0.1;
constexpr uint32_t kAbsencesMax = 5;
// A worker that shares its machine counts as robbed from here on, and at so many times its siblings' loss.
constexpr double kSiblingRobbedMin = 0.4, kTimesSiblings = 6;

// 1 where there is no evidence.
std::vector<double> relative_cost(std::span<const double> work, std::span<const double> done) {
  std::vector<double> known, costs(work.size(), 1);
  const auto is_known = [&](size_t id) { return work[id] > 0 && done[id] > 0; };
  for (size_t id = 0; id < work.size(); ++id) {
    if (is_known(id)) known.push_back(work[id] / done[id]);
  }
  const double usual = known.empty() ? 1 : lower_median(known);
  for (size_t id = 0; id < work.size(); ++id) {
    if (is_known(id)) costs[id] = work[id] / done[id] / usual;
  }
  return costs;
}

// Tells a slow machine from a busy one, by two witnesses that can each be fooled. Time over the expected load
// mistakes an unforeseen hot spot for slowness. Time over packets mistakes idle hosts for it, since they are
// dearer by the packet. So a machine counts as slow, or fast, only as far as both say so. Costly programs on
// all its hosts still fool both; the machines that take them over then seem slow in turn, and hand some on.
std::vector<double> infer_slowness(std::span<const double> work, std::span<const double> expected,
                                   std::span<const double> packets) {
  std::vector<double> slowness = relative_cost(work, expected);
  std::ranges::transform(
      slowness, relative_cost(work, packets), slowness.begin(),
      [](double one, double other) { return std::clamp(1.0, std::min(one, other), std::max(one, other)); });
  return slowness;
}

// One of the gauges' readings, without what is nobody's fault. The workers of one crowded machine all wait
// for cores. And what even the calmest members lose is the run's own doing, as during a checkpoint.
std::vector<Forms::Forecast> judge(std::span<const Candidate> all, const Team& team,
                                   double Candidate::*reading) {
  std::map<uint32_t, size_t> workers;
  std::map<uint32_t, std::vector<double>> losses;
  for (const Candidate& each : all) {
    ++workers[each.machine];
    if (each.is_gauged) losses[each.machine].push_back(each.*reading);
  }
  std::map<uint32_t, double> least;
  for (const auto& [machine, count] : workers) {
    const double usual = losses[machine].empty() ? 0 : lower_median(losses[machine]);
    if (count > 1) least[machine] = std::max(kSiblingRobbedMin, kTimesSiblings * usual);
  }
  std::vector<Forms::Forecast> judged;
  for (const Candidate& each : all) {
    const bool is_sibling = least.contains(each.machine);
    const bool is_crowded = is_sibling && each.*reading < least[each.machine];
    judged.push_back({1, is_crowded ? 0 : each.*reading, is_sibling, is_crowded});
  }
  if (team.empty()) return judged;
  std::vector<double> of_team;
  for (const PartitionId id : team) of_team.push_back(judged[id].robbed);
  std::ranges::sort(of_team);
  for (const double common = of_team[(team.size() - 1) / 4]; const PartitionId id : team)
    judged[id].robbed = std::max(0.0, judged[id].robbed - common);
  return judged;
}

// A crowd would hide that one worker is stopped as well, so the stops are also judged by themselves.
std::vector<Forms::Forecast> judge_readings(std::span<const Candidate> all, const Team& team) {
  std::vector<Forms::Forecast> judged = judge(all, team, &Candidate::robbed);
  const std::vector<Forms::Forecast> by_stops = judge(all, team, &Candidate::stopped);
  for (size_t id = 0; id < all.size(); ++id) {
    judged[id].robbed = std::max(judged[id].robbed, by_stops[id].robbed);
    judged[id].is_crowded &= by_stops[id].is_crowded;
  }
  return judged;
}

}  // namespace

double lower_median(std::vector<double> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

void Forms::Mean::add(double next, double seconds, double memory_s) {
  weight_s = weight_s * std::exp(-seconds / memory_s) + seconds;
  value = std::lerp(value, next, seconds / weight_s);
}

void Forms::learn(const Placement& placement, std::span<const Candidate> all,
                  std::span<const EpochCosts> costs, double memory_s) {
  const Team team = placement.team();
  const double wall_s = costs[team.front()].wall_s;
  std::vector<double> work(all.size()), packets(all.size());
  for (const PartitionId id : team) {
    work[id] = costs[id].compute_s / std::max<uint64_t>(costs[id].windows, 1) * all[id].capacity;
    packets[id] = costs[id].packets;
  }
  const auto slowness =
      infer_slowness(work, placement.times(std::vector(all.size(), 1.0), expected_), packets);
  std::ranges::transform(work, slowness, work.begin(), std::divides());
  learn_loads(placement, costs, work, wall_s);

  const std::vector<Forecast> readings = judge_readings(all, team);
  for (PartitionId id = 0; id < all.size(); ++id) {
    Form& form = forms_[all[id].name];
    const bool played = std::exchange(form.plays, std::ranges::binary_search(team, id));
    if (!form.plays) {
      if (played && std::max(form.grudge, form.recent.value) > kGrudgeMin)
        form.absences = std::min(form.absences + 1, kAbsencesMax);
      const double kept = std::exp(-wall_s / (kGrudgeShare * memory_s * std::exp2(form.absences)));
      for (double* each : {&form.recent.value, &form.lasting.value, &form.robbed.value, &form.grudge})
        *each *= kept;
      form.recent.weight_s = form.reading = 0;
      continue;
    }
    // One bad epoch is not remembered.
    const double robbed = readings[id].robbed;
    form.robbed.add(std::min(std::exchange(form.reading, robbed), robbed), wall_s, memory_s);
    form.grudge = std::lerp(robbed, form.robbed.value, kOfPast);

    // A gauge lags, so it makes no machine faster than it has been.
    const double shown = std::log(slowness[id]);
    const double calm = std::max(shown - std::log1p(robbed), std::min(shown, form.lasting.value));
    const double change = std::exp(std::abs(calm - form.recent.value));
    if (change > kChange) form.recent = {};
    if (change > kUpheaval) form.lasting = {};
    form.recent.add(calm, wall_s, kRecentSeconds);
    form.lasting.add(calm, wall_s, kPaceSeconds);
  }
}

// Each member's work is shared out among its elements.
void Forms::learn_loads(const Placement& placement, std::span<const EpochCosts> costs,
                        std::span<const double> work, double wall_s) {
  const std::vector<double> before = placement.times(std::vector(work.size(), 1.0), loads_);
  const double usual = std::reduce(before.begin(), before.end()) / placement.team().size();
  std::vector<double> scales;
  for (size_t id = 0; id < work.size(); ++id) {
    if (std::abs(work[id] - before[id]) > (kChange - 1) * std::max(before[id], usual)) loads_weight_s_ = 0;
    scales.push_back(work[id] /
                     std::accumulate(costs[id].element_s.begin(), costs[id].element_s.end(), 1e-12));
  }
  loads_weight_s_ = loads_weight_s_ * std::exp(-wall_s / kLoadSeconds) + wall_s;
  std::vector<size_t> taken(work.size());
  for (ElementId id = 0; id < loads_.size(); ++id) {
    const PartitionId owner = placement.owners[id];
    const double load = costs[owner].element_s.at(taken[owner]++) * scales[owner];
    loads_[id] = std::lerp(loads_[id], load + 1e-15, wall_s / loads_weight_s_);
  }
}

std::vector<Forms::Forecast> Forms::forecast(std::span<const Candidate> all, const Team& team) const {
  std::vector<Forecast> forecasts = judge_readings(all, team);
  for (PartitionId id = 0; id < all.size(); ++id) {
    Forecast& forecast = forecasts[id];
    const auto known = forms_.find(all[id].name);
    const Form form = known == forms_.end() ? Form{} : known->second;
    const double recent = form.recent.value, lasting = form.lasting.value, small = std::log(kSmallRatio);
    forecast.slowness = std::exp(recent - (1 - kRecurs) * std::clamp(recent - lasting, -small, small));
    if (!form.plays && !forecast.is_sibling) {
      forecast.slowness *= team.empty() ? 1 : kUntried;
      forecast.robbed = kOfProbes * forecast.robbed + kDoubt;
    }
    forecast.robbed = form.plays ? form.grudge : std::max(forecast.robbed, form.grudge);
  }
  return forecasts;
}

}  // namespace slowlight::placement
