#include "runtime/sched/events.hpp"

#include "runtime/fs/mapped_files.hpp"
#include "runtime/link/link.hpp"
#include "runtime/process/ending.hpp"
#include "runtime/sched/footprint.hpp"
#include "runtime/starts.hpp"

namespace slowlight::runtime {
namespace {

[[gnu::noinline, gnu::cold]] void publish_call_times(Host& host) {
  host.port->call_times = {host.meter.times(), host.meter.pressed(), host.meter.strain()};
}

[[gnu::noinline, gnu::cold]] void terminate(Host& host) {
  const Port& port = *host.port;
  host.terminated = true;
  host.limit = port.horizon;
  host.core.advance_to(std::max(host.core.now(), port.terminate));
  terminate_programs();
  note_useful_call();
  host.meter.rest(host.core.now());
  publish_call_times(host);
}

}  // namespace

[[gnu::noinline, gnu::hot]] void reach_limit(Host& host, VirtualTime next_work) {
  Port& port = *host.port;
  if (!host.terminated && port.terminate < port.horizon) return terminate(host);
  if (host.terminated && host.rdma) {
    // Its NICs cut the grace into many turns, and may wake it up to the last.
    next_work = std::max(port.horizon, std::min(next_work, port.terminate + Port::kGrace - Duration{1}));
    if (!needs_more_time(next_work)) {
      flush_mapped_files();
      next_work = kNever;
    }
  } else if (host.terminated) {
    flush_mapped_files();
    next_work = needs_more_time(next_work) ? port.horizon : kNever;
  } else if (host.programs_alive == 0) {
    publish_call_times(host);
  }
  for (const Device& device : host.devices) device.end_activation();
  if (host.rdma) host.rdma->end_activation();
  port.wake = std::min(next_work, kNever);
  port.programs_alive = host.programs_alive;
  list_footprint(host);
  link::end_activation();
  host.limit = host.terminated ? port.horizon : std::min(port.horizon, port.terminate);
  for (Device& device : host.devices) device.begin_activation();
  if (host.rdma) host.rdma->begin_activation();
}

VirtualTime look_ahead(VirtualTime until) {
  for (Host& host = this_host();;) {
    const VirtualTime next = std::min({host.next_device().next_event(), host.timers.next_time(),
                                       host.terminated ? kNever : host.port->terminate, until});
    if (next < host.port->horizon) return next;
    host.repeats.forget();
    const bool has_unpaid_code = std::exchange(host.has_unpaid_code, false);  // no guest sees a horizon
    reach_limit(host, next);
    host.has_unpaid_code = has_unpaid_code;
  }
}

void drain(Host& host) {
  host.meter.rest(host.core.now());
  host.has_drained = true;
  host.programs_alive = 1;
  while (!host.terminated &&
         (has_queued_computations() || std::ranges::any_of(host.devices, &Device::holds_unsent))) {
    step(host, kNever);
    host.port->last_exit = host.core.now();
  }
  host.programs_alive = 0;
}

}  // namespace slowlight::runtime
