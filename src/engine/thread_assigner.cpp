#include "engine/thread_assigner.hpp"

#include <chrono>
#include <numeric>
#include <utility>

#include "engine/group_run.hpp"

namespace slowlight {
namespace {

// Less work than this is done sooner than another thread is woken and has it in its cache.
constexpr uint32_t kHandOverNs = 40'000;

}  // namespace

ThreadAssigner::ThreadAssigner(Partition& partition, ThreadPool& pool)
    : partition_(partition),
      pool_(pool),
      regrouper_(partition),
      tasks_(pool.size()),
      occupations_(pool.size()),
      backlogs_ns_(pool.size()) {
  adopt_groups();
}

void ThreadAssigner::adopt_groups() {
  const Grouping& grouping = *partition_.grouping;
  assignments_.clear();
  loads_ns_.assign(pool_.size(), 0);
  for (const Grouping::WorkUnit& unit : grouping.units()) {
    assignments_.push_back({.home = static_cast<uint16_t>(unit.home), .has_hosts = unit.has_hosts});
  }
  for (UnitId to = 0; const Grouping::WorkUnit& unit : grouping.units()) {
    const Duration lead = grouping[unit.groups.front()].lead;
    for (UnitId from = 0; const Duration distance : grouping.distances_to(to++)) {
      Duration& least = assignments_[from++].delay_min;
      least = std::min(least, distance + lead);
    }
  }
}

void ThreadAssigner::slide(VirtualTime floor, VirtualTime cap, const Engine::Extender* extend) {
  extend_ = extend;
  extend_at_ = floor + (cap - floor) / 2;
}

void ThreadAssigner::extend() {
  HorizonTracker& horizons = *partition_.horizons;
  const VirtualTime floor = partition_.next();
  const VirtualTime cap = (*extend_)(floor);
  slide(floor, cap, cap > horizons.cap() ? extend_ : nullptr);
  if (extend_ != nullptr) horizons.extend(cap);
}

bool ThreadAssigner::run(VirtualTime& cap) {
  goes_backwards_ = !goes_backwards_;
  if (has_tasks()) pool_.run(*this);
  cap = partition_.horizons->cap();
  if (!regrouper_.is_due()) return true;
  regrouper_.regroup();
  adopt_groups();
  return false;
}

// A rack unit may have only its switches to run, at the end of a window.
bool ThreadAssigner::runs_hosts(UnitId unit) const {
  const HorizonTracker& horizons = *partition_.horizons;
  return assignments_[unit].has_hosts && horizons.due(unit) < horizons.cap();
}

// A guess at the unit's next run.
uint32_t ThreadAssigner::cost_ns(UnitId unit) const {
  const Assignment& assignment = assignments_[unit];
  if (runs_hosts(unit)) return assignment.usual_ns == 0 ? kHandOverNs : assignment.usual_ns;
  const size_t packets = partition_.posted[partition_.grouping->units()[unit].groups.front()].packets;
  return switches_cost_ns(0, std::min<size_t>(packets, UINT16_MAX));
}

// Whether a ready unit is not worth waking its home for.
bool ThreadAssigner::is_stray(UnitId unit) const {
  return pool_.is_resting(assignments_[unit].home) && cost_ns(unit) < kHandOverNs / 2;
}

// Switches come before hosts, because others wait for them sooner. Hosts that are held up far behind come
// before the thread's own: were they helped only by threads with nothing left to do, all the others would
// first run as far ahead as they may, and from then on wait for them as at a barrier. But switches
// that nothing in this window waits for come after hosts: they are short and move freely, so they fill the
// gaps at its end.
std::pair<ThreadAssigner::Rank, VirtualTime> ThreadAssigner::rank(UnitId unit, unsigned thread) const {
  const HorizonTracker& horizons = *partition_.horizons;
  const Assignment& assignment = assignments_[unit];
  const VirtualTime due = horizons.due(unit);
  const bool is_last = due + assignment.delay_min >= horizons.cap();
  const Rank as_switches = is_last ? kLastSwitches : kSwitches;
  if (assignment.home == thread) {
    if (!runs_hosts(unit)) return {as_switches, due};
    if (!is_last) return {kHosts, due};
    // The hosts that ended one window begin the next, while they are in the cache.
    const Duration place(goes_backwards_ ? unit : assignments_.size() - unit);
    return {kHosts, horizons.cap() - assignment.delay_min - place};
  }
  const bool late = pool_.is_late(assignment.home);
  const bool held_up = assignment.held_up && occupations_[assignment.home].hosts;
  if (!runs_hosts(unit)) return {late || held_up || is_stray(unit) ? as_switches : kSpareSwitches, due};

  const VirtualTime lagging = due + horizons.steps().slack() / 2;
  if (late || (held_up && loads_ns_[thread] + assignment.usual_ns <= loads_ns_[assignment.home]))
    return {kHosts, lagging};
  return {(held_up && assignment.held_long) || is_stray(unit) ? kSpareHosts : kNone, lagging};
}

// An index into the ready units.
std::optional<size_t> ThreadAssigner::choose(unsigned thread) const {
  const std::span<const UnitId> ready = partition_.horizons->ready();
  std::optional<size_t> best;
  auto best_rank = std::pair(kNone, VirtualTime::min());
  for (size_t index = 0; index < ready.size(); ++index) {
    const auto its_rank = rank(ready[index], thread);
    if (its_rank >= best_rank) continue;
    best = index;
    best_rank = its_rank;
  }
  return best;
}

// Wakes threads for what is still ready once `thread` has chosen, but for the strays that it will soon be
// back for. It takes a stray whenever it has nothing else, so none is left if it has no task.
void ThreadAssigner::wake_threads(unsigned thread) {
  std::ranges::transform(occupations_, backlogs_ns_.begin(), &Occupation::cost_ns);
  if (pool_.is_late(thread)) backlogs_ns_[thread] = kHandOverNs;
  unsigned helpers = 0;
  for (const UnitId unit : partition_.horizons->ready()) {
    Assignment& assignment = assignments_[unit];
    const uint64_t cost = cost_ns(unit);
    if (is_stray(unit) && backlogs_ns_[thread] + cost < kHandOverNs) {
      backlogs_ns_[thread] += cost;
      continue;
    }
    pool_.wake(assignment.home);
    uint64_t& backlog = backlogs_ns_[assignment.home];
    assignment.held_long = backlog >= 2 * cost;
    backlog += cost;
    if ((backlog >= kHandOverNs && occupations_[assignment.home].hosts) || pool_.is_late(assignment.home)) {
      helpers += !std::exchange(assignment.held_up, true);
    }
  }
  while (helpers-- > 0 && wake_least_loaded()) {
  }
}

// False if no thread rests.
bool ThreadAssigner::wake_least_loaded() {
  std::optional<unsigned> least;
  for (unsigned thread = 0; thread < pool_.size(); ++thread) {
    if (pool_.is_resting(thread) && (!least || loads_ns_[thread] < loads_ns_[*least])) least = thread;
  }
  if (least) pool_.wake(*least);
  return least.has_value();
}

void ThreadAssigner::reassign(Assignment& assignment, unsigned home, uint32_t usual_ns) {
  loads_ns_[std::exchange(assignment.home, home)] -= std::exchange(assignment.usual_ns, usual_ns);
  loads_ns_[home] += usual_ns;
}

bool ThreadAssigner::take(unsigned thread) {
  if (regrouper_.is_due()) return false;
  const std::optional<size_t> index = choose(thread);
  if (index) start(thread, *index);
  if (pool_.size() > 1) wake_threads(thread);
  return index.has_value();
}

void ThreadAssigner::start(unsigned thread, size_t index) {
  HorizonTracker& horizons = *partition_.horizons;
  Task& task = tasks_[thread];
  task.unit = horizons.ready()[index];
  Assignment& assignment = assignments_[task.unit];
  assignment.held_up = false;
  if (runs_hosts(task.unit)) reassign(assignment, thread, assignment.usual_ns);
  occupations_[thread] = {cost_ns(task.unit), runs_hosts(task.unit)};
  task.cap = horizons.cap();
  task.horizon = regrouper_.jitter(horizons.due(task.unit), horizons.start(index));
  for (size_t member = 0; const GroupId id : partition_.grouping->units()[task.unit].members()) {
    task.nexts[member] = partition_.nexts[id];
    task.reached[member++] = partition_.posted[id].reached;
    partition_.posted[id] = {.reached = std::min(task.horizon + (*partition_.grouping)[id].lead, task.cap)};
  }
  if (extend_ != nullptr && horizons.due(task.unit) >= extend_at_) extend();
}

std::optional<ThreadPool::Clock::duration> ThreadAssigner::expected(unsigned thread) const {
  return std::chrono::nanoseconds(occupations_[thread].cost_ns);
}

// Units stay with their cores, but for the one that is running.
void ThreadAssigner::trade(unsigned helper, unsigned stalled) {
  for (Assignment& assignment : assignments_) {
    if (assignment.home == helper || assignment.home == stalled) assignment.home ^= helper ^ stalled;
  }
  std::swap(loads_ns_[helper], loads_ns_[stalled]);
  tasks_[helper].stalled_hosts = {};
  if (occupations_[stalled].hosts) {
    Assignment& running = assignments_[tasks_[stalled].unit];
    reassign(running, stalled, running.usual_ns);
    for (const GroupId id : partition_.grouping->units()[tasks_[stalled].unit].members()) {
      const Grouping::Group& member = (*partition_.grouping)[id];
      if (member.stage == Stage::kHost) tasks_[helper].stalled_hosts = member.elements;
    }
  }
  if (has_tasks()) wake_threads(helper);
}

void ThreadAssigner::attract(unsigned helper) {
  for (const ElementId id : tasks_[helper].stalled_hosts) partition_.hosts.attract(host_of_element(id));
}

void ThreadAssigner::perform(unsigned thread) {
  Task& task = tasks_[thread];
  task.perform(partition_, partition_.threads[thread]);

  // Guests have emptied this core's caches, and a miss under the lock holds up every thread.
  partition_.horizons->prefetch(task.unit);
  prefetch_all(assignments_);
  prefetch_all(occupations_);
  for (const NewMail& mail : partition_.threads[thread].new_mail)
    __builtin_prefetch(&partition_.posted[mail.group]);
}

void ThreadAssigner::finish(unsigned thread) {
  Task& task = tasks_[thread];
  partition_.announce(partition_.threads[thread].new_mail);
  for (size_t member = 0; const GroupId id : partition_.grouping->units()[task.unit].members()) {
    task.nexts[member] = std::min(task.nexts[member], partition_.posted[id].earliest);
    partition_.posted[id].reached = task.reached[member];
    partition_.clock = std::max(partition_.clock, task.reached[member]);
    regrouper_.note(id, task.reached[member], task.took_ns[member], task.ended);
    ++member;
  }
  partition_.horizons->finish(task.unit, task.nexts);
  if (!std::exchange(occupations_[thread], {}).hosts) return;
  Assignment& assignment = assignments_[task.unit];
  reassign(assignment, assignment.home,
           usual_after(assignment.usual_ns, std::reduce(task.took_ns.begin(), task.took_ns.end())));
}

}  // namespace slowlight
