// Packets as a switch's own code sees, changes and makes them (slowlight_switch.h).
#pragma once

#include "fabric/network.hpp"

namespace slowlight {

// How many of a packet's first bytes the code may read.
uint32_t bytes_shown_of(ByteView packet);

// All but its queue and SWITCH_LOSSLESS. Nothing that depends on the placement or on what is traced.
void show_packet(Network& network, const Packet& packet, const switch_traits& traits, switch_packet& shown);

// `changed` has the bits of switch_call::changed.
void take_changes(Network& network, Packet& packet, const switch_packet& shown, uint32_t changed);

// Gives a descriptor that has both its ends and its own flags all else that the message says.
void fill_message(Network& network, Packet& packet, const switch_message& message,
                  Extensions::Spares& spares);

// The node that is to take it in.
inline NodeId receiver_of(const Topology& topology, const Packet& packet) {
  if (packet.has(Packet::kForRack)) return topology.uplink(packet.destination).to;
  return NodeId{host_of(packet.destination).number};
}

}  // namespace slowlight
