#include "cluster/protocol/move_planner.hpp"

#include <algorithm>
#include <cmath>

namespace slowlight {
namespace {

// What a move costs besides its checkpoint and its restore: cold caches, and the risk of chasing noise.
constexpr double kMoveSecondsMin = 1;
// A machine that was too small must have this much to spare, since a run's memory varies with its size.
constexpr double kMemoryToReturn = 1.25;
// Until a shift has been timed: how much of a worker's memory one thread deals with in a second.
constexpr double kShiftBytesPerSecond = 2e9;
// Between separate machines the letters take longer than that, and the bodies' codecs must learn afresh.
constexpr double kFarShiftBytesPerSecond = 500e6, kFarAftermath = 1.3;
// What one costs besides, in cold caches and short epochs.
constexpr double kShiftSecondsMin = 0.1;
// A machine that has given way gets no work for so many times a move's cost, and four times as long each
// time.
constexpr double kRestMoves = 40;
constexpr size_t kFarFewer = 4;
constexpr double kRobbedIfVacant = 1e9;
// Only a try shows whether a checkpoint can now be stored. The run works this long between two.
constexpr double kRetrySecondsMin = 2, kWorkPerRetry = 4;

}  // namespace

MovePlanner::MovePlanner(Settings settings, RunWorkers& workers, const Checkpoints& checkpoints,
                         Partitioner& partitioner, RunLog& log)
    : settings_(std::move(settings)),
      workers_(workers),
      checkpoints_(checkpoints),
      partitioner_(partitioner),
      log_(log) {
  if (settings_.likely_left) sizer_.emplace(settings_.dilation.value_or(0));
}

bool MovePlanner::is_resting(WorkerId worker) const {
  return rests_.contains(worker) && workers_.members().at(worker).is_shunned;
}

uint32_t MovePlanner::workers_wanted() const {
  const auto is_out = [this](const auto& rest) {
    return workers_.members().contains(rest.first) && is_resting(rest.first);
  };
  const uint32_t resting = settings_.may_leave_idle ? std::ranges::count_if(rests_, is_out) : 0;
  if (resting == 0) return settings_.workers;
  const uint32_t others =
      std::ranges::count_if(workers_.usable(), [this](WorkerId id) { return !is_resting(id); });
  return std::clamp(std::max(others, settings_.workers - std::min(settings_.workers, resting)), 1U,
                    settings_.workers);
}

void MovePlanner::end_rests() {
  std::erase_if(rests_, [this](const auto& rest) { return !workers_.members().contains(rest.first); });
  for (const auto& [worker, rest] : rests_) {
    RunWorkers::Member& member = workers_.members().at(worker);
    member.is_shunned &= now_ < rest.until && !member.partition;
  }
}

// Also those that are away, which may be what it needs.
void MovePlanner::want_all() {
  if (sizer_) settings_.workers = std::max(settings_.workers, workers_.count_with_missing());
}

bool MovePlanner::widen(WorkerId failed, const placement::Team& team, RunWorkers::Recall recall) {
  want_all();
  return widener_.widen({failed, team, shift_.has_value()}, workers_max(), recall);
}

bool MovePlanner::part_hosts(WorkerId failed, bool is_lost) {
  want_all();
  return widener_.part_hosts(failed, workers_max(), is_lost);
}

void MovePlanner::make_room() {
  if (widener_.make_room(workers_wanted(), workers_max())) want_all();
}

Division MovePlanner::divide() {
  course_ = Course::kOn;
  unshared_s_ = 0;
  put_off_s_.reset();
  laggard_.reset();
  left_behind_.clear();
  shift_.reset();
  return partitioner_.divide(workers_.assigned_machines());
}

void MovePlanner::on_ready() {
  if (sizer_) sizer_->restart();
}

void MovePlanner::want_move() {
  if (course_ == Course::kOn) course_ = Course::kMoveWanted;
}

MovePlanner::Step MovePlanner::next_step() {
  if (course_ == Course::kGoingBack) return Step::kGoBack;
  if (course_ != Course::kMoving) return Step::kRunOn;
  if (checkpoints_.is_under_way()) return Step::kAwaitCheckpoint;
  if (checkpoints_.just_stored()) return Step::kMove;
  if (!std::exchange(put_off_s_, 0)) log_.notify("the move is put off until a checkpoint can be stored");
  course_ = Course::kMovePutOff;
  moved_.reset();
  return Step::kRunOn;
}

bool MovePlanner::on_order() {
  if (course_ == Course::kMoveWanted && !checkpoints_.is_under_way()) course_ = Course::kMoving;
  if (course_ == Course::kMovePutOff && !checkpoints_.is_under_way()) {
    const double pause_s = std::max(kRetrySecondsMin, kWorkPerRetry * checkpoints_.cost_s());
    if (put_off_s_ >= pause_s || checkpoints_.is_due()) course_ = Course::kMoving;
  }
  if (course_ != Course::kOn) shift_.reset();
  return course_ == Course::kMoving;
}

std::optional<placement::Placement> MovePlanner::on_epoch(EpochTiming& timing,
                                                          std::span<const EpochCosts> all, size_t team_size,
                                                          bool is_replay, WallDuration now) {
  now_ = now;
  if (put_off_s_) *put_off_s_ += timing.wall_s;
  if (moved_ && !is_replay) {
    const double with_move_s = to_seconds(now - *std::exchange(moved_, std::nullopt));
    if (with_move_s > 2 * timing.wall_s) timing.limited_by = "move";
    timing.wall_s = std::max(timing.wall_s, with_move_s);
  }
  if (course_ == Course::kMoving) moved_ = now;
  auto shifted = std::exchange(shift_, std::nullopt);
  const double took_s = std::ranges::max_element(all, {}, &EpochCosts::move_s)->move_s;
  if (!shifted || took_s == 0) return std::nullopt;
  if (2 * took_s > timing.wall_s) timing.limited_by = "move";
  shift_s_ = (shift_s_.value_or(took_s) + took_s) / 2;
  partitioner_.on_shifted(*shifted);
  if (sizer_ && shifted->team().size() != team_size) sizer_->restart();
  return shifted;
}

bool MovePlanner::plan(const Epoch& epoch, Recovery recovery) {
  const std::span<const EpochCosts> costs = epoch.costs;
  if (course_ != Course::kOn || costs.front().move_s > 0) return false;
  if (const auto advice = sizer_ || costs.size() < epoch.all.size() ? std::nullopt : advisor_.observe(costs))
    log_.notify(*advice);
  end_rests();
  if (widener_.on_epoch(costs.front().wall_s)) {
    log_.notify("the run goes back to a faster division at the next checkpoint");
    want_move();
    return false;
  }
  const bool rebalances = settings_.rebalances && !widener_.is_spread();
  const size_t assigned = workers_.assigned().size();
  const double move_s = checkpoints_.cost_s() + recovery.restore_s + kMoveSecondsMin;
  if (rebalances && sizer_ && plan_size(epoch, move_s)) {
    want_move();
    return true;
  }
  const size_t could_have = std::min<size_t>(workers_wanted(), workers_.usable().size());
  unshared_s_ =
      could_have > assigned ? unshared_s_ + costs.front().wall_s * (1 - 1.0 * assigned / could_have) : 0;
  // A vacant partition takes no work from anybody, so it is filled only once nobody else sits out.
  const size_t occupied = workers_.occupied().size();
  const bool refills = could_have > occupied && occupied == epoch.team.size();
  if ((could_have > assigned && unshared_s_ >= move_s) ||
      ((could_have > assigned || refills) && checkpoints_.is_due())) {
    log_.notify("a worker has joined, and takes its share at the next checkpoint");
    want_move();
    return false;
  }
  return rebalances && plan_remedy(epoch, move_s, recovery.is_replay_short);
}

// Marks the machines that are too small, and returns whether any of them has work.
bool MovePlanner::plan_for_memory(std::span<const EpochCosts> costs) {
  const std::vector<WorkerId> ids = workers_.usable();
  std::vector<MachineInfo> machines;
  bool had_any = false;
  for (const WorkerId worker : ids) {
    machines.push_back(workers_.machine(worker));
    had_any |= workers_.members().at(worker).is_too_small;
  }
  double memory_bytes = 0;
  for (const EpochCosts& part : costs) memory_bytes += part.memory_bytes;
  auto small = Sizer::too_small(machines, memory_bytes);
  if (auto still = Sizer::too_small(machines, kMemoryToReturn * memory_bytes); had_any && small.empty())
    small = std::move(still);
  bool has_work = false;
  for (size_t at = 0; at < ids.size(); ++at) {
    RunWorkers::Member& member = workers_.members().at(ids[at]);
    member.is_too_small = small.contains(at);
    if (!member.is_too_small || !member.partition) continue;
    log_.notify(workers_.name(ids[at]) + " has too little memory for a share, and becomes a spare");
    has_work = true;
  }
  if (!small.empty()) settings_.workers = std::min<uint32_t>(settings_.workers, ids.size() - small.size());
  return has_work;
}

// While some sit out, the team grows and shrinks by shifts. A move then only serves to go far below it, since
// it loses the choice among the machines.
bool MovePlanner::plan_size(const Epoch& epoch, double move_s) {
  const auto& [start, end, all, team, costs] = epoch;
  if (plan_for_memory(costs)) return true;
  const bool has_bench = team.size() < all.size();
  std::vector<MachineInfo> machines;
  for (const WorkerId worker : workers_.ranked()) {
    const RunWorkers::Member& member = workers_.members().at(worker);
    const bool plays = member.partition && std::ranges::binary_search(team, *member.partition);
    if (has_bench ? plays : !member.is_too_small && !is_resting(worker)) machines.push_back(member.machine);
  }
  const auto stride_on = [&](uint32_t size) {
    return partitioner_.stride_on(std::span(machines).first(size));
  };
  const auto can_hold = [&](uint32_t size) {
    return partitioner_.can_hold(std::span(machines).first(size), placement::kRoomToEnter);
  };
  const auto choice = sizer_->observe(end - start, costs,
                                      {machines, settings_.likely_left(end), move_s, stride_on, can_hold});
  // No team is as small as one.
  if (!choice || (has_bench && choice->size > 1 && kFarFewer * choice->size > team.size())) return false;
  log_.notify(fmt::format("going on with {} of the {} machines: {}", choice->size,
                          std::max(machines.size(), all.size()), choice->why));
  settings_.workers = choice->size;
  return true;
}

double MovePlanner::shift_cost_s(const EpochCosts& any) const {
  const std::vector<MachineInfo>& machines = workers_.assigned_machines();
  const double rate = are_apart(machines) ? kFarShiftBytesPerSecond
                                          : kShiftBytesPerSecond * std::max(machines.front().threads, 1U);
  return shift_s_.value_or(any.memory_bytes / rate) * (are_apart(machines) ? kFarAftermath : 1) +
         kShiftSecondsMin;
}

placement::Remedy MovePlanner::review(const Epoch& epoch, double move_s, std::span<const WorkerId> spares) {
  Partitioner::Prospects prospects{shift_cost_s(epoch.costs.front()), move_s, {}, chooses_size()};
  for (const WorkerId spare : spares) prospects.spares.push_back(workers_.machine(spare));
  prospects.losses.assign(workers_.assigned().size(), {.robbed = kRobbedIfVacant});
  for (const PartitionId id : workers_.occupied()) {
    const MachineInfo& machine = workers_.machine(workers_.assigned()[id]);
    prospects.losses[id] = {machine.robbed, machine.stopped, machine.gauged_s};
  }
  auto [shares, laggards] = partitioner_.review(epoch.start, epoch.end, epoch.all, prospects);
  const auto is_vacant = std::bind_front(&RunWorkers::is_vacant, &workers_);
  if (shares && std::ranges::any_of(shares->team(), is_vacant)) shares.reset();
  std::erase_if(laggards, [&](const placement::Laggard& laggard) { return is_vacant(laggard.partition); });
  return {std::move(shares), std::move(laggards)};
}

void MovePlanner::plan_in_replay(const Epoch& epoch) {
  if (course_ != Course::kOn || epoch.costs.front().move_s > 0 || !settings_.rebalances ||
      widener_.is_spread())
    return;
  if ((shift_ = review(epoch, checkpoints_.cost_s() + kMoveSecondsMin, {}).shares))
    log_.notify(describe_shift(epoch.team));
}

bool MovePlanner::plan_remedy(const Epoch& epoch, double move_s, bool may_go_back) {
  std::vector<WorkerId> spares = workers_.ranked();
  std::erase_if(spares, [this](WorkerId worker) {
    const RunWorkers::Member& member = workers_.members().at(worker);
    return member.partition || member.is_too_small || is_resting(worker);
  });
  if (workers_.assigned().size() < workers_wanted()) spares.clear();  // they are about to get work anyway
  auto [shares, laggards] = review(epoch, move_s, spares);
  laggard_ = laggards.empty() ? std::nullopt : std::optional(workers_.assigned()[laggards.front().partition]);

  for (size_t at = 0; at < laggards.size(); ++at) {
    if (at >= spares.size() && (laggards[at].needs_spare || !settings_.may_leave_idle)) continue;
    const WorkerId slow = workers_.assigned()[laggards[at].partition];
    log_.notify(fmt::format(
        "{} is slow, so {}", workers_.name(slow),
        at < spares.size() ? workers_.name(spares[at]) + " takes its place" : "the others go on without it"));
    workers_.members().at(slow).is_shunned = true;
    Rest& rest = rests_[slow];
    rest.until = now_ + from_seconds(kRestMoves * move_s * std::pow(4, std::min(rest.count++, 5U)));
    course_ = Course::kMoveWanted;
    if (laggards[at].is_choked && may_go_back) left_behind_.push_back(slow);
  }
  if (!left_behind_.empty()) {
    course_ = Course::kGoingBack;
    moved_ = now_;
  }
  if (course_ == Course::kOn && (shift_ = std::move(shares))) log_.notify(describe_shift(epoch.team));
  return course_ != Course::kOn || shift_;
}

std::string MovePlanner::describe_shift(const placement::Team& team) const {
  const placement::Team next = shift_.value().team();
  if (next == team) return "the load is uneven, so elements move";
  const auto those_of = [](const placement::Team& one, const placement::Team& but) {
    std::vector<uint32_t> ids;
    std::ranges::set_difference(one, but, back_inserter(ids));
    return ids.empty() ? "none" : fmt::to_string(fmt::join(ids, " "));
  };
  return fmt::format("elements move to a team of {} of the {} workers (out: {}; in: {})", next.size(),
                     shift_->partitions, those_of(team, next), those_of(next, team));
}

void MovePlanner::on_failure() {
  moved_.reset();
  shift_.reset();
}

}  // namespace slowlight
