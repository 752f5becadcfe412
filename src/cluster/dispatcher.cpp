#include "cluster/dispatcher.hpp"

#include <algorithm>

namespace slowlight {

using Status = Outcome::Status;

Dispatcher::Dispatcher(Run::Surroundings surroundings, Scheduler::Settings settings, bool shares_machines,
                       Batch batch)
    : surroundings_(std::move(surroundings)),
      shares_machines_(shares_machines),
      batch_(std::move(batch)),
      scheduler_(settings, batch_.demands, *this) {
  for (JobId job = 0; job < batch_.demands.size(); ++job) {
    if (batch_.demands[job].run) holders_[job];
  }
  surroundings_.pool.add_reader(*this);
}

void Dispatcher::on_surveyed(WorkerId worker, message::Surveyed survey) {
  const MachineInfo& info = surroundings_.pool.machine(worker);
  const bool is_first =
      std::ranges::none_of(workers_, [&](auto each) { return each.second == survey.family; });
  if (!workers_.emplace(worker, survey.family).second) return;
  if (is_first) {
    for (auto& [job, machines] : holders_) {
      if (const auto run = batch_.demands[job].run; run && survey.runs.contains(*run))
        machines.insert(survey.family);
    }
    scheduler_.on_machine(survey.family,
                          {.name = info.name.empty() ? "the worker at " + info.address : info.name,
                           .room = {info.threads, survey.memory_bytes, survey.processes},
                           .workers_max = shares_machines_ && survey.can_add_workers ? info.threads : 1,
                           .runs = std::move(survey.runs)});
  }
  scheduler_.on_worker(survey.family, worker);
}

bool Dispatcher::has_left_records(WorkerId worker) const {
  const auto known = workers_.find(worker);
  return known != workers_.end() && std::ranges::any_of(holders_, [&](const auto& entry) {
           return !attempts_.contains(entry.first) && entry.second.contains(known->second);
         });
}

void Dispatcher::on_outranked(WorkerId worker, const Message& message) {
  for (const auto& [job, attempt] : attempts_) {
    if (Leader* leader = attempt.run->leader()) leader->on_message(worker, message);
  }
}

void Dispatcher::tick(WallDuration elapsed) {
  std::erase_if(workers_, [this](const auto& entry) {
    if (surroundings_.pool.is_staying(entry.first)) return false;
    const bool is_gone = !surroundings_.pool.has(entry.first);
    is_gone ? scheduler_.on_lost(entry.first) : scheduler_.on_notice(entry.first);
    return is_gone;
  });
  std::erase_if(attempts_, [&](auto& entry) {
    Attempt& attempt = attempts_.at(entry.first);
    attempt.run->tick(elapsed);
    hand_over(attempt);
    if (Coordinator* coordinator = attempt.run->coordinator()) observe(entry.first, *coordinator);
    if (const bool waits = scheduler_.is_stranded(entry.first); std::exchange(attempt.waits, waits) != waits)
      batch_.on_wait(entry.first, waits);
    if (attempt.run->outcome()) conclude(entry.first, *attempt.run);
    return attempt.run->outcome() != nullptr;
  });
  scheduler_.tick(elapsed);
  watch_.wait_or_exit(elapsed, surroundings_.policy, std::bind_front(&Dispatcher::notify, this),
                      "give the same command again");
  if (surroundings_.progress.is_due()) surroundings_.progress.show(batch_.describe(scheduler_.progress()));
}

void Dispatcher::hand_over(Attempt& attempt) {
  Coordinator* const coordinator = attempt.run->coordinator();
  if (!coordinator) return;
  for (const auto& [worker, threads] : std::exchange(attempt.promised, {})) {
    if (surroundings_.pool.has(worker)) coordinator->take(worker, threads);
  }
}

void Dispatcher::observe(JobId job, Coordinator& coordinator) {
  if (scheduler_.has_last_try(job)) coordinator.expect_no_others();
  for (const auto& [worker, member] : coordinator.workers().members()) {
    if (!member.complaint.empty()) scheduler_.on_unfit(job, worker, member.complaint);
  }
  scheduler_.on_laggard(job, coordinator.laggard());
  const size_t epochs = coordinator.history().epochs.size();
  if (std::exchange(attempts_.at(job).epochs, epochs).value_or(epochs) < epochs) scheduler_.on_commit(job);
  const auto before = std::exchange(attempts_.at(job).recoveries, coordinator.recoveries());
  if (before && coordinator.recoveries() > *before) scheduler_.on_setback(job);
  // Also as it ends, since a run that may not recover has found a cut too.
  if (before != coordinator.recoveries() || coordinator.phase() >= Coordinator::Phase::kEnding) {
    for (const auto& [from, to] : coordinator.workers().outages()) scheduler_.on_cut(from, to);
  }
  if (!coordinator.has_run() || coordinator.phase() < Coordinator::Phase::kRunning) return;
  const double reached_s = to_seconds(coordinator.reached() - kTimeZero);
  if (std::exchange(attempts_.at(job).incarnation, coordinator.incarnation()) != coordinator.incarnation()) {
    scheduler_.on_running(job, reached_s);
    holders_[job].clear();
    for (const WorkerId worker : coordinator.workers().assigned()) {
      if (workers_.contains(worker)) holders_[job].insert(workers_.at(worker));
    }
  }
  scheduler_.on_progress(job, reached_s);
  if (coordinator.phase() == Coordinator::Phase::kEnded && coordinator.outcome().status == Status::kComplete)
    scheduler_.on_finished(job);
}

void Dispatcher::conclude(JobId job, Run& run) {
  const Outcome& outcome = *run.outcome();
  if (outcome.ends_for_good()) holders_.erase(job);
  if (scheduler_.on_end(job, outcome)) {
    if (outcome.status != Status::kRefused) to_resume_.insert(job);
    return batch_.on_wait(job, true);
  }
  report_end(job, outcome);
}

void Dispatcher::report_end(JobId job, const Outcome& outcome) {
  surroundings_.progress.clear();
  batch_.on_end(job, outcome);
}

void Dispatcher::stop(const Outcome& outcome) {
  scheduler_.stop(outcome);
  if (outcome.status == Outcome::Status::kInterrupted) watch_.stop_waiting();
  for (auto& [job, attempt] : attempts_) attempt.run->end(outcome);
}

// Workers that were given as machines of their own start at once, even if they share one: their guesses pass
// for one run's.
void Dispatcher::claim(WorkerId worker, uint64_t number, JobId job, Room room, bool is_guess) {
  const uint32_t run = is_guess && shares_machines_ ? UINT32_MAX : job;
  surroundings_.pool.send(
      worker,
      {.body = message::Claim{number, sweep_, run, static_cast<uint32_t>(room.cores), room.memory_bytes}});
}

void Dispatcher::start(JobId job, uint32_t workers) {
  Job asked = batch_.job_for(job);
  asked.workers = workers;
  asked.resumes |= to_resume_.contains(job);
  attempts_[job].name = asked.output.filename();
  attempts_[job].run = std::make_unique<Run>(surroundings_, std::move(asked));
}

void Dispatcher::lend(JobId job, WorkerId worker, uint32_t threads) {
  attempts_.at(job).promised[worker] = threads;
  hand_over(attempts_.at(job));
}

void Dispatcher::recall(JobId job, WorkerId worker) {
  if (Coordinator* coordinator = attempts_.at(job).run->coordinator()) coordinator->move_off(worker);
}

void Dispatcher::evict(JobId job, const std::string& why) {
  Run& run = *attempts_.at(job).run;
  if (run.is_ending()) return;
  notify(fmt::format("{} is put back in the queue: {}", attempts_.at(job).name, why));
  run.end({Status::kAborted, why});
}

void Dispatcher::add_worker(MachineId machine) {
  const auto first = std::ranges::find(workers_, machine, [](auto each) { return each.second; });
  surroundings_.pool.send(first->first, {.body = message::AddWorker{}});
}

}  // namespace slowlight
