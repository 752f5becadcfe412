// The two ends of a link, the same at a host and at a switch: timing, the audit's tallies, and traces.
#pragma once

#include "fabric/network.hpp"
#include "fabric/workspace.hpp"

namespace slowlight {

// Records one end of a traced packet's passage, if the trace covers it.
void trace(const Network& network, Workspace& workspace, const Packet& packet, TraceEvent event);

inline void trace_transmit(const Network& network, Workspace& workspace, const Packet& packet, LinkId link,
                           VirtualTime start, VirtualTime end) {
  trace(network, workspace, packet,
        {.time = start, .done = end, .link = link, .kind = TraceEvent::Kind::kTransmit});
}

inline void trace_arrival(const Network& network, Workspace& workspace, const Packet& packet,
                          VirtualTime arrival, uint64_t ordinal = 0) {
  const LinkId link = network.layout.input(packet.to).link;
  trace(network, workspace, packet,
        {.time = arrival, .ordinal = ordinal, .link = link, .kind = TraceEvent::Kind::kArrive});
}

// Counts a packet at the near end of a link, and posts it to the element at the far end.
class Transmitter {
 public:
  Transmitter(const Layout& layout, LinkId link);

  // `end` is when the last bit leaves.
  [[gnu::always_inline]] void send(const Packet& packet, VirtualTime end, const Layout::Places& places,
                                   Outbox& outbox) {
    sent_.add(packet.id(), end + latency_);
    const Inlet to = exit_.stride == 0 ? Inlet::of(ElementId(exit_.element), exit_.input)
                                       : exit_.toward(places.of(packet.destination));
    outbox.push(packet, end + latency_ + far_latency_, to);
  }

  // The same for a packet that is yet to be made. The caller fills in all but its time and its inlet.
  [[gnu::always_inline]] Packet& reserve(uint64_t id, NicId destination, VirtualTime end,
                                         const Layout::Places& places, Outbox& outbox) {
    sent_.add(id, end + latency_);
    const Inlet to = exit_.stride == 0 ? Inlet::of(ElementId(exit_.element), exit_.input)
                                       : exit_.toward(places.of(destination));
    const VirtualTime time = end + latency_ + far_latency_;
    Packet& room = *outbox.reserve(to.element(), 1, time);
    prefetch_line_to_write(&room + 4);
    room.time = time;
    room.to = to;
    return room;
  }

  void send(std::span<const Booking> bookings, const Layout::Places& places, Outbox& outbox);

  // Returns when it takes effect.
  VirtualTime send_pause(const Packet& frame, VirtualTime end, Inlet to, Outbox& outbox) const {
    const VirtualTime arrival = end + latency_ + far_latency_;
    outbox.push(frame, arrival, to);
    return arrival;
  }

  // The switch at the far end has changed its form.
  void aim(const Layout::Exit& exit) { exit_ = exit; }

  uint64_t packets_tallied() const { return sent_.packets; }

  // Hands the tally over, and starts a new one.
  void close_epoch(LinkId link, Segment& segment);

 private:
  Layout::Exit exit_;
  Tally sent_;
  Duration latency_;
  std::chrono::duration<int32_t, std::pico> far_latency_;  // of the switch there
};

}  // namespace slowlight
