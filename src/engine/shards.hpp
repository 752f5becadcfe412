// Runs a window in which no group can reach another, as under strict sync: no horizons are tracked, and each
// thread works through the groups of its own shard without a lock. The threads meet once, at the end.
//
// A shard takes its hosts first and its switches last. One that has finished takes from the far end of the
// longest list, so switches, which are short and cheap to move, even out the end of each window. Hosts are
// taken only if they would wait long, and then stay with their new shard, which evens out the next.
//
// What other partitions sent in the last window is decoded as this one begins, by whichever shards come
// first. Only the groups that they feed wait for that.
#pragma once

#include <atomic>

#include "engine/partition_job.hpp"
#include "engine/regrouper.hpp"

namespace slowlight {

class Shards final : private PartitionJob {
 public:
  Shards(Partition& partition, ThreadPool& pool);

  // Accepts `imports`, and does all the work before `cap`. There is none before `floor`.
  void run(VirtualTime cap, VirtualTime floor, const Engine::Imports& imports);

 private:
  using Clock = ThreadPool::Clock;

  struct Assignment {
    uint32_t usual_ns = 0;  // of a run
    uint16_t home = 0;
    bool has_hosts = false;
    bool is_fed = false;  // by another partition
  };

  struct Task {
    GroupId group;
    Assignment assignment;
    uint64_t before_ns;  // what the tasks before it in its list usually take
  };

  struct Result {
    GroupId group;
    uint64_t took_ns;
  };

  // Indices into a list of tasks.
  struct alignas(8) Range {
    uint32_t first = 0, end = 0;

    bool empty() const { return first == end; }
  };

  struct alignas(64) Shard {
    std::atomic<Range> left;                 // the tasks that nobody has taken
    std::atomic<Clock::time_point> free_at;  // when its running task should end
    std::vector<Task> tasks;                 // of this window
    uint64_t load_ns = 0;                    // what they usually take

    // Under the pool's lock.
    bool has_come = false;  // or another thread has, in its place
    unsigned stands_for = 0;

    // Its thread's own.
    alignas(64) std::vector<Result> results;
    Clock::time_point now;
  };

  bool take(unsigned thread) override;
  void perform(unsigned thread) override;
  void finish(unsigned thread) override;
  bool has_tasks() const override;
  std::optional<Clock::duration> expected(unsigned thread) const override;
  void trade(unsigned helper, unsigned stalled) override;

  void adopt_groups();
  void plan();
  void list(GroupId group);
  static bool is_awaited(const Shard& shard) { return !shard.has_come && !shard.left.load().empty(); }
  void accept_imports(ThreadState& thread);
  void await_imports() const;
  static const Task* take_first(Shard& shard);
  const Task* take_from_others(Clock::time_point now);
  void run_task(const Task& task, Shard& shard, ThreadState& thread);
  void send_mail(ThreadState& thread);

  Regrouper regrouper_;
  std::vector<Assignment> assignments_;  // by group
  GroupId host_groups_ = 0;              // which come first
  std::vector<Shard> shards_;            // by thread

  // Of this window.
  VirtualTime cap_;
  VirtualTime first_horizon_;  // the cap, except in tests
  const Engine::Imports* imports_ = nullptr;
  uint64_t mean_load_ns_ = 0;
  bool wants_helpers_ = false;
  bool has_begun_ = false;
  bool goes_backwards_ = false;
  alignas(64) std::atomic<size_t> imports_taken_ = 0;
  std::atomic<size_t> imports_done_ = 0;
};

}  // namespace slowlight
