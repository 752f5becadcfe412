#include "cluster/cluster.hpp"

#include <algorithm>
#include <set>

#include "base/system.hpp"
#include "cluster/dispatcher.hpp"
#include "cluster/launch/fleet.hpp"
#include "cluster/monitor/launch_watch.hpp"
#include "cluster/net/console.hpp"
#include "cluster/net/stop_signals.hpp"
#include "cluster/run/run.hpp"

namespace slowlight {
namespace {

using Status = Outcome::Status;

constexpr WallDuration kTick = 10ms;  // short, since the start and end of a sweep's run each wait for a few
constexpr WallDuration kStuckLaunchPatienceMin = 3s;
constexpr WallDuration kJoinPatience = 15s;  // a machine that takes longer to join is named
constexpr uint64_t kDescriptorsPerRun = 32;
constexpr const char* kShownEnough = "it has shown enough";

}  // namespace

class Cluster::Impl {
 public:
  Impl(ClusterOptions options, const Path& scratch)
      : options_(std::move(options)),
        fleet_(io_, options_, scratch,
               {.on_joined = std::bind_front(&Impl::on_joined, this),
                .overhear = std::bind_front(&Impl::overhear, this),
                .warn_once = std::bind_front(&Impl::warn_once, this),
                .stop = std::bind_front(&Impl::stop, this),
                .on_caller = std::bind_front(&Impl::on_caller, this),
                .token_of_run = [this] {
                  return leader() ? std::optional(token_of_run(leader()->claim().run)) : std::nullopt;
                }}) {
    const std::string count = muster_.takes_any() ? "any number of" : std::to_string(size());
    if (!muster_.starts_them())
      warn_once(fmt::format("listening at {} for {} workers", fleet_.address().text(), count));
    signals_.await([this](const std::string& reason) { stop({Status::kInterrupted, reason}); });
  }

  ~Impl() {
    dispatcher_.reset();
    fleet_.dismiss(all_complete_);
  }

  std::vector<MachineInfo> machines() {
    fleet_.launch();
    const WallDuration deadline = wall_now() + options_.policy.join_timeout;
    while (pool_.size() < size()) {
      if (stopped_) throw InputError("{}", stopped_->reason);
      if (wall_now() > deadline) throw Error("only {} of {} workers joined", pool_.size(), size());
      io_.run_one();
    }
    return pool_.machines();
  }

  Outcome run(Job job) {
    job.chooses_workers = job.workers == 0 && muster_.is_auto();
    needs_all_ = !job.chooses_workers;
    if (job.workers == 0 || job.workers > size()) job.workers = size();
    const bool resumes = job.resumes;
    has_shown_enough_ = job.has_shown_enough;
    if (!stopped_) {
      run_.emplace(surroundings(true), std::move(job));
      while (!run_->outcome()) {
        io_.run_one();
        // Each step of its start and end would otherwise wait for a tick. A tick looks at every worker, so
        // one serves all that has come.
        if (!run_->has_run()) io_.poll();
        const Coordinator* coordinator = run_->coordinator();
        if (!run_->has_run() || coordinator->phase() == Coordinator::Phase::kEnded) tick_run(0s);
      }
    }
    Outcome outcome = run_ ? *run_->outcome() : *stopped_;
    if (outcome.reason == kShownEnough) outcome.status = Status::kComplete;
    // Workers that were started by hand wait for the `resume` that a refusal advises.
    const bool may_be_repeated = resumes && outcome.status == Status::kRefused && !muster_.starts_them();
    if (may_be_repeated || (leader() && leader()->has_stood_down())) fleet_.disown();
    run_.reset();
    note_end(resumes, outcome);
    return outcome;
  }

  States tidy(const std::vector<RunId>& runs) {
    needs_all_ = false;
    io_.poll();  // a signal may have come since the last call
    const WallDuration deadline =
        wall_now() + (fleet_.has_launched() ? 0s : std::min(options_.policy.join_timeout, 2 * kJoinPatience));
    fleet_.launch();
    const auto expected = [this] {
      return muster_.starts_them() ? fleet_.launched() - fleet_.hopeless().size() : size();
    };
    while (!stopped_ && pool_.size() < expected() && wall_now() < deadline) step_unless_hopeless();
    if (pool_.size() == 0) throw Error("no worker has joined");

    // Each keeps its folder locked until it is asked, so of those that share one the last has the answer.
    States states;
    std::map<DiskId, size_t> places;
    for (const WorkerId worker : pool_.ids()) {
      if (!pool_.has(worker)) continue;
      const MachineInfo machine = pool_.machine(worker);
      if (!stopped_) pool_.send(worker, {.body = message::Tidy{runs}});
      while (!stopped_ && pool_.has(worker) && !tidied_.contains(worker)) io_.run_one();
      if (stopped_) throw Error("{}", stopped_->reason);
      const std::string name = machine.name.empty() && !muster_.is_local() ? machine.address : machine.name;
      if (!tidied_.contains(worker)) throw Error("lost the worker {}", name);
      if (places.emplace(machine.disk, states.size()).second) states.emplace_back(name, message::Tidied{});
      states[places[machine.disk]].second = std::move(tidied_.extract(worker).mapped());
    }
    return states;
  }

