// A host's pauses and crashes. journal/pauses-and-crashes.md has the reasons.
//
// A pause is one long event, inside which the later events run. So no thread runs until it is over, and what
// the threads were paying for then goes on. All else that the host's software does hangs on a timer, which
// the pause holds (freestanding/timers.hpp).
//
// A crash kills every process and mutes the NIC; the fabric has the host's links down meanwhile. The host is
// then *dying*: its threads unwind at that very instant, since they neither pay nor wait for a device, and
// its stack takes no packet. Then the stack is made afresh, and the devices are *wiped*. The programs start
// again when the fault ends.
#pragma once

#include "runtime/kernel.hpp"

namespace slowlight::runtime {

struct SchedulerCounts {
  uint64_t switches = 0, threads = 0;
};

class HostFaults {
 public:
  // Before the programs are scheduled, so that a fault at their time comes first.
  explicit HostFaults(const contract::Outages& outages);

  // Of the running host, which need have no faults.
  static SchedulerCounts counts_since_boot();

  // Also for the events at a pause's very end. CPU times cannot be read meanwhile.
  bool is_pausing() const { return is_pausing_; }

  // Whenever a thread has gone.
  void settle();

  // At the run's end, after which no fault begins and no program starts.
  void end();

 private:
  void pause(VirtualTime from);
  void crash();
  void wipe();
  void restart();
  void await_crash();
  void on_crash_timer(VirtualTime);

  std::span<const Period> pauses_, crashes_;  // that are not over
  SchedulerCounts before_restart_;
  bool is_off_ = false;
  bool is_pausing_ = false;
  bool will_start_programs_ = false;  // which counts as one that is alive
  Timer pause_timer_ = Timer::calling<&HostFaults::pause>(this, Timer::InPause::kGoesOn);
  Timer crash_timer_ = Timer::calling<&HostFaults::on_crash_timer>(this, Timer::InPause::kGoesOn);
};

}  // namespace slowlight::runtime
