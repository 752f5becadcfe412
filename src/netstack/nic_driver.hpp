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
  const uint32_t target = request.target_ip;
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

}  // namespace slowlight::netstack