  void run_all(const Batch& batch) try {
    needs_all_ = false;
    scratch_.keep_if(batch.has_other_runs);
    fleet_.launch();
    if (muster_.takes_any()) machines();
    const uint64_t descriptors = raise_soft_limit(RLIMIT_NOFILE) - Fleet::kOwnDescriptors;
    const Scheduler::Settings settings{
        .machines = muster_.machines(),
        .machines_max = muster_.takes_any() ? UINT32_MAX : size(),
        .runs_max =
            static_cast<uint32_t>(std::clamp<uint64_t>(descriptors / kDescriptorsPerRun, size(), UINT32_MAX)),
        .each = muster_.is_local() ? std::max(batch.workers_each, 1U) : batch.workers_each,
        .moves = !muster_.is_local() && options_.policy.rebalance,
        .retries = options_.policy.recover,
        .join_timeout = options_.policy.join_timeout};
    Batch noted = batch;
    noted.on_end = [&](JobId job, const Outcome& outcome) {
      note_end(batch.demands[job].run.has_value(), outcome);
      batch.on_end(job, outcome);
    };
    dispatcher_.emplace(surroundings(false), settings, !muster_.is_local(), std::move(noted));
    for (const WorkerId worker : pool_.ids()) dispatcher_->on_joined(worker);
    while (!dispatcher_->is_done()) step_unless_hopeless();
    dispatcher_.reset();
    if (!stopped_) fleet_.name_missing(0s);
  } catch (const std::exception&) {
    scratch_.keep_if(scratch_.existed() || fleet_.has_had_any());
    throw;
  }

 private:
  void step_unless_hopeless() {
    io_.run_one();
    if (fleet_.can_start_none()) throw InputError("{}", fleet_.hopeless().front());
  }

  uint32_t size() const { return muster_.size(); }

  Run::Surroundings surroundings(bool alone) {
    std::vector<std::string> hidden = hidden_paths(options_);
    if (!scratch_.path().empty()) hidden.push_back(weakly_canonical(scratch_.path()));
    return {.io = io_,
            .pool = pool_,
            .token = fleet_.token(),
            .progress = progress_,
            .policy = options_.policy,
            .hidden = hidden,
            .alone = alone,
            .state_outlasts_output = scratch_.path().empty(),
            .output_holds_state = scratch_.existed(),
            .workers_are_local = muster_.is_local(),
            .latecomers = std::bind_front(&Fleet::latecomers, &fleet_),
            .charter = {options_.policy, options_.workers, options_.threads, options_.ssh, options_.state,
                        options_.inherited ? options_.inherited->machines : muster_.listed()}};
  }

  Leader* leader() { return run_ ? run_->leader() : nullptr; }

  void on_caller(const transport::ConnectionPtr& connection, const Bytes& bytes) {
    std::optional<Note> answer = note::Wait{};
    if (dispatcher_)
      answer = note::End{{Status::kRefused, "that coordinator runs a sweep, which has no standby."}};
    if (leader()) answer = run_->standby_link()->on_caller(connection, decode<Note>(bytes));
    if (stopped_ && answer && std::holds_alternative<note::Wait>(*answer)) answer = note::End{*stopped_};
    if (answer) connection->send(encode(*answer));
  }

  void note_end(bool resumed, const Outcome& outcome) {
    all_complete_ &= outcome.status == Status::kComplete;
    scratch_.note_end(resumed, outcome);
  }

  void tick_run(WallDuration elapsed) {
    if (!needs_all_ && !run_->has_run()) run_->expect(muster_.expected(fleet_.hopeless().size()));
    run_->tick(elapsed);
    if (run_->wants_workers()) fleet_.launch();
  }

  void tick(WallDuration elapsed) {
    pool_.tick(elapsed);
    if (run_ && run_->has_run() && has_shown_enough_ && has_shown_enough_())
      run_->end({Status::kFailed, kShownEnough});
    if (run_) tick_run(elapsed);
    if (run_ && stopped_ && !run_->coordinator()) abandon_launch_if_stuck(elapsed);
    if (dispatcher_) dispatcher_->tick(elapsed);
    if (!options_.standby.empty() && leader() && leader()->has_ended()) fleet_.stop_restarting();
    fleet_.tend(leader() && leader()->has_standby());
    if (fleet_.launched() > 0 && !stopped_) watch_launch();
  }

