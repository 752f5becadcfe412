// The scheduler of a host that has several cores or a counted CPU. Its threads take no turns: all that are
// not blocked are *running*, each on one core, and those of a core share it by their weights. So among
// equals a cost lasts as many times longer as the core has threads.
//
// The host still has one clock, and one thread acts at a time. The others are paying for something, and wait
// in Core::runnable in the order of the times at which they are *due* to have paid. Events come before a
// thread that is due at their time. Ties between threads go by a hash, so no choice here depends on earlier
// ones, and a stretch of time can be skipped.
//
// A thread that wakes goes to the least busy core that it may use, and threads move whenever that evens the
// cores out. A counted kernel's interrupts make the last core busier than another with as many threads.
#pragma once

#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

class Cores {
 public:
  explicit Cores(uint32_t count);

  // The thread begins to run, and is due at once; or it ceases to.
  void admit(Thread& thread);
  void release(Thread& thread);

  // After its affinity has changed.
  void confine(Thread& thread);

  void renice(Thread& thread, int8_t nice);

  // During an event: takes the last core from its threads for so long, after any earlier interrupt.
  void interrupt(Duration cost);
  VirtualTime interrupted_until() const { return interrupted_until_; }

  // Around a pause of the host, in which the cores' time stands still.
  void freeze() { frozen_at_ = now(); }
  void thaw();

  // At a crash: all threads are due at once, and the interrupts are over.
  void cancel_work();

  // How many threads its core has, with itself.
  int64_t sharers(const Thread& thread) const { return cores_[thread.core].load; }

  // How long so much of its CPU time lasts, and the reverse.
  Duration stretch(const Thread& thread, Duration cost, int64_t carried = 0) const {
    return this_host().has_niceness
               ? weighed(cost, cores_[thread.core].weight, weight_of_niceness(thread.nice), carried)
               : cost * sharers(thread);
  }
  Duration share_of(const Thread& thread, Duration time) const {
    return this_host().has_niceness
               ? weighed(time, weight_of_niceness(thread.nice), cores_[thread.core].weight)
               : time / sharers(thread);
  }

  // If not, those two round, and so the whole of a cost does not last just as long as its parts.
  bool shares_evenly(const Thread& thread) const {
    return cores_[thread.core].weight % weight_of_niceness(thread.nice) == 0;
  }

  // What stretch() rounds off all that it owes. A wait at an access carries that on, and so leaves no trace.
  int64_t rest_of(const Thread& thread) const {
    if (!this_host().has_niceness) return 0;
    return (__int128{to_ps(thread.owed)} * cores_[thread.core].weight + thread.carried) %
           weight_of_niceness(thread.nice);
  }

  // The least that it can owe, to have reached so far beyond the clock.
  Duration cost_of_lasting(const Thread& thread, Duration time) const {
    if (!this_host().has_niceness) return (time + Duration(sharers(thread) - 1)) / sharers(thread);
    const int64_t all = cores_[thread.core].weight;
    return weighed(time, weight_of_niceness(thread.nice), all, all - 1 - thread.carried);
  }

  int64_t last_load() const { return cores_.back().load; }
  uint32_t running() const { return running_; }
  uint64_t admissions() const { return admissions_; }
  Duration busy_time(uint32_t core) const;

  // Lists a running thread as due then, or moves it if it is listed.
  static void enqueue(Thread& thread, VirtualTime due);

 private:
  struct One {
    List<Thread, CoreTag> threads;
    int64_t load = 0;    // their number
    int64_t weight = 0;  // and the sum of theirs
    VirtualTime since;   // up to which their CPU time is booked, and this:
    Duration busy{};
  };

  static Duration weighed(Duration time, int64_t times, int64_t over, int64_t more = 0) {
    return Duration{(LongDuration{time} * times + Duration(more)) / over};
  }

  VirtualTime present() const { return std::min(now(), frozen_at_); }
  int64_t weight_of(const One& core) const;
  Duration unbooked_busy_time(const One& core) const;
  void book(One& core);
  uint32_t best_for(const Thread& thread) const;
  VirtualTime free_from(const One& core) const;
  void change_load(One& core, const Thread& changed, int change);
  void join(Thread& thread, uint32_t core);
  void leave(Thread& thread);
  void move(Thread& thread, int8_t nice);  // to the best core for it, where it has that niceness
  bool move_one();
  void even_out();

  friend Duration unbooked_cpu_time(const Thread& thread);

  std::span<One> cores_;
  const bool has_interrupts_ = this_host().is_counted && this_host().port->config.kernel;
  uint32_t running_ = 0;
  uint64_t admissions_ = 0;
  VirtualTime interrupted_until_;
  VirtualTime frozen_at_ = kNever;
};

Duration unbooked_cpu_time(const Thread& thread);

// The time that the acting thread has reached: the clock's, once it has paid what it owes and `more`.
inline VirtualTime time_reached(const Thread& thread, Duration more = {}) {
  const Cores* cores = this_host().cores;
  return now() + (cores ? cores->stretch(thread, thread.owed + more, thread.carried) : thread.owed + more);
}

inline bool is_acting(Thread* thread) {
  return thread && thread == current.thread && !thread->blocked &&
         !List<Thread, RunQueueTag>::is_linked(*thread);
}

inline uint32_t core_count() { return this_host().port->config.cpu.cores; }
inline uint64_t all_cores() { return ~0ULL >> (64 - core_count()); }
inline uint64_t affinity_of(const Thread& thread) { return thread.affinity & all_cores(); }

// A seeded number that depends on nothing but the thread and `key`.
inline uint64_t draw_for(const Thread& thread, uint64_t key) {
  const HostConfig& config = this_host().port->config;
  return mix(mix(config.seed, config.id), thread.tid, key);
}

// Tells the acting thread's restartable sequences which core it is on.
void publish_core(Thread& thread);

}  // namespace slowlight::runtime
