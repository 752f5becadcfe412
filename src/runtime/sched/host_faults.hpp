// A host's pauses and crashes. journal/pauses-and-crashes.md has the reasons.
//
// A pause is one long event, inside which the later events run. So no thread runs until it is over, and what
// the threads were paying for then goes on. The stacks put their own work off: see nic::Nic::awake_from.
//
// A crash kills every process and mutes the NIC; the fabric has the host's links down meanwhile. Once the
// last thread has unwound, the stack is *wiped*. The programs start again after that, and not before the
// fault ends.
#pragma once

#include "runtime/kernel.hpp"

namespace slowlight::runtime {

class HostFaults {
 public:
  // Before the programs are scheduled, so that a fault at their time comes first.
  explicit HostFaults(const contract::Outages& outages);

  // Also for the events at a pause's very end. CPU times cannot be read meanwhile.
  bool is_pausing() const { return is_pausing_; }

  // Whenever a thread has gone.
  void settle();

  // At the run's end, after which no fault begins and no program starts.
  void end();

 private:
  enum class State { kUp, kDying, kWiped };

  void pause(VirtualTime from);
  void crash();
  void wipe();
  void restart();
  void await_crash();
  void on_crash_timer(VirtualTime);

  std::span<const Period> pauses_, crashes_;  // that are not over
  State state_ = State::kUp;
  bool is_pausing_ = false;
  bool will_start_programs_ = false;  // which counts as one that is alive
  Timer pause_timer_ = Timer::calling<&HostFaults::pause>(this);
  Timer crash_timer_ = Timer::calling<&HostFaults::on_crash_timer>(this);
};

}  // namespace slowlight::runtime
