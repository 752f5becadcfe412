#include "placement/decider.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>
#include <utility>

#include "base/median.hpp"
#include "base/seconds.hpp"

namespace slowlight::placement {
namespace {

// Until an epoch has shown them: a thread's seconds for each virtual one of a busy host, with its bytes and
// uneven windows; and the round trips of a round among 16.
constexpr double kUsualWork = 7, kRoundTripsPerRound = 1.5;
// The user may have brought the machines for their memory, which is not known at first. So a team has a
// quarter of them, or if that is more, as many as give each unit of load so many bytes, but at least so many.
constexpr size_t kMachinesPerMemberMax = 4, kMembersEnough = 16;
constexpr double kBytesPerLoad = 8e6;
// Fewer than all start only if that gains this much.
constexpr double kFirstGainMin = 0.08;
// A capacity that differs less from its claim is not worth an untidy cut.
constexpr double kUnlike = 1.25;

// A machine is slow if it takes this many times as long as it claims.
constexpr double kSlowMin = 1.6;
// Its stalls then end when it sits out. A worker that shares its machine must be slower for that.
constexpr double kSiblingSlowMin = 4;
// What one that is not must lose the others, since some are awaited more by their place in a round; and one
// that sits out.
constexpr double kStallNoise = 0.3, kIdleStallNoise = 0.15;
// A link or a disk often heals, and the workers of one crowded machine seem slow by turns. So the others go
// on without such a one only after stalls in so many epochs in a row, and for so long.
constexpr uint32_t kLastingEpochs = 8;
constexpr double kLastingSeconds = 5, kLeavingMax = 0.34;  // of all, at once

double sum_of(std::span<const double> values) { return std::reduce(values.begin(), values.end()); }

// The others take on its load in proportion to their own.
RoundModel without(RoundModel model, std::vector<PartitionId> ids) {
  const double load = sum_of(model.present_loads());
  std::ranges::sort(ids, std::greater());
  for (const PartitionId id : ids) {
    model.members -= model.runners[id].load > 0 || model.runners[id].stays;
    model.runners.erase(model.runners.begin() + id);
  }
  model.members = std::max<size_t>(model.members, 1);
  const double left = sum_of(model.present_loads());
  for (RoundModel::Runner& runner : model.runners)
    runner.load = left > 0 ? runner.load / left * load : load / model.runners.size();
  return model;
}

}  // namespace

std::vector<EpochCosts> costs_of(const Team& team, std::span<const EpochCosts> costs) {
  std::vector<EpochCosts> own;
  for (const PartitionId id : team) {
    std::vector<float>& awaited_s = own.emplace_back(costs[id]).awaited_s;
    awaited_s.resize(costs.size());
    for (size_t place = 0; place < team.size(); ++place) awaited_s[place] = awaited_s[team[place]];
    awaited_s.resize(team.size());
  }
  return own;
}

struct Decider::Epoch {
  const EpochCosts& any() const { return costs[team.front()]; }
  double windows() const { return std::max<uint64_t>(any().windows, 1); }
  bool plays(PartitionId id) const { return std::ranges::binary_search(team, id); }
  // In a crowd it is luck who gets a core, so a pace that its waits for one could explain says nothing.
  bool is_slow(PartitionId id) const {
    const double by_luck = forecasts[id].is_crowded ? 1 + all[id].robbed : 1;
    return forecasts[id].with_robbery() >= std::max(kSlowMin, by_luck);
  }
  double highest_s() const { return std::ranges::max(costs, {}, &EpochCosts::compute_s).compute_s; }

