// What trimming and telemetry look like in a packet's bytes. See docs/fabric.md.
#pragma once

#include "contract/headers.hpp"
#include "fabric/network.hpp"
#include "fabric/workspace.hpp"

namespace slowlight {

// Bits of the TOS byte, between the priority and ECN.
inline constexpr uint8_t kTosMayTrim = 0x04;
inline constexpr uint8_t kTosTrimmed = 0x08;

// IP's header with all options, and UDP's.
inline constexpr uint32_t kUdpHeadersBytesMax = 68;

// The start of a UDP payload that asks for telemetry. Room for `capacity` TelemetryHops follows.
struct [[gnu::may_alias]] TelemetryHeader {
  static constexpr uint32_t kMagic = 0x494e5431;  // "INT1"

  contract::Be32 magic;
  uint8_t capacity;
  uint8_t count;
  contract::Be16 path;  // stands for the ports that have added a hop
};

// A port at the moment that it begins to send the packet. Counters wrap.
struct [[gnu::may_alias]] TelemetryHop {
  contract::Be32 time_ns;
  contract::Be32 wire_bytes_sent;  // before this packet, with framing
  contract::Be32 queue_bytes;      // left behind it
  contract::Be32 rate_mbps;
};

// Null unless the packet is a whole UDP datagram.
const contract::UdpHeader* udp_header(ByteView packet);

// Makes a UDP datagram's first bytes those of an answer to it. No checksum changes.
void swap_ends(Bytes& head);

// Where a packet's telemetry block lies, or nothing.
ByteView telemetry_block(ByteView packet);

// Appends a hop, if the block has room for it within the first `packet_bytes`. A checksum is kept up.
void add_telemetry(Extension& extension, uint32_t packet_bytes, LinkId port, const TelemetryHop& hop);

// Appends a packet's first bytes as they now are: `original` with all that switches have changed, cut to its
// present length or to `bytes_max`.
void append_wire_form(Bytes& out, Network& network, const Packet& packet, ByteView original,
                      size_t bytes_max);

// Records the packet for a pcap file, if the measurement covers `time`.
void capture(Network& network, Workspace& workspace, const Packet& packet, ByteView original,
             CaptureRecord record);

}  // namespace slowlight
