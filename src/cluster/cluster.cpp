#include "cluster/cluster.hpp"

#include <algorithm>
#include <future>
#include <set>

#include "base/system.hpp"
#include "cluster/dispatcher.hpp"
#include "cluster/launch/launcher.hpp"
#include "cluster/launch/muster.hpp"
#include "cluster/monitor/launch_watch.hpp"
#include "cluster/net/console.hpp"
#include "cluster/net/peer_service.hpp"
#include "cluster/net/stop_signals.hpp"
#include "cluster/net/token_source.hpp"
#include "cluster/run/run.hpp"
#include "cluster/scratch_state.hpp"
#include "transport/listener.hpp"

namespace slowlight {
namespace {

using Status = Outcome::Status;

constexpr WallDuration kTick = 10ms;  // short, since the start and end of a sweep's run each wait for a few
constexpr WallDuration kExitPatience = 3s;
constexpr WallDuration kTidyPatience = 30s;  // for a worker that is still heard from
constexpr WallDuration kJoinPatience = 15s;  // a machine that takes longer to join is named
constexpr uint64_t kOwnDescriptors = 24;
constexpr uint64_t kDescriptorsPerRun = 32;

}  // namespace

class Cluster::Impl final : private WorkerNetwork {
 public:
  Impl(const ClusterOptions& options, const Path& scratch)
      : options_(options),
        muster_(options_, pool_),
        is_local_(muster_.is_local()),
        scratch_(is_local_ && options.state.empty() ? absolute(scratch) : Path()),
        secret_(muster_.starts_them() ? transport::Token::generate_secret()
                                      : read_secret(options.token_file)),
        token_(secret_),
        address_(muster_.address()),
        pool_(*this, options.policy.failure_timeout),
        listener_(io_, address_,
                  {.token_for =
                       [this](transport::Service service) {
                         return service == transport::Service::kJoin ? std::optional(token_) : std::nullopt;
                       },
                   .on_connection = [this](const transport::ConnectionPtr& connection) { admit(connection); },
                   .on_refusal = [this](const std::string& text) { warn_once(text); }}) {
    // A connection to each worker, and a pipe to each that we start.
    const uint64_t needed = uint64_t{size()} * (muster_.starts_them() ? 2 : 1) + kOwnDescriptors;
    if (const uint64_t limit = raise_soft_limit(RLIMIT_NOFILE); needed > limit) {
      throw InputError(
          "{} workers need {} descriptors here, but the hard limit on open files (ulimit -Hn) is {}. Raise "
          "that, or use fewer workers.",
          size(), needed, limit);
    }
    address_.port = listener_.port();
    const std::string count = muster_.takes_any() ? "any number of" : std::to_string(size());
    if (!muster_.starts_them())
      warn_once(fmt::format("listening at {} for {} workers", address_.text(), count));
    signals_.await([this](const std::string& reason) { stop({Status::kInterrupted, reason}); });
  }

  ~Impl() override {
    try {
      dispatcher_.reset();
      dismiss_workers();
    } catch (const std::exception&) {  // They then find the connection closed.
    }
    if (launcher_) launcher_->kill_all();
    // Beside the wait for the guests to die, and again for whatever a dying worker still wrote.
    auto removal =
        std::async(std::launch::async | std::launch::deferred, [&] { scratch_.remove_if_unneeded(); });
    launcher_.reset();
    removal.wait();
    scratch_.remove_if_unneeded();
  }

  std::vector<MachineInfo> machines() {
    launch();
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
    if (!stopped_) {
      run_.emplace(surroundings(true), std::move(job));
      while (!run_->outcome()) {
        io_.run_one();
        // Each step of its start and end would otherwise wait for a tick.
        const Coordinator* coordinator = run_->coordinator();
        if (!run_->has_run() || coordinator->phase() == Coordinator::Phase::kEnded) tick_run(0s);
      }
    }
    Outcome outcome = run_ ? *run_->outcome() : *stopped_;
    run_.reset();
    note_end(resumes, outcome);
    return outcome;
  }

