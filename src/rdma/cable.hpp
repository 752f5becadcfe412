// Packets as a host's cables bring and take them. Sockets' packets have the same form.
#pragma once

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"

namespace slowlight::rdma {

// A packet's bytes, IP header first. They are in two parts if many packets end alike (nic/shared_tails.hpp).
struct Body {
  static constexpr uint32_t kHeadBytes = 192;

  // The first `bytes` in one piece, which may last only until this thread joins another.
  ByteView joined(size_t bytes) const {
    if (tail == nullptr || bytes <= kHeadBytes) return {head, bytes};
    thread_local Bytes whole;
    return whole.assign(head, kHeadBytes).append(tail, bytes - kHeadBytes);
  }

  // Only for a tail in its sender's pool. Two of one host with the same name differ in length alone.
  const char* tail_name() const { return tail - sizeof(uint64_t); }

  const char* head = nullptr;
  const char* tail = nullptr;  // if not null, it has the bytes from kHeadBytes on
};

// A packet for a host. It gets the first `bytes` of `body`, with TOS, TTL and total length rewritten.
// With no bytes it is a PFC pause frame, whose `tos` is the mask of paused priorities, and is not counted.
struct Arrival {
  VirtualTime time;
  Body body;
  uint32_t sequence = 0;
  NicId source = 0;
  uint16_t bytes = 0;  // at least 20
  uint8_t tos = 0;
  uint8_t ttl = 0;
  uint8_t nic = 0;  // the index of the one that it arrives at
  bool is_trimmed = false;
  uint64_t brief = 0;  // if not 0 it has no body: see brief.hpp
};

// A packet that a host's NIC has begun to send. Checked: it is bound for another host, within the MTU, and
// began after that NIC's last one ended, within the activation that reports it.
struct Departure {
  VirtualTime start;  // the first bit leaves
  VirtualTime end;    // the last bit leaves; may lie beyond the horizon
  uint32_t sequence;  // how many the host sent before it
  uint32_t body;      // names its bytes among those of its sender; of a brief one, Brief::messages_done
  NicId destination;
  uint16_t bytes;
  uint16_t source_port;  // both 0 unless it is whole UDP, TCP or SCTP; see also kFlowInPorts
  uint16_t destination_port;
  uint8_t protocol;
  uint8_t tos;
  uint8_t ttl;
  uint8_t nic = 0;        // the index of the one that sends it
  bool is_timed = false;  // see NIC_TIMED
  bool is_rdma = false;   // an RDMA NIC has made it, so it is a whole UDP datagram
  uint64_t brief = 0;     // if not 0 it has no body
};

}  // namespace slowlight::rdma
