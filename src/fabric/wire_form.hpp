// What trimming and telemetry look like in a packet's bytes. See docs/fabric.md.
#pragma once

#include "contract/telemetry.hpp"
#include "fabric/network.hpp"
#include "fabric/workspace.hpp"

namespace slowlight {

using contract::kTosMayTrim, contract::kTosTrimmed, contract::TelemetryHeader, contract::TelemetryHop;

// IP's header with all options, and UDP's.
inline constexpr uint32_t kUdpHeadersBytesMax = 68;

// Null unless the packet is a whole UDP datagram.
const contract::UdpHeader* udp_header(ByteView packet);

// Makes a UDP datagram's first bytes those of an answer to it. No checksum changes.
void swap_ends(char* head);

// Where a packet's telemetry block lies, or nothing.
ByteView telemetry_block(ByteView packet);

// Appends a hop, if the block has room for it within the first `packet_bytes`. A checksum is kept up.
void add_telemetry(ExtensionSlot& extension, uint32_t packet_bytes, LinkId port, TelemetryHop hop);

// Appends a packet's first bytes as they now are: `original` with all that switches have changed, cut to its
// present length or to `bytes_max`.
void append_wire_form(Bytes& out, Network& network, const Packet& packet, ByteView original,
                      size_t bytes_max);

// Records the packet for a pcap file, if the measurement covers `time`.
void capture(Network& network, Workspace& workspace, const Packet& packet, ByteView original,
             CaptureRecord record);

}  // namespace slowlight
