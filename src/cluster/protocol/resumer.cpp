#include "cluster/protocol/resumer.hpp"

#include <algorithm>
#include <list>

#include "cluster/protocol/worker.hpp"
#include "cluster/store/ledger.hpp"

namespace slowlight {
namespace {

using Status = Outcome::Status;

// One disk in one round. What it fails to give is left out, and `problem` says that its answer is incomplete.
class AskedDisk final : public ReadableDisk {
 public:
  AskedDisk(WorkerDisks& disks, const MachineInfo& machine)
      : name(machine.name.empty() ? machine.address : machine.name),
        disks_(disks),
        address_(machine.address) {}

  std::optional<Bytes> read(const std::string& file, uint64_t offset, uint64_t bytes_max) override {
    return ask([&] { return disk_->read(file, offset, bytes_max); });
  }
  std::vector<std::string> list(const std::string& folder) override {
    return ask([&] {
      const bool could_not = std::exchange(cannot_list, true);
      std::vector<std::string> names = disk_->list(folder);
      cannot_list = could_not;
      return names;
    });
  }

  const std::string name;
  std::vector<WorkerId> workers;  // that share it; the first serves it
  std::atomic<bool> cancelled = false;
  std::string problem;
  bool is_out_of_reach = false;
  bool cannot_list = false;  // so it is not even known what it has

 private:
  template <class Call>
  std::invoke_result_t<Call> ask(const Call& call) try {
    if (is_out_of_reach) return {};
    if (!disk_) disk_ = disks_.reach(address_, cancelled);
    return call();
  } catch (const Error& error) {
    if (problem.empty()) problem = error.what();
    is_out_of_reach = dynamic_cast<const Unreachable*>(&error) != nullptr;
    return {};
  }

