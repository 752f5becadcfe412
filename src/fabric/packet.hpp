// What switches forward: a 48-byte descriptor. The body stays where its sender put it until it is delivered.
// The fabric's speed depends on its size, and journal/wide-ids.md compares some. The top byte of `flow` is
// free.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"

namespace slowlight {

// Where a link enters an element: the element, and which of its inputs the link is.
struct [[gnu::packed, gnu::aligned(2)]] Inlet {
  static constexpr Inlet of(ElementId element, uint32_t input) {
    return {element, static_cast<uint16_t>(input)};
  }
  constexpr ElementId element() const { return ElementId{element_number}; }
  constexpr uint32_t input() const { return input_number; }

  bool operator==(const Inlet&) const = default;

  uint32_t element_number = 0;
  uint16_t input_number = 0;
};

struct Packet {
  using Plain = void;

  enum Flag : uint16_t {
    kForeignBody = 1,  // `body` is a handle of ForeignBodies, not of the sender's transmit pool
    kExtended = 2,     // an Extension travels with it
    kTraced = 4,       // recorded at every hop
    kTrimmable = 8,
    kTrimmed = 16,  // `bytes` is less than the body holds
    kPause = 32,    // no packet, but a PFC frame without a body: `tos` has a bit for each priority to hold
    kReturned =
        64,        // it has no body but its extension: it is on its way back to `source`, or a switch made it
    kTimed = 128,  // ports add its waits to a field in its extension: see NIC_TIMED
    kBrief = 256,  // it has no body: `brief` and the number in `body` give all its bytes (rdma/brief.hpp)
    kRewritten = 0x2000,  // a switch's own code has written into its payload
    kForRack = 0x4000,    // a switch's message, which ends at the switch of `destination`
    kTagged = 0x8000,     // its extension ends in a tag, which is no part of the packet
  };

  VirtualTime time;  // when the next element handles it: its last bit's arrival plus that switch's latency
  Inlet to;
  uint16_t bytes = 0;     // IP length
  uint32_t sequence = 0;  // with `source`, its identity
  NicId source = 0;       // in a switch's message, these may be the numbers of nodes beyond the hosts
  NicId destination = 0;
  uint32_t body = 0;
  uint32_t flow = 0;  // a hash of the 5-tuple, in 24 bits
  uint8_t tos = 0;
  uint8_t ttl = 0;
  uint16_t flags = 0;
  uint64_t brief = 0;  // 0 without kBrief

  // packet_id(source, sequence), in one load.
  uint64_t id() const {
    static_assert(offsetof(Packet, source) == offsetof(Packet, sequence) + sizeof sequence);
    uint64_t both = 0;
    std::memcpy(&both, reinterpret_cast<const char*>(this) + offsetof(Packet, sequence), sizeof both);
    return both & packet_id(NicId{kHostsMax - 1}, UINT32_MAX);
  }
  uint32_t priority() const { return tos >> 5; }
  bool has(uint32_t any_of) const { return (flags & any_of) != 0; }
};
static_assert(sizeof(Packet) == 48);

inline constexpr uint32_t kTagBytes = 16;

// What only some packets carry: the bytes that switches read or write beyond the descriptor.
struct Extension {
  Bytes head;              // the packet's first bytes, for telemetry, captures at switch ports and its return
  uint16_t telemetry = 0;  // where in `head` the telemetry block starts; 0 if there is none

  void serialize(auto& archive) { archive(head, telemetry); }
};

// Packets in a form that means the same on any machine, but for their `body` handles.
struct Parcel {
  std::vector<Packet> packets;        // in any order
  std::vector<Extension> extensions;  // one for each packet with kExtended, in their order

  void clear() {
    packets.clear();
    extensions.clear();
  }
  void serialize(auto& archive) { archive(packets, extensions); }
};

}  // namespace slowlight
