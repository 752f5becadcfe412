// What a port tells the packets that ask for telemetry.
#include "fabric/full_switch.hpp"
#include "fabric/wire_form.hpp"

namespace slowlight {

void FullSwitch::prefetch_queued_extensions() {
  constexpr int kPacketsMax = 16;  // of one port: about what it sends in a batch
  for (uint32_t port = 0; port < ports_.size(); ++port) {
    if (!extras_[port].stamps) continue;
    queues_.visit_while(ports_[port], [&, left = kPacketsMax](const Packet& packet) mutable {
      network_.extensions.prefetch(packet);
      return --left > 0;
    });
  }
}

// `queue_bytes` are those left behind the packet, as it starts at `now`.
void FullSwitch::stamp(const Packet& packet, uint32_t port, VirtualTime now, uint64_t queue_bytes) {
  Extras& extras = extras_[port];
  const uint32_t sent_before = extras.wire_bytes_sent;
  extras.wire_bytes_sent += wire_bytes(packet.bytes);
  if (!packet.has(Packet::kExtended)) return;
  const LinkId link = first_port_ + port;
  const Rate rate = extras.faulty ? network_.faults.rate(link, now) : extras.rules.settings->rate;
  add_telemetry(network_.extensions.of(packet), packet.bytes, link,
                {.time_ns = static_cast<uint32_t>(to_ns(now)),
                 .wire_bytes_sent = sent_before,
                 .queue_bytes = static_cast<uint32_t>(queue_bytes),
                 .rate_mbps = static_cast<uint32_t>(rate.bits_per_second / 1'000'000)});
}

// A packet starts before the arrivals of its picosecond. One that starts as it arrives finds no queue.
[[gnu::flatten]] void FullSwitch::stamp_booked(uint32_t port, PortArrivals arrivals,
                                               std::span<const Booking> leaving) {
  const PortRules& rules = extras_[port].rules;
  QueuePeaks::ByPriority queues = ports_[port].bytes_at;
  queues[0] = rules.queue_bytes(ports_[port], 0);
  const uint32_t mask = rules.per_priority ? kPriorities - 1 : 0;
  auto next = arrivals.begin();
  for (const Booking& booking : leaving) {
    const Packet& packet = *booking.packet;
    for (; next != arrivals.end() && (*next)->time < booking.start; ++next)
      queues[(*next)->priority() & mask] += (*next)->bytes;
    const uint32_t left = queues[packet.priority() & mask] -= packet.bytes;
    stamp(packet, port, booking.start, packet.time == booking.start ? 0 : left);
  }
}

}  // namespace slowlight
