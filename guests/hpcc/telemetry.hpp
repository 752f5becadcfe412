// In-band telemetry, as Slowlight's switches write it at the start of a UDP payload. Fields are big-endian.
#pragma once

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "hpcc/hpcc_law.h"

namespace guest {

// A switch port, at the moment that it began to send the packet. Time and bytes wrap.
class Hop {
 public:
  hpcc_hop read() const {
    return {ntohl(fields_[0]), ntohl(fields_[1]), ntohl(fields_[2]), ntohl(fields_[3])};
  }

 private:
  std::array<uint32_t, 4> fields_{};
};

// A packet carries as much of it as its `capacity` needs.
struct Telemetry {
  static constexpr uint32_t kHopsMin = 5;   // the switches on the longest path of a three-tier tree
  static constexpr uint32_t kHopsMax = 63;  // that the TTL allows

  static uint8_t capacity_for(uint32_t switches) { return std::clamp(switches, kHopsMin, kHopsMax); }
  static uint32_t bytes_for(uint32_t switches) {
    return offsetof(Telemetry, hops) + capacity_for(switches) * sizeof(Hop);
  }

  std::array<char, 4> magic = {'I', 'N', 'T', '1'};
  uint8_t capacity = 0;
  uint8_t count = 0;
  uint16_t path = 0;  // stands for the ports that the hops are of
  std::array<Hop, kHopsMax> hops;
};

}  // namespace guest