  WorkerDisks& disks_;
  std::string address_;
  std::unique_ptr<ReadableDisk> disk_;
};

}  // namespace

struct Resumer::Round {
  std::list<AskedDisk> asked;
  std::vector<Holder> holders;
  std::vector<ReadableDisk*> disks;
  bool may_wait = true;
  std::set<DiskId> ids;
  std::string objection;
  Findings findings;
  std::optional<History> history;  // to begin from
  bool trusts_folder = false;
  bool is_recalled = false;  // the history, and not read
};

Resumer::Resumer(RunPolicy policy, WorkerPool& pool, WorkerDisks& disks, Executor& executor, Folder& folder,
                 Listener& listener)
    : policy_(policy), pool_(pool), disks_(disks), executor_(executor), folder_(folder), listener_(listener) {
  pool_.add_reader(*this);
  take(false);
}

void Resumer::stop() {
  pool_.remove_reader(*this);
  stage_ = Stage::kStopped;
  if (!round_) return;
  for (AskedDisk& disk : round_->asked) disk.cancelled = true;
}

void Resumer::fail(Outcome outcome) {
  stop();
  if (!halted_for_.empty() && outcome.status == Status::kRefused) outcome.status = Status::kAborted;
  listener_.fail(std::move(outcome));
}

void Resumer::tell_once(const std::string& text) {
  if (told_.insert(text).second) listener_.notify(text);
}

bool Resumer::has_news() const {
  return std::ranges::any_of(pool_.ids(), [this](WorkerId worker) {
    return !answered_.contains(worker) && !failed_.contains(worker);
  });
}

bool Resumer::is_settled() const {
  return stage_ == Stage::kWatching && !round_ && !unchecked_ && !has_news();
}

bool Resumer::has_heard_all() const {
  return is_settled() &&
         (age_ >= policy_.join_timeout || (failed_.empty() && listener_.latecomers() == Latecomers::kNone));
}

bool Resumer::may_start() const {
  return stage_ == Stage::kWatching &&
         (trusted_epochs_ || is_settled() || (round_ && since_round_ > policy_.failure_timeout) ||
          (!has_news() && !failed_.empty()));
}

void Resumer::tick(WallDuration elapsed) {
  age_ += elapsed;
  since_round_ += elapsed;
  if (stage_ == Stage::kWaiting) waited_ += elapsed;
  if (round_) {
    for (AskedDisk& disk : round_->asked) {
      if (!pool_.has(disk.workers.front())) disk.cancelled = true;
    }
    return;
  }
  std::erase_if(answered_, [this](WorkerId worker) { return !pool_.has(worker); });
  std::erase_if(failed_, [this](WorkerId worker) { return !pool_.has(worker); });
  const bool is_due = has_news() || (!failed_.empty() && since_round_ > policy_.failure_timeout);
  if (trusted_epochs_ && stage_ == Stage::kWatching &&
      (running_->epochs.size() > *trusted_epochs_ || since_round_ > policy_.failure_timeout))
    trusted_epochs_.reset();
  if (stage_ == Stage::kWatching && (is_due || unchecked_) && !trusted_epochs_)
    unchecked_ ? check_folder() : look();
  if (stage_ == Stage::kHalting && listener_.halt(halted_for_)) {
    stage_ = Stage::kWaiting;
    unchecked_.reset();
    waited_ = {};
    take(true);
  } else if (stage_ == Stage::kWaiting) {
    wait(is_due);
  }
}

void Resumer::wait(bool is_due) {
  const Latecomers latecomers = listener_.latecomers();
  const bool is_over = waited_ >= policy_.join_timeout || latecomers == Latecomers::kNone;
  const uint32_t wanted = listener_.takes_over() ? 1 : listener_.workers_wanted();
  if (pool_.size() < wanted && halted_for_.empty()) {
    if (waited_ >= policy_.join_timeout)
      fail({Status::kRefused, fmt::format("only {} of {} workers joined", pool_.size(), wanted)});
  } else if (is_over || is_due) {
    take(true);
  }
}

std::shared_ptr<Resumer::Round> Resumer::begin_round(bool with_workers) {
  round_ = std::make_shared<Round>();
  since_round_ = {};
  std::map<DiskId, AskedDisk*> known;
  for (const WorkerId worker : with_workers ? pool_.ids() : std::vector<WorkerId>()) {
    AskedDisk*& disk = known[pool_.machine(worker).disk];
    if (!disk) {
      disk = &round_->asked.emplace_back(disks_, pool_.machine(worker));
      round_->holders.push_back({disk->name, disk});
      round_->disks.push_back(disk);
      round_->ids.insert(pool_.machine(worker).disk);
    }
    disk->workers.push_back(worker);
  }
  return round_;
}

void Resumer::end_round(const Round& round) {
  round_.reset();
  since_round_ = {};
  for (const AskedDisk& disk : round.asked) {
    for (const WorkerId worker : disk.workers) {
      (disk.problem.empty() ? failed_ : answered_).erase(worker);
      (disk.problem.empty() ? answered_ : failed_).insert(worker);
      const auto reach = round.findings.reaches.find(&disk);
      reach == round.findings.reaches.end() ? void(reaches_.erase(worker))
                                            : void(reaches_[worker] = reach->second);
    }
    if (!disk.problem.empty() && stage_ != Stage::kStopped)
      tell_once(fmt::format("the copies on {} are left out for now: {}", disk.name, disk.problem));
  }
}

void Resumer::take(bool with_workers) {
  const auto round = begin_round(with_workers);
  const Latecomers latecomers = listener_.latecomers();
  round->may_wait = !with_workers || (waited_ < policy_.join_timeout && latecomers != Latecomers::kNone);
  round->trusts_folder = !with_workers && listener_.takes_over();
  auto work = [this, round, awaits_listed = round->may_wait && latecomers == Latecomers::kExpected,
               followed = round->trusts_folder ? listener_.followed() : Epochs()] {
    Disk& ledger = folder_.ledger_in_place();
    auto run = load_run(ledger);
    const bool is_lost = !run;
    if (is_lost) run = folder_.recognize(round->disks);
    if (is_lost && awaits_listed) throw Lacking("some of the machines may hold more, and have not joined");
    if (const std::string objection = folder_.objection(run->id, round->disks, round->ids);
        !objection.empty())
      throw InputError("{}", objection);
    const auto is_trusted = [&](const History& history) {
      return round->trusts_folder && !is_lost && history.unproven.empty() && !history.is_complete() &&
             !has_branch_set_aside(ledger, history.epochs.size());
    };
    const auto recalled = recall_history(ledger, *run, followed);
    round->is_recalled = recalled && is_trusted(*recalled);
    const History own = round->is_recalled ? *recalled : survey_history(ledger, std::move(*run));
    round->trusts_folder = round->is_recalled || is_trusted(own);
    if (!round->trusts_folder)
      round->findings = import_history(round->holders, ledger, own, is_lost, round->may_wait);
    if (!round->findings.conflict.empty() || (round->may_wait && !round->findings.missing.empty())) return;
    History history = round->findings.can_gain ? survey_history(ledger, own.run) : own;
    folder_.open(history, round->disks, round->may_wait);
    round->history = std::move(history);
  };
  executor_.run(JobQueue::kCopies, std::move(work),
                [this, round](const JobResult& result) { on_taken(*round, result); });
}

void Resumer::on_taken(Round& round, const JobResult& result) {
  end_round(round);
  if (stage_ == Stage::kStopped) return;
  std::string missing = round.findings.missing;
  try {
    if (result.error) std::rethrow_exception(result.error);
  } catch (const Lacking& lacking) {
    missing = lacking.what();
    if (!round.may_wait) return fail({Status::kRefused, missing});
  } catch (const std::exception& error) {
    return fail({Status::kRefused, error.what()});
  }
  if (!round.findings.conflict.empty()) return fail({Status::kFailed, round.findings.conflict, true});
  if (round.history) {
    stage_ = Stage::kWatching;
    if (round.trusts_folder) trusted_epochs_ = round.history->epochs.size();
    if (round.is_recalled) unchecked_ = round.history->epochs.back();
    running_ = &listener_.begin(std::move(*round.history));
  }
  for (const std::string& note : round.findings.notes) tell_once(note);
  has_looked_ = true;
  if (round.history) return;

  const auto has_failed = [](const AskedDisk& disk) { return disk.cannot_list && !disk.is_out_of_reach; };
  if (!listener_.takes_over() && !round.asked.empty() && std::ranges::all_of(round.asked, has_failed))
    return fail(
        {Status::kRefused, fmt::format("no worker's copies can be listed: {}", round.asked.front().problem)});
  if (!round.asked.empty()) {
    tell_once(fmt::format("{}{} Waiting up to {:g} s for more workers, as --join-timeout says", missing,
                          missing.ends_with('.') ? "" : ".", to_seconds(policy_.join_timeout)));
  }
}

// Later epochs are being committed meanwhile, and are the coordinator's own.
void Resumer::check_folder() {
  const auto round = begin_round(false);
  auto work = [this, last = *unchecked_] {
    const History sound = load_history(folder_.ledger_in_place()).value_or(History{});
    if (sound.epochs.size() <= last.epoch || sound.epochs[last.epoch].identity() != last.identity())
      throw Error("{}/ was damaged while this standby followed", kLedgerFolder);
  };
  executor_.run(JobQueue::kCopies, std::move(work), [this, round](const JobResult& result) {
    end_round(*round);
    if (stage_ != Stage::kStopped) result.error ? halt(describe(result.error)) : unchecked_.reset();
  });
}

void Resumer::halt(std::string cause) {
  stage_ = Stage::kHalting;
  halted_for_ = std::move(cause);
}

// By way of the commits' queue, after which all of that history is in the ledger.
void Resumer::look() {
  const auto round = begin_round(true);
  auto history = std::make_shared<History>(History{{.id = running_->run.id},
                                                   running_->epochs,
                                                   running_->incarnations,
                                                   running_->model,
                                                   running_->unproven});
  auto work = [this, round, history, nonce = listener_.nonce()] {
    if (!(round->objection = folder_.objection(history->run.id, round->disks, round->ids)).empty()) return;
    round->findings = look_through(round->holders, folder_.ledger_in_place(), *history, nonce);
  };
  executor_.run(
      JobQueue::kCommit, [] {},
      [this, round, work = std::move(work)](const JobResult&) {
        executor_.run(JobQueue::kCopies, work,
                      [this, round](const JobResult& result) { on_looked(*round, result); });
      });
}

void Resumer::on_looked(Round& round, const JobResult& result) {
  for (AskedDisk& disk : round.asked) {
    if (result.error && disk.problem.empty()) disk.problem = describe(result.error);
  }
  end_round(round);
  if (stage_ == Stage::kStopped) return;
  for (const std::string& note : round.findings.notes) tell_once(note);
  if (!round.findings.conflict.empty()) return fail({Status::kFailed, round.findings.conflict, true});
  if (!round.objection.empty()) return fail({Status::kRefused, round.objection});
  if (round.findings.can_gain) halt("a worker has joined with more of the run than the output folder has");
}

}  // namespace slowlight
