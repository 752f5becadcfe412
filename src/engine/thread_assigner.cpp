#include "engine/thread_assigner.hpp"

#include <algorithm>
#include <chrono>
#include <numeric>
#include <utility>

#include "engine/group_run.hpp"

namespace slowlight {
namespace {

// Less work than this is done sooner than another thread is woken and has it in its cache.
constexpr uint32_t kHandOverNs = 40'000;

// The same for a lone worker whose cores are its own: its threads spin, and no exchange lies between steps.
constexpr uint32_t kQuickHandOverNs = 10'000;

// A task holds the lock for about half of this, so it should last this long for each thread.
constexpr uint64_t kTaskNsPerThread = 6'000;

// Hosts are no load once all units could have run so many times without them.
constexpr uint32_t kIdlePasses = 4;

}  // namespace

ThreadAssigner::ThreadAssigner(Partition& partition, ThreadPool& pool)
    : PartitionJob(partition, pool),
      hand_over_ns_(partition.owns_all() && pool.has_own_cores() ? kQuickHandOverNs : kHandOverNs),
      crew_(pool.size()),
      regrouper_(partition),
      tasks_(pool.size()),
      desks_(pool.size()) {
  adopt_groups();
}

void ThreadAssigner::adopt_groups() {
  const Grouping& grouping = *partition_.grouping;
  assignments_.clear();
  desks_.assign(pool_.size(), {});
  backlog_ns_ = 0;
  for (const Grouping::WorkUnit& unit : grouping.units()) {
    assignments_.push_back(
        {.home = static_cast<uint16_t>(unit.home), .has_hosts = unit.has_hosts, .is_racks = unit.is_racks()});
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

// A guess at the unit's next run. Never 0.
uint32_t ThreadAssigner::cost_ns(UnitId unit) const {
  const Assignment& assignment = assignments_[unit];
  if (runs_hosts(unit)) return assignment.usual_ns == 0 ? hand_over_ns_ : assignment.usual_ns;
  const size_t packets = partition_.posted[partition_.grouping->units()[unit].groups.front()].packets;
  return switches_cost_ns(0, std::min<size_t>(packets, UINT16_MAX));
}

// Switches come before hosts, because others wait for them sooner. But switches that nothing in this window
// waits for come after hosts: they are short and move freely, so they fill the gaps at its end.
void ThreadAssigner::lay_out_ready() {
  HorizonTracker& horizons = *partition_.horizons;
  for (const UnitId unit : horizons.ready()) {
    Assignment& assignment = assignments_[unit];
    if (assignment.home >= crew_.size())
      reassign(assignment, assignment.home % crew_.size(), assignment.load_ns);
    assignment.ready_at_ns = crew_.span_ns();
    assignment.cost_ns = cost_ns(unit);
    Ready ready{horizons.due(unit), assignment.cost_ns, static_cast<uint16_t>(unit), kHosts,
                assignment.is_racks};
    const bool is_last = ready.due + assignment.delay_min >= horizons.cap();
    if (!runs_hosts(unit)) {
      ready.rank = is_last ? kLastSwitches : kSwitches;
    } else if (is_last) {
      // The hosts that ended one window begin the next, while they are in the cache.
      const Duration place(goes_backwards_ ? unit : assignments_.size() - unit);
      ready.due = horizons.cap() - assignment.delay_min - place;
    }
    Desk& desk = desks_[assignment.home];
    desk.waiting.insert(std::ranges::lower_bound(desk.waiting, ready.wish(), std::greater{}, &Ready::wish),
                        ready);
    desk.first = desk.waiting.back();
    desk.backlog_ns += ready.cost_ns;
    backlog_ns_ += ready.cost_ns;
  }
  horizons.forget_ready();
}

// Whether the first unit on a desk is not worth waking its thread for.
bool ThreadAssigner::is_stray(unsigned home) const {
  return pool_.is_resting(home) && desks_[home].first.cost_ns < hand_over_ns_ / 2;
}

// For the first unit on a desk. Hosts that are held up far behind come before the thread's own: were they
// helped only by threads with nothing left to do, all the others would first run as far ahead as they may,
// and from then on wait for them as at a barrier.
ThreadAssigner::Wish ThreadAssigner::wish(unsigned home, unsigned thread) const {
  const Desk& desk = desks_[home];
  const Ready& first = desk.first;
  if (home == thread) return first.wish();
  if (thread >= crew_.size()) return {kNone, first.due};
  const bool late = pool_.is_late(home);
  // A task that is overdue may well take as long again.
  const uint64_t running_ns = desk.free_at == Clock::time_point{} ? 0 : abs(desk.free_at - pool_.now()) / 1ns;
  if (first.rank != kHosts)
    return {late || running_ns >= hand_over_ns_ || is_stray(home) ? first.rank : kSpareSwitches, first.due};

  const VirtualTime lagging = first.due + partition_.horizons->steps().slack() / 2;
  const uint64_t others_ns = running_ns + desk.backlog_ns - first.cost_ns;
  const bool held_up = others_ns >= hand_over_ns_;
  if (late || (held_up && desks_[thread].load_ns + first.cost_ns <= desk.load_ns)) return {kHosts, lagging};
  // While racks wait, those of the other half of the pods keep the threads busy.
  const bool held_long = held_up && others_ns >= (first.is_racks ? 2 * first.cost_ns : first.cost_ns / 2);
  return {held_long || is_stray(home) ? kSpareHosts : kNone, lagging};
}

// A desk.
std::optional<unsigned> ThreadAssigner::choose(unsigned thread) const {
  std::optional<unsigned> best;
  Wish best_wish(kNone, VirtualTime::min());
  for (unsigned home = 0; home < desks_.size(); ++home) {
    if (desks_[home].waiting.empty()) continue;
    const Wish its_wish = wish(home, thread);
    if (its_wish >= best_wish) continue;
    best = home;
    best_wish = its_wish;
  }
  return best;
}

// Wakes threads for what is still ready once `thread` has chosen, but for the strays that it will soon be
// back for. It takes a stray whenever it has nothing else, so none is left if it has no task.
void ThreadAssigner::wake_threads(unsigned thread) {
  lay_out_ready();
  if (backlog_ns_ == 0) return;
  std::optional<unsigned> helper = least_loaded_at_rest();
  if (!helper && crew_.size() == pool_.size()) return;
  uint64_t own_ns = pool_.is_late(thread) || thread >= crew_.size()
                        ? hand_over_ns_
                        : tasks_[thread].cost_ns + desks_[thread].backlog_ns;
  int helpers = 0;
  for (unsigned home = 0; home < desks_.size(); ++home) {
    const Desk& desk = desks_[home];
    if (desk.waiting.empty()) {
      helpers -= pool_.is_coming(home);
    } else if (is_stray(home) && own_ns + desk.backlog_ns < hand_over_ns_) {
      own_ns += desk.backlog_ns;
    } else {
      pool_.wake(home);
      const Rank rank = !helper || home == *helper ? kNone : wish(home, *helper).first;
      helpers +=
          rank != kNone && (rank != kSpareSwitches || desk.backlog_ns - desk.first.cost_ns >= hand_over_ns_);
    }
  }
  for (; helpers > 0 && (helper = least_loaded_at_rest()); --helpers) pool_.wake(*helper);
}

std::optional<unsigned> ThreadAssigner::least_loaded_at_rest() const {
  std::optional<unsigned> least;
  for (unsigned thread = 0; thread < crew_.size(); ++thread) {
    if (pool_.is_resting(thread) && (!least || desks_[thread].load_ns < desks_[*least].load_ns))
      least = thread;
  }
  return least;
}

void ThreadAssigner::reassign(Assignment& assignment, unsigned home, uint32_t load_ns) {
  desks_[std::exchange(assignment.home, home)].load_ns -= std::exchange(assignment.load_ns, load_ns);
  desks_[home].load_ns += load_ns;
}

bool ThreadAssigner::has_tasks() const {
  return !regrouper_.is_due() && (backlog_ns_ != 0 || !partition_.horizons->ready().empty());
}

bool ThreadAssigner::take(unsigned thread) {
  if (!has_tasks()) return false;
  lay_out_ready();
  if (thread >= crew_.size()) look_for_hold_ups();
  const std::optional<unsigned> home = choose(thread);
  if (home) {
    const Rank rank = desks_[*home].first.rank;
    start(thread, desks_[*home]);
    while (takes_more(thread, rank)) start(thread, desks_[thread]);
  }
  if (pool_.size() > 1) wake_threads(thread);
  return home.has_value();
}

void ThreadAssigner::look_for_hold_ups() {
  for (const Desk& desk : desks_) {
    if (!desk.waiting.empty() && desk.free_at != Clock::time_point{} && desk.free_at < pool_.now())
      crew_.note_held_up((pool_.now() - desk.free_at) / 1ns);
  }
}

// From its own desk, and no more than its share of all that is ready.
bool ThreadAssigner::takes_more(unsigned thread, Rank rank) const {
  const Desk& desk = desks_[thread];
  const uint64_t taken_ns = tasks_[thread].cost_ns;
  return !desk.waiting.empty() && desk.first.rank == rank && taken_ns < kTaskNsPerThread * pool_.size() &&
         (taken_ns + desk.first.cost_ns) * pool_.size() <= taken_ns + backlog_ns_;
}

void ThreadAssigner::start(unsigned thread, Desk& desk) {
  const Ready ready = desk.first;
  desk.waiting.pop_back();
  if (!desk.waiting.empty()) desk.first = desk.waiting.back();
  desk.backlog_ns -= ready.cost_ns;
  backlog_ns_ -= ready.cost_ns;
  Task& task = tasks_[thread];
  task.cost_ns += ready.cost_ns;
  desks_[thread].free_at = pool_.now() + std::chrono::nanoseconds(task.cost_ns);

  HorizonTracker& horizons = *partition_.horizons;
  UnitRun& run = task.runs.emplace_back();
  run.unit = ready.unit;
  run.has_hosts = runs_hosts(run.unit);
  if (run.has_hosts) reassign(assignments_[run.unit], thread, assignments_[run.unit].usual_ns);
  run.cap = horizons.cap();
  run.horizon = regrouper_.jitter(horizons.due(run.unit), horizons.start(run.unit));
  for (size_t member = 0; const GroupId id : partition_.grouping->units()[run.unit].members()) {
    run.nexts[member] = partition_.nexts[id];
    run.reached[member++] = partition_.posted[id].reached;
    partition_.posted[id] = {.reached = std::min(run.horizon + (*partition_.grouping)[id].lead, run.cap)};
  }
  if (extend_ != nullptr && horizons.due(run.unit) >= extend_at_) extend();
}

std::optional<ThreadPool::Clock::duration> ThreadAssigner::expected(unsigned thread) const {
  return std::chrono::nanoseconds(tasks_[thread].cost_ns);
}

// Units stay with their cores, but for those that are running.
void ThreadAssigner::trade(unsigned helper, unsigned stalled) {
  for (Assignment& assignment : assignments_) {
    if (assignment.home == helper || assignment.home == stalled) assignment.home ^= helper ^ stalled;
  }
  std::swap(desks_[helper], desks_[stalled]);
  std::swap(desks_[helper].free_at, desks_[stalled].free_at);
  for (const UnitRun& run : tasks_[stalled].runs) {
    if (run.has_hosts) reassign(assignments_[run.unit], stalled, assignments_[run.unit].load_ns);
  }
  if (has_tasks()) wake_threads(helper);
}

void ThreadAssigner::perform(unsigned thread) {
  Task& task = tasks_[thread];
  for (UnitRun& run : task.runs) run.perform(partition_, partition_.threads[thread]);

  // Guests have emptied this core's caches, and a miss under the lock holds up every thread.
  partition_.horizons->prefetch(task.runs.front().unit);
  for (const UnitRun& run : task.runs) prefetch_line(&assignments_[run.unit]);
  prefetch_all(desks_);
  for (const NewMail& mail : partition_.threads[thread].new_mail)
    __builtin_prefetch(&partition_.posted[mail.group]);
}

void ThreadAssigner::finish(unsigned thread) {
  Task& task = tasks_[thread];
  partition_.announce(partition_.threads[thread].new_mail);
  for (UnitRun& run : task.runs) finish_run(run);
  task.runs.clear();
  task.cost_ns = 0;
  desks_[thread].free_at = {};
}

void ThreadAssigner::finish_run(UnitRun& run) {
  for (size_t member = 0; const GroupId id : partition_.grouping->units()[run.unit].members()) {
    run.nexts[member] = std::min(run.nexts[member], partition_.posted[id].earliest);
    partition_.posted[id].reached = run.reached[member];
    partition_.clock = std::max(partition_.clock, run.reached[member]);
    regrouper_.note(id, run.reached[member], run.took_ns[member], run.ended);
    ++member;
  }
  partition_.horizons->finish(run.unit, run.nexts);
  Assignment& assignment = assignments_[run.unit];
  if (partition_.owns_all()) crew_.note_finished(assignment.ready_at_ns, assignment.cost_ns);
  if (const auto size = regrouper_.jitter_crew(); size && partition_.owns_all()) crew_.resize(*size);
  Assignment& in_turn = assignments_[++runs_done_ % assignments_.size()];
  if (runs_done_ - in_turn.last_run > kIdlePasses * assignments_.size()) reassign(in_turn, in_turn.home, 0);
  if (!run.has_hosts) return;
  assignment.last_run = runs_done_;
  assignment.usual_ns = usual_after(assignment.usual_ns, std::reduce(run.took_ns.begin(), run.took_ns.end()));
  reassign(assignment, assignment.home, assignment.usual_ns);
}

}  // namespace slowlight
