#include "cluster/protocol/epoch_driver.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "sync/pacing/laps.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kBudgetAfterFailure = 50ms;
constexpr WallDuration kBudgetOfNewSize = 125ms;  // so that a poor size soon shows
constexpr WallDuration kBudgetOfOldSize = 50ms;   // for the epoch that ends in the move's checkpoint

// Epochs that failures keep short prove as much as one of full length once they add up to this many. Growing
// to that length, and running it once, takes about as long.
constexpr double kFullEpochsOfShortOnes = 3;

// Where shares follow the machines' speeds, the first epoch of a placement gets this part of the budget.
constexpr int kFirstEpochsPerFull = 4;

// A choked machine is left without a checkpoint only if the last one lies no further back.
constexpr double kReplaySecondsMax = 30;

// A disk that holds up one epoch for this long is named on the terminal too.
constexpr double kSlowDiskSeconds = 0.5;

}  // namespace

void EpochDriver::on_assigned() {
  next_epoch_ = run_.assignment.first_epoch();
  replay_until_ = run_.committer.history().epochs.size();
  reached_ = run_.assignment.start();
  is_over_ = is_warm_ = false;
  clocks_s_.clear();
  told_s_ = 0;
  holdups_.clear();
  awaited_s_.clear();
  open_waits_s_.clear();
  awaited_ = 0;
}

void EpochDriver::on_ready() {
  if (run_.moves.chooses_size()) budget_ = std::min(budget_, kBudgetOfNewSize);
  if (run_.moves.is_watchful()) budget_ = std::min(budget_, full_budget_ / kFirstEpochsPerFull);
}

void EpochDriver::on_recovery() {
  budget_ = std::min(kBudgetAfterFailure, full_budget_);
  first_full_.reset();
  ordered_s_ = 0;
}

void EpochDriver::hurry_move() {
  run_.moves.want_move();
  budget_ = std::min(budget_, kBudgetOfOldSize);
}

void EpochDriver::tick(WallDuration elapsed) {
  run_.checkpoints.tick(elapsed);
  if (awaited_ == 0 && run_.committer.is_busy()) holdups_[run_.committer.holdup()] += to_seconds(elapsed);
  if (awaited_ > 0 && std::ranges::all_of(run_.assignment.team(), [this](PartitionId member) {
        return finished_[member].has_value();
      })) {
    for (PartitionId late = 0; late < finished_.size(); ++late) {
      if (!finished_[late]) awaited_s_[late] += to_seconds(elapsed) / static_cast<double>(awaited_);
    }
  }
  // Also while the last epoch runs for which there is room: a disk that is so far behind will hold up the
  // next.
  if (!run_.committer.is_full()) return;
  if (const auto late = run_.committer.sole_holdup())
    (run_.assignment.plays(*late) ? awaited_s_ : open_waits_s_)[*late] += to_seconds(elapsed);
}

// The team notes for itself whom it waits for.
void EpochDriver::on_frozen_for(PartitionId silent, WallDuration elapsed) {
  const Assignment& assignment = run_.assignment;
  if (awaited_ > 0 && !assignment.plays(silent) && !finished_[assignment.team().front()])
    open_waits_s_[silent] += to_seconds(elapsed);
  holdups_.erase({pacing::Holdup::kWorkerDisk, silent});  // its disk is not to blame
}

// Epochs end without one that sits out, so a wait for it may span several. It counts in the one in which it
// ends, or a single pause would look like a lasting stall.
void EpochDriver::on_heard(PartitionId partition, bool has_kept) {
  if (!open_waits_s_.contains(partition) || (!has_kept && run_.committer.sole_holdup() == partition)) return;
  awaited_s_[partition] += open_waits_s_.extract(partition).mapped();
}

double EpochDriver::replay_s_until(EpochNumber epoch) const {
  double wall_s = 0;
  for (EpochNumber each = next_epoch_; each < epoch; ++each)
    wall_s += run_.committer.history().epochs[each].timing.wall_s;
  return wall_s;
}

