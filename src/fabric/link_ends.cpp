#include "fabric/link_ends.hpp"

#include <utility>

namespace slowlight {

void trace(const Network& network, Workspace& workspace, const Packet& packet, TraceEvent event) {
  const TraceSettings& settings = network.experiment.trace;
  if (!is_sampled(packet.id()) && (event.time < settings.from || event.time >= settings.to)) return;
  event.sequence = packet.sequence;
  event.source = packet.source;
  event.destination = logged_destination(network.topology, packet);
  event.bytes = packet.bytes;
  event.tos = packet.tos;
  workspace.records.trace.push_back(event);
}

Transmitter::Transmitter(const Layout& layout, LinkId link)
    : exit_(layout.exit(link)),
      latency_(layout.topology().link(link).latency),
      far_latency_(layout.latency_at(layout.topology().link(link).to)) {}

// With copies of the members, which any store of a packet would otherwise make the compiler read again.
void Transmitter::send(std::span<const Booking> bookings, const Layout::Places& places, Outbox& outbox) {
  if (bookings.empty()) return;
  const Duration latency = latency_, delay = latency_ + far_latency_;
  const Layout::Exit exit = exit_;
  Tally sent = sent_;
  if (exit.stride == 0) {
    static_assert(2 * Timetable::kBatchMax <= Bundle::kCapacity);
    const Inlet to = Inlet::of(ElementId(exit.element), exit.input);
    Packet* room = outbox.reserve(to.element(), bookings.size(), bookings.front().end + delay);
    for (const Booking& booking : bookings) {
      sent.add(booking.packet->id(), booking.end + latency);
      Outbox::fill(*room++, *booking.packet, booking.end + delay, to);
    }
  } else {
    const Layout::Places own_places = places;
    for (const Booking& booking : bookings) {
      sent.add(booking.packet->id(), booking.end + latency);
      outbox.push(*booking.packet, booking.end + delay,
                  exit.toward(own_places.of(booking.packet->destination)));
    }
  }
  sent_ = sent;
}

void Transmitter::close_epoch(LinkId link, Segment& segment) {
  if (sent_.packets != 0) segment.links.push_back({.link = link, .sent = std::exchange(sent_, {})});
}

}  // namespace slowlight