  // Its thread may hang on a mount, and can be ended only with the process. That is as safe as a power cut.
  void abandon_launch_if_stuck(WallDuration elapsed) {
    if ((stuck_ += elapsed) <= std::max(options_.policy.failure_timeout, kStuckLaunchPatienceMin)) return;
    warn_once(fmt::format("aborted: {}, while the run's files were still being read", stopped_->reason));
    _exit(1);
  }

  void watch_launch() {
    fleet_.name_missing(std::min(kJoinPatience, options_.policy.join_timeout / 2));
    const auto reasons = fleet_.hopeless();
    if (!needs_all_) {
      if (fleet_.can_start_none()) return run_ ? stop({Status::kRefused, reasons.front()}) : void();
      if (dispatcher_) dispatcher_->expect(fleet_.launched() - reasons.size());
      for (const std::string& reason : reasons) warn_once(reason + "; going on without it");
      return;
    }
    all_have_joined_ |= pool_.size() >= size();
    // With --workers, the machines beyond that number are spares, and may be missing.
    if (!all_have_joined_ && reasons.size() + size() > fleet_.launched())
      stop({Status::kRefused, reasons.front()});
  }

  void stop(const Outcome& outcome) {
    stopped_ = outcome;
    fleet_.stop_restarting();
    if (run_) run_->end(outcome);
    if (dispatcher_) dispatcher_->stop(outcome);
  }

  void on_joined(WorkerId worker) {
    if (dispatcher_) dispatcher_->on_joined(worker);
  }

  void overhear(WorkerId worker, const Message& message) {
    if (const auto* tidied = std::get_if<message::Tidied>(&message.body)) tidied_[worker] = *tidied;
    if (leader()) leader()->on_message(worker, message);
    if (!dispatcher_) return;
    if (std::holds_alternative<message::Outranked>(message.body)) dispatcher_->on_outranked(worker, message);
    if (const auto* survey = std::get_if<message::Surveyed>(&message.body))
      dispatcher_->on_surveyed(worker, *survey);
    if (const auto* claimed = std::get_if<message::Claimed>(&message.body))
      dispatcher_->on_claimed(worker, *claimed);
    if (const auto* finished = std::get_if<message::Finished>(&message.body))
      dispatcher_->on_memory(worker, finished->costs.memory_bytes);
  }

  void warn_once(const std::string& text) {
    constexpr size_t kWarningsMax = 100;
    if (warnings_.size() < kWarningsMax && warnings_.insert(text).second) progress_.say(text);
  }

  Console console_;
  ClusterOptions options_;
  ProgressLine progress_;
  std::set<std::string> warnings_;
  asio::io_context io_{1};
  Fleet fleet_;
  WorkerPool& pool_ = fleet_.pool();
  const Muster& muster_ = fleet_.muster();
  ScratchState& scratch_ = fleet_.scratch();
  StopSignals signals_{io_};  // after the fleet, which reads files that may hang

  std::optional<Run> run_;
  std::optional<Dispatcher> dispatcher_;
  std::map<WorkerId, message::Tidied> tidied_;
  Ticker ticker_{io_, kTick, [this](WallDuration elapsed) { tick(elapsed); }};

  bool needs_all_ = true;  // of the machines that it asks for
  bool all_have_joined_ = false;
  std::optional<Outcome> stopped_;          // what ends every run
  std::function<bool()> has_shown_enough_;  // of run_
  WallDuration stuck_{};
  bool all_complete_ = true;
};

std::vector<std::string> hidden_paths(const ClusterOptions& options) {
  std::vector<Path> paths = options.hidden;
  paths.push_back(options.state);
  if (std::error_code unseen; !is_fifo(options.token_file, unseen)) paths.push_back(options.token_file);
  std::vector<std::string> hidden;
  for (const Path& path : paths) {
    if (!path.empty()) hidden.push_back(weakly_canonical(absolute(path)));
  }
  return hidden;
}

Cluster::Cluster(const ClusterOptions& options, const Path& scratch) {
  const LaunchWatch watch(options.policy.failure_timeout);
  impl_ = std::make_unique<Impl>(options, scratch);
}

Cluster::~Cluster() = default;

std::vector<MachineInfo> Cluster::machines() { return impl_->machines(); }

Outcome Cluster::run(Job job) { return impl_->run(std::move(job)); }

Cluster::States Cluster::tidy(const std::vector<RunId>& runs) { return impl_->tidy(runs); }

void Cluster::run_all(const Batch& batch) { impl_->run_all(batch); }

}  // namespace slowlight
