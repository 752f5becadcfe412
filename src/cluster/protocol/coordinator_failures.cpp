// The coordinator from a failure to the roll call that follows, or to the run's abort.
#include <algorithm>

#include "cluster/protocol/coordinator.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

using Kind = message::Trouble::Kind;
using Status = Outcome::Status;

// A link may carry a probe and not a run. So probes grow rarer each time that an outage follows a healing.
constexpr WallDuration kProbeIntervalMax = 1h;

constexpr int kTimeoutsOfFirstRest = 10;
constexpr WallDuration kFirstBudget = 50ms;

}  // namespace

std::string Coordinator::show_instant(VirtualTime time) {
  return format_duration(std::chrono::nanoseconds(to_ns(time)));
}

// In any other roll call the failure has been counted, or nothing has run yet.
bool Coordinator::needs_in_move(WorkerId worker) const {
  return phase_ == Phase::kGathering && has_run_ && !recovery_ && workers_.members().at(worker).partition;
}

void Coordinator::on_lost(WorkerId worker, const std::string& cause, WallDuration silence) {
  const std::string what = fmt::format("lost {}: {}", workers_.name(worker), cause);
  const bool assigned = workers_.members().at(worker).partition.has_value();
  const bool is_failure = phase_ == Phase::kGathering ? needs_in_move(worker) : assigned;
  if (is_failure && phase_ < Phase::kEnding &&
      workers_.note_dropout(worker, kTimeoutsOfFirstRest * settings_.policy.failure_timeout))
    services_.notify(workers_.name(worker) + " keeps dropping out, so the others go first for a while");
  workers_.remove(worker);
  if (phase_ >= Phase::kEnding) return;
  if (assigned && phase_ == Phase::kGathering && recovery_) note_failure(silence);
  if (!is_failure) return services_.notify(what);
  if (phase_ != Phase::kGathering) retreat();
  suspect(what, true, silence);
  recover();
}

void Coordinator::on_trouble(WorkerId worker, const message::Trouble& trouble) {
  const std::string what = fmt::format("{}: {}", workers_.name(worker), trouble.text);
  RunWorkers::Member& member = workers_.members().at(worker);
  bool is_lesson = false;
  if (trouble.kind == Kind::kUnreachable) {
    is_lesson = workers_.note_unreachable(worker, trouble.peer);
    keepers_.note_unreachable(trouble.peer);
    if (std::exchange(has_healed_, false)) probe_interval_ = std::min(4 * probe_interval_, kProbeIntervalMax);
  }
  if ((trouble.kind == Kind::kMachine || trouble.kind == Kind::kUnfit) && phase_ != Phase::kGathering &&
      retreat()) {
    services_.notify(what);
    return call_roll();
  }
  if (trouble.kind == Kind::kMachine) ++member.strikes;
  if (trouble.kind == Kind::kUnfit) member.strikes = RunWorkers::kStrikesMax;
  if (member.strikes >= RunWorkers::kStrikesMax || phase_ == Phase::kGathering)
    member.complaint = trouble.text;
  if (trouble.kind == Kind::kBadCheckpoint && restoring_) checkpoints_.condemn(*restoring_);

  // A run that is resumed goes on without it, as it would have done.
  const size_t needed = sizer_ || (settings_.resumed && settings_.borrows) ? 1 : settings_.workers;
  if (member.strikes >= RunWorkers::kStrikesMax && !has_run_ && workers_.usable().size() < needed)
    return end({Status::kRefused, what});
  if (phase_ == Phase::kGathering) {  // it cannot even look at its disk
    member.strikes = RunWorkers::kStrikesMax;
    member.inventory.emplace();
    if (!needs_in_move(worker)) return services_.notify(last_cause_ = what);
    suspect(what, true, 0s);
    recover();
  } else if (trouble.kind == Kind::kBadCheckpoint) {
    services_.notify(what + "; falling back to an earlier state");
    call_roll();
  } else {
    suspect(what, trouble.kind != Kind::kLinkBroken,
            trouble.kind == Kind::kUnreachable ? settings_.policy.failure_timeout : 0s);
    if (is_lesson) attempts_.on_lesson();
    if (trouble.kind == Kind::kMachine || trouble.kind == Kind::kUnfit) recover();
  }
}

// A broken link is often only the first sign of a lost worker, which is then the cause to name.
void Coordinator::suspect(const std::string& what, bool is_cause, WallDuration unnoticed) {
  if (phase_ != Phase::kSuspecting || is_cause) last_cause_ = what;
  note_failure(unnoticed);
  if (phase_ == Phase::kSuspecting) return;
  attempts_.on_failure(phase_ == Phase::kRunning && !is_replay(next_epoch_ - 1));
  phase_ = Phase::kSuspecting;
  waited_ = {};
  abandon_incarnation();
}

