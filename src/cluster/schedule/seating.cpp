// The scheduler's choices.
#include <fmt/format.h>

#include <algorithm>

#include "cluster/schedule/scheduler.hpp"

namespace slowlight {
namespace {

// How many runs that cannot start are passed over, in search of one that can.
constexpr size_t kLookAhead = 256;

// A machine that takes longer to start another worker makes do with those that it has.
constexpr WallDuration kWorkerPatience = 20s;

// A run moves if it would go this many times as fast, and end that much sooner. Runs differ in ways that
// their weights miss, so a move may gain nothing: they are few.
constexpr double kSpeedUpMin = 2;
constexpr double kGainSecondsMin = 3;
constexpr uint32_t kMovesMax = 2;

// One that is this slow goes ahead of those that wait, at the last moment from which it can end with them.
constexpr double kSpeedUpToJumpQueue = 5;

// Of a machine's memory, for a run of which nothing is known. Workers measure the whole a little differently.
constexpr double kGuessedShare = 0.55;

}  // namespace

void Scheduler::seat_all() {
  kept_.clear();
  for (auto& [job, attempt] : running_) {
    find_workers(job, attempt);
    go_ahead(job, attempt);
    if (attempt.has_started && !attempt.is_evicted && !attempt.is_finished) fill_up(job, attempt);
    if (settings_.moves) relieve_laggard(job, attempt);
  }
  if (settings_.moves && usual_pace_ > 0) {
    const double waiting_s = seconds_for_queue();
    for (auto& [job, attempt] : running_) move_if_slow(job, attempt, waiting_s);
  }
  // Runs that are resumed wait for all machines, since any may hold their state, and then have first pick.
  const auto resumes = [this](auto place) {
    return place != queue_.end() && std::get<Turn>(*place) == Turn::kResumed;
  };
  if (resumes(queue_.begin()) && expects_more()) return;
  for (auto next = queue_.begin(); resumes(next) && running_.size() < settings_.runs_max;)
    next = try_to_start(std::get<JobId>(*next), true) ? queue_.erase(next) : std::next(next);

  const auto has_free_core = [this] {
    return std::ranges::any_of(machines_, [](const auto& entry) {
      return entry.second.taken.cores < entry.second.offer.room.cores;
    });
  };
  size_t passed = 0;
  for (auto next = queue_.begin(); next != queue_.end() && passed < kLookAhead &&
                                   running_.size() < settings_.runs_max && has_free_core();) {
    const JobId job = std::get<JobId>(*next);
    const std::vector<MachineId> possible = candidates(job);
    const bool has_no_place = possible.empty() && jobs_[job].refusal && !expects_more();
    if (has_no_place && try_again_alone(job)) continue;
    if (has_no_place && !awaits_fit_machine()) {
      next = queue_.erase(next);
      try_again_on_all(job) ? void(queue_.insert(place_of(job))) : give_up(job, *jobs_[job].refusal);
    } else if (try_to_start(job, false)) {
      next = queue_.erase(next);
    } else if (!possible.empty() && width_of(job, possible) > 1) {
      break;  // or smaller runs would take each machine as it came free
    } else {
      if (std::get<Turn>(*next) < Turn::kNew) keep_machine_for(job);
      ++next;
      ++passed;
    }
  }
}

bool Scheduler::awaits_fit_machine() {
  if (may_get_more() && !std::exchange(has_told_of_wait_, true)) {
    orders_.notify(
        fmt::format("only {} of {} machines have joined, and some runs can go to none of those. Waiting up "
                    "to {:g} s for the others, as --join-timeout says",
                    records_.size(), settings_.machines, to_seconds(settings_.join_timeout)));
  }
  return may_get_more();
}

// Or each room that came free would go to a run that needs less.
void Scheduler::keep_machine_for(JobId job) {
  std::vector<MachineId> busy = candidates(job);
  const auto attempt = running_.find(job);
  std::erase_if(busy, [&](MachineId id) {
    return machines_.at(id).seats == 0 || kept_.contains(id) ||
           (attempt != running_.end() && std::ranges::count(attempt->second.seats, id, &Seat::machine) > 0);
  });
  if (busy.empty()) return;
  kept_.insert(std::ranges::max(busy, {}, [&, needed = need_of(job)](MachineId id) {
    const Machine& machine = machines_.at(id);
    Room left = machine.offer.room;
    left -= machine.taken;
    return std::pair(runs_that_fit(needed, machine.offer.room) > 0, left.memory_bytes);
  }));
}

void Scheduler::find_workers(JobId job, Attempt& attempt) {
  for (auto seat = attempt.seats.begin(); seat != attempt.seats.end();) {
    Machine& machine = machines_.at(seat->machine);
    if (!seat->worker && !machine.free.empty()) {
      seat->worker = machine.free.extract(machine.free.begin()).value();
      orders_.claim(*seat->worker, seat->claim = ++claims_, job, seat->room, seat->is_guess);
    }
    if (seat->worker || now_ - seat->since < kWorkerPatience) {
      ++seat;
      continue;
    }
    machine.offer.workers_max = machine.workers.size();
    machine.workers_coming = 0;
    vacate(*seat);
    seat = attempt.seats.erase(seat);
  }
}

void Scheduler::go_ahead(JobId job, Attempt& attempt) {
  if (!attempt.has_started) {
    if (std::ranges::count(attempt.seats, true, &Seat::is_granted) < attempt.width) return;
    attempt.has_started = true;
    if (jobs_[job].needs_all) attempt.width = widest(job);  // it may just have killed some
    orders_.start(job, attempt.width);
  }
  for (Seat& seat : attempt.seats) {
    if (!seat.is_granted || std::exchange(seat.is_lent, true)) continue;
    orders_.lend(job, *seat.worker, seat.room.cores);
    seat.since = now_;
    const auto relieved = std::ranges::find(attempt.seats, seat.relieves, &Seat::worker);
    if (!seat.relieves || relieved == attempt.seats.end() || relieved->is_retired) continue;
    Seat& slow = *relieved;
    orders_.notify(fmt::format("{} is slow, so its run moves to {}", machines_.at(slow.machine).offer.name,
                               machines_.at(seat.machine).offer.name));
    slow.is_retired = true;
    ++jobs_[job].moves;
    attempt.forget_pace();
    attempt.is_moving = true;
    orders_.recall(job, *slow.worker);
  }
}

// A run that has lost a worker comes before any that waits.
void Scheduler::fill_up(JobId job, Attempt& attempt) {
  while (std::ranges::count(attempt.seats, false, &Seat::is_retired) < attempt.width) {
    const std::vector<MachineId> found = with_room(job, attempt.width);
    if (found.empty()) return keep_machine_for(job);
    take_seat(job, attempt, found.front());
  }
}

bool Scheduler::try_to_start(JobId job, bool only_at_home) {
  const std::vector<MachineId> possible = candidates(job);
  if (possible.empty()) return false;
  const uint32_t width = width_of(job, possible);
  const std::vector<MachineId> found = with_room(job, width);
  if (found.size() < width) return false;
  if (only_at_home && found.front() != home_of(job)) return false;
  Attempt& attempt = running_[job] = {.width = width};
  for (uint32_t seat = 0; seat < width; ++seat) take_seat(job, attempt, found[seat]);
  return true;
}

void Scheduler::take_seat(JobId job, Attempt& attempt, MachineId id) {
  Machine& machine = machines_.at(id);
  const Room& all = machine.offer.room;
  Room room = attempt.width == 1 ? need_of(job) : room_for(jobs_[job].demand.hosts / attempt.width);
  room.cores = all.cores;
  const uint64_t guess = attempt.width == 1 ? guess_for(job, machine) : 0;
  if (attempt.width == 1) {
    // The cores of all machines, those still to join too, are split among the runs that are left.
    double cores = fit_cores();
    const size_t machines = expects_more() ? settings_.machines : machines_.size();
    cores *= static_cast<double>(std::min<size_t>(machines, settings_.machines_max)) / machines_.size();
    const size_t runs = std::min<size_t>(queue_.size() + running_.size() - queue_.contains(place_of(job)),
                                         settings_.runs_max);
    room.cores = 1;
    const uint64_t fit = std::clamp<uint64_t>(runs_that_fit(room, all), 1, machine.offer.workers_max);
    room.cores = std::clamp<uint64_t>(std::max<uint64_t>(cores / runs, all.cores / fit), 1,
                                      all.cores - machine.taken.cores);
  }
  room.memory_bytes = std::min(std::max(room.memory_bytes, guess), all.memory_bytes);
  machine.taken += room;
  machine.has_worked = true;
  attempt.seats.push_back({.machine = id, .room = room, .since = now_, .is_guess = guess > 0});
  if (++machine.seats > machine.workers.size() + machine.workers_coming) {
    ++machine.workers_coming;
    orders_.add_worker(id);
  }
  find_workers(job, attempt);
}

// On one machine, with one core.
Room Scheduler::need_of(JobId id) const {
  const Job& job = jobs_[id];
  Room room = room_for(job.demand.hosts);
  room.memory_bytes =
      std::max({room.memory_bytes, job.memory_bytes, memory_needs_.for_hosts(job.demand.hosts).value_or(0)});
  return room;
}

// Zero if its memory is known.
uint64_t Scheduler::guess_for(JobId job, const Machine& machine) const {
  if (memory_needs_.for_hosts(jobs_[job].demand.hosts)) return 0;
  return kGuessedShare * machine.offer.room.memory_bytes;
}

uint64_t Scheduler::fit_cores() const {
  uint64_t cores = 0;
  for (const auto& [id, machine] : machines_) cores += is_barred(machine) ? 0 : machine.offer.room.cores;
  return cores;
}

double Scheduler::seconds_for_queue() const {
  double work = work_left_;
  for (const auto& [job, attempt] : running_) work -= jobs_[job].demand.work();
  return work / usual_pace_ / std::max<uint64_t>(fit_cores(), 1);
}

void Scheduler::move_if_slow(JobId id, Attempt& attempt, double waiting_s) {
  const Job& job = jobs_[id];
  const auto seat = std::ranges::find(attempt.seats, false, &Seat::is_retired);
  if (!attempt.pace || job.moves >= kMovesMax ||
      std::ranges::count(attempt.seats, false, &Seat::is_retired) != 1 || !seat->is_lent)
    return;
  if (*attempt.pace * (queue_.empty() ? kSpeedUpMin : kSpeedUpToJumpQueue) > usual_pace_) return;
  const auto has_been_at = [&](MachineId machine) {
    return std::ranges::count(attempt.seats, machine, &Seat::machine) > 0;
  };
  std::vector<MachineId> idle = with_room(id, 1, machines_.at(seat->machine).seats == 1);
  std::erase_if(idle, [&](MachineId each) {
    return machines_.at(each).seats > 0 || is_barred(machines_.at(each)) || has_been_at(each);
  });
  if (idle.empty()) return;
  const MachineId best = std::ranges::max(idle, {}, [&](MachineId each) {
    const Machine& machine = machines_.at(each);
    return std::pair(records_.at(machine.offer.name).last_bar == 0s, pace_of(machine));
  });
  const Machine& target = machines_.at(best);
  const double speed_up = std::min(pace_of(target), usual_pace_) / *attempt.pace;
  // One that has outlasted its estimate may well take as long again.
  const double left_s = std::abs(job.demand.length_s - attempt.reached_s) * job.demand.weight /
                        *attempt.pace / seat->room.cores;
  if (speed_up < kSpeedUpMin || left_s * (1 - 1 / speed_up) < kGainSecondsMin) return;
  if (!queue_.empty() && left_s / speed_up < waiting_s) return;

  const std::optional<WorkerId> slow = seat->worker;
  take_seat(id, attempt, best);
  attempt.seats.back().relieves = slow;
}

void Scheduler::relieve_laggard(JobId job, Attempt& attempt) {
  const auto slow = std::ranges::find(attempt.seats, attempt.laggard, &Seat::worker);
  if (!attempt.laggard || slow == attempt.seats.end() || slow->is_retired || jobs_[job].moves >= kMovesMax ||
      std::ranges::count(attempt.seats, false, &Seat::is_retired) != attempt.width)
    return;
  std::vector<MachineId> idle = with_room(job, attempt.width, 1);
  std::erase_if(idle, [this](MachineId each) { return is_barred(machines_.at(each)); });
  if (idle.empty()) return;
  take_seat(job, attempt, idle.front());
  attempt.seats.back().relieves = attempt.laggard;
}

// Barred machines are the last resort.
std::vector<MachineId> Scheduler::candidates(JobId job) const {
  std::vector<MachineId> fit;
  std::vector<MachineId> barred;
  for (const auto& [id, machine] : machines_) {
    if (machine.leaving.empty() && !jobs_[job].refused_by.contains(machine.offer.name))
      (is_barred(machine) ? barred : fit).push_back(id);
  }
  return fit.empty() && !expects_more() ? barred : fit;
}

// The machines that a run needs are waited for longer than those that would only be of use.
uint32_t Scheduler::width_of(JobId job, const std::vector<MachineId>& candidates) const {
  const auto machines = [&](bool with_missing) {
    const size_t missing = settings_.machines - std::min<size_t>(settings_.machines, records_.size());
    return std::min<uint32_t>(candidates.size() + (with_missing ? missing : 0), settings_.machines_max);
  };
  const uint32_t at_most = machines(now_ < settings_.join_timeout);
  if (settings_.each > 0) return std::min(settings_.each, at_most);
  uint64_t memory = 0;
  for (const MachineId id : candidates) memory = std::max(memory, machines_.at(id).offer.room.memory_bytes);
  const uint64_t hosts = jobs_[job].demand.hosts;
  if (jobs_[job].needs_all) return std::min<uint64_t>(machines(false), hosts);
  return std::max(workers_for_each_run({at_most + 1, hosts}, at_most, memory),
                  workers_for_each_run({jobs_.size(), hosts}, machines(expects_more()), memory));
}

// The best first. A run that fits no machine by its estimate may still have the largest to itself.
std::vector<MachineId> Scheduler::with_room(JobId job, uint32_t width, size_t machines_leaving) const {
  std::vector<MachineId> found = candidates(job);
  const Room needed = need_of(job);
  uint64_t most_that_fit = 0;
  for (const MachineId id : found)
    most_that_fit = std::max(most_that_fit, runs_that_fit(needed, machines_.at(id).offer.room));
  std::erase_if(found, [&](MachineId id) {
    const Machine& machine = machines_.at(id);
    if (now_ < machine.others_until || kept_.contains(id)) return true;
    if (width > 1 || most_that_fit == 0) return machine.seats > 0;
    Room left = machine.offer.room;
    left -= machine.taken;
    return machine.seats >= machine.offer.workers_max || runs_that_fit(needed, left) == 0 ||
           left.memory_bytes < guess_for(job, machine);
  });
  const auto home = home_of(job);
  std::ranges::stable_sort(found, std::greater(), [&](MachineId id) {
    const Machine& machine = machines_.at(id);
    const auto run = jobs_[job].demand.run;
    return std::tuple(id == home, run && machine.offer.runs.contains(*run),
                      width > 1 || most_that_fit == 0 ? machine.offer.room.memory_bytes : 0,
                      pace_of(machine) * kSpeedUpMin >= usual_pace_,
                      machine.offer.room.cores - machine.taken.cores, machine.has_worked);
  });
  if (width > 1) avoid_cuts(found, width);
  const std::set<MachineId> at_work = machines_at_work();
  size_t may_wake =
      settings_.machines_max - std::min<size_t>(at_work.size() - machines_leaving, settings_.machines_max);
  std::vector<MachineId> allowed;
  for (const MachineId id : found) {
    const bool is_idle = !at_work.contains(id);
    if (is_idle && may_wake == 0) continue;
    may_wake -= is_idle;
    allowed.push_back(id);
  }
  return allowed;
}

// Leaves machines that can all reach each other, unless those are too few and no others will come free.
void Scheduler::avoid_cuts(std::vector<MachineId>& found, uint32_t width) const {
  const auto is_cut = [this](MachineId one, MachineId other) {
    const auto& cuts = records_.at(machines_.at(one).offer.name).cut_until;
    const auto cut = cuts.find(machines_.at(other).offer.name);
    return cut != cuts.end() && now_ < cut->second;
  };
  std::ranges::stable_sort(found, {}, [this](MachineId id) {
    return std::ranges::count_if(records_.at(machines_.at(id).offer.name).cut_until,
                                 [this](const auto& cut) { return now_ < cut.second; });
  });
  std::vector<MachineId> whole;
  for (const MachineId id : found) {
    const bool is_sound = records_.at(machines_.at(id).offer.name).cut_until.empty();
    if (is_sound || std::ranges::none_of(whole, std::bind_front(is_cut, id))) whole.push_back(id);
  }
  if (whole.size() >= width || !machines_at_work().empty()) found = std::move(whole);
}

std::optional<MachineId> Scheduler::home_of(JobId job) const {
  const auto run = jobs_[job].demand.run;
  if (!run) return std::nullopt;
  std::optional<std::pair<EpochNumber, MachineId>> best;
  for (const MachineId id : candidates(job)) {
    const auto& held = machines_.at(id).offer.runs;
    if (const auto found = held.find(*run); found != held.end())
      best = std::max(best, std::optional(std::pair(found->second, id)));
  }
  return best ? std::optional(best->second) : std::nullopt;
}

bool Scheduler::is_barred(const Machine& machine) const {
  return now_ < records_.at(machine.offer.name).barred_until;
}

double Scheduler::pace_of(const Machine& machine) const {
  return records_.at(machine.offer.name).pace.value_or(usual_pace_);
}

// A machine whose runs have all left it is not at work, though they still have its workers.
std::set<MachineId> Scheduler::machines_at_work() const {
  std::set<MachineId> at_work;
  for (const auto& [job, attempt] : running_) {
    for (const Seat& seat : attempt.seats) {
      if (!seat.is_retired) at_work.insert(seat.machine);
    }
  }
  return at_work;
}

}  // namespace slowlight
