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
// What a machine that computes as fast as it claims must lose the others. Some are awaited more than others
// by their place in a round.
constexpr double kStallNoise = 0.3;

// Such stalls are lasting once they have come in so many epochs in a row, and for so long.
constexpr uint32_t kLastingEpochs = 8;
constexpr double kLastingSeconds = 5;

// A move among many machines takes long, but that much loss is as sure a sign there as among few.
constexpr double kEvidenceSecondsMax = 2;
// One epoch gives at most this much of it, so that a single pause costs no machine its place.
constexpr double kEvidenceAtOnce = 0.6;
// A machine is not counted on to stay slow for longer than so many moves take.
constexpr double kSlowMoves = 25;
// Those go with the worst that have this share of its credit, up to this share of all.
constexpr double kCreditOfWorst = 0.15;
constexpr double kLeavingMax = 0.34;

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

void fade(double& patience, double wall_s, double cost_s) {
  patience = std::max(1.0, patience * std::exp(-wall_s / (kMemoryCosts * cost_s)));
}

}  // namespace

void Balancer::Credit::add(double saving_s, double noise, double epoch_s) {
  saved_s += saving_s - noise * epoch_s;
  gain = (gain * wall_s + saving_s) / (wall_s + epoch_s);
  wall_s += epoch_s;
  if (!(saved_s > 0)) *this = {};
}

