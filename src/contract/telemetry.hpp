// How a packet asks switches for trimming and telemetry. See docs/fabric.md. Usable without libc.
#pragma once

#include "contract/headers.hpp"

namespace slowlight::contract {

// Bits of the TOS byte, between the priority and ECN.
inline constexpr uint8_t kTosMayTrim = 0x04;
inline constexpr uint8_t kTosTrimmed = 0x08;

// The start of a UDP payload that asks for telemetry. Room for `capacity` TelemetryHops follows.
struct [[gnu::may_alias]] TelemetryHeader {
  static constexpr uint32_t kMagic = 0x494e5431;  // "INT1"

  Be32 magic;
  uint8_t capacity;
  uint8_t count;
  Be16 path;  // stands for the ports that have added a hop
};

// A port at the moment that it begins to send the packet. Counters wrap.
struct [[gnu::may_alias]] TelemetryHop {
  Be32 time_ns;
  Be32 wire_bytes_sent;  // before this packet, with framing
  Be32 queue_bytes;      // left behind it
  Be32 rate_mbps;
};

}  // namespace slowlight::contract
