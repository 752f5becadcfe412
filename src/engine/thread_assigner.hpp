// Decides which thread runs which of the work units that the horizon tracker has ready.
//
// Every unit has a home thread, whose core holds its state, and waits on that thread's desk. A thread with
// nothing of its own takes any switches, which are cheap to move. It takes hosts, and then keeps them, since
// their processes have to move too, in three cases:
// - They wait behind other work, and either the move evens out the two threads' loads or the wait is long.
//   The next run after a move costs a third more, so no lesser reason is enough.
// - Their home was woken and is late. So load moves away from cores that other programs use.
// - They have less to do than waking their home would take. So a quiet network gathers on one thread.
//
// Homes and helpers are of the crew (crew.hpp). Another thread only empties its own desk.
//
// Every task passes through the pool's lock, so a choice looks only at the first unit on each desk. And
// while all threads have plenty, many of them take several short units as one task.
#pragma once

#include "engine/crew.hpp"
#include "engine/partition_job.hpp"
#include "engine/regrouper.hpp"
#include "engine/unit_run.hpp"

namespace slowlight {

class ThreadAssigner final : private PartitionJob {
 public:
  ThreadAssigner(Partition& partition, ThreadPool& pool);

  // Runs units until none is ready, and returns true. Follows HorizonTracker::begin(). Returns false if it
  // stopped early to make other groups: both then have to be called again. Updates `cap`.
  bool run(VirtualTime& cap);

  // From now on, asks `extend` for a later cap half way through each window.
  void slide(VirtualTime floor, VirtualTime cap, const Engine::Extender* extend);

 private:
  using Clock = ThreadPool::Clock;

  struct alignas(64) Task {
    std::vector<UnitRun> runs;  // none once it is over
    uint64_t cost_ns = 0;
  };

  struct Assignment {
    Duration delay_min = Grouping::kUnreachable;  // from its time to that of any group here
    uint32_t usual_ns = 0;                        // of a run of its hosts
    uint32_t load_ns = 0;                         // the same, unless they have long been idle
    uint64_t ready_at_ns = 0;                     // in the crew's span, when it last became ready
    uint32_t cost_ns = 0;                         // as guessed then
    uint32_t last_run = 0;                        // the number of that run
    uint16_t home = 0;
    bool has_hosts = false;
    bool is_racks = false;
  };

  // How much a thread wants a ready unit; the first most.
  enum Rank : uint8_t { kSwitches, kHosts, kLastSwitches, kSpareSwitches, kSpareHosts, kNone };
  using Wish = std::pair<Rank, VirtualTime>;

  struct Ready {
    Wish wish() const { return {rank, due}; }  // its home's

    VirtualTime due;
    uint32_t cost_ns = 0;
    uint16_t unit = 0;
    Rank rank = kNone;
    bool is_racks = false;
  };

  struct alignas(64) Desk {
    std::vector<Ready> waiting;  // the most wanted last
    Ready first;                 // a copy of that one
    uint64_t backlog_ns = 0;     // the cost of them all
    uint64_t load_ns = 0;        // of the units that have their home here
    Clock::time_point free_at;   // when the running task should end; zero if there is none
  };

  bool take(unsigned thread) override;
  void perform(unsigned thread) override;
  void finish(unsigned thread) override;
  bool has_tasks() const override;
  std::optional<Clock::duration> expected(unsigned thread) const override;
  void trade(unsigned helper, unsigned stalled) override;

  void adopt_groups();
  uint32_t cost_ns(UnitId unit) const;
  void lay_out_ready();
  bool is_stray(unsigned home) const;
  Wish wish(unsigned home, unsigned thread) const;
  std::optional<unsigned> choose(unsigned thread) const;
  void wake_threads(unsigned thread);
  std::optional<unsigned> least_loaded_at_rest() const;
  void reassign(Assignment& assignment, unsigned home, uint32_t load_ns);
  void extend();
  bool runs_hosts(UnitId unit) const;
  void look_for_hold_ups();
  bool takes_more(unsigned thread, Rank rank) const;
  void start(unsigned thread, Desk& desk);
  void finish_run(UnitRun& run);

  const uint32_t hand_over_ns_;
  Crew crew_;                            // all threads, unless the partition is alone
  Regrouper regrouper_;                  // no task starts while it is due
  std::vector<Assignment> assignments_;  // by unit
  std::vector<Task> tasks_;              // by thread
  std::vector<Desk> desks_;              // by thread
  uint64_t backlog_ns_ = 0;              // on all desks
  uint32_t runs_done_ = 0;
  const Engine::Extender* extend_ = nullptr;
  VirtualTime extend_at_;
  bool goes_backwards_ = false;  // in every other window
};

}  // namespace slowlight
