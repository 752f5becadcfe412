// The tasks that wait for one thread. Any thread adds some, and an idle one takes what would wait too long.
#pragma once

#include <atomic>
#include <chrono>
#include <optional>
#include <span>
#include <vector>

#include "base/spin_lock.hpp"
#include "engine/grouping.hpp"

namespace slowlight {

class TaskDesk {
 public:
  using Clock = std::chrono::steady_clock;

  struct Task {
    VirtualTime due;  // the earliest goes first
    uint32_t cost_ns = 0;
    uint16_t group = 0;
    bool has_hosts = false;
  };

  // They are due at the same time. Returns the cost of all that now wait behind the first.
  uint64_t add(std::span<const Task> tasks, Clock::time_point now);

  // For its own thread: the first, if it is of the groups from `first` to `end`.
  std::optional<Task> take(Clock::time_point now, GroupId first = 0, GroupId end = UINT32_MAX);

  // For another: the one that gains most by moving, if any does.
  std::optional<Task> steal(Clock::time_point now);

  // ---- Without the lock.

  bool is_empty() const { return spare_ns_ == kEmpty; }

  // How much sooner that one would end. Negative if the desk is empty.
  int64_t gain_ns(Clock::time_point now) const;

  // When the thread's running task should end.
  Clock::time_point free_at() const { return free_at_.load(std::memory_order_relaxed); }
  void note_busy_until(Clock::time_point time) { free_at_.store(time, std::memory_order_relaxed); }

 private:
  static constexpr int64_t kEmpty = INT64_MIN;

  int64_t spare_ns_of_first() const;
  int64_t spare_ns_of_last() const;
  Task remove(std::vector<Task>::iterator task);
  void publish();

  SpinLock lock_;
  std::atomic<int64_t> spare_ns_ = kEmpty;  // that gain if the thread were free
  std::atomic<Clock::time_point> free_at_;
  uint64_t waiting_ns_ = 0;
  std::vector<Task> tasks_;  // the first is at the back
};

}  // namespace slowlight
