#include "placement/balancer.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/median.hpp"
#include "placement/slowness.hpp"

namespace slowlight::placement {
namespace {

// A saving below this share of the wall time never adds up to a remedy.
constexpr double kNoise = 0.04;
// The rest of the run must be likely to repay it so many times.
constexpr double kRepaymentsMin = 2;
// One epoch pays at most this much of a move, so that a single pause costs no machine its place.
constexpr double kMovePaidAtOnce = 0.6;

// The sample and the patience last for about so many times a remedy's cost.
constexpr double kMemoryCosts = 30;
constexpr double kPatiencePerShift = 2;
constexpr double kPatiencePerMove = 4;

// The sample starts afresh at an epoch in which its proposal is this much less even, or a slow machine that
// much faster. Drift stays below that.
constexpr double kChangeMin = 1.3;
// The proposal is renewed whenever the sample has doubled, and at least every so many epochs.
constexpr uint32_t kRenewEpochs = 8;
// A machine without hosts shows nothing, so at each renewal this much stays of what is known against it.
constexpr double kGrudgeKept = 0.95;

// A machine takes this many times as long as it claims.
constexpr double kSlowMin = 1.6;
// A share that stays so far above an even one cannot be divided.
constexpr double kLumpMin = 1.3;

double sum_of(std::span<const double> values) { return std::reduce(values.begin(), values.end()); }

std::vector<double> compute_times(std::span<const EpochCosts> costs) {
  std::vector<double> times;
  for (const EpochCosts& part : costs) times.push_back(part.compute_s);
  return times;
}

// By partition: for how much longer the others waited for it than for the usual one. Two wait for each
// other alike, since the one that stalls also stalls while it waits, so there a slow one takes all the blame.
std::vector<double> held_up_s(std::span<const EpochCosts> costs, const auto& is_slow) {
  std::vector<double> held(costs.size());
  for (size_t waiter = 0; waiter < costs.size(); ++waiter) {
    for (size_t id = 0; id < std::min(held.size(), costs[waiter].awaited_s.size()); ++id) {
      if (id != waiter) held[id] += costs[waiter].awaited_s[id] / static_cast<double>(costs.size() - 1);
    }
  }
  std::vector<double> sorted = held;
  std::ranges::sort(sorted);
  for (PartitionId id = 0; id < held.size(); ++id)
    held[id] -= held.size() == 2 && is_slow(id) ? 0 : sorted[(sorted.size() - 1) / 2];
  return held;
}

void fade(double& patience, double wall_s, double cost_s) {
  patience = std::max(1.0, patience * std::exp(-wall_s / (kMemoryCosts * cost_s)));
}

}  // namespace

void Balancer::Credit::add(double saving_s, double epoch_s, double saving_s_max) {
  saved_s += std::min(saving_s - kNoise * epoch_s, saving_s_max);
  gain = (gain * wall_s + saving_s) / (wall_s + epoch_s);
  wall_s += epoch_s;
  if (!(saved_s > 0)) *this = {};
}

bool Balancer::Credit::pays(double cost_s, double patience, double left_s) const {
  return saved_s >= patience * cost_s && gain * left_s >= kRepaymentsMin * cost_s;
}

void Balancer::start(Placement placement, std::vector<double> claimed, std::vector<double> capacities) {
  if (std::exchange(has_named_, false)) move_patience_ *= kPatiencePerMove;
  claimed_ = std::move(claimed);
  capacities_ = std::move(capacities);
  of_spare_ = of_absence_ = std::vector<Credit>(claimed_.size());
  follow(std::move(placement));
}

void Balancer::follow(Placement placement) {
  proposal_ = placement_ = std::move(placement);
  sample_ = {};
  of_proposal_ = {};
}

// Each partition's compute is shared out among its elements, and scaled by its capacity.
std::vector<double> Balancer::loads_in(std::span<const EpochCosts> costs) const {
  std::vector<double> scales, loads;
  for (PartitionId id = 0; id < costs.size(); ++id) {
    const double elements_s = std::accumulate(costs[id].element_s.begin(), costs[id].element_s.end(), 0.0);
    scales.push_back(elements_s > 0 ? capacities_[id] * costs[id].compute_s / elements_s : 0);
  }
  std::vector<size_t> taken(costs.size());
  for (const PartitionId owner : placement_.owners)
    loads.push_back(costs[owner].element_s.at(taken[owner]++) * scales[owner]);
  return loads;
}

bool Balancer::is_like_sample(std::span<const double> loads) const {
  if (sample_.epochs == 0) return false;
  const std::vector<double> now = placement_.times(capacities_, loads),
                            before = placement_.times(capacities_, sample_.loads);
  const double scale = sum_of(before) / sum_of(now);
  for (PartitionId id = 0; id < now.size(); ++id) {
    if (is_slow(id) && kChangeMin * scale * now[id] < before[id]) return false;
  }
  return proposal_.imbalance(capacities_, loads) <=
         kChangeMin * proposal_.imbalance(capacities_, sample_.loads);
}

// Returns whether the epoch was like those before it. Otherwise they are forgotten.
bool Balancer::add_to_sample(std::span<const EpochCosts> costs, std::span<const double> loads, double kept) {
  const bool is_alike = is_like_sample(loads);
  if (!is_alike) sample_ = {std::vector<double>(loads.size()), std::vector<double>(costs.size())};
  for (size_t id = 0; id < loads.size(); ++id) sample_.loads[id] = kept * sample_.loads[id] + loads[id];
  for (size_t id = 0; id < costs.size(); ++id)
    sample_.packets[id] = kept * sample_.packets[id] + costs[id].packets;
  ++sample_.epochs;
  return is_alike;
}

// Learns the capacities, and restates the sample in them, so that each partition's time stays what was
// measured.
void Balancer::fit() {
  std::vector<double> work = placement_.times(capacities_, sample_.loads);
  std::ranges::transform(work, claimed_, work.begin(), std::multiplies());
  const std::vector<double> ones(claimed_.size(), 1), before = capacities_;
  const std::vector<double> slowness =
      infer_slowness(work, placement_.times(ones, expected_), sample_.packets);
  for (size_t id = 0; id < claimed_.size(); ++id) {
    capacities_[id] =
        claimed_[id] *
        (sample_.packets[id] > 0 ? 1 / slowness[id] : std::pow(before[id] / claimed_[id], kGrudgeKept));
  }
  for (ElementId id = 0; id < placement_.owners.size(); ++id)
    sample_.loads[id] *= capacities_[placement_.owners[id]] / before[placement_.owners[id]];
  proposal_ =
      placement_.partitions > 1 ? relieve(layout_, placement_, capacities_, sample_.loads) : placement_;
}

bool Balancer::is_slow(PartitionId partition) const {
  return claimed_[partition] >= kSlowMin * capacities_[partition];
}

// It takes the proposal's shares for given.
std::optional<Laggard> Balancer::find_laggard(std::span<const EpochCosts> costs, double wall_s,
                                              const Outlook& outlook) {
  const std::vector<double> now = compute_times(costs),
                            held_s = held_up_s(costs, std::bind_front(&Balancer::is_slow, this));
  const std::vector<double> loads = loads_in(costs), times = proposal_.times(capacities_, loads);
  const double critical_s = costs.front().critical_s, mean_s = sum_of(now) / now.size();
  const double stay_s = std::ranges::max(times);
  const double capacity = sum_of(capacities_), even_s = sum_of(loads) / capacity, usual = median(capacities_);

  std::optional<Laggard> worst;
  double worst_s = 0;
  for (PartitionId id = 0; id < costs.size(); ++id) {
    // A load that moves about keeps the others waiting wherever it is, but a slow machine's stalls go with
    // it.
    const double stalls_s =
        std::max(0.0, held_s[id] - std::max(0.0, (is_slow(id) ? now[id] : critical_s) - mean_s));
    const auto saving_s = [&](double heir) {
      double ratio = capacity / (capacity - capacities_[id] + heir);
      if (const double load = times[id] * capacities_[id]; times[id] == stay_s && stay_s > kLumpMin * even_s)
        ratio = (heir > 0 ? std::max(even_s, load / heir) : even_s + load / usual) / stay_s;
      return stalls_s + stay_s * (1 - ratio);
    };
    double spare = outlook.spare.value_or(claimed_[id]);
    if (!outlook.seeks_strongest) spare = std::min(spare, is_slow(id) ? claimed_[id] : capacities_[id]);
    of_spare_[id].add(saving_s(spare), wall_s, kMovePaidAtOnce * outlook.move_s);
    if (costs.size() > 1) of_absence_[id].add(saving_s(0), wall_s, kMovePaidAtOnce * outlook.move_s);

    // Without a spare the machine is tried again later, so that takes two moves.
    const bool is_better_gone = of_absence_[id].pays(2 * outlook.move_s, move_patience_, outlook.left_s);
    if (of_spare_[id].saved_s <= worst_s ||
        !(is_better_gone || of_spare_[id].pays(outlook.move_s, move_patience_, outlook.left_s)))
      continue;
    worst_s = of_spare_[id].saved_s;
    worst = {id, !is_better_gone, !is_slow(id) && stalls_s > kNoise * wall_s};
  }
  return worst;
}

Balancer::Remedy Balancer::observe(std::span<const EpochCosts> costs, const Outlook& outlook) {
  const double wall_s = std::ranges::max(costs, {}, &EpochCosts::wall_s).wall_s;
  const std::vector<double> loads = loads_in(costs), now = compute_times(costs);
  if (std::ranges::max(loads) <= 0) return {};
  fade(shift_patience_, wall_s, outlook.shift_s);
  fade(move_patience_, wall_s, outlook.move_s);

  // As far as each window's slowest is another partition, even shares save less than they seem to.
  const double highest_s = std::ranges::max(now),
               lasting = highest_s / std::max(costs.front().critical_s, highest_s);
  const double saving_s =
      lasting * lasting * (highest_s - std::ranges::max(proposal_.times(capacities_, loads)));
  of_proposal_.add(saving_s, wall_s, INFINITY);
  const bool has_paid = saving_s > 0 && of_proposal_.pays(outlook.shift_s, shift_patience_, outlook.left_s);

  // An epoch unlike the others may have been a stall, so what is fitted to it has yet to earn anything.
  const bool is_alike = add_to_sample(costs, loads, std::exp(-wall_s / (kMemoryCosts * outlook.shift_s)));
  std::optional<Placement> tried = has_paid && !is_alike ? std::optional(proposal_) : std::nullopt;
  if (has_paid || std::has_single_bit(sample_.epochs) || sample_.epochs % kRenewEpochs == 0) fit();

  Remedy remedy{.laggard = find_laggard(costs, wall_s, outlook)};
  has_named_ = remedy.laggard.has_value();
  if (has_paid && tried.value_or(proposal_).owners != placement_.owners) {
    remedy.shares = tried.value_or(proposal_);
    of_proposal_ = {};
    shift_patience_ *= kPatiencePerShift;
  }
  return remedy;
}

}  // namespace slowlight::placement
