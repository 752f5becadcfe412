// What has passed through a host's NICs lately.
#pragma once

#include "contract/port.hpp"

namespace slowlight::nic {

struct Activity {
  enum Direction { kSent, kReceived };

  void add(Direction direction, uint32_t index, uint32_t ip_bytes) {
    bytes[direction] += wire_bytes(ip_bytes);
    ++packets;
    nics |= 1U << index;
  }

  void add(const Activity& later) {
    for (const Direction direction : {kSent, kReceived}) bytes[direction] += later.bytes[direction];
    packets += later.packets;
    nics |= later.nics;
  }

  uint64_t bytes[2] = {};  // on the wire
  uint32_t packets = 0;
  uint16_t nics = 0;            // a bit for each that was used
  bool has_overflowed = false;  // a socket
  bool has_filled_unwatched_ring = false;
};

// An Activity's spells of overflow. One lasts from its first to its last before the ring's reader catches up.
struct Overflows {
  static constexpr uint32_t kPacketsMin = 256;  // several of a program's largest batches

  Duration total() const { return earlier + (packets_handled >= kPacketsMin ? last - first : Duration{}); }

  Duration earlier{};
  bool has_ended = false;
  VirtualTime first, last;
  uint32_t packets_before = 0;  // the first, and those that were dropped since
  uint32_t packets_handled = 0;
};

}  // namespace slowlight::nic
