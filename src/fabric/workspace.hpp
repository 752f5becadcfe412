// Everything that elements produce, and the room that they use, while one thread runs them.
#pragma once

#include <vector>

#include "fabric/arrival_order.hpp"
#include "fabric/detour_cache.hpp"
#include "fabric/lottery.hpp"
#include "fabric/outbox.hpp"
#include "fabric/timetable.hpp"
#include "results/measurements.hpp"

namespace slowlight {

// As the trace and the drops name it.
inline NicId logged_destination(const Topology& topology, const Packet& packet) {
  return packet.has(Packet::kForRack) ? NicId{topology.uplink(packet.destination).to.number}
                                      : packet.destination;
}

struct Workspace {
  Outbox outbox;
  Segment records;
  ArrivalSorter sorter;
  DetourCache detours;
  Lottery lottery;
  Extensions::Spares spare_extensions;
  std::vector<uint64_t> bytes_by_input;
  std::vector<uint32_t> ports;  // that have work
  std::array<Booking, 2 * Timetable::kBatchMax + 1> bookings;

  // For the engine, which looks after bodies, and empties these after each batch.
  std::vector<Packet> dropped;
  std::vector<Packet> approaching;  // with a foreign body, and accepted into their last queue

  VirtualTime last_end;  // of the last event that no host may come to see, such as a drop or a pause

  std::vector<PortSample> port_samples;
  size_t port_samples_kept = 0;  // by the last pruning

  [[gnu::noinline]] void drop(const Topology& topology, const Packet& packet, NodeId node,
                              DropReason reason) {
    records.drops.push_back({packet.time, packet.sequence, node, packet.source,
                             logged_destination(topology, packet), packet.bytes, packet.tos, reason});
    dropped.push_back(packet);
    note_end(packet.time);
  }

  void note_end(VirtualTime time) { last_end = std::max(last_end, time); }
};

}  // namespace slowlight
