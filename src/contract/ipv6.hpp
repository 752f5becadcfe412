// IPv6's headers, and the form that they take on a link. Usable without libc.
//
// On a link an IPv6 packet has its true length, but begins with an IpHeader, whose addresses are aliases. The
// flow label, the whole source address and any fragment header stand where IPv4 has options. So whatever
// reads or changes an IpHeader serves both families. A packet changes form where it enters or leaves Linux's
// stack, a program that handles whole packets, or a capture. Any other extension header counts as the
// protocol.
#pragma once

#include <span>

#include "base/ipv6_addresses.hpp"
#include "contract/headers.hpp"

namespace slowlight::contract {

inline constexpr uint32_t kFlowLabelMask = 0xfffff;
inline constexpr uint32_t kIpv6MtuMin = 1280;

// As on a real link.
struct [[gnu::may_alias]] Ipv6Header {
  static constexpr uint8_t kVersion = 6;

  Be32 version_class_and_label;
  Be16 payload_bytes;
  uint8_t next_header;
  uint8_t hop_limit;
  Ipv6Address source;
  Ipv6Address destination;
};

struct [[gnu::may_alias]] FragmentHeader {
  static constexpr uint8_t kProtocol = 44;

  uint8_t next_header;
  uint8_t reserved;
  Be16 offset_and_more;  // in bytes, with the lowest bit set if more follow
  Be32 id;
};

// An Ipv6Header in its form on a link.
struct [[gnu::may_alias]] LinkIpv6Header {
  IpHeader ip;
  Be32 flow_label;
  Ipv6Address source;
};

inline constexpr uint32_t kIpv6HeadersBytesMax = sizeof(Ipv6Header) + sizeof(FragmentHeader);
static_assert(sizeof(Ipv6Header) == 40 && sizeof(LinkIpv6Header) == sizeof(Ipv6Header));

// Of a packet without options to or from this address.
constexpr uint32_t ip_header_bytes(uint32_t ip) {
  return is_ipv6(ip) ? sizeof(Ipv6Header) : sizeof(IpHeader);
}

// Of a packet in its form on a link, whose header is all there. It is 0 for IPv4.
inline uint32_t flow_label_of(const uint8_t* packet) {
  const auto& header = header_at<LinkIpv6Header>(packet);
  return header.ip.is_ipv6() ? header.flow_label & kFlowLabelMask : 0;
}

// Adds to an IpHeader what IPv6 needs, in the room that was left behind it.
void extend_to_ipv6(uint8_t* packet, uint32_t flow_label);

// Likewise the header that says what the IpHeader of a fragment does. That has only the low half of the id.
void add_fragment_header(uint8_t* packet, uint32_t id);

// Both change a packet's first `bytes` in place. The first is false unless they hold IPv6's headers. The
// second leaves anything else as it is.
bool to_link_form(uint8_t* packet, uint32_t bytes);
void to_wire_form(uint8_t* packet, uint32_t bytes);

// The first bytes of a packet that a program or a kernel has written whole, in their form on a link.
class OwnHeader {
 public:
  // How many of a packet's bytes are to be put in room().
  static uint32_t bytes_wanted(bool is_ipv6, size_t packet_bytes) {
    const uint32_t most = is_ipv6 ? kIpv6HeadersBytesMax : sizeof(IpHeader);
    return packet_bytes < most ? packet_bytes : most;
  }
  uint8_t* room() { return bytes_; }

  // Once they are there. False if they are too few, or no IPv6 header where one was announced.
  bool adopt(bool is_ipv6, size_t packet_bytes);

  // Both steps.
  bool read(bool is_ipv6, std::span<const uint8_t> packet);

  // Whether it is of the family that was announced, and its lengths are possible.
  bool fits(size_t packet_bytes) const { return ip().is_ipv6() == is_ipv6_ && ip().fits(packet_bytes); }

  // An IPv4 address is never taken for an alias.
  uint32_t destination() const { return is_ipv6_ ? uint32_t{ip().destination} : as_ipv4(ip().destination); }

  IpHeader& ip() { return header_at<IpHeader>(bytes_); }
  const IpHeader& ip() const { return header_at<IpHeader>(bytes_); }

  // Whether it asks for a neighbour's hardware address. The neighbour's own follows what was read.
  bool is_solicitation() const;

  // Writes what was read, as far as the packet goes. Returns how much that is.
  uint32_t write_to(uint8_t* packet) const;

 private:
  uint8_t bytes_[kIpv6HeadersBytesMax];
  uint8_t count_ = 0;
  bool is_ipv6_ = false;
};

}  // namespace slowlight::contract
