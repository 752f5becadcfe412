#include "cluster/run/divider.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/median.hpp"
#include "base/seconds.hpp"
#include "supervisor/process/machine.hpp"
#include "sync/window/schedule.hpp"

namespace slowlight {
namespace {

constexpr double kHeldWithin = 1.05;

// Assumed of separate machines until it is measured, and less in proportion if their round trip is shorter.
// See journal/sixty-four-machines.md.
constexpr Duration kFarRoundCost = 36us;
constexpr WallDuration kFarRoundTrip = 1ms;

std::vector<placement::Candidate> candidates_of(std::span<const MachineInfo> machines) {
  const std::vector<double> claimed = capacities_of(machines);
  std::map<std::string_view, uint32_t> numbers;
  std::vector<placement::Candidate> all;
  for (const MachineInfo& machine : machines) {
    const size_t id = all.size();
    all.push_back({fmt::format("{} {}", machine.address, machine.pid), claimed[id], machine.robbed,
                   static_cast<double>(machine.memory_bytes),
                   numbers.try_emplace(machine.boot_id, id).first->second, machine.stopped,
                   machine.gauged_s > 0});
  }
  return all;
}

}  // namespace

Divider::Divider(const Experiment& experiment, bool picks_team)
    : experiment_(experiment),
      topology_(experiment.topology),
      layout_(experiment, topology_),
      loads_(placement::expected_loads(experiment, layout_)),
      decider_(loads_, picks_team) {
  if (const char* seed = getenv("SLOWLIGHT_TEST_SHIFTS")) draws_.emplace(strtoull(seed, nullptr, 10));
}

std::optional<placement::Placement> Divider::drawn_shares() {
  if (machines_.size() == 1) return {};
  std::vector<double> shares(machines_.size());
  if (draws_.value().below(2) == 0) {
    placement::Team team;
    for (PartitionId id = 0; id < shares.size(); ++id) {
      shares[id] = draws_->below(4) > 0;
      if (shares[id] > 0) team.push_back(id);
    }
    if (team.size() > 1 && team != placement_.team())
      return checked(placement::regroup(layout_, placement_, shares, loads_));
  }
  shares.assign(machines_.size(), 0);
  for (const PartitionId id : placement_.team()) shares[id] = std::exp2(draws_->below(6));
  return checked(placement::regroup(layout_, placement_, shares, loads_));
}

// Under strict sync even hosts may part from their switch, but that is seldom worth it.
placement::Decider::Grain Divider::grain_of(const placement::Placement& placement) const {
  const auto& tree = topology_.fat_tree();
  const uint32_t racks = tree ? tree->pods * tree->racks_per_pod : 0;
  if (placement.needs_whole_pods()) return {layout_.pods(), placement.stride};
  return {racks >= machines_.size() || placement.cut == Cut::kPlanes ? racks : topology_.hosts(),
          placement.stride};
}

// Those without a share sit out.
placement::Placement Divider::place_by(std::span<const double> shares) const {
  placement::Team team;
  std::vector<double> own;
  for (PartitionId id = 0; id < shares.size(); ++id) {
    if (shares[id] == 0) continue;
    team.push_back(id);
    own.push_back(shares[id]);
  }
  return placement::place(layout_, own, loads_, experiment_.sync, placement::has_moving_load(experiment_),
                          round_cost(team.size()))
      .among_all(team, machines_.size());
}

// If nothing fits, the workers will name the limit.
placement::Placement Divider::first_placement() {
  const std::vector<placement::Candidate> all = candidates_of(machines_);
  const std::vector<double> known = decider_.capacities(all);
  placement::Placement on_all = place_by(known);
  if (spread_) return bearing_.spread(machines_, *spread_).value_or(on_all);
  if (!bearing_.fits(on_all, machines_, 1))
    return bearing_.fastest(machines_, known, loads_).value_or(on_all);
  std::vector<double> trips_s;
  for (const MachineInfo& machine : machines_) {
    if (machine.round_trip < WallDuration::max()) trips_s.push_back(to_seconds(machine.round_trip));
  }
  if (trips_s.empty()) return on_all;
  std::vector grains = {grain_of(on_all)};
  if (experiment_.sync == SyncMode::kCausal && layout_.pods() > 1 && layout_.pods() < machines_.size())
    grains.push_back(grain_of(place_by(std::span(known).first(layout_.pods()))));
  const std::vector<double> shares = decider_.first_shares(all, grains, median(trips_s));
  if (shares == known) return on_all;
  placement::Placement on_team = place_by(shares);
  return bearing_.fits(on_team, machines_, placement::kRoomToEnter) ? on_team : on_all;
}

// Whole pods stay on the machines that have them on their disks, where that is nearly as fast. Any finer cut
// is tidier if it is made afresh.
std::optional<placement::Placement> Divider::mend(std::span<const MachineInfo> before) const {
  if (!placement_.needs_whole_pods() || machines_.size() == 1) return std::nullopt;
  std::vector<PartitionId> places;
  uint32_t count = machines_.size();
  for (const MachineInfo& old : before) {
    const auto same = std::ranges::find(machines_, old.address, &MachineInfo::address);
    places.emplace_back(same == machines_.end() ? count++ : same - machines_.begin());
  }
  const placement::Placement last = placement_.among_all(places, count);
  auto shares = decider_.next_shares(last, candidates_of(machines_), grain_of(last).units);
  if (!shares) return std::nullopt;
  shares->resize(count);
  auto next = placement::regroup(layout_, last, *shares, decider_.loads());
  if (next) next->partitions = machines_.size();
  return next && bearing_.fits(*next, machines_, placement::kRoomToEnter) ? next : std::nullopt;
}

// No shift widens the window.
bool Divider::end_spread() {
  spread_.reset();
  const placement::Placement fast = place_by(decider_.capacities(candidates_of(machines_)));
  is_outdated_ = fast.stride > placement_.stride && bearing_.fits(fast, machines_, placement::kRoomToEnter);
  return is_outdated_;
}

// The last placement stays if each new machine is like the old, since each then finds its part on its own
// disk.
Division Divider::divide(std::span<const MachineInfo> machines) {
  const std::vector<double> known = decider_.capacities(candidates_of(machines));
  const bool may_stay = !std::exchange(is_outdated_, false) && !spread_;
  const bool stays = may_stay && machines.size() == machines_.size() &&
                     std::ranges::equal(known, decider_.capacities(candidates_of(machines_)), are_alike) &&
                     bearing_.fits(placement_, machines, 1);
  const std::vector<MachineInfo> before = std::exchange(machines_, {machines.begin(), machines.end()});
  decider_.start(machines.size());
  if (stays) return with_bound(placement_);
  placement::Placement fresh = first_placement();
  auto mended = may_stay && fresh.stride == placement_.stride ? mend(before) : std::nullopt;
  placement_ = std::move(mended ? *mended : fresh);
  if (experiment_.sync == SyncMode::kStrict && machines.size() > 1) {
    const Layout causal(experiment_, topology_, SyncMode::kCausal);
    std::vector<double> loads(loads_.begin(), loads_.begin() + topology_.hosts());
    loads.resize(causal.elements().size());
    std::vector<double> own;
    for (const PartitionId id : placement_.team()) own.push_back(known[id]);
    causal_strides_ = to_seconds(placement::place(causal, own, loads, SyncMode::kCausal).stride) /
                      to_seconds(placement_.stride);
  }
  return with_bound(placement_);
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

double Divider::stride_on(std::span<const MachineInfo> machines) {
  const auto [known, is_new] = strides_.try_emplace(machines.size(), 1);
  if (is_new && experiment_.sync == SyncMode::kCausal) {
    const placement::Placement placed = placement::place(
        layout_, capacities_of(machines), loads_, SyncMode::kCausal, placement::has_moving_load(experiment_));
    known->second = to_seconds(placed.stride);
  }
  return known->second;
}

// A moving load's racks are dealt afresh, since those that are idle now will work later.
std::optional<placement::Placement> Divider::with_shares(std::span<const double> shares,
                                                         std::span<const double> loads) const {
  if (!placement::has_moving_load(experiment_) || placement_.cut != Cut::kPlanes)
    return checked(placement::regroup(layout_, placement_, shares, loads));
  return checked(placement::deal_afresh(layout_, placement_, shares, loads_));
}

std::optional<placement::Placement> Divider::checked(std::optional<placement::Placement> next) const {
  if (!next || next->owners == placement_.owners || !bearing_.allows_shift(placement_, *next, machines_))
    return std::nullopt;
  return next;
}

placement::Remedy Divider::review(VirtualTime start, VirtualTime end, std::span<const EpochCosts> all,
                                  const Prospects& prospects) {
  if (draws_) return {drawn_shares()};
  if (end == start || !supervisor::may_use("remedies")) return {};
  const std::vector<EpochCosts> costs = placement::costs_of(placement_.team(), all);
  note_rounds(end - start, costs);
  for (size_t id = 0; id < machines_.size(); ++id) {
    const Losses& losses = prospects.losses.at(id);
    machines_[id].robbed = losses.robbed;
    machines_[id].stopped = losses.stopped;
    machines_[id].gauged_s = losses.gauged_s;
  }
  std::vector<MachineInfo> with_spares = machines_;
  with_spares.insert(with_spares.end(), prospects.spares.begin(), prospects.spares.end());
  const std::vector<double> capacities = capacities_of(with_spares);
  const bool may_part_hosts = placement_.stride <= placement_.lookahead;
  placement::Remedy remedy =
      decider_.observe(placement_, candidates_of(machines_), end - start, all,
                       {prospects.shift_s,
                        prospects.move_s,
                        wall_s_left(start, end, costs),
                        may_part_hosts ? topology_.hosts() : grain_of(placement_).units,
                        {capacities.begin() + std::ssize(machines_), capacities.end()},
                        prospects.seeks_strongest,
                        std::bind_front(&Divider::with_shares, this)});
  keep_needed(remedy.laggards, all, prospects.spares);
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
