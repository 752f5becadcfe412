#include "engine/shards.hpp"

#include <utility>

#include "base/check.hpp"
#include "engine/group_run.hpp"

namespace slowlight {

Shards::Shards(Partition& partition, ThreadPool& pool)
    : PartitionJob(partition, pool), regrouper_(partition), shards_(pool.size()) {
  adopt_groups();
}

void Shards::adopt_groups() {
  const Grouping& grouping = *partition_.grouping;
  assignments_.clear();
  for (GroupId id = 0; id < grouping.size(); ++id) {
    const Grouping::WorkUnit& unit = grouping.units()[grouping[id].unit];
    assignments_.push_back({.home = static_cast<uint16_t>(unit.home),
                            .has_hosts = unit.has_hosts,
                            .is_fed = grouping[id].feed_delay_min != Grouping::kUnreachable});
  }
  host_groups_ = std::ranges::count_if(assignments_, &Assignment::has_hosts);
}

void Shards::run(VirtualTime cap, VirtualTime floor, const Engine::Imports& imports) {
  cap_ = cap;
  first_horizon_ = cap > floor ? regrouper_.jitter(floor, cap) : cap;
  imports_ = &imports;
  imports_taken_ = imports_done_ = 0;
  plan();
  if (has_tasks()) pool_.run(*this);
  if (!regrouper_.is_due()) return;
  regrouper_.regroup();
  adopt_groups();
}

// The hosts that ended one window begin the next, while they are in the cache.
void Shards::plan() {
  for (Shard& shard : shards_) {
    shard.tasks.clear();
    shard.load_ns = 0;
    shard.has_come = false;
  }
  has_begun_ = false;
  wants_helpers_ = imports_->parts > 1;
  goes_backwards_ = !goes_backwards_;
  for (GroupId i = 0; i < host_groups_; ++i) list(goes_backwards_ ? host_groups_ - 1 - i : i);
  for (GroupId group = host_groups_; group < assignments_.size(); ++group) list(group);
  mean_load_ns_ = 0;
  for (Shard& shard : shards_) {
    shard.left.store({0, static_cast<uint32_t>(shard.tasks.size())}, std::memory_order_relaxed);
    mean_load_ns_ += shard.load_ns / shards_.size();
  }
}

// Whoever runs the group posts its next work anew.
void Shards::list(GroupId group) {
  const Assignment& assignment = assignments_[group];
  if (partition_.nexts[group] >= cap_ && (!assignment.is_fed || imports_->parts == 0)) return;
  partition_.nexts[group] = kNever;
  Shard& shard = shards_[assignment.home];
  wants_helpers_ |= shard.load_ns > kHostsMoveNs;
  shard.tasks.push_back({group, assignment, shard.load_ns});
  shard.load_ns += assignment.usual_ns;
}

bool Shards::has_tasks() const { return std::ranges::any_of(shards_, is_awaited); }

bool Shards::take(unsigned thread) {
  const auto is_wanted = [&](const Shard& shard) { return wants_helpers_ || !shard.tasks.empty(); };
  if (!std::exchange(has_begun_, true)) {
    for (unsigned other = 0; other < shards_.size(); ++other) {
      if (is_wanted(shards_[other])) pool_.wake(other);
    }
  }
  Shard& mine = shards_[thread];
  mine.stands_for = thread;
  if (!std::exchange(mine.has_come, true) && is_wanted(mine)) return true;
  for (unsigned other = 0; other < shards_.size(); ++other) {
    if (!pool_.is_late(other) || !is_awaited(shards_[other])) continue;
    shards_[mine.stands_for = other].has_come = true;
    return true;
  }
  return false;
}

void Shards::perform(unsigned thread) {
  Shard& mine = shards_[thread];
  ThreadState& state = partition_.threads[thread];
  accept_imports(state);
  mine.now = Clock::now();
  while (const Task* task = take_first(shards_[mine.stands_for])) run_task(*task, mine, state);
  send_mail(state);
  while (const Task* task = take_from_others(mine.now = Clock::now())) {
    run_task(*task, mine, state);
    send_mail(state);
  }
}

// Every group that these packets are for is listed, and will post what it leaves of them.
void Shards::accept_imports(ThreadState& thread) {
  if (imports_->parts == 0) return;
  for (size_t part = 0; (part = imports_taken_++) < imports_->parts; ++imports_done_) {
    try {
      imports_->accept(thread.number, part);
    } catch (...) {
      ++imports_done_;  // or the others would wait for ever
      throw;
    }
  }
  for (const NewMail& mail : thread.new_mail) CHECK(assignments_[mail.group].is_fed);
  thread.new_mail.clear();
}

void Shards::await_imports() const {
  for (Backoff backoff; imports_done_ < imports_->parts;) backoff.wait();
}

const Shards::Task* Shards::take_first(Shard& shard) {
  for (Range left = shard.left; !left.empty();) {
    if (shard.left.compare_exchange_weak(left, {left.first + 1, left.end})) return &shard.tasks[left.first];
  }
  return nullptr;
}

// The task that would otherwise begin latest, of those that are worth moving.
const Shards::Task* Shards::take_from_others(Clock::time_point now) {
  for (;;) {
    Shard* chosen = nullptr;
    Range range;
    uint64_t longest_ns = 0;
    for (Shard& other : shards_) {
      const Range left = other.left;
      if (left.empty()) continue;
      const Task& last = other.tasks[left.end - 1];
      // A task that is overdue may well take as long again.
      const Clock::duration running = left.first == 0 ? 0ns : abs(other.free_at.load() - now);
      const uint64_t wait_ns = running / 1ns + last.before_ns - other.tasks[left.first].before_ns;
      const uint64_t move_ns = move_cost_ns(last.assignment.has_hosts, last.assignment.usual_ns);
      if (wait_ns <= std::max(longest_ns, move_ns)) continue;
      chosen = &other;
      range = left;
      longest_ns = wait_ns;
    }
    if (chosen == nullptr) return nullptr;
    if (chosen->left.compare_exchange_strong(range, {range.first, range.end - 1}))
      return &chosen->tasks[range.end - 1];
  }
}

void Shards::run_task(const Task& task, Shard& shard, ThreadState& thread) {
  shard.free_at.store(shard.now + std::chrono::nanoseconds(task.assignment.usual_ns),
                      std::memory_order_relaxed);
  if (task.assignment.is_fed) await_imports();
  partition_.collect_mail(task.group);
  const GroupState& group = partition_.groups[task.group];
  VirtualTime next = group.own_next();
  while (next < cap_) {
    run_group(partition_, task.group, next < first_horizon_ ? first_horizon_ : cap_, thread);
    shard.results.push_back({task.group, account_for_run(partition_, task.group, thread, shard.now)});
    next = group.own_next();
  }
  thread.new_mail.push_back({.group = task.group, .earliest = next});
}

// Nothing that is sent here is due in this window, so it gathers in few, full bundles.
void Shards::send_mail(ThreadState& thread) {
  partition_.deliver(close_outbox(partition_, thread), thread.new_mail);
}

void Shards::finish(unsigned thread) {
  Shard& mine = shards_[thread];
  for (const auto& [group, took_ns] : mine.results) {
    Assignment& assignment = assignments_[group];
    assignment.usual_ns = usual_after(assignment.usual_ns, took_ns);
    if (assignment.has_hosts) assignment.home = thread;
    partition_.clock = partition_.posted[group].reached = cap_;
    regrouper_.note(group, cap_, took_ns, mine.now);
  }
  mine.results.clear();
  partition_.announce(partition_.threads[thread].new_mail);
}

std::optional<ThreadPool::Clock::duration> Shards::expected(unsigned thread) const {
  return std::chrono::nanoseconds(std::max(mean_load_ns_, shards_[shards_[thread].stands_for].load_ns));
}

// Groups stay with their cores, but for those that the stalled thread runs in this window.
void Shards::trade(unsigned helper, unsigned stalled) {
  for (Assignment& assignment : assignments_) {
    if (assignment.home == helper || assignment.home == stalled) assignment.home ^= helper ^ stalled;
  }
}

}  // namespace slowlight
