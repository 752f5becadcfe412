// Keeps a virtual machine's cores from halting. One that halts, however briefly, gives up its real core, and
// on a busy host it then queues for milliseconds. Threads that spin do not prevent that: they still sleep on
// locks, on their guests, and whenever they make room for the network. See journal/warm-cores.md.
//
// So each core gets a thread of the idle class, which runs only in place of the kernel's idle loop.
// That holds only within a control group or a login session: against others it has a full share. So it rests
// once it loses its core for much of the time in which the worker is idle.
//
// But a host may allow the machine only as much time as it has cores, and count its network's work in that.
// With no core ever halting, it then freezes the machine for some milliseconds in every hundred. So a quarter
// of the cores are left to cool, for as long as less is stolen that way.
#pragma once

#include <atomic>
#include <optional>
#include <thread>
#include <vector>

#include "base/idle_clock.hpp"
#include "base/time.hpp"

namespace slowlight {

// Decides that. No I/O.
class CoolingRule {
 public:
  // So much of the cores' time was stolen while so much wall time passed.
  void observe(double stolen_s, double wall_s);
  bool cools() const { return cools_; }

 private:
  bool cools_ = false;
  double spell_s_ = 0;         // since the last change
  double spell_stolen_s_ = 0;  // if it cools, beyond what it may lose
  double warm_loss_ = 0;       // in the last warm spell, for each second
  double rest_s_ = 0;          // before the next try
};

// Decides for how long one core is left to another program. No I/O.
class GivingWay {
 public:
  // The worker was idle for so long, in which the core was lost or not. Returns the rest that is due.
  WallDuration observe(WallDuration idle, bool is_lost);

 private:
  WallDuration idle_{}, lost_{};  // since the last verdict
  WallDuration rest_{};           // that it gave
};

class CoreWarmer {
 public:
  // Whether that gains anything for a worker of so many threads, and costs nobody else: the machine is
  // virtual, the worker has a thread for each core that it may use, and it has no CPU quota to spend.
  static bool suits(uint32_t threads);

  // For the cores that the calling thread may use. It does nothing unless it is `allowed`.
  explicit CoreWarmer(bool allowed);

  // From now on, in place of any earlier time. All calls are made by one thread.
  void keep_for(WallDuration time);

  // Every few tens of milliseconds.
  void tick(WallDuration elapsed);

  bool is_allowed() const { return !cores_.empty(); }

  // The worker's threads tell it of their work, which is then not taken for another program's.
  IdleClock& idle_clock() { return idle_clock_; }

 private:
  void warm(const std::stop_token& stop, size_t place) const;

  std::vector<int> cores_;
  std::atomic<WallDuration> until_{};
  IdleClock idle_clock_;
  CoolingRule rule_;
  std::optional<double> stolen_s_;  // at the last tick, if it was at work then
  std::atomic<bool> cools_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace slowlight
