// Most RoCE packets are the middle of a write or a read of zeros, or a plain acknowledgement. Such a packet
// is *brief*: one word stands for its headers and travels in its descriptor, so it needs no body. Its bytes
// are spelled out only for whoever wants to see them.
#pragma once

#include <array>

#include "rdma/wire.hpp"

namespace slowlight::rdma::brief {

inline constexpr uint32_t kDataOverheadBytes = 44, kAckBytes = 48;

enum Form : uint8_t { kWrite, kWriteWantingAck, kResponse, kAck };

// From the lowest bit: its form, its number, its pair and its path. So a flow's words rise by little, which
// suits the codec between machines. The pair is not 0, and so neither is the word.
inline constexpr int kPsnShift = 2, kPairShift = 26, kPathShift = 50;

constexpr uint64_t word(Form form, uint32_t pair, uint32_t psn, uint32_t path) {
  return form | (psn & 0xff'ffff) << kPsnShift | uint64_t{pair & 0xff'ffff} << kPairShift |
         uint64_t{path} << kPathShift;
}

// The same, so many packets later.
constexpr uint64_t later(uint64_t word, uint64_t packets) {
  constexpr uint64_t kPsnBits = uint64_t{0xff'ffff} << kPsnShift;
  return word ^ ((word ^ (word + (packets << kPsnShift))) & kPsnBits);
}

constexpr Form form(uint64_t word) { return Form(word & 3); }
constexpr bool is_write(uint64_t word) { return form(word) <= kWriteWantingAck; }
constexpr bool is_ack(uint64_t word) { return form(word) == kAck; }
constexpr bool wants_ack(uint64_t word) { return form(word) == kWriteWantingAck; }
constexpr uint32_t psn(uint64_t word) { return word >> kPsnShift & 0xff'ffff; }
constexpr uint32_t pair(uint64_t word) { return word >> kPairShift & 0xff'ffff; }
constexpr uint16_t port(uint64_t word) { return port_for(word >> kPathShift); }

// For a packet in RoCE's format whose payload is zeros. 0 if it cannot be brief.
constexpr uint64_t of(const Header& header, uint16_t port) {
  const auto as = [&](Form form) { return header.pair != 0 ? word(form, header.pair, header.psn, port) : 0; };
  if (header.operation == Operation::kAcknowledge) return header.syndrome == kAccepted ? as(kAck) : 0;
  if (header.is_first || header.is_last || header.is_unreliable || header.payload_bytes % 4 != 0 ||
      header.payload_bytes < kHeadBytes)
    return 0;
  if (header.operation == Operation::kWrite) return as(header.wants_ack ? kWriteWantingAck : kWrite);
  return header.operation == Operation::kReadResponse ? as(kResponse) : 0;
}

constexpr Header header_of(uint64_t word, uint32_t ip_bytes) {
  return {.operation = is_ack(word)     ? Operation::kAcknowledge
                       : is_write(word) ? Operation::kWrite
                                        : Operation::kReadResponse,
          .is_first = is_ack(word),
          .is_last = is_ack(word),
          .wants_ack = wants_ack(word),
          .pair = pair(word),
          .psn = psn(word),
          .payload_bytes = is_ack(word) ? 0 : ip_bytes - kDataOverheadBytes};
}

// All that its bytes depend on.
struct Brief {
  uint64_t word;
  uint32_t messages_done;  // which an acknowledgement tells, and no NIC reads
  NicId source, destination;
  uint16_t bytes;
  uint8_t tos;
};

using Head = std::array<char, kHeadBytes>;

// The body begins in `head`.
Body spell_out(const Brief& packet, Head& head);

}  // namespace slowlight::rdma::brief