bool EpochDriver::is_replay_short() const {
  const auto& epochs = run_.committer.history().epochs;
  double wall_s = 0;
  for (size_t each = run_.checkpoints.newest().value_or(CheckpointId{}).epoch; each < epochs.size(); ++each) {
    if ((wall_s += epochs[each].timing.wall_s) > kReplaySecondsMax) return false;
  }
  return true;
}

bool EpochDriver::has_committed_full_length() const {
  return first_full_ && *first_full_ < run_.committer.history().epochs.size();
}

// The last epoch must come to its end by itself, since programs are then told to stop.
VirtualTime EpochDriver::end_of_replayed(EpochNumber epoch) const {
  const Manifest& manifest = run_.committer.history().epochs[epoch];
  return manifest.end + (manifest.ending ? 1ms : 0ms);
}

// Of the epoch after one that ends by `end`, if that is known now and it will be unpaced.
std::optional<VirtualTime> EpochDriver::next_end(VirtualTime end) const {
  if (next_epoch_ + 1 < replay_until_) return end_of_replayed(next_epoch_ + 1);
  const bool is_open = run_.committer.latest_end(has_replay_left() ? end : reached_) == kNever;
  return is_open && dilation_.target() == 0 ? std::optional(kNever) : std::nullopt;
}

void EpochDriver::order() {
  CHECK(is_between_epochs());
  const Incarnation incarnation = run_.assignment.incarnation();
  message::RunEpoch run{.epoch = next_epoch_, .replay = has_replay_left()};
  if (run.replay) {
    run.order.latest_end = end_of_replayed(run.epoch);
  } else {
    run.order.latest_end = run_.committer.latest_end(reached_);
    run.order.wall_budget_s = std::min(to_seconds(budget_), run_.checkpoints.epoch_s_max());
    run.order.dilation = dilation_.target();
    run.order.exchange_s = dilation_.exchange_s();
    if (budget_ == full_budget_) overtime_.grant(run.order, run_.checkpoints.epoch_s_max());
    ordered_s_ += run.order.wall_budget_s;
    const double length_s = std::max(run.order.wall_budget_s, ordered_s_ / kFullEpochsOfShortOnes);
    if (!first_full_ && length_s >= to_seconds(full_budget_)) first_full_ = run.epoch;
    budget_ = std::min(2 * budget_, full_budget_);
  }
  run.order.next_end = next_end(run.order.latest_end);
  run.order.run_on_s =
      std::min(to_seconds(run.replay ? full_budget_ : budget_), run_.checkpoints.epoch_s_max()) / 2;
  const double likely_s =
      run.replay ? replay_s_until(run.epoch + 1) : run.order.wall_budget_s + run.order.overtime_s;
  const bool is_due = run_.moves.on_order() || run_.checkpoints.is_due();
  ends_in_checkpoint_ = run.order.checkpoint =
      is_due || run_.checkpoints.is_prudent(likely_s, run.epoch + 1 == replay_until_);
  run.shift = run_.moves.shift();
  run.order.checkpoint_s = run_.checkpoints.cost_s();
  run.base = run_.checkpoints.newest();
  run.has_one_disk = ends_in_checkpoint_ && run_.workers.one_for_each_disk().size() == 1;

  ++next_epoch_;
  finished_.assign(run_.workers.assigned().size(), message::Finished{});
  if (ends_in_checkpoint_) run_.checkpoints.begin({next_epoch_, incarnation}, finished_.size(), !is_due);
  run_.committer.expect(run.epoch, run_.assignment.team());
  send_orders(std::move(run));
}

