// What a host's NICs lead to when a program drives them itself: host.nic_owner. Its stack then gets nothing
// from them, and so answers nothing with resets or ICMP errors.
#pragma once

#include <optional>

#include "netstack/ip.hpp"

namespace slowlight::netstack {

class NicDriver {
 public:
  // A sound IP packet for this host, which may have a tail. `index` is its NIC's.
  virtual Verdict receive(const Inbound& packet, uint32_t index) = 0;

 protected:
  ~NicDriver() = default;
};

// The fabric carries no ARP, so a request for any other host is answered on the spot.
inline std::optional<ArpPacket> answer_to(const ArpPacket& request, const Ip& ip) {
  const uint32_t target = as_ipv4(request.target_ip);
  if (request.operation != ArpPacket::kRequest || ip.is_local(target) || ip.check_route(0, target) != 0)
    return std::nullopt;
  ArpPacket reply = request;
  reply.operation = ArpPacket::kReply;
  reply.sender_mac = mac_of(target);
  reply.sender_ip = target;
  reply.target_mac = request.sender_mac;
  reply.target_ip = request.sender_ip;
  return reply;
}

// IPv6's counterpart of ARP's reply, in its form on a link.
struct Advertisement {
  static constexpr uint32_t kSolicitedAndOverriding = 0x6000'0000;
  static constexpr uint8_t kTargetsAddress = 2;

  LinkIpv6Header header;
  uint8_t type = IcmpHeader::kAdvertisement6, code = 0;
  Be16 checksum = 0;
  Be32 flags = kSolicitedAndOverriding;
  Ipv6Address target;
  uint8_t option = kTargetsAddress, option_words = 1;
  MacAddress mac;
};

// Likewise for a header that is_solicitation().
inline std::optional<Advertisement> answer_to(const OwnHeader& asking, const Ipv6Address& target,
                                              const Ip& ip) {
  const uint32_t owner = alias_of(target), source = asking.ip().source;
  if (ip.is_local(owner) || ip.check_route(0, owner) != 0) return std::nullopt;
  Advertisement reply{.header = {{.total_bytes = sizeof reply,
                                  .ttl = UINT8_MAX,
                                  .protocol = kProtocolIcmp6,
                                  .source = owner,
                                  .destination = ip.is_local(source) ? source : kMulticastIpv6}},
                      .target = target,
                      .mac = mac_of(owner)};
  auto* bytes = reinterpret_cast<uint8_t*>(&reply);
  extend_to_ipv6(bytes, 0);
  reply.checksum = body_checksum(bytes, sizeof reply);
  return reply;
}

}  // namespace slowlight::netstack
