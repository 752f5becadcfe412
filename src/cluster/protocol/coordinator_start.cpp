// The coordinator between a failure, or its own start, and the first epoch that follows.
#include <algorithm>

#include "cluster/protocol/coordinator.hpp"
#include "cluster/store/stored.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

using Kind = message::Trouble::Kind;
using Status = Outcome::Status;

// Before going on short-handed: time for a launcher to restart a worker, or for workers to join again.
constexpr WallDuration kPatience = 1s;

// After one worker says that another is out of reach: time for the rest to say which of the two it is.
constexpr WallDuration kInquiry = 1s;

// The run is aborted once the failures since its last progress weigh this much. One in new work weighs most:
// epochs start short after a recovery, so if it recurs with nothing committed, it has the same cause.
constexpr uint32_t kSetbacksMax = 12;
constexpr uint32_t kSetbackInNewWork = 3;
// A link may carry a probe and not a run. So probes grow rarer each time that an outage follows a healing.
constexpr WallDuration kProbeIntervalMax = 1h;

constexpr WallDuration kFirstBudget = 50ms;
constexpr WallDuration kSizingBudget = 125ms;  // so that a poor size soon shows

std::string show(VirtualTime time) { return format_duration(std::chrono::nanoseconds(to_ns(time))); }

Briefing brief(const RunRecord& run, Bytes inputs, const placement::Placement& placement,
               const std::vector<MachineInfo>& machines, VirtualTime start, std::vector<HostId> isolated) {
  std::map<std::string, uint32_t> machine_threads;
  for (const MachineInfo& machine : machines) machine_threads[machine.boot_id] += machine.threads;
  Briefing briefing{.run = {run.id, run.output, run.launch_ns, std::move(inputs), run.pins},
                    .placement = placement,
                    .start = start,
                    .isolated = std::move(isolated)};
  std::erase_if(briefing.run.pins, is_note);
  for (const MachineInfo& machine : machines) {
    briefing.addresses.push_back(machine.address);
    briefing.threads.push_back(machine.threads);
    briefing.machine_threads.push_back(machine_threads[machine.boot_id]);
  }
  return briefing;
}

}  // namespace

void Coordinator::tick(WallDuration elapsed) {
  if (phase_ >= Phase::kEnding) return;
  waited_ += elapsed;
  if (phase_ == Phase::kRunning && awaited_ == 0 && committer_.is_busy())
    holdups_[committer_.holdup()] += to_seconds(elapsed);
  borrow();
  take_keepers_copies();
  probe_outages(elapsed);
  if (phase_ == Phase::kGathering) start_if_gathered();
  if (phase_ == Phase::kSuspecting && waited_ >= std::min(kInquiry, settings_.policy.failure_timeout / 2))
    recover();
}

void Coordinator::borrow() {
  if (!settings_.borrows) return;
  while (const auto worker = pool_.lend(*this)) enrol(*worker);
}

void Coordinator::take(WorkerId worker, uint32_t threads) {
  if (phase_ >= Phase::kEnding) return;
  pool_.lend(*this, worker, threads);
  enrol(worker);
}

void Coordinator::enrol(WorkerId worker) {
  workers_.add(worker, pool_.machine(worker));
  if (sizer_)
    workers_.members().at(worker).merit = pool_.machine(worker).threads * pool_.machine(worker).speed;
  pool_.send(worker, {incarnation_, message::RollCall{history().run.id, settings_.status_secret}});
  if (phase_ == Phase::kGathering) waited_ = {};
}

// It stays a member, so that its checkpoint can be fetched.
void Coordinator::move_off(WorkerId worker) {
  if (phase_ >= Phase::kEnding || !workers_.members().contains(worker)) return;
  workers_.members().at(worker).strikes = RunWorkers::kStrikesMax;
  if (last_cause_.empty()) last_cause_ = "it has left " + workers_.name(worker);
  // A replay's epochs cannot be cut short, and it has nothing new to save.
  if (phase_ == Phase::kStarting || (phase_ == Phase::kRunning && is_replay(next_epoch_))) call_roll();
  if (phase_ == Phase::kRunning && course_ == Course::kOn) course_ = Course::kMoveWanted;
}

void Coordinator::abandon_incarnation() {
  committer_.abandon();
  refiller_.abandon();
  keepers_.cancel_own();
  holdups_.clear();
}