void EpochDriver::send_orders(message::RunEpoch run) {
  const Assignment& assignment = run_.assignment;
  const placement::Team next = run.shift ? run.shift->team() : placement::Team();
  for (PartitionId partition = 0; partition < finished_.size(); ++partition) {
    run.is_newcomer = !assignment.plays(partition);
    if (run.is_newcomer && ends_in_checkpoint_) run_.checkpoints.excuse(partition);
    if (run.is_newcomer && !std::ranges::binary_search(next, partition)) continue;
    run.order.checkpoint = ends_in_checkpoint_ && !run.is_newcomer;
    run.is_dated = partition == assignment.team().front();
    finished_[partition].reset();
    ++awaited_;
    send_(partition, {assignment.incarnation(), run});
  }
}

bool EpochDriver::needs(PartitionId partition) const {
  const auto& shift = run_.moves.shift();
  return run_.assignment.plays(partition) || (shift && std::ranges::count(shift->owners, partition) > 0);
}

// `team` is the one that played the epoch.
void EpochDriver::tell_idle(const placement::Team& team, bool has_shifted) {
  const Assignment& assignment = run_.assignment;
  for (const PartitionId partition : run_.workers.occupied()) {
    if (assignment.plays(partition)) continue;
    message::SatOut sat_out{reached_};
    if (has_shifted && !std::ranges::binary_search(team, partition))
      sat_out.shifted = assignment.division().placement;
    send_(partition, {assignment.incarnation(), std::move(sat_out)});
  }
}

bool EpochDriver::on_finished(PartitionId partition, message::Finished finished) {
  if (finished.epoch + 1 != next_epoch_ || awaited_ == 0 || finished_[partition]) return false;
  workers_cpu_s_ += finished.cpu_s;
  finished_[partition] = std::move(finished);
  return --awaited_ == 0;
}

void EpochDriver::add_own_findings(std::span<EpochCosts> all) const {
  pacing::note_finishes(all);
  for (size_t partition = 0; partition < all.size(); ++partition) {
    EpochCosts& part = all[partition];
    for (const auto& [holdup, seconds] : holdups_) part.disk_s += seconds;
    if (run_.workers.is_vacant(PartitionId(partition))) continue;
    const RunWorkers::Member& member = run_.workers.members().at(run_.workers.assigned()[partition]);
    std::tie(part.robbed, part.joined_s, part.ready_s, part.finished_s, part.saved_s, part.copied_s) =
        std::tie(member.machine.robbed, member.joined_s, member.ready_s, member.finished_s, member.saved_s,
                 member.copied_s);
  }
}

// Each member's epochs add up to the run, but one that leaves the team ends its last before the shift does.
// So an epoch ends by the clock of one that plays on, if there is any. A newcomer's clock starts from that.
double EpochDriver::wall_s_of(std::span<const EpochCosts> all) {
  clocks_s_.resize(all.size());
  const placement::Team& team = run_.assignment.team();
  for (const PartitionId id : team) clocks_s_[id] += all[id].wall_s;
  const auto& shift = run_.moves.shift();
  const placement::Team next = shift && all[team.front()].move_s > 0 ? shift->team() : team;
  const auto stayer = std::ranges::find_first_of(team, next);
  const double now_s = stayer != team.end()
                           ? std::max(told_s_, clocks_s_[*stayer])
                           : told_s_ + std::ranges::max_element(all, {}, &EpochCosts::wall_s)->wall_s;
  for (PartitionId id = 0; id < all.size(); ++id) {
    if (!run_.assignment.plays(id)) clocks_s_[id] = now_s;
  }
  return now_s - std::exchange(told_s_, now_s);
}