  States tidy(const std::vector<RunId>& runs) {
    needs_all_ = false;
    io_.poll();  // a signal may have come since the last call
    const WallDuration deadline =
        wall_now() + (has_launched_ ? 0s : std::min(options_.policy.join_timeout, 2 * kJoinPatience));
    launch();
    const auto expected = [this] {
      return launcher_ ? launcher_->size() - launcher_->hopeless().size() : size();
    };
    while (!stopped_ && pool_.size() < expected() && wall_now() < deadline) step_unless_hopeless();
    if (pool_.size() == 0) throw Error("no worker has joined");

    // Each keeps its folder locked until it is asked, so of those that share one the last has the answer.
    States states;
    std::map<DiskId, size_t> places;
    for (const WorkerId worker : pool_.ids()) {
      if (!pool_.has(worker)) continue;
      const MachineInfo machine = pool_.machine(worker);
      if (!stopped_) send(worker, {.body = message::Tidy{runs}});
      while (!stopped_ && pool_.has(worker) && !tidied_.contains(worker)) io_.run_one();
      if (stopped_) throw Error("{}", stopped_->reason);
      const std::string name = machine.name.empty() && !is_local_ ? machine.address : machine.name;
      if (!tidied_.contains(worker)) throw Error("lost the worker {}", name);
      if (places.emplace(machine.disk, states.size()).second) states.emplace_back(name, message::Tidied{});
      states[places[machine.disk]].second = std::move(tidied_.extract(worker).mapped());
    }
    return states;
  }

  void run_all(const Batch& batch) try {
    needs_all_ = false;
    scratch_.keep_if(batch.has_other_runs);
    launch();
    if (muster_.takes_any()) machines();
    const uint64_t descriptors = raise_soft_limit(RLIMIT_NOFILE) - kOwnDescriptors;
    const Scheduler::Settings settings{
        .machines = muster_.listed().empty() ? size() : static_cast<uint32_t>(muster_.listed().size()),
        .machines_max = muster_.takes_any() ? UINT32_MAX : size(),
        .runs_max =
            static_cast<uint32_t>(std::clamp<uint64_t>(descriptors / kDescriptorsPerRun, size(), UINT32_MAX)),
        .each = is_local_ ? std::max(batch.workers_each, 1U) : batch.workers_each,
        .moves = !is_local_ && options_.policy.rebalance,
        .retries = options_.policy.recover,
        .join_timeout = options_.policy.join_timeout};
    Batch noted = batch;
    noted.on_end = [&](JobId job, const Outcome& outcome) {
      note_end(batch.demands[job].run.has_value(), outcome);
      batch.on_end(job, outcome);
    };
    dispatcher_.emplace(surroundings(false), settings, !is_local_, std::move(noted));
    for (const WorkerId worker : pool_.ids()) dispatcher_->on_joined(worker);
    while (!dispatcher_->is_done()) step_unless_hopeless();
    dispatcher_.reset();
    if (!stopped_) name_missing(0s);
  } catch (const std::exception&) {
    scratch_.keep_if(scratch_.existed() || next_worker_ > 0);
    throw;
  }

 private:
  // Workers whose state we remove ourselves have nothing to finish, and are not waited for.
  void dismiss_workers() {
    if (launcher_) launcher_->stop_restarting();
    if (launcher_) launcher_->drop_unstarted();
    pool_.dismiss(all_complete_);
    const WallDuration start = wall_now();
    const auto is_tidying = [this](WorkerId worker) { return pool_.silence(worker) < kExitPatience; };
    const auto is_worth_waiting = [&] {
      if (std::ranges::any_of(pool_.ids(), is_tidying)) return wall_now() < start + kTidyPatience;
      return launcher_ && launcher_->running() > 0 && wall_now() < start + kExitPatience;
    };
    while (scratch_.path().empty() && is_worth_waiting()) io_.run_one();
  }

  void step_unless_hopeless() {
    io_.run_one();
    if (!launcher_ || next_worker_ > 0) return;
    const auto reasons = launcher_->hopeless();
    if (reasons.size() == launcher_->size()) throw InputError("{}", reasons.front());
  }

