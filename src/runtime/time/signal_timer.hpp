// Timers that send a signal: those of timer_create, the three of setitimer, and alarm.
#pragma once

#include <optional>

#include "runtime/sched/host.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {

struct SignalTimer : ListNode<> {
  SignalTimer(Process& process, int id, clockid_t clock, const sigevent& event);
  ~SignalTimer() { timers().cancel(timer); }

  // What its clock shows, counted from virtual time zero. Empty once a CPU-time clock's owner is gone.
  std::optional<LongDuration> reading() const;
  void arm();
  void expire(VirtualTime now);
  void send(int missed);

  Process& process;
  int id;  // negative for setitimer's
  clockid_t clock;
  sigevent event;
  std::optional<LongDuration> expiry;  // as reading() counts; empty if disarmed
  LongDuration interval{};
  LongDuration next_tick{};  // of a CPU-time clock: it does not expire again before that
  bool rests = false;        // that clock stood still at the last look
  int overrun = 0;           // of the signal that was taken last
  Timer timer = Timer::calling<&SignalTimer::expire>(this, Timer::InPause::kGoesOn);
};

// One of its threads has woken.
void resume_cpu_timers(Process& process);

void note_timer_signal_taken(Process& process, const siginfo_t& info);
void delete_posix_timers(Process& process);
void delete_all_timers(Process& process);

}  // namespace slowlight::runtime
