// The Ethernet framing that programs and kernels expect to see. Nothing but IP travels on a link, so hardware
// addresses are derived from IP addresses and frames are made up for whoever asks. Usable without libc.
#pragma once

#include <array>

#include "contract/ipv6.hpp"

namespace slowlight::contract {

using MacAddress = std::array<uint8_t, 6>;

// A locally administered address, 02:00 and then the NIC's IPv4 address.
constexpr MacAddress mac_of(uint32_t ip) {
  if (is_ipv6(ip) && nic_at(ip).number != kNicsMax) ip = nic_address(nic_at(ip));
  return {2,
          0,
          static_cast<uint8_t>(ip >> 24),
          static_cast<uint8_t>(ip >> 16),
          static_cast<uint8_t>(ip >> 8),
          static_cast<uint8_t>(ip)};
}

struct [[gnu::may_alias]] EthernetHeader {
  static constexpr uint16_t kEverything = 3;  // not a type, but a packet socket's wish for all of them
  static constexpr uint16_t kIp = 0x0800;
  static constexpr uint16_t kArp = 0x0806;
  static constexpr uint16_t kIpv6 = 0x86dd;

  MacAddress destination;
  MacAddress source;
  Be16 type;
};

inline uint16_t ether_type_of(const IpHeader& ip) {
  return ip.is_ipv6() ? EthernetHeader::kIpv6 : EthernetHeader::kIp;
}

inline EthernetHeader frame_header(const IpHeader& ip, bool loopback) {
  if (loopback) return {{}, {}, ether_type_of(ip)};
  return {mac_of(ip.destination), mac_of(ip.source), ether_type_of(ip)};
}

struct [[gnu::may_alias]] ArpPacket {
  enum Operation : uint16_t { kRequest = 1, kReply = 2 };

  Be16 hardware_type;
  Be16 protocol_type;
  uint8_t hardware_bytes;
  uint8_t protocol_bytes;
  Be16 operation;
  MacAddress sender_mac;
  Be32 sender_ip;
  MacAddress target_mac;
  Be32 target_ip;
};

static_assert(sizeof(EthernetHeader) == 14 && sizeof(ArpPacket) == 28);

}  // namespace slowlight::contract