  uint32_t size() const { return muster_.size(); }

  Run::Surroundings surroundings(bool alone) {
    std::vector<std::string> hidden = hidden_paths(options_);
    if (!scratch_.path().empty()) hidden.push_back(weakly_canonical(scratch_.path()));
    const bool outlasts = scratch_.path().empty();
    const auto others = [this] { return latecomers(); };
    return {io_,       pool_, token_, progress_, options_.policy, hidden, alone, outlasts, scratch_.existed(),
            is_local_, others};
  }

  Latecomers latecomers() const {
    if (!muster_.starts_them()) return Latecomers::kPossible;
    const bool are_all_here = launcher_ && pool_.size() + launcher_->hopeless().size() >= launcher_->size();
    return are_all_here ? Latecomers::kNone : Latecomers::kExpected;
  }

  void note_end(bool resumed, const Outcome& outcome) {
    all_complete_ &= outcome.status == Status::kComplete;
    scratch_.note_end(resumed, outcome);
  }

  void launch() {
    if (std::exchange(has_launched_, true)) return;
    scratch_.note_launch();
    if (is_local_) {
      launcher_.emplace(
          io_, local_recipes(options_, scratch_.path().empty() ? options_.state : scratch_.path(), address_,
                             secret_));
    } else if (!muster_.listed().empty()) {
      launcher_.emplace(io_, ssh_recipes(options_, muster_.listed(), address_, secret_));
    }
  }

  void tick_run(WallDuration elapsed) {
    if (!needs_all_ && !run_->has_run())
      run_->expect(muster_.expected(launcher_ ? launcher_->hopeless().size() : 0));
    run_->tick(elapsed);
    if (run_->wants_workers()) launch();
  }

  void tick(WallDuration elapsed) {
    pool_.tick(elapsed);
    if (run_) tick_run(elapsed);
    if (run_ && stopped_ && !run_->coordinator()) abandon_launch_if_stuck(elapsed);
    if (dispatcher_) dispatcher_->tick(elapsed);
    if (launcher_) launcher_->tick();
    if (launcher_ && !stopped_) watch_launch();
  }

  // Its thread may hang on a mount, and can be ended only with the process. That is as safe as a power cut.
  void abandon_launch_if_stuck(WallDuration elapsed) {
    if ((stuck_ += elapsed) <= std::max(options_.policy.failure_timeout, kExitPatience)) return;
    warn_once(fmt::format("aborted: {}, while the run's files were still being read", stopped_->reason));
    _exit(1);
  }

  void watch_launch() {
    name_missing(std::min(kJoinPatience, options_.policy.join_timeout / 2));
    const auto reasons = launcher_->hopeless();
    if (!needs_all_) {
      const bool none_can_start = reasons.size() == launcher_->size() && next_worker_ == 0;
      if (none_can_start && run_) stop({Status::kRefused, reasons.front()});
      if (none_can_start) return;
      if (dispatcher_) dispatcher_->expect(launcher_->size() - reasons.size());
      for (const std::string& reason : reasons) warn_once(reason + "; going on without it");
      return;
    }
    all_have_joined_ |= pool_.size() >= size();
    // With --workers, the machines beyond that number are spares, and may be missing.
    if (!all_have_joined_ && reasons.size() + size() > launcher_->size())
      stop({Status::kRefused, reasons.front()});
  }

  void name_missing(WallDuration patience) {
    if (muster_.joined().size() >= muster_.listed().size()) return;
    for (const std::string& line : launcher_->missing(muster_.joined(), patience)) warn_once(line);
  }

  void stop(const Outcome& outcome) {
    stopped_ = outcome;
    if (launcher_) launcher_->stop_restarting();
    if (run_) run_->end(outcome);
    if (dispatcher_) dispatcher_->stop(outcome);
  }

