// The header that begins every datagram of the bundled UDP transports. Little-endian.
// With UDP's and IP's it takes 60 bytes, so it survives trimming to 64.
#pragma once

#include <cstdint>

#include "common/settings.hpp"

namespace guest {

constexpr uint32_t kIpAndUdpBytes = 28;

enum class Kind : uint8_t {
  kData,   // then the payload
  kProbe,  // the sender has heard nothing for a while, and asks for a kAck
  kAck,    // then some words of the receiver's PacketSet
  kDone,   // the receiver has it all
  kNack,   // a packet arrived trimmed
};

// A span of up to 32 s in one byte, rounded up by at most an eighth.
struct Lateness {
  uint8_t code = 0;

  Nanos nanos() const { return Nanos{8 + code % 8} << code / 8; }
  void raise_to(Nanos span) {
    while (code < UINT8_MAX && nanos() < span) ++code;
  }
};

struct Header {
  static constexpr uint8_t kVersion = 1;

  uint8_t version = kVersion;
  Kind kind = Kind::kData;
  uint8_t priority : 4 = 0;       // of the packet that was sent at `time`
  uint8_t next_priority : 4 = 0;  // from the receiver: what the flow's data should use
  Lateness lateness;              // from the receiver: see Inbound
  uint32_t flow = 0;
  uint32_t packet = 0;  // its place in the flow; in a kAck, the PacketSet's base

  // These count data packets of the flow, repeats included, so that a loss gives back its credit by itself.
  uint32_t sent = 0;    // from the sender: how many it has sent, this one included
  uint32_t demand = 0;  // from the sender: how many it expects to have sent in the end; but see turn_time()
  uint32_t credit = 0;  // from either: how many the sender may have sent

  Nanos time = 0;  // from the sender: its clock; from the receiver: the latest that it has seen at `priority`

  // From the receiver: how long its link needs for one packet of each flow that it has open.
  Nanos turn_time() const { return demand; }
};
static_assert(sizeof(Header) == 32);

inline constexpr uint8_t kPriorities = 8;
inline constexpr uint8_t kControlPriority = 7;

}  // namespace guest
