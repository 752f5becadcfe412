// What the scheduler is told, and what it concludes.
#include "cluster/schedule/scheduler.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/median.hpp"
#include "base/random.hpp"

namespace slowlight {
namespace {

using Status = Outcome::Status;

// Once none has joined for this long, the others are no longer waited for, though they are still welcome.
constexpr WallDuration kJoinGrace = 20s;

// A disk may be cleared, or another's job end. So an unfit machine is tried again, ever more rarely.
constexpr WallDuration kFirstBar = 1min;
constexpr WallDuration kBarMax = 4h;
constexpr WallDuration kCutMemory = 1h;

// A run that has failed on this many machines says nothing against the next.
constexpr size_t kWitnessesMax = 2;

// Of a run that keeps losing its workers with no commit between, which it may itself be killing.
constexpr uint32_t kRetriesMax = 2;

// What killed a run cannot be told, and may have come before any measurement. So it then claims much more.
constexpr uint64_t kMemoryAfterSetback = 4;

constexpr WallDuration kClaimInterval = 500ms;
constexpr WallDuration kSeatingInterval = 250ms;  // if nothing happens
constexpr WallDuration kPaceWindow = 2s;
constexpr size_t kPacesKept = 255;

}  // namespace

Scheduler::Scheduler(Settings settings, const std::vector<Demand>& demands, Orders& orders)
    : settings_(settings), orders_(orders) {
  for (const Demand& demand : demands) {
    jobs_.push_back({demand});
    queue_.insert(place_of(jobs_.size() - 1));
    work_left_ += demand.work();
  }
}

Scheduler::Place Scheduler::place_of(JobId id) const {
  const Job& job = jobs_[id];
  const Turn turn = job.needs_all    ? Turn::kLastTry
                    : job.demand.run ? Turn::kResumed
                    : job.has_begun  ? Turn::kPutBack
                                     : Turn::kNew;
  return {turn, -job.demand.work(), id};
}

void Scheduler::on_machine(MachineId machine, Offer offer) {
  if (records_.try_emplace(offer.name).second) last_newcomer_ = now_;
  machines_[machine].offer = std::move(offer);
}

void Scheduler::on_worker(MachineId machine, WorkerId worker) {
  Machine& joined = machines_.at(machine);
  joined.workers.insert(worker);
  joined.free.insert(worker);
  joined.workers_coming -= joined.workers_coming > 0;
  next_seating_ = now_;
}

void Scheduler::on_notice(WorkerId worker) {
  for (auto& [id, machine] : machines_) {
    if (!machine.workers.contains(worker) || !machine.leaving.insert(worker).second) continue;
    for (auto& [job, attempt] : running_) {
      for (Seat& seat : attempt.seats) seat.is_retired |= seat.is_lent && seat.worker == worker;
    }
    next_seating_ = now_;
  }
}

void Scheduler::on_lost(WorkerId worker) {
  const auto found = std::ranges::find_if(
      machines_, [&](const auto& entry) { return entry.second.workers.contains(worker); });
  if (found == machines_.end()) return;
  Machine& machine = found->second;
  machine.workers.erase(worker);
  machine.free.erase(worker);
  machine.leaving.erase(worker);
  for (auto& entry : running_) {
    Attempt& attempt = entry.second;
    std::erase_if(attempt.seats, [&](const Seat& seat) {
      if (seat.machine != found->first || (seat.worker != worker && !machine.workers.empty())) return false;
      vacate(seat);
      attempt.forget_pace();
      attempt.has_lost_worker = attempt.has_started;
      return true;
    });
  }
  if (machine.workers.empty()) machines_.erase(found);
  next_seating_ = now_;
}

void Scheduler::vacate(const Seat& seat) {
  Machine& machine = machines_.at(seat.machine);
  machine.taken -= seat.room;
  --machine.seats;
  if (!seat.worker || !machine.workers.contains(*seat.worker)) return;
  machine.free.insert(*seat.worker);
  orders_.release(*seat.worker);
}

void Scheduler::on_claimed(WorkerId worker, const message::Claimed& answer) {
  for (auto& [job, attempt] : running_) {
    const auto seat = std::ranges::find(attempt.seats, answer.number, &Seat::claim);
    if (seat == attempt.seats.end() || seat->worker != worker) continue;
    if (seat->is_granted && answer.cores == 0 && !std::exchange(attempt.is_evicted, true))
      orders_.evict(job, "it has outgrown its claim, and must wait for " + answer.holder);
    if (seat->is_granted) return;
    Machine& machine = machines_.at(seat->machine);
    next_seating_ = now_;
    if (answer.cores > 0) {
      seat->is_granted = true;
      machine.taken.cores -= seat->room.cores - answer.cores;
      seat->room.cores = answer.cores;
      return;
    }
    // Unevenly, so that two sweeps that have got in each other's way do not do so again.
    machine.others_until =
        now_ + kClaimInterval + kClaimInterval * (mix(seat->machine, answer.number) % 100) / 100;
    waits_for_ = answer.holder;
    waits_until_ = machine.others_until + kClaimInterval;
    vacate(*seat);
    attempt.seats.erase(seat);
    return;
  }
}

void Scheduler::withdraw_incomplete() {
  std::erase_if(running_, [this](const auto& entry) {
    const Attempt& attempt = entry.second;
    if (attempt.has_started || (attempt.seats.size() == attempt.width && !stopped_)) return false;
    for (const Seat& seat : attempt.seats) vacate(seat);
    queue_.insert(place_of(entry.first));
    return true;
  });
}

void Scheduler::on_unfit(JobId id, WorkerId worker, const std::string& why) {
  Attempt& attempt = running_.at(id);
  const auto seat = std::ranges::find(attempt.seats, std::optional(worker), &Seat::worker);
  if (seat == attempt.seats.end() || std::exchange(seat->is_retired, true)) return;
  const Machine& machine = machines_.at(seat->machine);
  Job& job = jobs_[id];
  attempt.was_refused = true;
  attempt.forget_pace();
  next_seating_ = now_;
  job.refused_by.insert(machine.offer.name);
  if (job.refused_by.size() > kWitnessesMax || is_barred(machine)) return;
  Record& record = records_.at(machine.offer.name);
  if (record.last_bar == 0s) orders_.notify(fmt::format("{} is left out: {}", machine.offer.name, why));
  record.last_bar = std::clamp(4 * record.last_bar, kFirstBar, kBarMax);
  record.barred_until = now_ + record.last_bar;
  record.barred_by = id;
}

void Scheduler::on_cut(WorkerId one, WorkerId other) {
  std::vector<std::string> names;
  for (const auto& [id, machine] : machines_) {
    if (machine.workers.contains(one) || machine.workers.contains(other)) names.push_back(machine.offer.name);
  }
  if (names.size() != 2) return;
  if (!records_.at(names[0]).cut_until.contains(names[1]))
    orders_.notify(
        fmt::format("{} and {} cannot reach each other, so runs avoid that pair", names[0], names[1]));
  records_.at(names[0]).cut_until[names[1]] = records_.at(names[1]).cut_until[names[0]] = now_ + kCutMemory;
}

// A first start is left out of the pace, since programs may take long to load.
void Scheduler::on_running(JobId job, double reached_s) {
  Attempt& attempt = running_.at(job);
  attempt.forget_pace();
  attempt.is_moving = false;
  if (reached_s > 0 || attempt.reached_s > 0) attempt.mark = {now_, reached_s};
  attempt.reached_s = reached_s;
}

void Scheduler::on_progress(JobId job, double reached_s) {
  Attempt& attempt = running_.at(job);
  if (reached_s <= attempt.reached_s) return;
  attempt.reached_s = reached_s;
  if (attempt.is_moving || (attempt.mark && now_ - attempt.mark->first < kPaceWindow)) return;
  if (attempt.mark) measure(job, attempt);
  attempt.mark = {now_, reached_s};
}

void Scheduler::on_memory(WorkerId worker, uint64_t used_bytes) {
  const auto found = std::ranges::find_if(running_, [&](const auto& entry) {
    return std::ranges::count(entry.second.seats, std::optional(worker), &Seat::worker) > 0;
  });
  if (found == running_.end() || found->second.width > 1) return;
  Job& job = jobs_[found->first];
  const bool is_news = !memory_needs_.for_hosts(job.demand.hosts);
  const uint64_t bytes = memory_needs_.note(job.demand.hosts, used_bytes);
  // In steps, so that one which grows steadily seldom has to ask.
  if (used_bytes + used_bytes / 8 > job.memory_bytes) job.memory_bytes = bytes;
  resize_claim(found->first);
  if (!is_news) return;
  for (auto& [id, machine] : machines_) machine.others_until = {};
  next_seating_ = now_;
}

void Scheduler::on_setback(JobId id) {
  Job& job = jobs_[id];
  if (running_.at(id).width > 1) return;
  const uint64_t bytes = need_of(id).memory_bytes;
  job.memory_bytes_failed = std::max(job.memory_bytes_failed, bytes);
  job.memory_bytes = std::max(bytes, std::min(bytes, UINT64_MAX / kMemoryAfterSetback) * kMemoryAfterSetback);
  resize_claim(id);
}

void Scheduler::resize_claim(JobId id) {
  const uint64_t own = std::max(jobs_[id].memory_bytes, room_for(jobs_[id].demand.hosts).memory_bytes);
  const bool is_known = memory_needs_.for_hosts(jobs_[id].demand.hosts).has_value();
  for (Seat& seat : running_.at(id).seats) {
    Machine& machine = machines_.at(seat.machine);
    const uint64_t bytes = std::min(own, machine.offer.room.memory_bytes);
    if (!seat.is_granted || seat.is_retired) continue;
    const bool was_guess = is_known && std::exchange(seat.is_guess, false);
    if (!was_guess && bytes <= seat.room.memory_bytes) continue;
    machine.taken -= seat.room;
    seat.room.memory_bytes = bytes;
    machine.taken += seat.room;
    orders_.claim(*seat.worker, seat.claim = ++claims_, id, seat.room, false);
  }
}

void Scheduler::measure(JobId job, Attempt& attempt) {
  const auto seat = std::ranges::find(attempt.seats, false, &Seat::is_retired);
  if (attempt.width > 1 || seat == attempt.seats.end()) return;
  attempt.pace = (attempt.reached_s - attempt.mark->second) * jobs_[job].demand.weight /
                 to_seconds(now_ - attempt.mark->first) / seat->room.cores;
  records_.at(machines_.at(seat->machine).offer.name).pace = attempt.pace;
  // One for each run, or one that crawls would by its many readings become the usual.
  std::erase_if(paces_, [job](const auto& entry) { return entry.first == job; });
  if (paces_.size() == kPacesKept) paces_.erase(paces_.begin());
  paces_.emplace_back(job, *attempt.pace);
  std::vector<double> paces;
  for (const auto& entry : paces_) paces.push_back(entry.second);
  usual_pace_ = median(std::move(paces));
}

void Scheduler::on_finished(JobId id) {
  Attempt& attempt = running_.at(id);
  if (std::exchange(attempt.is_finished, true)) return;
  const Job& job = jobs_[id];
  // One that was too short to be measured on its way.
  if (!attempt.pace && attempt.seats.size() == 1 && !job.demand.run && !job.has_begun &&
      now_ > attempt.seats[0].since) {
    attempt.mark = {attempt.seats[0].since, 0};
    measure(id, attempt);
  }
  for (const Seat& seat : std::exchange(attempt.seats, {})) vacate(seat);
  next_seating_ = now_;
}

bool Scheduler::on_end(JobId id, const Outcome& outcome) {
  Attempt attempt = std::move(running_.extract(id).mapped());
  Job& job = jobs_[id];
  const bool is_stranded = attempt.is_stranded() && outcome.status == Status::kAborted;
  for (const Seat& seat : attempt.seats) vacate(seat);
  next_seating_ = now_;
  job.has_begun = true;
  job.width_failed = std::max(job.width_failed, attempt.width);

  if (attempt.is_evicted && !attempt.was_refused && outcome.status == Status::kAborted) {
    queue_.insert(place_of(id));
    return true;
  }
  const bool may_go_on =
      outcome.status == Status::kRefused || (outcome.status == Status::kAborted && settings_.retries);
  if (may_go_on && !job.needs_all &&
      (attempt.was_refused || (is_stranded && job.retries++ < kRetriesMax) ||
       (attempt.has_lost_worker && outcome.status == Status::kAborted && try_again_on_all(id)))) {
    job.refusal = outcome;
    queue_.insert(place_of(id));
    return true;
  }
  if (job.needs_all) lift_bars(id);
  work_left_ -= job.demand.work();
  if (outcome.status == Status::kComplete) work_done_ += job.demand.work();
  return false;
}

// The fault was the run's, then, and not that of the machines.
void Scheduler::lift_bars(JobId job) {
  for (auto& [name, record] : records_) {
    if (record.barred_by == job) record.barred_until = {};
  }
}

// Before it is given up: it may have been killed only because it shared its machines.
bool Scheduler::try_again_alone(JobId id) {
  Job& job = jobs_[id];
  const bool has_had_all = std::ranges::all_of(machines_, [&](const auto& entry) {
    return job.memory_bytes_failed >= entry.second.offer.room.memory_bytes;
  });
  if (job.memory_bytes_failed == 0 || has_had_all) return false;
  job.memory_bytes = job.memory_bytes_failed = UINT64_MAX;
  job.refused_by.clear();
  lift_bars(id);
  return true;
}

uint32_t Scheduler::widest(JobId job) const {
  return std::min<uint64_t>({records_.size(), settings_.machines_max, jobs_[job].demand.hosts});
}

// And then it may be too large for any of them.
bool Scheduler::try_again_on_all(JobId id) {
  Job& job = jobs_[id];
  if (settings_.each > 0 || job.width_failed >= widest(id)) return false;
  job.needs_all = true;
  job.refused_by.clear();
  lift_bars(id);
  return true;
}

void Scheduler::give_up(JobId job, const Outcome& outcome) {
  lift_bars(job);
  work_left_ -= jobs_[job].demand.work();
  orders_.report_end(job, outcome);
}

bool Scheduler::may_get_more() const {
  return records_.size() < settings_.machines && now_ < settings_.join_timeout;
}

bool Scheduler::expects_more() const { return may_get_more() && now_ < last_newcomer_ + kJoinGrace; }

void Scheduler::tick(WallDuration elapsed) {
  now_ += elapsed;
  if (!machines_.empty()) last_machine_ = now_;
  if (!stopped_ && now_ - last_machine_ > settings_.join_timeout) {
    stopped_ = {
        Status::kAborted,
        fmt::format("no worker joined in {:g} s. Check their --join address and their token, or raise "
                    "--join-timeout.",
                    to_seconds(settings_.join_timeout))};
  }
  withdraw_incomplete();
  if (std::ranges::any_of(running_, [](const auto& entry) { return entry.second.has_started; }))
    busy_ += elapsed;
  if (stopped_) {
    for (const Place& place : std::exchange(queue_, {})) give_up(std::get<JobId>(place), *stopped_);
  } else if (now_ >= next_seating_) {
    next_seating_ = now_ + kSeatingInterval;
    seat_all();
  }
}

Scheduler::Progress Scheduler::progress() const {
  double under_way = 0;
  double longest_s = 0;
  size_t started = 0;
  for (const auto& [id, attempt] : running_) {
    started += attempt.has_started && !attempt.is_stranded();
    const Demand& demand = jobs_[id].demand;
    const double done = std::min(attempt.reached_s, demand.length_s) * demand.weight;
    under_way += done;
    if (attempt.pace && !attempt.seats.empty())
      longest_s =
          std::max(longest_s, (demand.work() - done) / *attempt.pace / attempt.seats.back().room.cores);
  }
  Progress progress{started, queue_.size() + running_.size() - started, machines_at_work().size(),
                    machines_.size()};
  if (work_done_ + under_way > 0)
    progress.left_s =
        std::max(longest_s, (work_left_ - under_way) / (work_done_ + under_way) * to_seconds(busy_));
  if (now_ < waits_until_) progress.waits_for = waits_for_;
  return progress;
}

}  // namespace slowlight
