#include "cluster/run/divider.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "base/median.hpp"
#include "base/seconds.hpp"
#include "sync/pacing/laps.hpp"
#include "sync/window/schedule.hpp"

namespace slowlight {
namespace {

constexpr double kHeldWithin = 1.05;

// Assumed of separate machines until it is measured, and less in proportion if their round trip is shorter.
// See journal/sixty-four-machines.md.
constexpr Duration kFarRoundCost = 36us;
constexpr WallDuration kFarRoundTrip = 1ms;

// Of several that have yet to work, some will be slower than they claim.
constexpr double kUntried = 0.9;
constexpr double kCapacityMemorySeconds = 8;

// One that sits out and still holds the run up, by its disk or its link, leaves once that has cost so much.
constexpr double kIdleStallSeconds = 2, kIdleStallNoise = 0.15;

// Among fewer, what is usual in a window cannot be told from the laps.
constexpr size_t kLevelledFrom = 8;

template <class T>
std::vector<T> of_team(const placement::Team& team, const std::vector<T>& all) {
  std::vector<T> own;
  for (const PartitionId id : team) own.push_back(all[id]);
  return own;
}

}  // namespace

Divider::Divider(const Experiment& experiment, bool picks_team)
    : experiment_(experiment),
      topology_(experiment.topology),
      layout_(experiment, topology_),
      loads_(placement::expected_loads(experiment, layout_)),
      picks_team_(picks_team) {
  if (const char* seed = getenv("SLOWLIGHT_TEST_SHIFTS")) draws_.emplace(strtoull(seed, nullptr, 10));
}

placement::Balancer::Remedy Divider::drawn_remedy() {
  if (machines_.size() == 1) return {};
  if (draws_.value().below(2) == 0) {
    placement::Team team;
    for (PartitionId id = 0; id < machines_.size(); ++id) {
      if (draws_->below(4) > 0) team.push_back(id);
    }
    if (team.size() > 1 && team != team_) return {regroup(team)};
  }
  std::vector<double> capacities;
  while (capacities.size() < team_.size()) capacities.push_back(std::exp2(draws_->below(6)));
  const auto shares = placement::relieve(layout_, balancer_.placement(), capacities, loads_);
  if (shares.owners == balancer_.placement().owners) return {};
  return {shares.among_all(team_, machines_.size())};
}

// Those that have been at work until now have shown what they can do.
std::vector<double> Divider::as_known(std::span<const MachineInfo> machines, std::vector<double> claimed) {
  std::map<std::pair<std::string_view, int32_t>, double> shown;
  for (size_t place = 0; place < team_.size(); ++place) {
    const PartitionId at = team_[place];
    known_[at] = balancer_.capacities()[place];
    shown[{machines_[at].address, machines_[at].pid}] = known_[at] / claimed_[at];
  }
  for (size_t at = 0; at < machines.size(); ++at) {
    const auto known = shown.find({machines[at].address, machines[at].pid});
    if (known != shown.end() && !are_alike(known->second, 1)) claimed[at] *= known->second;
  }
  return claimed;
}

std::vector<placement::Selector::Candidate> Divider::candidates() const {
  std::map<std::string_view, uint32_t> numbers;
  std::vector<placement::Selector::Candidate> all;
  for (size_t id = 0; id < machines_.size(); ++id) {
    const MachineInfo& machine = machines_[id];
    all.push_back({calm_[id], machine.robbed, static_cast<double>(machine.memory_bytes),
                   numbers.try_emplace(machine.boot_id, id).first->second});
  }
  return all;
}

// Under strict sync even hosts may part from their switch, but that is seldom worth it.
placement::Selector::Grain Divider::grain_of(const placement::Placement& placement) const {
  const auto& tree = topology_.fat_tree();
  const uint32_t racks = tree ? tree->pods * tree->racks_per_pod : 0;
  if (placement.needs_whole_pods()) return {layout_.pods(), placement.stride};
  return {racks >= machines_.size() || placement.cut == Cut::kPlanes ? racks : topology_.hosts(),
          placement.stride};
}

placement::Placement Divider::place_on(const placement::Team& team) const {
  return placement::place(layout_, of_team(team, known_), loads_, experiment_.sync,
                          placement::has_moving_load(experiment_), round_cost(team.size()))
      .among_all(team, machines_.size());
}

placement::Placement Divider::place_on_all() const {
  placement::Team all(machines_.size());
  std::iota(all.begin(), all.end(), 0);
  return place_on(all);
}

// If nothing fits, the workers will name the limit.
placement::Placement Divider::first_placement() {
  placement::Placement on_all = place_on_all();
  if (spread_) return bearing_.spread(machines_, *spread_).value_or(on_all);
  if (!bearing_.fits(on_all, machines_, 1))
    return bearing_.fastest(machines_, known_, loads_).value_or(on_all);
  std::vector<double> trips_s;
  for (const MachineInfo& machine : machines_) {
    if (machine.round_trip < WallDuration::max()) trips_s.push_back(to_seconds(machine.round_trip));
  }
  if (!picks_team_ || machines_.size() <= 2 || trips_s.empty()) return on_all;
  std::vector grains = {grain_of(on_all)};
  if (experiment_.sync == SyncMode::kCausal && layout_.pods() > 1 && layout_.pods() < machines_.size()) {
    placement::Team one_a_pod(layout_.pods());
    std::iota(one_a_pod.begin(), one_a_pod.end(), 0);
    grains.push_back(grain_of(place_on(one_a_pod)));
  }
  const placement::Team team = placement::Selector::first_team(
      candidates(), grains, std::reduce(loads_.begin(), loads_.end()), median(trips_s));
  if (team.size() == machines_.size()) return on_all;
  placement::Placement on_team = place_on(team);
  return bearing_.fits(on_team, machines_, placement::kRoomToEnter) ? on_team : on_all;
}

// No shift widens the window.
bool Divider::end_spread() {
  spread_.reset();
  const placement::Placement fast = place_on_all();
  is_outdated_ = fast.stride > placement_.stride && bearing_.fits(fast, machines_, placement::kRoomToEnter);
  return is_outdated_;
}

void Divider::start_balancer() {
  team_ = placement_.team();
  balancer_.start(placement_.among_team(), of_team(team_, claimed_), of_team(team_, known_));
}

// The last placement stays if each new machine is like the old, since each then finds its part on its own
// disk.
Division Divider::divide(std::span<const MachineInfo> machines) {
  const std::vector<double> claimed = capacities_of(machines), capacities = as_known(machines, claimed);
  const bool stays = !std::exchange(is_outdated_, false) && !spread_ && !team_.empty() &&
                     std::ranges::equal(capacities, known_, are_alike) &&
                     bearing_.fits(placement_, machines, 1);
  machines_.assign(machines.begin(), machines.end());
  claimed_ = claimed;
  known_ = capacities;
  calm_ = claimed;
  for (double& capacity : calm_) capacity *= kUntried;
  is_warm_ = false;
  idle_stalls_s_.assign(machines.size(), 0);
  if (!stays) placement_ = first_placement();
  Division division = with_bound(placement_);
  selector_.start(machines.size());
  leveller_.start(machines.size());
  levels_ = !getenv("SLOWLIGHT_LAB_NOLEVEL") && picks_team_ && count_machines(machines) == machines.size() && machines.size() >= kLevelledFrom;
  start_balancer();
  if (stays) return division;
  if (experiment_.sync == SyncMode::kStrict && machines.size() > 1) {
    const Layout causal(experiment_, topology_, SyncMode::kCausal);
    std::vector<double> loads(loads_.begin(), loads_.begin() + topology_.hosts());
    loads.resize(causal.elements().size());
    causal_strides_ =
        to_seconds(placement::place(causal, of_team(team_, known_), loads, SyncMode::kCausal).stride) /
        to_seconds(division.placement.stride);
  }
  return division;
}

// What even the busiest partition waits in a round does not shrink with better shares, but only with fewer
// rounds. An epoch of a few windows shows little but its ends.
void Divider::note_rounds(Duration length, std::span<const EpochCosts> costs) {
  constexpr uint64_t kWindowsMin = 16;
  const EpochCosts& busiest = *std::ranges::max_element(costs, {}, &EpochCosts::compute_s);
  if (costs.size() == 1 || busiest.windows < kWindowsMin || busiest.pacing_s > 0) return;
  double compute_s = 1e-9;
  for (const EpochCosts& part : costs) compute_s += part.compute_s;
  lone_round_cost_s_ = to_seconds(length) * busiest.exchange_s / busiest.windows / compute_s;
}

Duration Divider::round_cost(size_t machines) const {
  if (experiment_.sync == SyncMode::kStrict) return {};  // whose strides hardly differ
  if (lone_round_cost_s_ == 0 && are_apart(machines_)) {
    std::vector<double> shares;
    shares.reserve(machines_.size());
    for (const MachineInfo& machine : machines_)
      shares.push_back(to_seconds(std::min(machine.round_trip, kFarRoundTrip)) / to_seconds(kFarRoundTrip));
    return std::chrono::ceil<Duration>(median(shares) * kFarRoundCost);
  }
  return std::chrono::ceil<Duration>(std::min(lone_round_cost_s_ * machines, 1.0) * 1.0s);
}

std::optional<std::string> Divider::advise(std::span<const EpochCosts> costs) {
  return advisor_.observe(costs, causal_strides_);
}

// Only what follows from the cut.
pacing::Size Divider::size_of(std::span<const MachineInfo> machines) {
  const auto [known, is_new] = sizes_.try_emplace(machines.size());
  if (is_new && experiment_.sync == SyncMode::kCausal) {
    const placement::Placement placed = placement::place(
        layout_, capacities_of(machines), loads_, SyncMode::kCausal, placement::has_moving_load(experiment_));
    known->second = {
        .stride = to_seconds(placed.stride),
        .can_work_ahead = placed.can_work_ahead(layout_) && machines.size() <= window::kFullMeshUpTo};
  }
  return known->second;
}

void Divider::on_shifted(const placement::Placement& placement) {
  placement_ = placement;
  is_warm_ = false;
  if (placement.team() == team_) return balancer_.follow(placement.among_team());
  known_ = as_known(machines_, claimed_);
  start_balancer();
}

std::optional<placement::Placement> Divider::regroup(const placement::Team& team) const {
  std::vector<double> capacities(machines_.size());
  for (const PartitionId id : team) capacities[id] = calm_[id];
  auto next = placement::regroup(layout_, placement_, capacities, loads_);
  return next && next->team() != team_ ? next : std::nullopt;
}

// With the team's costs. The remedy speaks of all partitions.
placement::Balancer::Remedy Divider::balance(std::span<const EpochCosts> costs, const Prospects& prospects,
                                             double left_s) {
  placement::Balancer::Outlook outlook{prospects.shift_s, prospects.move_s, left_s};
  outlook.seeks_strongest = prospects.seeks_strongest;
  outlook.proposes = !levels_ || !prospects.spares.empty();
  std::map<std::string_view, size_t> workers;  // by machine
  for (const MachineInfo& machine : machines_) ++workers[machine.boot_id];
  for (PartitionId place = 0; place < team_.size(); ++place) {
    if (workers[machines_[team_[place]].boot_id] > 1) outlook.sharing.insert(place);
  }
  if (!prospects.spares.empty()) {
    std::vector<MachineInfo> all = machines_;
    all.insert(all.end(), prospects.spares.begin(), prospects.spares.end());
    const std::vector<double> capacities = capacities_of(all);
    outlook.spares.assign(capacities.begin() + std::ssize(machines_), capacities.end());
  }
  auto remedy = balancer_.observe(costs, outlook);
  if (remedy.shares) remedy.shares = remedy.shares->among_all(team_, machines_.size());
  for (placement::Laggard& laggard : remedy.laggards) laggard.partition = team_[laggard.partition];
  return remedy;
}

void Divider::name_idle_laggards(const EpochCosts& any, std::vector<placement::Laggard>& laggards) {
  for (PartitionId id = 0; id < machines_.size(); ++id) {
    const double stall_s = std::ranges::binary_search(team_, id) ? 0 : any.awaited_s.at(id);
    double& sum_s = idle_stalls_s_[id];
    sum_s = std::max(0.0, sum_s + std::min(stall_s - kIdleStallNoise * any.wall_s, kIdleStallSeconds / 3));
    if (sum_s > kIdleStallSeconds) laggards.push_back({id});
  }
}

// Whatever a change of the team can mend is left to that, since it costs no restore. But a spare that waits
// anyway takes the place of one that is robbed, as long as nobody sits out.
void Divider::select(Duration length, std::span<const EpochCosts> costs, const Prospects& prospects,
                     double left_s, placement::Balancer::Remedy& remedy) {
  for (size_t id = 0; id < machines_.size(); ++id) machines_[id].robbed = prospects.robbed.at(id);
  // A placement's first epoch says little of the rest.
  if (!std::exchange(is_warm_, true)) return;
  for (size_t place = 0; place < team_.size(); ++place) {
    const PartitionId id = team_[place];
    const double shown = balancer_.capacities()[place], wall_s = costs.front().wall_s;
    const double unrobbed = std::min(shown * (1 + machines_[id].robbed), std::max(shown, claimed_[id]));
    calm_[id] += (unrobbed - calm_[id]) * wall_s / (wall_s + kCapacityMemorySeconds);
  }
  const auto field = candidates();
  const bool has_bench = team_.size() < machines_.size();
  const bool uses_spares = !has_bench && !prospects.spares.empty();
  if (!uses_spares) {
    std::erase_if(remedy.laggards, [&](const placement::Laggard& laggard) {
      if (selector_.is_robbed(field, laggard.partition)) return true;
      const bool gives_way = has_bench && !laggard.is_choked;
      if (gives_way) selector_.blame(laggard.partition);
      return gives_way;
    });
  }
  const auto team =
      selector_.observe(field, team_, length, costs,
                        {uses_spares ? prospects.move_s : prospects.shift_s, left_s, grain_of(placement_)});
  if (!uses_spares) {
    if (selector_.is_in_doubt()) remedy.shares.reset();
    if (auto shares = team ? regroup(*team) : std::nullopt) return void(remedy.shares = std::move(shares));
  } else if (team && remedy.laggards.empty()) {
    for (const PartitionId id : team_) {
      if (!std::ranges::binary_search(*team, id) && selector_.is_robbed(field, id))
        remedy.laggards.push_back({id, /*needs_spare=*/true});
    }
  }
  if (!remedy.shares) return;
  const placement::Team left = remedy.shares->team();
  for (const PartitionId id : team_) {
    if (!std::ranges::binary_search(left, id)) selector_.blame(id);
  }
}

// A moving load's racks are dealt afresh, since those that are idle now will work later.
std::optional<placement::Placement> Divider::with_shares(std::span<const double> shares,
                                                         std::span<const double> loads) const {
  if (!placement::has_moving_load(experiment_) || placement_.cut != Cut::kPlanes)
    return placement::regroup(layout_, placement_, shares, loads);
  return placement::deal_afresh(layout_, placement_, shares, loads_);
}

// A spare that waits anyway takes the place of one that is slow, as long as nobody sits out.
void Divider::level(std::span<const EpochCosts> all, std::span<const EpochCosts> costs,
                    const Prospects& prospects, double left_s, placement::Balancer::Remedy& remedy) {
  if (prospects.spares.empty() || team_.size() < machines_.size())
    std::erase_if(remedy.laggards, [](const placement::Laggard& laggard) { return !laggard.is_choked; });
  remedy.shares.reset();
  if (!std::exchange(is_warm_, true)) return;
  std::vector<placement::Leveller::Machine> machines;
  for (size_t id = 0; id < machines_.size(); ++id)
    machines.push_back(
        {claimed_[id], prospects.robbed.at(id), static_cast<double>(machines_[id].memory_bytes)});
  remedy.shares = leveller_.observe(
      placement_, {machines, all, pacing::own_times_s(costs)},
      {prospects.shift_s, left_s, grain_of(placement_).units, std::bind_front(&Divider::with_shares, this)});
}

placement::Balancer::Remedy Divider::review(VirtualTime start, VirtualTime end,
                                            std::span<const EpochCosts> all, const Prospects& prospects) {
  if (draws_) return checked(drawn_remedy());
  if (end == start) return {};
  const std::vector<EpochCosts> costs = placement::costs_of(team_, all);
  note_rounds(end - start, costs);
  const double left_s = wall_s_left(start, end, costs);
  auto remedy = balance(costs, prospects, left_s);
  if (levels_) level(all, costs, prospects, left_s, remedy);
  if (!levels_ && picks_team_ && machines_.size() > 2) select(end - start, costs, prospects, left_s, remedy);
  name_idle_laggards(all[team_.front()], remedy.laggards);
  keep_needed(remedy.laggards, all, prospects.spares);
  return checked(std::move(remedy));
}

placement::Balancer::Remedy Divider::checked(placement::Balancer::Remedy remedy) const {
  if (remedy.shares && !bearing_.allows_shift(placement_, *remedy.shares, machines_)) remedy.shares.reset();
  return remedy;
}

// A laggard stays unless the others, with the spares that come instead, can hold the run.
void Divider::keep_needed(std::vector<placement::Laggard>& laggards, std::span<const EpochCosts> costs,
                          std::span<const MachineInfo> spares) {
  std::vector<MachineInfo> left = machines_;
  for (size_t at = 0; at < laggards.size(); ++at) {
    const MachineInfo& slow = machines_[laggards[at].partition];
    std::erase_if(left, [&](const MachineInfo& each) { return each.address == slow.address; });
    if (at >= spares.size()) {
      laggards[at].needs_spare |= !bearing_.can_hold(left, placement::kRoomToEnter);
      continue;
    }
    left.push_back(spares[at]);
    const uint64_t wanted_bytes = std::min(slow.memory_bytes, 2 * costs[laggards[at].partition].memory_bytes);
    if (spares[at].memory_bytes < wanted_bytes || !bearing_.can_hold(left, 1)) laggards.resize(at);
  }
}

// A run that holds the factor that it was asked for has nothing to gain.
double Divider::wall_s_left(VirtualTime start, VirtualTime end, std::span<const EpochCosts> costs) const {
  const double dilation = costs.front().wall_s / to_seconds(end - start);
  const bool is_held = dilation <= kHeldWithin * experiment_.dilation.value_or(0);
  return is_held ? 0 : dilation * to_seconds(likely_left(end));
}

// Flows that are still under way after the last has started go on for about as long again.
Duration Divider::likely_left(VirtualTime now) const {
  const Duration left = experiment_.stop - now;
  if (!experiment_.traffic) return left;
  return std::min(left, std::chrono::abs(experiment_.traffic->last_start() - now));
}

Division Divider::with_bound(placement::Placement placement) const {
  const Duration bound = placement::skew_bound(experiment_, topology_, placement);
  return {std::move(placement), bound};
}

}  // namespace slowlight