  void admit(const transport::ConnectionPtr& connection) {
    const WorkerId id = next_worker_++;
    connections_[id] = connection;
    connection->handlers.on_heard = [this, id] { pool_.on_heard(id); };
    connection->handlers.on_message = [this, id, here = connection->local().address()](const Bytes& bytes) {
      auto message = decode<Message>(bytes);
      auto* hello = std::get_if<message::Hello>(&message.body);
      if (hello && launcher_) {
        if (launcher_->is_orphan(hello->family)) return send(id, {.body = message::Dismiss{}});
        launcher_->on_joined(families_[id] = hello->family);
      }
      if (hello && hello->threads_are_default && options_.threads > 0)
        hello->machine.threads = options_.threads;
      if (hello) hello->machine.address = on_link_of(here, hello->machine.address);
      if (hello) muster_.on_joined(hello->machine.name);
      if (pool_.has(id)) overhear(id, message);
      pool_.on_message(id, std::move(message));
      if (hello && dispatcher_) dispatcher_->on_joined(id);
    };
    connection->handlers.on_out_of_memory = [this] { stop({Status::kAborted, kCoordinatorOutOfMemory}); };
    connection->handlers.on_closed = [this, id](const std::string& cause, bool) {
      forget(id);
      pool_.on_closed(id, cause);
    };
  }

  void overhear(WorkerId worker, const Message& message) {
    if (const auto* tidied = std::get_if<message::Tidied>(&message.body)) tidied_[worker] = *tidied;
    if (std::holds_alternative<message::Leave>(message.body) && families_.contains(worker))
      launcher_->on_left(families_.extract(worker).mapped(), /*may_be_cut_off=*/false);
    if (!dispatcher_) return;
    if (const auto* survey = std::get_if<message::Surveyed>(&message.body))
      dispatcher_->on_surveyed(worker, *survey);
    if (const auto* claimed = std::get_if<message::Claimed>(&message.body))
      dispatcher_->on_claimed(worker, *claimed);
    if (const auto* finished = std::get_if<message::Finished>(&message.body))
      dispatcher_->on_memory(worker, finished->costs.memory_bytes);
  }

  void warn_once(const std::string& text) {
    constexpr size_t kWarningsMax = 100;
    if (warnings_.size() >= kWarningsMax || !warnings_.insert(text).second) return;
    progress_.clear();
    std::fprintf(stderr, "slowlight: %s\n", text.c_str());
  }

  void send(WorkerId worker, const Message& message) override {
    if (const auto found = connections_.find(worker); found != connections_.end())
      found->second->send(encode(message));
  }

  void close(WorkerId worker) override {
    if (const auto found = connections_.find(worker); found != connections_.end()) found->second->close();
    forget(worker);
  }

  void forget(WorkerId worker) {
    connections_.erase(worker);
    if (const auto family = families_.extract(worker))
      launcher_->on_left(family.mapped(), /*may_be_cut_off=*/true);
  }

  Console console_;
  ClusterOptions options_;
  Muster muster_;
  bool is_local_;
  ScratchState scratch_;
  std::string secret_;
  transport::Token token_;
  transport::NetAddress address_;

  asio::io_context io_{1};
  StopSignals signals_{io_};
  ProgressLine progress_;
  std::set<std::string> warnings_;
  WorkerPool pool_;
  transport::Listener listener_;
  std::map<WorkerId, transport::ConnectionPtr> connections_;
  std::map<WorkerId, uint64_t> families_;  // of those that the launcher counts
  WorkerId next_worker_ = 0;
  std::optional<Launcher> launcher_;
  std::map<WorkerId, message::Tidied> tidied_;
  bool needs_all_ = true;  // of the machines that it asks for
  std::optional<Run> run_;
  std::optional<Dispatcher> dispatcher_;
  Ticker ticker_{io_, kTick, [this](WallDuration elapsed) { tick(elapsed); }};

  bool has_launched_ = false;
  bool all_have_joined_ = false;
  std::optional<Outcome> stopped_;  // what ends every run
  WallDuration stuck_{};
  bool all_complete_ = true;
};

std::vector<std::string> hidden_paths(const ClusterOptions& options) {
  std::vector<Path> paths = options.hidden;
  paths.insert(paths.end(), {options.state, options.token_file});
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
