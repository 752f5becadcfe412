#include "engine/task_desk.hpp"

#include <algorithm>
#include <mutex>

#include "engine/group_run.hpp"

#include "base/lab.hpp"
namespace slowlight {
static uint64_t lab_move(bool has_hosts, uint64_t usual_ns) {
  const int v = lab::variant;
  return has_hosts && v == 1 ? 5000 + usual_ns / 8 : v == 2 ? (has_hosts ? 60000 + usual_ns : 15000) : move_cost_ns(has_hosts, usual_ns);
}

uint64_t TaskDesk::add(std::span<const Task> tasks, Clock::time_point now) {
  const std::lock_guard lock(lock_);
  if (tasks_.empty() && free_at() < now) note_busy_until(now);
  tasks_.insert(std::ranges::lower_bound(tasks_, tasks.front().due, std::greater{}, &Task::due),
                tasks.rbegin(), tasks.rend());
  for (const Task& task : tasks) waiting_ns_ += task.cost_ns;
  publish();
  return waiting_ns_ - tasks_.back().cost_ns;
}

std::optional<TaskDesk::Task> TaskDesk::take(Clock::time_point now, GroupId first, GroupId end) {
  if (is_empty()) return std::nullopt;
  const std::lock_guard lock(lock_);
  if (tasks_.empty() || tasks_.back().group < first || tasks_.back().group >= end) return std::nullopt;
  note_busy_until(now + std::chrono::nanoseconds(tasks_.back().cost_ns));
  return remove(tasks_.end() - 1);
}

std::optional<TaskDesk::Task> TaskDesk::steal(Clock::time_point now) {
  const std::lock_guard lock(lock_);
  if (gain_ns(now) <= 0) return std::nullopt;
  return remove(spare_ns_of_first() > spare_ns_of_last() ? tasks_.end() - 1 : tasks_.begin());
}

// A task that is overdue may well take as long again.
int64_t TaskDesk::gain_ns(Clock::time_point now) const {
  const int64_t spare_ns = spare_ns_;
  return spare_ns == kEmpty ? -1 : spare_ns + abs(free_at() - now) / 1ns;
}

int64_t TaskDesk::spare_ns_of_first() const {
  return -static_cast<int64_t>(lab_move(tasks_.back().has_hosts, tasks_.back().cost_ns));
}

int64_t TaskDesk::spare_ns_of_last() const {
  const Task& last = tasks_.front();
  return static_cast<int64_t>(waiting_ns_ - last.cost_ns - lab_move(last.has_hosts, last.cost_ns));
}

TaskDesk::Task TaskDesk::remove(std::vector<Task>::iterator task) {
  const Task removed = *task;
  tasks_.erase(task);
  waiting_ns_ -= removed.cost_ns;
  publish();
  return removed;
}

void TaskDesk::publish() {
  spare_ns_.store(tasks_.empty() ? kEmpty : std::max(spare_ns_of_first(), spare_ns_of_last()),
                  std::memory_order_release);
}

}  // namespace slowlight
