// Runs a partition that owns all of a network of whole switches.
//
// There every element is two links from its own echo, so a step is short, and threads stay busy only on many
// small tasks. Tracking a horizon for each, under one lock, would take longer than the step. So horizons
// belong to *bands*: a few dozen runs of neighbouring groups, such as a pod's hosts. A band's groups all run
// to its horizon, side by side, and whoever finishes the last one starts the bands that have waited for it.
// Distant bands may be a few steps apart, so a thread that loses its core for a moment does not stop the
// others.
//
// A group's task waits on the desk of its home thread (task_desk.hpp), where an idle thread may take it. Each
// thread is home to a run of neighbours in each stage, cut by recent work, so its packets go to few others.
#pragma once

#include <atomic>

#include "engine/partition_job.hpp"
#include "engine/regrouper.hpp"
#include "engine/task_desk.hpp"

namespace slowlight {

class Bands final : private PartitionJob {
 public:
  Bands(Partition& partition, ThreadPool& pool);

  // Does all the work before `cap`.
  void run(VirtualTime cap);

  // The part of the pool's busy time that threads have spent waiting for each other.
  ThreadPool::Clock::duration idle_time() const;

  const Steps& steps() const { return horizons_->steps(); }

 private:
  using Clock = ThreadPool::Clock;
  using Task = TaskDesk::Task;

  struct alignas(64) Band {
    GroupId first = 0, end = 0;
    std::atomic<VirtualTime> horizon;      // the latest
    std::atomic<uint32_t> unfinished = 0;  // of its tasks
    std::vector<VirtualTime> sent;         // by band: the earliest that this run has sent there. Atomic.
  };

  struct Load {
    uint32_t usual_ns = 0;  // of a run
    std::atomic<uint16_t> home = 0;
    std::atomic<uint64_t> recent_ns = 0;  // since the last review
  };

  struct alignas(64) Thread {
    TaskDesk desk;
    std::atomic<bool> is_here = false;  // in perform()

    // Its own.
    alignas(64) Clock::time_point now;
    Clock::duration idle_time{};
    long lab_arrivals = 0;
    std::vector<UnitId> started, ended;
    std::vector<Task> tasks;
    std::vector<unsigned> called;
  };

  bool take(unsigned thread) override;
  void perform(unsigned thread) override;
  void finish(unsigned /*thread*/) override { --taking_part_; }
  bool has_tasks() const override { return taking_part_ == 0 && !is_over_; }
  std::optional<Clock::duration> expected(unsigned /*thread*/) const override { return Clock::duration{}; }
  Clock::time_point expected_end(unsigned thread) const override { return threads_[thread].desk.free_at(); }

  // bands.cpp
  void take_part(unsigned thread);
  bool has_waiting() const;
  std::optional<Task> take_from_others(Clock::time_point now);
  void run_tasks(Task first, unsigned thread);
  void run_task(Task task, unsigned thread);
  void send_mail(Band& band, unsigned thread);

  // bands_starting.cpp
  void adopt_groups();
  void go_on(unsigned thread);
  VirtualTime next_of(const Band& band) const;
  void end_band(UnitId id);
  void start_ready(Thread& own);
  void hand_out(UnitId id, unsigned thread);
  void call_helpers(unsigned thread, uint64_t waiting_ns);
  void review(Clock::time_point now);

  std::vector<Thread> threads_;
  std::vector<Band> bands_;
  std::vector<Load> loads_;        // by group
  std::vector<uint16_t> band_of_;  // likewise
  GroupId host_groups_ = 0;        // which come first
  std::atomic<bool> is_over_ = true;
  std::atomic<bool> has_begun_ = false;

  alignas(64) unsigned taking_part_ = 0;  // under the pool's lock

  alignas(64) SpinLock lock_;  // guards the rest
  unsigned running_ = 0;       // bands
  Clock::time_point reviewed_at_;
  uint64_t passes_ = 0;               // since then
  VirtualTime front_;                 // of the hosts, in whole steps
  std::vector<VirtualTime> nexts_;    // by band
  std::optional<Grouping> grouping_;  // in which each band is one group
  std::optional<HorizonTracker> horizons_;
  Regrouper regrouper_;
};

}  // namespace slowlight
