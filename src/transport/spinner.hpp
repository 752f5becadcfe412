// Says whether a waiting thread should look again at once, rather than sleep. Waking a thread costs more than
// a hop on a fast network. On a virtual machine it can cost more than a window, since a core that sleeps goes
// to another tenant. But spinning only pays while no other program here wants the core.
//
// So it yields between looks, which serves a brief user such as a network's tunnel. If that loses the core
// for most of the time, some other program is competing for it, and all waits sleep for a while.
#pragma once

#include <sched.h>

#include <atomic>

#include "base/lab.hpp"
#include "base/system.hpp"
#include "base/time.hpp"

namespace slowlight::transport {

class Spinner {
 public:
  using Clock = std::chrono::steady_clock;

  // Between two windows. Under a CPU quota, spinning spends the time of all that share it, and no yield shows
  // that.
  static Clock::duration round_spin_max(const CgroupLimits& limits) {
    return limits.cores_group.empty() ? kRoundSpinMax : kSpinMax;
  }
  static Clock::duration round_spin_max() {
    static const Clock::duration kOwn = round_spin_max(read_cgroup_limits());
    return kOwn;
  }

  explicit Spinner(Clock::duration round_max = round_spin_max()) : round_max_(round_max) {}

  void allow() { rests_until_ = Clock::time_point::min(); }
  void keep_brief() { round_max_ = kSpinMax; }
  void awaits_windows(bool does) { spin_max_ = does ? round_max_ : kSpinMax; }

  // For a wait that began at `start`. Thread-safe.
  bool spin(Clock::time_point start) {
    const Clock::time_point before = Clock::now();
    if (before < rests_until_.load() || before - start > (lab::get().spin ? kRoundSpinMax : spin_max_.load())) return false;
    const uint64_t displaced = thread_switches().displaced;
    sched_yield();
    const Clock::time_point after = Clock::now();
    note_yield(after, after - before, after - before > kSliceMin && thread_switches().displaced != displaced);
    return true;
  }

  // `is_lost` if another program had the core for a time slice. Sleeping is no help against a hypervisor.
  void note_yield(Clock::time_point now, Clock::duration took, bool is_lost) {
    const Clock::duration lost = std::max(lost_.load() + (is_lost ? took : -took), Clock::duration::zero());
    lost_.store(lost > kLostMax ? Clock::duration::zero() : lost, std::memory_order_relaxed);
    if (lost > kLostMax) rests_until_ = now + std::min(kRestPerLoss * lost, kRestMax);
  }

 private:
  // After so long a wait, waking adds little, and the peer may be paused.
  static constexpr Clock::duration kSpinMax = 2ms, kRoundSpinMax = 200ms;
  static constexpr Clock::duration kSliceMin = 700us;
  static constexpr Clock::duration kLostMax = 5ms;  // more than a tunnel needs for one round's frames
  static constexpr Clock::duration kRestMax = 200ms;
  static constexpr int kRestPerLoss = 20;

  Clock::duration round_max_;
  std::atomic<Clock::duration> spin_max_ = kSpinMax;
  std::atomic<Clock::duration> lost_{};  // in yields lately, less the time of those that lost nothing
  std::atomic<Clock::time_point> rests_until_ = Clock::time_point::max();
};

}  // namespace slowlight::transport