void Coordinator::note_failure(WallDuration unnoticed) {
  const WallDuration now = executor_.now();
  const WallDuration failed = now - unnoticed;
  if (!recovery_ || phase_ == Phase::kStarting || phase_ == Phase::kRunning) {
    recovery_ = {recovery_ ? recovery_->first_failed : failed, failed, now};
  } else if (failed < recovery_->failed) {  // what was seen first was only a sign of this
    recovery_ = {std::min(recovery_->first_failed, failed), failed, now};
  }
}

void Coordinator::report_recovery(const Recovery& recovery) {
  const WallDuration now = executor_.now();
  const double earlier_s = to_seconds(recovery.failed - recovery.first_failed);

  // All the wall time between the last two commits' epochs, which counts work that had to be done again.
  const std::vector<Manifest>& epochs = history().epochs;
  const Manifest& last = epochs.back();
  const double before_s = epochs.size() > 1 ? epochs[epochs.size() - 2].spent.wall_s : 0;
  const double stopped_s = to_seconds(std::exchange(stopped_, {}));
  services_.notify(fmt::format(
      "new progress after {:.2f} s: {}{:.2f} s to detect, {:.2f} s to gather workers, {:.2f} s to restore, "
      "{:.2f} s to replay. Since the last commit {:.2f} s were lost{}",
      to_seconds(now - recovery.first_failed),
      earlier_s > 0 ? fmt::format("{:.2f} s in earlier attempts, ", earlier_s) : "",
      to_seconds(recovery.noticed - recovery.failed), to_seconds(assigned_ - recovery.noticed), setup_s_,
      to_seconds(now - assigned_) - setup_s_,
      stopped_s + std::max(0.0, last.spent.wall_s - last.timing.wall_s - before_s),
      stopped_s > 0 ? fmt::format(", {:.2f} s of them before the resume", stopped_s) : ""));
}

void Coordinator::probe_outages(WallDuration elapsed) {
  if (phase_ == Phase::kSuspecting || !workers_.may_be_cut()) return;
  const auto probe = [this](WorkerId from, WorkerId to) {
    pool_.send(from, {incarnation_, message::Probe{workers_.machine(to).address}});
  };
  const bool is_due = phase_ != Phase::kGathering && (since_probe_ += elapsed) >= probe_interval_;
  for (auto& [worker, member] : workers_.members()) {
    if (!workers_.is_untried(worker) || (member.probed == workers_.anchor() && !is_due)) continue;
    member.probed = workers_.anchor();
    probe(worker, *member.probed);
  }
  // Only in a recovery: the other side may be unable to fetch the checkpoint of a move.
  if (phase_ == Phase::kGathering && recovery_) {
    for (const auto& [from, to] : workers_.choose_rivals()) probe(from, to);
    if (waited_ >= kPatience && workers_.usable().size() < settings_.workers && workers_.change_sides())
      services_.notify("more workers are on the other side of the cut, so the run goes on there");
  }
  if (!is_due) return;
  since_probe_ = {};
  for (const auto& [from, to] : workers_.outages()) probe(from, to);
}

void Coordinator::on_reached(WorkerId worker, const std::string& peer) {
  if (phase_ == Phase::kSuspecting) return;
  if (workers_.note_reached(worker, peer)) {
    has_healed_ = true;
    if (!workers_.may_be_cut()) services_.notify("all workers can reach each other again");
  }
  if (phase_ != Phase::kGathering) restart_if_shorter("the network has healed, and gives access to");
}

// A machine that comes back late may bring the missing part of a checkpoint far ahead of the replay.
void Coordinator::restart_if_shorter(const char* news) {
  if (!is_replay(next_epoch_)) return;
  const auto checkpoint = checkpoints_.best(workers_, keepers_.holders(), division_.placement);
  double saved_s = 0;
  for (EpochNumber epoch = next_epoch_; checkpoint && epoch < checkpoint->id.epoch; ++epoch) {
    saved_s += history().epochs[epoch].timing.wall_s;
  }
  if (saved_s <= setup_s_ + to_seconds(kPatience) || !attempts_.take_short_cut()) return;
  services_.notify(fmt::format("{} a newer checkpoint", news));
  if (recovery_) recovery_->failed = recovery_->noticed = executor_.now();
  call_roll(/*asks_keepers_afresh=*/false);  // or the slow answer that led here would be late again
}

void Coordinator::recover() {
  if (!settings_.policy.recover) return end({Status::kAborted, last_cause_});
  if (attempts_.is_hopeless()) {
    return end({Status::kAborted, fmt::format("the run fails again and again at {}; the last time, {}",
                                              show_instant(history().end()), last_cause_)});
  }
  services_.notify(last_cause_);
  ++recoveries_;
  budget_ = std::min(kFirstBudget, settings_.policy.epoch);
  first_full_.reset();
  moved_.reset();
  next_division_.reset();
  call_roll();
}

}  // namespace slowlight