  const Placement& placement;
  const Team& team;
  std::span<const Candidate> all;
  std::span<const EpochCosts> costs;
  const Outlook& outlook;
  std::vector<Forms::Forecast> forecasts;
};

Decider::Decider(std::vector<double> expected, bool picks_team)
    : expected_load_(sum_of(expected)), picks_team_(picks_team), forms_(std::move(expected)) {}

std::vector<double> Decider::capacities(std::span<const Candidate> all) const {
  std::vector<double> known;
  for (const Forms::Forecast& forecast : forms_.forecast(all, {})) {
    const bool is_unlike = std::abs(std::log(forecast.slowness)) > std::log(kUnlike);
    known.push_back(all[known.size()].capacity / (is_unlike ? forecast.slowness : 1));
  }
  return known;
}

// For a run with so much load in all.
std::vector<RoundModel::Runner> Decider::idle_runners(std::span<const Candidate> all, double load) const {
  std::vector<RoundModel::Runner> runners;
  for (const Forms::Forecast& forecast : forms_.forecast(all, {})) {
    const Candidate& each = all[runners.size()];
    runners.push_back({.s_per_load = forecast.slowness / each.capacity,
                       .robbed = forecast.robbed,
                       .load_max = (each.memory_bytes + 1) / kRoomToEnter / (memory_bytes_ + 1) * load,
                       .stays = !picks_team_ || forecast.is_crowded});
  }
  return runners;
}

std::optional<std::vector<double>> Decider::next_shares(const Placement& last, std::span<const Candidate> all,
                                                        uint32_t units) const {
  if (work_ == 0) return std::nullopt;
  const std::vector<double> loads = last.times(std::vector(last.partitions, 1.0), forms_.loads());
  RoundModel model{idle_runners(all, sum_of(loads)), 0, exchange_s_};
  model.runners.resize(last.partitions);
  std::vector<PartitionId> gone;
  for (PartitionId id = 0; id < last.partitions; ++id) {
    model.runners[id].load = loads[id];
    model.members += loads[id] > 0 || model.runners[id].stays;
    if (id >= all.size()) gone.push_back(id);
  }
  return without(model, gone).best_loads(units);
}

std::vector<double> Decider::first_shares(std::span<const Candidate> all, std::span<const Grain> grains,
                                          double round_trip_s) const {
  std::vector<double> shares = capacities(all);
  const size_t staying = std::ranges::count(idle_runners(all, 0), true, &RoundModel::Runner::stays);
  if (all.size() <= 2 || staying == all.size()) return shares;
  const double least_bytes = std::ranges::min(all, {}, &Candidate::memory_bytes).memory_bytes;
  const auto enough = static_cast<size_t>(kBytesPerLoad * expected_load_ / std::max(least_bytes, 1.0));
  const size_t quarter = (all.size() - 1) / kMachinesPerMemberMax + 1;
  const size_t members_min =
      std::max({size_t{2}, staying, std::min(quarter, std::max(enough, kMembersEnough))});

  std::vector<double> best;
  double least = INFINITY, on_all = INFINITY;  // dilations
  for (const Grain grain : grains) {
    if (grain.units < 2) continue;
    const double stride_s = to_seconds(grain.stride);
    const double load = (work_ > 0 ? work_ : kUsualWork * expected_load_) * stride_s;
    const RoundModel model{idle_runners(all, load), /*members=*/16, kRoundTripsPerRound * round_trip_s};
    std::vector<double> loads = model.first_loads(load, grain.units, members_min);
    if (const double own = model.round_s(loads) / stride_s; own < least)
      std::tie(best, least) = std::tie(loads, own);
    if (all.size() <= grain.units)
      on_all = std::min(on_all, model.round_s(model.first_loads(load, grain.units, all.size())) / stride_s);
  }
  if (least >= (1 - kFirstGainMin) * on_all) return shares;
  for (size_t id = 0; id < all.size(); ++id) shares[id] *= best[id] > 0;
  return shares;
}

void Decider::start(size_t machines) {
  for (Earnings* earnings : {&of_spares_, &of_absence_}) has_named_ ? earnings->spend() : earnings->forget();
  of_shares_.forget();
  has_named_ = false;
  proposal_.clear();
  spells_.assign(machines, {});
}

// By partition: the others' waiting for it that its share does not explain.
std::vector<double> Decider::stalls_s(const Epoch& epoch) const {
  const auto& [placement, team, all, costs, outlook, forecasts] = epoch;
  std::vector<double> held(all.size()), of_team;
  double mean_s = 0;
  for (const PartitionId waiter : team) {
    mean_s += costs[waiter].compute_s / team.size();
    const double awake = 1 / (1 + all[waiter].stopped);  // the rest of its waits is nobody else's fault
    for (PartitionId id = 0; id < std::min(held.size(), costs[waiter].awaited_s.size()); ++id) {
      if (id != waiter) held[id] += awake * costs[waiter].awaited_s[id] / (team.size() - epoch.plays(id));
    }
  }
  // One that holds the pace is awaited on purpose.
  for (const PartitionId id : team) of_team.push_back(std::max(0.0, held[id] - costs[id].pacing_s));
  // Two wait for each other alike, since the one that stalls also does while it waits. A slow one takes the
  // blame.
  const double usual_s = lower_median(of_team), wall_s = epoch.any().wall_s, highest_s = epoch.highest_s();
  for (size_t place = 0; place < team.size(); ++place)
    of_team[place] =
        std::max(0.0, of_team[place] - (team.size() == 2 && epoch.is_slow(team[place]) ? 0 : usual_s));
  // A load that moves about keeps the others waiting wherever it is, but a slow machine's jitter goes with
  // it.
  const double held_s = sum_of(of_team) + 1e-12, per_waiter = team.size() / std::max(team.size() - 1.0, 1.0);
  for (size_t place = 0; place < team.size(); ++place) {
    const PartitionId id = team[place];
    const double uneven_s = ((epoch.is_slow(id) ? highest_s : epoch.any().critical_s) - mean_s) * per_waiter;
    held[id] = of_team[place] * std::clamp(1 - uneven_s / held_s, 0.0, 1.0);
  }
  for (PartitionId id = 0; id < held.size(); ++id) {
    const double noise = !epoch.plays(id) ? kIdleStallNoise : epoch.is_slow(id) ? 0 : kStallNoise;
    if (held[id] <= noise * wall_s) held[id] = 0;
  }
  return held;
}

RoundModel Decider::model_of(const Epoch& epoch) const {
  const auto& [placement, team, all, costs, outlook, forecasts] = epoch;
  const std::vector<double> loads = placement.times(std::vector(all.size(), 1.0), forms_.loads());
  const std::vector<double> stalls = stalls_s(epoch);
  const double load_per_byte = sum_of(loads) / (memory_bytes_ + 1);
  const double round_s = epoch.any().wall_s / epoch.windows();
  RoundModel model{.members = 0};
  double stalled_s = 0;
  for (PartitionId id = 0; id < all.size(); ++id) {
    const Forms::Forecast& forecast = forecasts[id];
    RoundModel::Runner runner{.load = epoch.plays(id) ? loads[id] + 1e-15 : 0,
                              .s_per_load = forecast.slowness / all[id].capacity,
                              .robbed = forecast.robbed,
                              .stays = !picks_team_ || forecast.is_crowded};
    // A gauge lags and may see only part of a loss, so the waits that it could explain count where they are
    // longer.
    const double stall_s = stalls[id] / epoch.windows(), robbed = forecast.is_crowded ? 0 : all[id].robbed;
    const bool is_slow = forecast.with_robbery() >= (forecast.is_sibling ? kSiblingSlowMin : kSlowMin);
    const double own_s = !epoch.plays(id) || all.size() <= 2 ? 0
                         : is_slow                           ? stall_s
                                   : std::min(stall_s, 2 * robbed / (1 + robbed) * round_s);
    runner.delay_s = std::max(own_s - runner.robbed * runner.load * runner.s_per_load, 0.0);
    stalled_s += runner.stall_s = stall_s - own_s;
    const double used = epoch.plays(id) ? costs[id].memory_bytes : 0, has = all[id].memory_bytes;
    runner.load_max = kRoomToStay * used > has
                          ? runner.load * (has + 1) / (kRoomToStay * used)
                          : runner.load + std::max(has / kRoomToEnter - used, 1.0) * load_per_byte;
    model.members += runner.load > 0 || runner.stays;
    model.runners.push_back(runner);
  }
  // Only what an exchange costs when it is empty grows with the team.
  std::vector<double> empty_s, waits_s;
  const double slowest_s = std::max({epoch.any().last_s, epoch.any().critical_s, epoch.highest_s()});
  for (const PartitionId id : team) {
    empty_s.push_back(costs[id].latency_s);
    waits_s.push_back(costs[id].compute_s + costs[id].exchange_s - slowest_s);
  }
  const double rest_s = std::max(round_s - slowest_s / epoch.windows() - stalled_s, 0.0);
  model.exchange_s = std::clamp(std::min(median(waits_s) / epoch.windows(), median(empty_s)), 0.0, rest_s);
  const double unexplained_s = round_s - model.round_s(model.present_loads());
  model.rest_s = std::max(rest_s - model.exchange_s, unexplained_s);
  return model;
}

std::optional<Placement> Decider::find_shares(const Epoch& epoch, const RoundModel& model,
                                              std::span<const double> best) {
  const std::vector<double> present = model.present_loads();
  const double load = sum_of(present), present_s = model.round_s(present);
  // As far as each window's slowest is another machine, other shares save less than they seem to. But the
  // waits for one that leaves have been measured.
  const double lasting = epoch.highest_s() / std::max(epoch.any().critical_s, epoch.highest_s());
  const auto gain_of = [&](std::span<const double> loads) {
    double sure_s = 0;
    for (size_t id = 0; id < loads.size(); ++id) sure_s += loads[id] == 0 ? model.runners[id].delay_s : 0;
    return std::lerp(sure_s, present_s - model.round_s(loads), lasting * lasting) / present_s;
  };

  std::vector<double> proposed = present;
  for (size_t id = 0; id < proposal_.size(); ++id)
    proposed[id] = std::max(present[id] + proposal_[id] * load, 0.0);
  for (const double scale = load / sum_of(proposed); double& each : proposed) each *= scale;
  proposal_.clear();
  for (size_t id = 0; id < best.size(); ++id)
    proposal_.push_back(best[id] > 0 ? (best[id] - present[id]) / load : -1);

  const Earnings::Price price{epoch.outlook.shift_s, epoch.outlook.left_s};
  const double proven = gain_of(proposed), promised = gain_of(best), wall_s = epoch.any().wall_s;
  const double unproven_s = promised > 0 ? wall_s * std::clamp(1 - proven / promised, 0.0, 1.0) : 0;
  const bool is_due =
      of_shares_.add(proven, wall_s + std::min(std::exchange(unproven_s_, unproven_s), wall_s), price);
  const bool needs_room =
      std::ranges::any_of(model.runners, [](const auto& runner) { return runner.load > runner.load_max; }) &&
      std::ranges::count(best, 0) < std::ranges::count(present, 0);
  if (!needs_room && !(is_due && price.is_repaid_by(promised))) return std::nullopt;

  // A hot spot may not divide as evenly as was assumed.
  of_shares_.forget();
  auto next = epoch.outlook.divide(best, forms_.loads());
  if (!next) return std::nullopt;
  const double gain = gain_of(next->times(std::vector(best.size(), 1.0), forms_.loads()));
  if (needs_room ? gain <= 0 : !price.is_repaid_by(gain)) return std::nullopt;
  of_shares_.spend();
  proposal_.clear();
  return next;
}

// One move serves several machines, so they pay for it together.
std::vector<Laggard> Decider::find_laggards(const Epoch& epoch, const RoundModel& model, double best_s) {
  const auto& forecasts = epoch.forecasts;
  const auto all = epoch.all;
  const Outlook& outlook = epoch.outlook;
  const double wall_s = epoch.any().wall_s;
  const auto pace_of = [&](PartitionId id) { return forecasts[id].with_robbery() / all[id].capacity; };
  const auto stall_of = [&](PartitionId id) { return model.runners[id].stall_s * epoch.windows() / wall_s; };
  const bool seeks = outlook.seeks_strongest && !outlook.spares.empty();
  std::vector<PartitionId> suspects, leavers;
  for (PartitionId id = 0; id < all.size(); ++id) {
    const bool is_suspect =
        stall_of(id) > 0 || epoch.is_slow(id) || (seeks && pace_of(id) * outlook.spares.front() > kUnlike);
    const bool stalls = stall_of(id) > (epoch.plays(id) ? kStallNoise : 0);
    Spell& spell = spells_[id];
    spell = {is_suspect ? spell.epochs + 1 : 0, stalls ? spell.stalled + 1 : 0,
             stalls ? spell.stalled_s + wall_s : 0};
    if (spell.epochs > 1) suspects.push_back(id);
  }
  std::ranges::stable_sort(suspects, std::greater(), [&](PartitionId id) {
    return std::tuple(stall_of(id), epoch.plays(id), pace_of(id));
  });
  // Of two machines neither can sit out.
  for (const PartitionId id : suspects) {
    if (leavers.size() < std::max<size_t>(all.size() > 1, kLeavingMax * all.size()) &&
        (spells_[id].stalled > 1 || (all.size() == 2 && epoch.is_slow(id))))
      leavers.push_back(id);
  }
  suspects.resize(std::min(suspects.size(), std::max<size_t>(outlook.spares.size(), 1)));

  RoundModel with_spares = model;
  for (size_t at = 0; at < suspects.size(); ++at) {
    const double claimed = all[suspects[at]].capacity,
                 spare = outlook.spares.empty() ? claimed : outlook.spares[at];
    RoundModel::Runner& runner = with_spares.runners[suspects[at]];
    // One that sits out may be a suspect for its pace, and yet have paused only once.
    const bool is_pause = !epoch.plays(suspects[at]) && spells_[suspects[at]].stalled < 2;
    runner = {.load = runner.load,
              .s_per_load = 1 / (seeks ? spare : std::min(spare, claimed)),
              .stall_s = is_pause ? runner.stall_s : 0,
              .load_max = runner.load_max,
              .stays = runner.stays};
  }
  const auto is_due = [&](Earnings& earnings, bool has_any, const RoundModel& other) {
    const double gain = has_any ? 1 - other.round_s(other.best_loads(outlook.units)) / best_s : 0;
    return earnings.add(gain, wall_s, {outlook.move_s, outlook.left_s}) && has_any;
  };

  std::vector<Laggard> laggards;
  const auto name = [&](PartitionId id, bool needs_spare) {
    if (!std::ranges::count(laggards, id, &Laggard::partition))
      laggards.push_back({id, needs_spare, epoch.plays(id) && !epoch.is_slow(id) && stall_of(id) > 0});
  };
  if (is_due(of_absence_, !leavers.empty(), without(model, leavers))) {
    for (const PartitionId id : leavers) {
      if (!epoch.plays(id) || (epoch.is_slow(id) && !forecasts[id].is_sibling) ||
          (spells_[id].stalled >= kLastingEpochs && spells_[id].stalled_s >= kLastingSeconds))
        name(id, false);
    }
  }
  if (is_due(of_spares_, !suspects.empty(), with_spares)) {
    for (const PartitionId id : suspects) name(id, true);
  }
  has_named_ = !laggards.empty();
  return laggards;
}

Remedy Decider::observe(const Placement& placement, std::span<const Candidate> all, Duration length,
                        std::span<const EpochCosts> costs, const Outlook& outlook) {
  const Team team = placement.team();
  Epoch epoch{placement, team, all, costs, outlook};
  if (epoch.highest_s() <= 0 || epoch.any().wall_s <= 0) return {};
  forms_.learn(placement, all, costs, Earnings::kMemoryCosts * outlook.shift_s);
  epoch.forecasts = forms_.forecast(all, team);
  work_ = sum_of(forms_.loads()) * epoch.windows() / to_seconds(length);
  memory_bytes_ = 0;
  for (const PartitionId id : team) memory_bytes_ += costs[id].memory_bytes;

  const RoundModel model = model_of(epoch);
  exchange_s_ = model.exchange_s;
  const std::vector<double> best = model.best_loads(outlook.units);
  return {find_shares(epoch, model, best), find_laggards(epoch, model, model.round_s(best))};
}

}  // namespace slowlight::placement