void Balancer::start(Placement placement, std::vector<double> claimed, std::vector<double> capacities) {
  if (std::exchange(has_named_, false)) move_patience_ *= kPatiencePerMove;
  claimed_ = std::move(claimed);
  capacities_ = std::move(capacities);
  of_spare_ = of_absence_ = std::vector<Credit>(claimed_.size());
  spells_.assign(claimed_.size(), {});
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
void Balancer::fit(bool proposes) {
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
  proposal_ = proposes && placement_.partitions > 1 ? relieve(layout_, placement_, capacities_, sample_.loads)
                                                    : placement_;
}

bool Balancer::is_slow(PartitionId partition) const {
  return claimed_[partition] >= kSlowMin * capacities_[partition];
}

// By partition: the others' waiting for it that would end if its machine left, and that no shares can end.
std::vector<double> Balancer::stalls_s(std::span<const EpochCosts> costs) const {
  std::vector<double> held(costs.size());
  for (size_t waiter = 0; waiter < costs.size(); ++waiter) {
    for (size_t id = 0; id < std::min(held.size(), costs[waiter].awaited_s.size()); ++id) {
      if (id != waiter) held[id] += costs[waiter].awaited_s[id] / static_cast<double>(costs.size() - 1);
    }
  }
  // One that holds the pace is awaited on purpose.
  for (size_t id = 0; id < held.size(); ++id) held[id] = std::max(0.0, held[id] - costs[id].pacing_s);
  // Two wait for each other alike, since the one that stalls also does while it waits. A slow one takes the
  // blame.
  const double usual_s = lower_median(held);
  for (PartitionId id = 0; id < held.size(); ++id)
    held[id] = std::max(0.0, held[id] - (held.size() == 2 && is_slow(id) ? 0 : usual_s));

  // A load that moves about keeps the others waiting wherever it is, but a slow machine's jitter goes with
  // it.
  const std::vector<double> times = compute_times(costs);
  const double held_s = sum_of(held), mean_s = sum_of(times) / times.size(),
               highest_s = std::ranges::max(times);
  for (PartitionId id = 0; id < held.size(); ++id) {
    const double uneven_s = (is_slow(id) ? highest_s : costs.front().critical_s) - mean_s;
    if (held[id] > 0) held[id] *= std::clamp(1 - uneven_s / held_s, 0.0, 1.0);
  }
  return held;
}

// One move serves several machines, so their credits pay for it together.
std::vector<PartitionId> Balancer::worth_leaving(std::span<const Credit> credits, size_t most,
                                                 const Outlook& outlook) const {
  std::vector<PartitionId> ids(credits.size());
  std::iota(ids.begin(), ids.end(), 0);
  std::ranges::stable_sort(ids, std::greater(), [&](PartitionId id) { return credits[id].saved_s; });
  const double least_s = kCreditOfWorst * credits[ids.front()].saved_s;
  std::erase_if(ids, [&](PartitionId id) { return credits[id].saved_s <= least_s; });
  ids.resize(std::min(ids.size(), most));
  double saved_s = 0, gain = 0;
  for (const PartitionId id : ids) {
    saved_s += credits[id].saved_s;
    gain += credits[id].gain;
  }
  const bool pays =
      saved_s >= move_patience_ * std::min(outlook.move_s, kEvidenceSecondsMax) &&
      gain * std::min(outlook.left_s, kSlowMoves * outlook.move_s) >= kRepaymentsMin * outlook.move_s;
  return pays ? ids : std::vector<PartitionId>();
}

// It takes the proposal's shares for given.
std::vector<Laggard> Balancer::find_laggards(std::span<const EpochCosts> costs, double wall_s,
                                             const Outlook& outlook) {
  const std::vector<double> stalls = stalls_s(costs), loads = loads_in(costs),
                            times = proposal_.times(capacities_, loads);
  const double stay_s = std::ranges::max(times), capacity = sum_of(capacities_), usual = median(capacities_);
  const double even_s = sum_of(loads) / capacity;
  const double counted_s = std::min(wall_s, kEvidenceAtOnce * std::min(outlook.move_s, kEvidenceSecondsMax));
  std::vector<Credit> of_lasting(costs.size());
  for (PartitionId id = 0; id < costs.size(); ++id) {
    const double stall_s = is_slow(id) || stalls[id] > kStallNoise * wall_s ? stalls[id] : 0;
    const auto credit = [&](Credit& remedy, double heir) {
      double after_s = stay_s * capacity / (capacity - capacities_[id] + heir);
      if (const double load = times[id] * capacities_[id]; times[id] == stay_s && stay_s > kLumpMin * even_s)
        after_s = heir > 0 ? std::max(even_s, load / heir) : even_s + load / usual;
      remedy.add((stall_s + stay_s - after_s) * counted_s / wall_s,
                 kNoise * std::min(1.0, 4.0 / costs.size()), counted_s);
    };
    double spare = outlook.spares.empty() ? claimed_[id] : outlook.spares.front();
    if (!outlook.seeks_strongest || outlook.spares.empty())
      spare = std::min(spare, is_slow(id) ? claimed_[id] : capacities_[id]);
    credit(of_spare_[id], spare);
    if (costs.size() > 1) credit(of_absence_[id], 0);

    // A link or a disk often heals, and the workers of one crowded machine seem slow by turns.
    Spell& spell = spells_[id];
    spell = stalls[id] > kStallNoise * wall_s ? Spell{spell.epochs + 1, spell.wall_s + wall_s} : Spell{};
    if ((is_slow(id) && !outlook.sharing.contains(id)) ||
        (spell.epochs >= kLastingEpochs && spell.wall_s >= kLastingSeconds))
      of_lasting[id] = of_absence_[id];
  }

  std::vector<Laggard> laggards;
  const auto name = [&](PartitionId id, bool needs_spare) {
    if (!std::ranges::count(laggards, id, &Laggard::partition))
      laggards.push_back({id, needs_spare, !is_slow(id) && stalls[id] > kStallNoise * wall_s});
  };
  const auto most = std::max<size_t>(1, kLeavingMax * costs.size());
  for (const PartitionId id : worth_leaving(of_lasting, most, outlook)) name(id, false);
  for (const PartitionId id : worth_leaving(of_spare_, std::max<size_t>(outlook.spares.size(), 1), outlook))
    name(id, true);
  return laggards;
}

Balancer::Remedy Balancer::observe(std::span<const EpochCosts> costs, const Outlook& outlook) {
  const double wall_s = std::ranges::max(costs, {}, &EpochCosts::wall_s).wall_s;
  const std::vector<double> loads = loads_in(costs), now = compute_times(costs);
  if (std::ranges::max(loads) <= 0) return {};
  if (outlook.left_s <= 0)
    of_spare_ = of_absence_ = std::vector<Credit>(costs.size());  // nothing is being lost
  fade(shift_patience_, wall_s, outlook.shift_s);
  fade(move_patience_, wall_s, outlook.move_s);

  // As far as each window's slowest is another partition, even shares save less than they seem to.
  const double highest_s = std::ranges::max(now),
               lasting = highest_s / std::max(costs.front().critical_s, highest_s);
  const double saving_s =
      lasting * lasting * (highest_s - std::ranges::max(proposal_.times(capacities_, loads)));
  of_proposal_.add(saving_s, kNoise, wall_s);
  const bool has_paid = saving_s > 0 && of_proposal_.saved_s >= shift_patience_ * outlook.shift_s &&
                        of_proposal_.gain * outlook.left_s >= kRepaymentsMin * outlook.shift_s;

  // An epoch unlike the others may have been a stall, so what is fitted to it has yet to earn anything.
  const bool is_alike = add_to_sample(costs, loads, std::exp(-wall_s / (kMemoryCosts * outlook.shift_s)));
  std::optional<Placement> tried = has_paid && !is_alike ? std::optional(proposal_) : std::nullopt;
  if (has_paid || std::has_single_bit(sample_.epochs) || sample_.epochs % kRenewEpochs == 0)
    fit(outlook.proposes);

  Remedy remedy{.laggards = find_laggards(costs, wall_s, outlook)};
  has_named_ = !remedy.laggards.empty();
  if (has_paid && tried.value_or(proposal_).owners != placement_.owners) {
    remedy.shares = tried.value_or(proposal_);
    of_proposal_ = {};
    shift_patience_ *= kPatiencePerShift;
  }
  return remedy;
}

}  // namespace slowlight::placement
