// What the stack's lower layers know of a socket. An endpoint is the part of a socket that needs no guest:
// its addresses, queues and protocol state. runtime/socket/model/ wraps one in a file.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "contract/ethernet.hpp"
#include "freestanding/forecast.hpp"
#include "freestanding/list.hpp"
#include "nic/sender.hpp"

namespace slowlight::netstack {

using namespace contract;

// In host byte order, and for IPv6 by its alias. Zero means "any".
struct Address {
  uint32_t ip = 0;
  uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

// The options that every kind of socket has.
struct SocketSettings {
  static constexpr uint64_t kUnpaced = ~0ULL;

  bool is_paced() const { return pacing_bytes_per_second != kUnpaced && pacing_bytes_per_second != 0; }

  uint64_t pacing_bytes_per_second = kUnpaced;  // SO_MAX_PACING_RATE, in IP bytes
  uint32_t send_bytes_max = 0;                  // as SO_SNDBUF and SO_RCVBUF report them
  uint32_t receive_bytes_max = 0;
  uint8_t tos = 0;
  uint8_t ttl = kDefaultTtl;

  // IPv6 has its own.
  uint8_t traffic_class = 0;
  uint8_t hop_limit = kDefaultTtl;
  uint32_t flow_label : 20 = 0;  // that connect() named
  bool draws_flow_label : 1 = true;
};

// Hears of an endpoint's POLL* events. It must not call back into the stack, except to ask for its state.
class Observer {
 public:
  virtual void on_events(uint32_t events) = 0;

  // Adds what on_events() touches.
  virtual void foresee(Forecast&) const {}

 protected:
  ~Observer() = default;
};

struct BorrowerTag;

class Endpoint : public nic::Sender, public ListNode<BorrowerTag> {
 public:
  // The activation is ending: copy whatever still points into the staging area. See Ip::lend_to.
  virtual void keep_borrowed() = 0;

 protected:
  ~Endpoint() = default;
};

// A packet on its way up the stack. Its IP header has been checked, and `bytes` is its total length.
struct Inbound {
  enum class Origin : uint8_t {
    kStaging,   // from the link; the bytes last until the activation ends
    kLink,      // from the link; the bytes last for this call only
    kLoopback,  // from this host; likewise
  };

  const IpHeader& ip() const { return header_at<IpHeader>(packet); }
  const uint8_t* body() const { return packet + ip().header_bytes(); }
  uint32_t body_bytes() const { return bytes - ip().header_bytes(); }

  const uint8_t* packet;
  uint32_t bytes;
  Origin origin;
  const uint8_t* tail = nullptr;  // see Arrival. Of all protocols only UDP is given such a packet.
};

// Copies the first `bytes` of a packet that may have a tail.
inline uint8_t* join(uint8_t* to, const uint8_t* packet, const uint8_t* tail, uint32_t bytes) {
  const uint32_t head = tail ? std::min(bytes, Arrival::kHeadBytes) : bytes;
  std::memcpy(to, packet, head);
  if (head != bytes) std::memcpy(to + head, tail, bytes - head);
  return to;
}

}  // namespace slowlight::netstack
