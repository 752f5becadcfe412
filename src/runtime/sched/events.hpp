// Running a host's events in the order of their times, and suspending it at its horizon. See scheduler.hpp.
#pragma once

#include "runtime/sched/host.hpp"
#include "runtime/sched/polling.hpp"

namespace slowlight::runtime {

// Sends SIGTERM if the run's end has come, and otherwise waits for the next activation.
void reach_limit(Host& host, VirtualTime next_work);

// Runs the next event, or suspends. False if all is done up to and including `until`, which may then be
// reached.
[[gnu::always_inline]] inline bool step(Host& host, VirtualTime until) {
  Device& device = host.next_device();
  const VirtualTime network = device.next_event();
  const VirtualTime next = std::min(network, host.timers.next_time());
  if (std::min(next, until) >= host.limit) {
    reach_limit(host, std::min(next, until));
    return true;
  }
  if (next > until) return false;
  host.core.advance_to(std::max(host.core.now(), next));
  ++host.happenings;
  if (network == next) {
    device.run_event();
  } else {
    host.timers.fire_next(host.core.now());
  }
  if (!std::exchange(host.event_was_quiet, false)) note_useful_call();
  return true;
}

// The time of the host's next event or of the run's end, or `until` if that comes first. It waits until that
// is known, but runs no event and leaves the clock behind. So the caller must do nothing before then that
// shows outside the host.
VirtualTime look_ahead(VirtualTime until);

// What its programs have left to send, or its ranks to compute, counts as one more, which ends once.
void drain(Host& host);

}  // namespace slowlight::runtime