void EpochDriver::conclude(const Spent& spent, uint32_t recoveries) {
  const auto earlier = [](const supervisor::HostFailure& a, const supervisor::HostFailure& b) {
    return std::pair(a.time, a.host) < std::pair(b.time, b.host);
  };
  const placement::Team team = run_.assignment.team();
  const message::Finished& first = finished_[team.front()].value();
  Committer::Report report{.end = first.end, .ending = first.ending, .spent = spent};
  std::vector<EpochCosts> all;
  double pause_s = 0;
  for (auto& finished : finished_) {
    if (finished->failure && (!report.failure || earlier(*finished->failure, *report.failure))) {
      report.failure = finished->failure;
    }
    pause_s = std::max(pause_s, finished->costs.checkpoint_s);
    all.push_back(std::move(finished->costs));
    all.back().awaited_s.resize(finished_.size());
    for (const auto& [late, seconds] : awaited_s_) all.back().awaited_s[late] += seconds;
  }
  awaited_s_.clear();
  add_own_findings(all);
  const std::vector<EpochCosts> costs = placement::costs_of(team, all);
  pacing::Diagnosis diagnosis = pacing::diagnose(costs, holdups_);
  if (diagnosis.limited_by != "worker disk") diagnosis.slowest = team[diagnosis.slowest];
  name_slow_disk(diagnosis);
  holdups_.clear();
  const Division& division = run_.assignment.division();
  report.timing = {wall_s_of(all),    dilation_.target(),           diagnosis.limited_by,
                   diagnosis.slowest, division.placement.lookahead, division.skew_bound,
                   recoveries};

  for (PartitionId id = 0; id < all.size(); ++id) {
    if (!run_.assignment.plays(id)) all[id].wall_s = report.timing.wall_s;
  }

  run_.checkpoints.add_work(report.timing.wall_s, report.end - reached_, all,
                            run_.workers.assigned_machines());
  // The hosts may have grown since the epoch that is replayed.
  has_seen_new_work_ |= is_in_new_work();
  if (is_in_new_work() || !has_seen_new_work_) run_.services.partitioner.note_use(all);
  auto shifted = run_.moves.on_epoch(report.timing, all, team.size(), !is_in_new_work(), run_.clock.now());
  is_over_ = report.ending != Ending::kNone;
  if (ends_in_checkpoint_ && !is_over_) {
    run_.checkpoints.note_pause(pause_s);
    report.checkpoint = {{next_epoch_, run_.assignment.incarnation()}, division.placement.owners};
  }
  if (is_in_new_work()) {
    learn_from(report.end, all, costs);
  } else if (!is_over_) {
    run_.moves.plan_in_replay({reached_, report.end, all, team, costs});
  }
  is_warm_ = !shifted;
  if (shifted) {
    run_.assignment.on_shifted(std::move(*shifted));
    budget_ = std::max(budget_, full_budget_ / kFirstEpochsPerFull);
  }
  reached_ = report.end;
  if (report.ending != Ending::kGuestFailed) tell_idle(team, shifted.has_value());
  run_.committer.on_report(std::move(report));
}

void EpochDriver::learn_from(VirtualTime end, std::span<const EpochCosts> all,
                             std::span<const EpochCosts> costs) {
  run_.services.log.note_costs(next_epoch_ - 1, reached_, end, all);
  if (const auto advice = run_.services.partitioner.advise(costs)) run_.services.log.notify(*advice);
  if (is_over_) return;
  dilation_.observe(end - reached_, costs);
  overtime_.observe(end - reached_, costs);
  if (run_.moves.plan({reached_, end, all, run_.assignment.team(), costs},
                      {run_.assignment.restore_s(), is_replay_short()}))
    budget_ = std::min(budget_, kBudgetOfOldSize);
}

void EpochDriver::name_slow_disk(const pacing::Diagnosis& diagnosis) {
  const bool is_workers = diagnosis.limited_by == "worker disk";
  if (!is_workers && diagnosis.limited_by != "output disk") return;
  const pacing::Holdup disk = is_workers ? pacing::Holdup{pacing::Holdup::kWorkerDisk, diagnosis.slowest}
                                         : pacing::Holdup{pacing::Holdup::kOutputDisk};
  const RunWorkers& workers = run_.workers;
  if (is_workers && workers.is_vacant(disk.partition)) return;
  if (holdups_[disk] < kSlowDiskSeconds || !slow_disks_.insert(disk).second) return;
  run_.services.log.notify(
      fmt::format("the run is waiting for a slow disk: that of {}",
                  is_workers ? workers.name(workers.assigned()[disk.partition]) : "the output folder"));
}

}  // namespace slowlight
