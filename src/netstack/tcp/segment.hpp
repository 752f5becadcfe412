// A TCP segment's header and options, decoded.
#pragma once

#include "netstack/ip.hpp"

namespace slowlight::netstack::tcp {

// A place in one direction's stream: the SYN is at 0 and the first byte at 1. It never wraps.
using Offset = int64_t;

struct Range {
  Offset begin;
  Offset end;

  bool empty() const { return begin >= end; }
  bool contains(Offset offset) const { return begin <= offset && offset < end; }
};

// Converts between offsets and the sequence numbers on the wire.
struct Numbering {
  uint32_t wire(Offset offset) const { return initial + static_cast<uint32_t>(offset); }
  Offset offset(uint32_t number, Offset nearby) const {
    return nearby + static_cast<int32_t>(number - wire(nearby));
  }

  uint32_t initial = 0;
};

struct Segment {
  static constexpr uint32_t kBlocksMax = 4;
  static constexpr uint32_t kTimestampBytes = 12;
  static constexpr uint8_t kWindowShiftMax = 14;

  struct Block {
    uint32_t begin;
    uint32_t end;
  };

  // As an aggregate it would be cleared whole, by a `rep stos` that waits for every earlier store.
  Segment() = default;
  Segment(Address source, Address destination, uint32_t sequence = 0, uint32_t acknowledged = 0,
          uint16_t window = 0, uint8_t flags = 0, bool has_timestamps = false, uint32_t timestamp = 0,
          uint32_t echo = 0)
      : source(source),
        destination(destination),
        sequence(sequence),
        acknowledged(acknowledged),
        window(window),
        flags(flags),
        has_timestamps(has_timestamps),
        timestamp(timestamp),
        echo(echo) {}

  // False if the packet is no valid segment.
  bool parse(const Inbound& packet);

  uint32_t header_bytes() const;
  void write_header(uint8_t* at) const;

  // Sends a segment that has no payload.
  void send(Ip& ip, uint8_t tos, uint8_t ttl, bool dont_fragment, uint32_t own_label) const;

  bool has(TcpHeader::Flag flag) const { return (flags & flag) != 0; }
  uint32_t length() const { return payload_bytes + has(TcpHeader::kSyn) + has(TcpHeader::kFin); }

  Address source;
  Address destination;
  uint32_t sequence = 0;
  uint32_t acknowledged = 0;
  uint16_t window = 0;
  uint8_t flags = 0;

  bool has_timestamps = false;
  uint32_t timestamp = 0;
  uint32_t echo = 0;

  // Only in a SYN.
  uint16_t mss = 0;
  int8_t window_shift = -1;  // absent
  bool sack_permitted = false;

  uint8_t block_count = 0;

  // Only in a received segment.
  uint8_t ecn = 0;      // the two bits of its IP header
  uint8_t tos = 0;      // and the other six
  bool staged = false;  // see Inbound::Origin::kStaging
  uint32_t flow_label = 0;
  uint32_t payload_bytes = 0;
  const uint8_t* payload = nullptr;
  const Arrival* arrival = nullptr;  // unless it came by loopback

  Block blocks[kBlocksMax];
};

// Answers a segment that belongs to no connection.
void send_reset(Ip& ip, const Segment& stray);

}  // namespace slowlight::netstack::tcp
