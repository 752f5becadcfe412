// The commands and events of contract/rdma.hpp that concern the sockets' packets, which pass through the RDMA
// NICs.
#pragma once

#include "contract/rdma.hpp"

namespace slowlight::contract::rdma {

// ---- Commands.

// A PacketStamp is to come for the packet that the host's sockets begin to send at this very time.
struct StampPacket : Record {
  static constexpr Kind kKind = Kind::kStampPacket;
};

// The sockets have begun a packet to another NIC of the host. They keep it until PassedInside answers.
struct SentInside : Record {
  static constexpr Kind kKind = Kind::kSentInside;
  uint32_t ip_bytes;
};

// ---- Events.

// Those of one priority come in the order of their StampPackets.
struct PacketStamp : Record {
  static constexpr Kind kKind = Kind::kPacketStamp;
  VirtualTime first_bit;
  uint8_t priority;
};

// A packet of the sockets has begun to leave by the cable.
struct PacketLeft : Record {
  static constexpr Kind kKind = Kind::kPacketLeft;
  uint32_t ip_bytes;
};

// The oldest packet of SentInside has had its last turn, and arrives at a time that is yet to come.
struct PassedInside : Record {
  static constexpr Kind kKind = Kind::kPassedInside;
  VirtualTime last_bit;
};

// Whether the sockets are to stop sending to the host's other NICs, since enough of their packets wait.
struct PauseInside : Record {
  static constexpr Kind kKind = Kind::kPauseInside;
  bool is_paused;
};

}  // namespace slowlight::contract::rdma
