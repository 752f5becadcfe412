// Decides which thread runs which of the work units that the horizon tracker has ready.
//
// Every unit has a home thread, whose core holds its state. A thread with nothing of its own takes any
// switches, which are cheap to move. It takes hosts, and then keeps them, since their processes have to move
// too, in three cases:
// - They wait behind other hosts, and either the move evens out the two threads' loads or the wait is long.
//   The next run after a move costs a third more, so no lesser reason is enough.
// - Their home was woken and is late. So load moves away from cores that other programs use.
// - They have less to do than waking their home would take. So a quiet network gathers on one thread.
#pragma once

#include "engine/regrouper.hpp"
#include "engine/thread_pool.hpp"
#include "engine/unit_run.hpp"

namespace slowlight {

class ThreadAssigner final : private ThreadPool::Job {
 public:
  ThreadAssigner(Partition& partition, ThreadPool& pool);

  // Runs units until none is ready, and returns true. Follows HorizonTracker::begin(). Returns false if it
  // stopped early to make other groups: both then have to be called again. Updates `cap`.
  bool run(VirtualTime& cap);

  // From now on, asks `extend` for a later cap half way through each window.
  void slide(VirtualTime floor, VirtualTime cap, const Engine::Extender* extend);

 private:
  struct alignas(64) Task : UnitRun {
    std::span<const ElementId> stalled_hosts;  // of the thread that this one is trading cores with
  };

  // What a thread is doing, for the others to see under the lock.
  struct Occupation {
    uint32_t cost_ns = 0;  // 0 if nothing
    bool hosts = false;
  };

  struct Assignment {
    Duration delay_min = Grouping::kUnreachable;  // from its time to that of any group here
    uint32_t usual_ns = 0;                        // of a run of its hosts
    uint16_t home = 0;
    bool has_hosts = false;
    bool held_up = false;    // it is ready, and better off elsewhere than behind its home's hosts
    bool held_long = false;  // and it would wait there twice as long as it runs
  };

  // How much a thread wants a ready unit; the first most.
  enum Rank : uint8_t { kSwitches, kHosts, kLastSwitches, kSpareSwitches, kSpareHosts, kNone };

  bool take(unsigned thread) override;
  void perform(unsigned thread) override;
  void finish(unsigned thread) override;
  bool has_tasks() const override { return !regrouper_.is_due() && !partition_.horizons->ready().empty(); }
  std::optional<ThreadPool::Clock::duration> expected(unsigned thread) const override;
  void trade(unsigned helper, unsigned stalled) override;
  void attract(unsigned helper) override;

  void adopt_groups();
  uint32_t cost_ns(UnitId unit) const;
  bool is_stray(UnitId unit) const;
  std::pair<Rank, VirtualTime> rank(UnitId unit, unsigned thread) const;
  std::optional<size_t> choose(unsigned thread) const;
  void wake_threads(unsigned thread);
  bool wake_least_loaded();
  void reassign(Assignment& assignment, unsigned home, uint32_t usual_ns);
  void extend();
  bool runs_hosts(UnitId unit) const;
  void start(unsigned thread, size_t index);

  Partition& partition_;
  ThreadPool& pool_;
  Regrouper regrouper_;                  // no task starts while it is due
  std::vector<Assignment> assignments_;  // by unit
  std::vector<Task> tasks_;              // by thread
  std::vector<Occupation> occupations_;  // by thread
  std::vector<uint64_t> backlogs_ns_;    // by thread, for wake_threads()
  std::vector<uint64_t> loads_ns_;       // by thread: the usual times of its units
  const Engine::Extender* extend_ = nullptr;
  VirtualTime extend_at_;
  bool goes_backwards_ = false;  // in every other window
};

}  // namespace slowlight
