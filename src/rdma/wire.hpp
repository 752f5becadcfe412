// An RDMA packet's bytes: RoCEv2, or the extended format that slowlight_nic.h offers.
//
// The extended format is RoCEv2 to another UDP port, with room for telemetry before the base header and the
// transport's words after it, and then the sum of the packet's waits. Reserved fields of that header count
// the words, say whether there is such a sum, and name the connection. On the link a packet's ICRC is zero,
// as other checksums are, and a capture fills it in.
#pragma once

#include <optional>
#include <span>

#include "base/time.hpp"
#include "contract/headers.hpp"
#include "rdma/frames.hpp"
#include "rdma/slowlight_nic.h"

namespace slowlight::rdma {

inline constexpr uint16_t kRocePort = 4791, kExtendedPort = 4792;

constexpr uint16_t port_for(uint32_t path) { return 0xc000 | path % NIC_PATHS; }

// The number nearest to `near` that has these low 24 bits.
constexpr int64_t unwrap(uint32_t low_bits, int64_t near) {
  return near + (static_cast<int32_t>((low_bits - static_cast<uint32_t>(near)) << 8) >> 8);
}

enum class Operation : uint8_t {
  kNone,
  kSend,
  kWrite,
  kRead,
  kCompareSwap,
  kFetchAdd,
  kReadResponse,
  kAtomicResponse,
  kDatagram,
  kAcknowledge,
  kCongestion,
  kOwn,
};

constexpr bool wants_response(Operation operation) {
  return operation >= Operation::kRead && operation <= Operation::kFetchAdd;
}
constexpr bool is_response(Operation operation) {
  return operation == Operation::kReadResponse || operation == Operation::kAtomicResponse;
}

// What an acknowledgement says. kNotReady has a timer's code added.
enum Syndrome : uint8_t {
  kAccepted = 0x1f,
  kNotReady = 0x20,
  kQuery = 0x40,  // this and the next are the extended format's, in a range that InfiniBand reserves
  kStillResponding,
  kOutOfSequence = 0x60,
  kInvalidRequest,
  kNoAccess,
  kOperationFailed,
};

// The transport headers. A packet has only the fields that its operation and its place in the message need.
struct Header {
  Operation operation = Operation::kNone;
  bool is_first = true, is_last = true, has_immediate = false;
  bool is_solicited = false, wants_ack = false;
  bool is_timed = false;            // of one that has arrived
  bool is_about_responses = false;  // an extended reply
  uint8_t syndrome = kAccepted;     // or which of the transport's own kinds it is
  uint8_t timeout = 0;              // of an extended read or atomic: the requester's, for the response
  bool is_unreliable = false;       // a send or a write of such a connection
  uint32_t pair = 0, psn = 0;
  uint32_t payload_bytes = 0;
  uint32_t key = 0;  // of memory, or a datagram's queue
  uint32_t length = 0, immediate = 0, source_pair = 0, messages_done = 0;
  uint64_t address = 0, compare = 0;
  uint64_t operand = 0;  // to swap in or add, or what was there before
};

// All that surrounds them.
struct Envelope {
  uint32_t source = 0, destination = 0;
  uint16_t source_port = 0;
  uint8_t tos = 0;
  bool is_extended = false;
  uint32_t telemetry_hops = 0;
  std::span<const uint64_t> words;
  std::optional<Duration> waited;  // see NIC_TIMED
};

// Of an arrival. Both parts are empty if it is zeros.
struct Payload {
  uint32_t bytes = 0;
  ByteView first, second;
  const SharedBytes* shared = nullptr;  // the same bytes, if they can be kept without a copy

  bool is_zeros() const { return first.empty() && second.empty(); }
  uint64_t hash() const;
  void copy(uint32_t offset, uint32_t count, char* to) const;
};

inline bool is_from_rdma_nic(const char* packet) {
  return reinterpret_cast<const contract::IpHeader*>(packet)->checksum == contract::IpHeader::kOfRdmaNic;
}

// Of a packet that may be cut short, or make no sense.
uint32_t likely_pair_of(const char* packet, uint32_t bytes);

// The most that an extended data packet has before its payload.
uint32_t extended_header_bytes(uint32_t words, uint32_t telemetry_hops);

struct Written {
  uint32_t header_bytes, packet_bytes;
};
Written write_headers(const Envelope& envelope, const Header& header, char* to);

// For NIC_STAMPED.
void add_to_first_word(char* reply, uint64_t amount);

// For NIC_TIMED. The first says how many of such a packet's bytes the second needs, or 0 if it is too short.
uint32_t bytes_through_waits(ByteView packet);
void add_wait(char* packet, uint32_t bytes, VirtualTime from, VirtualTime to);

// Returns the headers' length, or 0 if they make no sense. Words, waits and telemetry go to `device`. Of a
// trimmed packet only those and the base header are read.
uint32_t read_headers(Body parts, uint32_t bytes, bool is_trimmed, Header& header, nic_device& device);

// The same for the middle of a write or a plain acknowledgement, if it is not timed. Otherwise `bytes` is 0.
struct UsualHeaders {
  uint32_t bytes = 0, payload_bytes = 0;
  uint32_t pair = 0, psn = 0;
  bool is_ack = false, wants_ack = false;
};
UsualHeaders read_usual_headers(const char* head, uint32_t bytes, nic_device& device);

// Packets from another worker share one tail of zeros. `known_zeros` remembers it, to spare reading it again.
Payload payload_of(const Frames& frames, Body parts, uint32_t header_bytes, uint32_t bytes,
                   ByteView& known_zeros);

// Fills in the ICRC of a whole packet.
void finish_icrc(Bytes& packet);

}  // namespace slowlight::rdma
