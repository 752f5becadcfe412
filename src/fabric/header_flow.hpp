// The flow of a packet that a program or a stack has written, by its own header alone.
#pragma once

#include <bit>

#include "contract/ipv6.hpp"
#include "fabric/draws.hpp"

namespace slowlight {

// In place of a packet's protocol: its two ports are the halves of its flow already.
inline constexpr uint8_t kFlowInPorts = 255;

// The ports are 0 unless it is whole UDP, TCP or SCTP. It equals draws::flow() for IPv4 between NICs.
inline uint32_t flow_of_header(const contract::LinkIpv6Header& header, uint16_t source_port,
                               uint16_t destination_port) {
  const contract::IpHeader& ip = header.ip;
  NicId source = ip.is_ipv6() ? nic_at(ip.source) : nic_of_address(ip.source);
  if (source.number == kNicsMax) {  // no NIC has the address, so it gets a number that none has
    const auto halves = std::bit_cast<std::array<uint64_t, 2>>(header.source);
    const uint64_t hash = ip.is_ipv6() ? mix(halves[0], halves[1]) : mix(ip.source);
    source = NicId{static_cast<uint32_t>(hash) | 1U << 31};
  }
  const uint64_t lot = ip.is_ipv6() ? mix(header.flow_label & contract::kFlowLabelMask) : 0;
  return draws::flow(source, nic_at(ip.destination), ip.protocol, source_port ^ static_cast<uint16_t>(lot),
                     destination_port ^ static_cast<uint16_t>(lot >> 16));
}

}  // namespace slowlight