void Coordinator::call_roll() {
  phase_ = Phase::kGathering;
  waited_ = {};
  ++incarnation_.number;
  abandon_incarnation();
  for (auto& [worker, member] : workers_.members()) {
    member.inventory.reset();
    member.activity = Activity::kWorking;
    pool_.send(worker, {incarnation_, message::RollCall{history().run.id, settings_.status_secret}});
  }
  borrow();
  if (checkpoints_.has_any()) keepers_.ask_others(incarnation_);
}

void Coordinator::isolate(HostId host) {
  services_.notify(fmt::format(
      "h{} crashed in a shared process. Checking from time zero that it does so alone too", host));
  isolated_.push_back(host);
  checkpoints_.condemn_all();  // a neighbour may have done the damage before any of them
  call_roll();
}

void Coordinator::start_if_gathered() {
  if (!workers_.all_answered() || (!keepers_.all_answered() && waited_ < kPatience)) return;
  const size_t usable = workers_.usable().size();
  const bool patience_is_over = !workers_.assigned().empty() && waited_ >= kPatience;
  if (usable >= settings_.workers || (usable > 0 && patience_is_over)) return assign();
  const bool all_are_unfit = !workers_.members().empty() && usable == 0;
  if (all_are_unfit && patience_is_over) return end({Status::kAborted, last_cause_});
  if (waited_ >= settings_.policy.join_timeout) give_up_waiting();
}

void Coordinator::give_up_waiting() {
  const double seconds = to_seconds(settings_.policy.join_timeout);
  if (!last_cause_.empty()) {
    return end({Status::kAborted, fmt::format("{}, and no worker joined in {:g} s", last_cause_, seconds)});
  }
  end({Status::kAborted,
       fmt::format(
           "only {} of {} workers joined in {:g} s. Check their --join address and their token, or raise "
           "--join-timeout.",
           workers_.members().size(), settings_.workers, seconds)});
}

void Coordinator::assign() {
  const std::vector<WorkerId> before = workers_.assigned();
  workers_.assign(settings_.workers);
  const std::vector<MachineInfo>& machines = workers_.assigned_machines();
  const auto moved = std::exchange(next_division_, std::nullopt);
  try {
    division_ = moved && before == workers_.assigned() ? *moved : services_.divide(machines);
  } catch (const Error& error) {
    return end({has_run_ ? Status::kAborted : Status::kRefused, error.what()});
  }

  auto checkpoint = checkpoints_.best(workers_, keepers_.holders(), division_.placement);
  restoring_ = checkpoint ? std::optional(checkpoint->id) : std::nullopt;
  next_epoch_ = checkpoint ? checkpoint->id.epoch : 0;
  replay_until_ = history().epochs.size();
  reached_ = next_epoch_ > 0 ? history().epochs[next_epoch_ - 1].end : kTimeZero;

  std::vector<std::vector<RestoreSource>> sources(machines.size());
  if (checkpoint) sources = std::move(checkpoint->sources);
  Briefing briefing = brief(history().run, services_.inputs_for_workers(), division_.placement, machines,
                            reached_, isolated_);
  briefing.origin = origin_;
  const Bytes sealed = seal(encode(briefing));
  for (PartitionId partition = 0; partition < machines.size(); ++partition) {
    send_to(partition,
            {incarnation_, message::Assign{sealed, partition, restoring_, std::move(sources[partition])}});
  }
  committer_.start(incarnation_, next_epoch_, machines.size(), workers_.keepers());
  spreader_.emplace(machines, [this](PartitionId partition, message::FileAnswer answer) {
    send_to(partition, {incarnation_, std::move(answer)});
  });
  phase_ = Phase::kStarting;
  course_ = Course::kOn;
  awaited_ = machines.size();
  assigned_in_ = incarnation_;
  assigned_ = executor_.now();
  if (!recovery_) return;
  services_.notify(fmt::format("restoring {} on {} workers; committed up to {}",
                               checkpoint ? "the checkpoint at " + show(reached_) : "time zero",
                               machines.size(), show(history().end())));
}

void Coordinator::on_ready() {
  if (phase_ != Phase::kStarting || --awaited_ > 0) return;
  phase_ = Phase::kRunning;
  setup_s_ = to_seconds(executor_.now() - assigned_);
  if (!std::exchange(has_run_, true)) spent_.setup_s += to_seconds(executor_.now() - settings_.launched);

  checkpoints_.start(restoring_);
  if (sizer_) sizer_->restart();
  if (sizer_) budget_ = std::min(budget_, kSizingBudget);
  if (history().unproven.empty()) on_proven();
  go_on();
}

