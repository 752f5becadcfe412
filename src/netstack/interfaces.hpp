// A host's interfaces, and the Ethernet framing that programs expect to see on them. Nothing but IP
// travels on a link, so hardware addresses are derived from IP addresses and frames are made up for whoever
// asks.
#pragma once

#include <array>

#include "contract/headers.hpp"

namespace slowlight::netstack {

using namespace contract;

inline constexpr int kLoopbackIndex = 1;
inline constexpr int kEthernetIndex = 2;  // of eth0, which the others follow

using MacAddress = std::array<uint8_t, 6>;

// A locally administered address, 02:00 and then the IP address.
constexpr MacAddress mac_of(uint32_t ip) {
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

  MacAddress destination;
  MacAddress source;
  Be16 type;
};

constexpr EthernetHeader frame_header(uint32_t source, uint32_t destination, bool loopback) {
  if (loopback) return {{}, {}, EthernetHeader::kIp};
  return {mac_of(destination), mac_of(source), EthernetHeader::kIp};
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

}  // namespace slowlight::netstack
