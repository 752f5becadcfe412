#include "cluster/run/run.hpp"

#include <fmt/format.h>

#include "base/terminal.hpp"
#include "cluster/inputs/reserve.hpp"
#include "cluster/monitor/launch_watch.hpp"
#include "cluster/monitor/machine_facts.hpp"
#include "cluster/run/private_answers.hpp"
#include "cluster/store/ledger.hpp"

namespace slowlight {

using Phase = Coordinator::Phase;
using Status = Outcome::Status;

constexpr double kLongEndSeconds = 2;  // A short run that met no trouble has no log.

Run::Run(Surroundings surroundings, Job job)
    : RunCourse(std::move(job), surroundings.pool, surroundings.policy, surroundings.state_outlasts_output),
      surroundings_(std::move(surroundings)),
      launched_(job_.launched == WallDuration{} ? wall_now() : job_.launched),
      resumed_folder_(folder_, job_.named_run, surroundings_.state_outlasts_output, job_.takes_over,
                      [this](History& history, std::span<ReadableDisk* const> workers, bool may_wait) {
                        contents_.open(history, workers, may_wait, job_);
                        prepare();
                      }),
      log_(folder_, executor_, surroundings_.progress,
           surroundings_.alone ? "" : job_.output.string() + ": "),
      executor_(surroundings_.io) {
  if (job_.resumes) log_.hold_back();
  auto history = std::make_shared<History>();
  auto has_record = std::make_shared<bool>();
  auto office = std::make_shared<Office>();
  auto work = [this, history, has_record, office] {
    job_.check_place();
    if (!job_.resumes) {
      *history = create();
      return prepare();
    }
    *has_record = resumed_folder_.lock();
    *office = Office::in(folder_.ledger());
    if (*has_record || surroundings_.state_outlasts_output || surroundings_.output_holds_state) return;
    throw InputError(
        "{} holds no run. If it was lost, name the workers' state folders with --state, --machines or "
        "--listen, and it is rebuilt from their copies.",
        job_.output.string());
  };
  executor_.run(JobQueue::kCommit, std::move(work), [=, this](const JobResult& result) {
    if (result.error) return on_opened(describe_own(result.error));
    open_office(*office);
    if (!job_.resumes) return void(begin(std::move(*history)));
    if (!*has_record && !is_ending())
      notify(fmt::format("{} holds no run; looking for the workers' copies", job_.output.string()));
    on_opened(std::nullopt);
  });
}

void Run::make_resumer() {
  resumer_.emplace(surroundings_.policy, surroundings_.pool, worker_disks_, executor_, resumed_folder_,
                   static_cast<Resumer::Listener&>(*this));
}

Notify Run::notifier() {
  return [this](const std::string& text) { asio::post(surroundings_.io, [this, text] { notify(text); }); };
}

// Nothing is logged, since a folder with a log is not taken for that of a start that was killed.
History Run::create() {
  const LaunchWatch watch(surroundings_.policy.failure_timeout, [this](const std::string& text) {
    LaunchWatch::print(text);
    try {
      if (folder_.is_locked()) folder_.write_roster({.state = "starting", .hindrance = text});
    } catch (const std::runtime_error&) {  // The launch finds that out too.
    }
  });
  return contents_.create(job_.load());
}

void Run::prepare() {
  divider_.emplace(contents_.experiment(), picks_team());
  inputs_.emplace(folder_, contents_, job_.takes_over ? surroundings_.policy.join_timeout : 0s);
  is_about_to_begin_ = true;
  folder_.write_roster({.state = job_.resumes ? "recovering" : "starting"});
}

bool Run::put_results_away() {
  if (closing_ == Work::kNone) {
    closing_ = Work::kUnderWay;
    executor_.run(
        JobQueue::kResults, [this] { results_.close(); },
        [this](const JobResult&) { closing_ = Work::kDone; });
  }
  return closing_ == Work::kDone;
}

void Run::on_halted() {
  if (coordinator_->has_run()) {
    launched_ = wall_now();
    job_.interregnum.reset();
  }
  folder_.mark().end_attempt();
  backlog_ = closing_ = Work::kNone;
}

void Run::make_coordinator(Coordinator::Settings settings, History history, const course::Handover* halted) {
  if (!job_.resumes) begin_results();
  if (settings.resumed && !history.is_complete() && !halted) {
    log_.record(job_.takes_over ? "took over from the coordinator"
                : contents_.shown().is_running
                    ? "resumed; the last coordinator was lost while the run was under way"
                    : "resumed");
  }
  log_.release();
  if (!history.is_complete() && resumed_folder_.lacks_texts()) notify(ResumedFolder::kLackOfTexts);
  if (job_.chooses_workers) settings.likely_left = std::bind_front(&Divider::likely_left, &*divider_);
  settings.borrows = surroundings_.alone;
  settings.picks_team = picks_team();
  settings.last_commit = contents_.shown().last_commit;
  settings.recoveries = halted && halted->recoveries ? *halted->recoveries : contents_.shown().recoveries;
  if (job_.interregnum) settings.recoveries = std::max(settings.recoveries, job_.interregnum->recoveries);
  settings.dilation = contents_.experiment().dilation;
  settings.nonce = static_cast<uint32_t>(random_word());
  settings.status_secret = roster_.status_secret();
  settings.folder = folder_.path();
  settings.own_depot = {&folder_.copies(), boot_id(), !surroundings_.workers_are_local};
  settings.await_room = [this] { return folder_.await_room(); };
  if (surroundings_.alone) settings.process_cpu_s = process_cpu_seconds;
  settings.launched = launched_;
  settings.calendar = std::chrono::system_clock::now();
  coordinator_.emplace(std::move(settings), std::move(history), folder_.ledger(), surroundings_.pool,
                       executor_, RunServices{log_, *divider_, *inputs_, results_, worker_disks_});
}

// The history is read between two commits. So its epochs are published before the results begin, to no
// effect, and all others after.
void Run::begin_results() {
  backlog_ = Work::kUnderWay;
  auto history = std::make_shared<History>();
  std::optional<History> known;  // so that a takeover's first commit need not wait for a second reading
  if (job_.takes_over && coordinator_->history().unproven.empty()) known = coordinator_->history();
  executor_.run(
      JobQueue::kCommit, [this, history, known] { *history = results_.tidy_ledger(known); },
      [this, history](const JobResult& result) {
        write_results([this, history, error = result.error,
                       recoveries = coordinator_ ? coordinator_->recoveries() : 0] {
          if (error) std::rethrow_exception(error);
          results_.derive(*history, recoveries);
        });
      });
}

// A resumed run keeps the results that it has until it is known to go on, and can replace them. Those of a
// failure stand until it fails again, or gets further.
void Run::follow_coordinator() {
  if (is_ending() && coordinator_->outcome().status != Status::kComplete) inputs_->give_up();
  inputs_->watch(surroundings_.policy.failure_timeout, log_);
  const auto& verdict = state_.in<course::Running>()->verdict;
  const bool has_ended = coordinator_->phase() == Phase::kEnded;
  if (backlog_ != Work::kNone || doubts_folder() || (verdict && verdict->status == Status::kRefused) ||
      (has_ended ? coordinator_->outcome().status == Status::kRefused : !coordinator_->has_run()))
    return;
  if (contents_.shown().has_crashed_after(coordinator_->history())) return;
  if (contents_.shown().is_covered_by(coordinator_->history())) begin_results();
}

// One epoch to a job, so that new commits get their turns in the queue.
void Run::write_results(std::function<void()> first) {
  auto has_more = std::make_shared<bool>();
  executor_.run(
      JobQueue::kResults,
      [this, has_more, first = std::move(first)] {
        first();
        *has_more = results_.catch_up();
      },
      [this, has_more](const JobResult& result) {
        backlog_ = *has_more ? Work::kUnderWay : Work::kDone;
        has_derived_ = true;
        if (result.error) coordinator_->end({Status::kAborted, describe_own(result.error)});
        if (*has_more) write_results([] {});
      });
}

void Run::end(Outcome outcome) {
  may_await_room_ = false;
  if (watch_ && outcome.status == Status::kInterrupted) watch_->stop_waiting();
  if (outcome.status == Status::kInterrupted) results_.hurry();
  RunCourse::end(std::move(outcome));
}

void Run::tick(WallDuration elapsed) {
  if (standby_ && !outcome()) standby_->tick(elapsed);
  advance(elapsed);
  if (outcome()) return;
  if (folder_.is_locked()) watch_disk(elapsed);
  if (const uint64_t flows = results_.flows_left();
      flows > 0 && !job_.quiet && surroundings_.progress.is_due())
    surroundings_.progress.show(fmt::format("completing flows.csv: {} flows are left", flows));
  if (state_.is<course::Concluding>()) roster_.update_at_end(lack_of_room_);
  if (!state_.is<course::Running>()) return;
  if (resumer_ && resumer_->has_heard_all() && !std::exchange(has_unmarked_, true)) {
    executor_.run(
        JobQueue::kRoster, [this] { folder_.copies().remove(kMayLackCommitsFile); },
        [this](const JobResult& result) { has_unmarked_ = !result.error; });
  }
  coordinator_->set_hindered(!lack_of_room_.empty());
  roster_.update(*coordinator_, lack_of_room_.empty() ? inputs_->hindrance() : lack_of_room_);
  if (!job_.quiet && surroundings_.progress.is_due()) {
    surroundings_.progress.show(describe_progress(*coordinator_, contents_.experiment(), surroundings_.pool,
                                                  job_.workers, results_.job_progress()));
  }
}

// Whoever starts a run is still there to be told, so only one that has begun waits, or a standby's.
void Run::watch_room(WallDuration elapsed) {
  const std::string complaint = folder_.room().complaint();
  without_room_ = complaint.empty() ? 0s : without_room_ + elapsed;
  may_await_room_ &= without_room_ <= surroundings_.policy.join_timeout;
  const bool is_wanted = coordinator_ && (coordinator_->phase() < Phase::kEnding ||
                                          job_.ended.value_or(coordinator_->outcome()).ends_for_good());
  const bool may_wait = may_await_room_ && is_wanted && (job_.takes_over || (has_run() && has_derived_));
  folder_.room().let_writes_wait(may_wait);
  if (complaint.empty() == lack_of_room_.empty()) return;
  lack_of_room_ = complaint;
  if (!may_wait) return;
  notify(complaint.empty() ? "the output disk has room again"
                           : fmt::format("{}. The run is frozen, and goes on if room is made within {:g} s",
                                         complaint, to_seconds(surroundings_.policy.join_timeout)));
}

void Run::watch_disk(WallDuration elapsed) {
  watch_room(elapsed);
  if (!lack_of_room_.empty() && may_await_room_) return;  // and such a wait is no hang
  if (!watch_) watch_.emplace(surroundings_.io, folder_.ledger());
  watch_->wait_or_exit(elapsed, surroundings_.policy, std::bind_front(&Run::notify, this),
                       "slowlight resume " + job_.output.string());
}

void Run::tidy(const Outcome& outcome, std::optional<RunId> forgotten, std::function<void()> then) {
  may_await_room_ = false;
  folder_.room().let_writes_wait(false);
  roster_.close();
  const auto remove = [this, forgotten, reason = outcome.reason] {
    folder_.check_in_place();
    results_.give_up(reason);
    if (!forgotten) return;
    folder_.copies().remove(kMayLackCommitsFile);
    Office::forget_standby(folder_.copies());
    folder_.copies().remove(RunFolder(*forgotten).root());
    remove_reserve(folder_.ledger());
  };
  executor_.run(JobQueue::kBulk, remove, [this, then = std::move(then)](const JobResult&) {
    executor_.run(
        JobQueue::kRoster, [this] { folder_.remove_roster(); }, [then](const JobResult&) { then(); });
  });
}

void Run::conclude(Outcome outcome, bool was_complete) {
  surroundings_.progress.clear();
  if (outcome.status == Status::kComplete && !contents_.beyond_repair().empty())
    outcome = {Status::kFailed, contents_.beyond_repair() + " The results are whole, but cannot be replayed.",
               true};
  if (outcome.status == Status::kComplete && was_complete && resumed_folder_.lacks_texts())
    outcome = {Status::kFailed, fmt::format("{} The results are whole.", ResumedFolder::kLackOfTexts), true};
  if (outcome.status == Status::kRefused && coordinator_->history().is_of_another_model &&
      coordinator_->has_run()) {
    outcome.reason = explain_changed_model(job_.repeats.empty() ? job_.output : job_.repeats,
                                           contents_.model(), outcome.reason);
    const auto keep = [this] { folder_.keep_runnable(contents_.inputs().description); };
    return executor_.run(JobQueue::kResults, keep, [this, outcome](const JobResult& result) {
      leave(result.error ? Outcome{Status::kRefused, describe_own(result.error)} : outcome);
    });
  }
  if (outcome.status == Status::kRefused) return leave(outcome);
  if (outcome.status != Status::kComplete) log_.record(outcome.describe());
  const Spent spent = coordinator_->spent();
  const Division& division = coordinator_->assignment().division();
  // The results of a run that had ended stand, whatever else is amiss.
  const bool complete =
      outcome.status == Status::kComplete || (was_complete && outcome.status == Status::kFailed);
  const RunState state{.status = complete              ? RunState::Status::kComplete
                                 : outcome.is_detached ? RunState::Status::kDetached
                                                       : RunState::Status::kAborted,
                       .reason = complete ? *coordinator_->history().epochs.back().ending : outcome.reason,
                       .wall_s = spent.wall_s,
                       .setup_s = spent.setup_s,
                       .cpu_s = spent.cpu_s,
                       .partitions = static_cast<uint32_t>(coordinator_->workers().assigned().size()),
                       .lookahead = division.placement.lookahead,
                       .skew_bound = division.skew_bound,
                       .recoveries = coordinator_->recoveries()};
  auto table = std::make_shared<std::string>();
  executor_.run(
      JobQueue::kResults,
      [this, state, table] {
        *table =
            results_.conclude(state, [this] { mend_private_answers(folder_, coordinator_->history().run); });
      },
      [this, outcome, complete, table](const JobResult& result) mutable {
        if (result.error && complete) outcome = {Status::kAborted, describe_own(result.error)};
        if (const auto& steps = results_.steps_of_end(); steps && steps->total_s() >= kLongEndSeconds)
          log_.record(fmt::format("the end took {:.1f} s: {}", steps->total_s(), steps->text()));
        surroundings_.progress.clear();
        if (!job_.quiet || !complete) std::fputs(printable(*table).c_str(), complete ? stdout : stderr);
        leave(outcome);
      });
}

// ---- For the sake of a standby.

void Run::open_office(const Office& office) {
  if (job_.ended || !job_.repeats.empty() || (!surroundings_.alone && !job_.resumes)) return;
  using enum Leader::Origin;
  const Leader::Origin origin = !surroundings_.alone ? kSweep
                                : job_.takes_over    ? kTakeover
                                : job_.resumes       ? kResume
                                                     : kLaunch;
  standby_ = std::make_unique<StandbyLink>(
      StandbyLink::Surroundings{surroundings_.io, surroundings_.token, folder_.ledger(), surroundings_.pool,
                                executor_},
      StandbyLink::Handlers{.notify = std::bind_front(&Run::notify, this),
                            .call_roll = [this] { coordinator() ? coordinator()->regather() : void(); },
                            .stand_down = [this](const std::string& reason) { stand_down(reason); },
                            .recoveries = [this] { return coordinator() ? coordinator()->recoveries() : 0; },
                            .is_ready = std::bind_front(&Run::is_ready_for_standby, this)},
      surroundings_.charter, origin, office);
}

bool Run::is_ready_for_standby() {
  if (!state_.is<course::Running>() || is_ending() || doubts_folder()) return false;
  if ((job_.resumes && !has_run()) || !coordinator()->history().unproven.empty()) return false;
  if (reserve_ == Work::kNone) {
    reserve_ = Work::kUnderWay;
    if (!reserve_due_) reserve_due_ = wall_now() + surroundings_.policy.failure_timeout;
    const bool is_due = wall_now() >= *reserve_due_;
    executor_.run(
        JobQueue::kCopies,
        [this, is_due, policy = contents_.policy()] {
          folder_.check_in_place();
          const auto failures = store_reserve(folder_.ledger(), policy, is_due);
          for (const std::string& name : folder_.ledger().list_others("")) {
            if (name.ends_with(kUnreadFile)) folder_.mark().note_written(name);
          }
          if (!failures.empty()) throw Error("{}", failures.front());
        },
        [this, is_due](const JobResult& result) {
          reserve_ = result.error && !is_due ? Work::kNone : Work::kDone;
          if (result.error && is_due)
            notify("the standby lacks files that are yet to be read: " + describe(result.error));
        });
  }
  return reserve_ == Work::kDone;
}

// An earlier coordinator that is known to be there will want the workers' copies for its `resume`.
bool Run::may_forget() const {
  if (resumed_folder_.shares_state() || resumed_folder_.lacks_texts()) return false;
  return !(job_.takes_over && leader() && leader()->has_met_predecessor());
}

}  // namespace slowlight