void Coordinator::on_lost(WorkerId worker, const std::string& cause, WallDuration silence) {
  const std::string what = fmt::format("lost {}: {}", workers_.name(worker), cause);
  const bool assigned = workers_.members().at(worker).partition.has_value();
  workers_.remove(worker);
  if (phase_ >= Phase::kEnding) return;
  if (assigned && phase_ == Phase::kGathering && recovery_) note_failure(silence);
  if (!assigned || phase_ == Phase::kGathering) return services_.notify(what);
  retreat();
  suspect(what, true, silence);
  recover();
}

void Coordinator::on_trouble(WorkerId worker, const message::Trouble& trouble) {
  const std::string what = fmt::format("{}: {}", workers_.name(worker), trouble.text);
  RunWorkers::Member& member = workers_.members().at(worker);
  if (trouble.kind == Kind::kUnreachable) {
    workers_.note_unreachable(worker, trouble.peer);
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

  if (member.strikes >= RunWorkers::kStrikesMax && !has_run_ &&
      workers_.usable().size() < (sizer_ ? 1 : settings_.workers)) {
    return end({Status::kRefused, what});
  }
  if (phase_ == Phase::kGathering) {  // it cannot even look at its disk
    member.strikes = RunWorkers::kStrikesMax;
    member.inventory.emplace();
    services_.notify(last_cause_ = what);
  } else if (trouble.kind == Kind::kBadCheckpoint) {
    services_.notify(what + "; falling back to an earlier state");
    call_roll();
  } else {
    suspect(what, trouble.kind != Kind::kLinkBroken,
            trouble.kind == Kind::kUnreachable ? settings_.policy.failure_timeout : 0s);
    if (trouble.kind == Kind::kMachine || trouble.kind == Kind::kUnfit) recover();
  }
}

// A broken link is often only the first sign of a lost worker, which is then the cause to name.
void Coordinator::suspect(const std::string& what, bool is_cause, WallDuration unnoticed) {
  if (phase_ != Phase::kSuspecting || is_cause) last_cause_ = what;
  note_failure(unnoticed);
  if (phase_ == Phase::kSuspecting) return;
  setbacks_ += phase_ == Phase::kRunning && !is_replay(next_epoch_ - 1) ? kSetbackInNewWork : 1;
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
  if (phase_ != Phase::kStarting && phase_ != Phase::kRunning) return;
  if (workers_.outages().empty() || (since_probe_ += elapsed) < probe_interval_) return;
  since_probe_ = {};
  for (const auto& [from, to] : workers_.outages())
    pool_.send(from, {incarnation_, message::Probe{workers_.machine(to).address}});
}

void Coordinator::on_reached(WorkerId worker, const std::string& peer) {
  if (phase_ == Phase::kSuspecting || !workers_.note_reached(worker, peer)) return;
  has_healed_ = true;
  if (workers_.outages().empty()) services_.notify("all workers can reach each other again");
  restart_if_shorter("the network has healed, and gives access to");
}

// A machine that comes back late may bring the missing part of a checkpoint far ahead of the replay.
void Coordinator::restart_if_shorter(const char* news) {
  if (!is_replay(next_epoch_)) return;
  const auto checkpoint = checkpoints_.best(workers_, keepers_.holders(), division_.placement);
  double saved_s = 0;
  for (EpochNumber epoch = next_epoch_; checkpoint && epoch < checkpoint->id.epoch; ++epoch) {
    saved_s += history().epochs[epoch].timing.wall_s;
  }
  if (saved_s <= setup_s_ + to_seconds(kPatience)) return;
  services_.notify(fmt::format("{} a newer checkpoint", news));
  if (recovery_) recovery_->failed = recovery_->noticed = executor_.now();
  call_roll();
}

void Coordinator::recover() {
  if (!settings_.policy.recover) return end({Status::kAborted, last_cause_});
  if (setbacks_ >= kSetbacksMax) {
    return end({Status::kAborted, fmt::format("the run fails again and again at {}; the last time, {}",
                                              show(history().end()), last_cause_)});
  }
  services_.notify(last_cause_);
  ++recoveries_;
  budget_ = std::min(kFirstBudget, settings_.policy.epoch);
  moved_.reset();
  next_division_.reset();
  call_roll();
}

}  // namespace slowlight
