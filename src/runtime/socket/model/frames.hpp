// What a packet socket shows of a queued packet, besides its bytes.
#pragma once

#include <linux/if_packet.h>
#include <net/if_arp.h>

#include "runtime/socket/model/model_stack.hpp"

namespace slowlight::runtime {

inline sockaddr_ll link_address(uint16_t ether_type, int interface, uint8_t packet_type,
                                const MacAddress& mac) {
  const uint16_t hardware = interface == kLoopbackIndex ? ARPHRD_LOOPBACK : ARPHRD_ETHER;
  sockaddr_ll address{AF_PACKET, __builtin_bswap16(ether_type), interface, hardware, packet_type, sizeof mac,
                      {}};
  std::memcpy(address.sll_addr, mac.data(), sizeof mac);
  return address;
}

// A queued packet has the form that it would have on a real link.
inline IpHeader header_of(const Datagram& datagram) {
  OwnHeader header;
  return header.read(true, {datagram.packet, datagram.bytes}) ? header.ip() : datagram.ip();
}

inline EthernetHeader frame_of(const Datagram& datagram) {
  if (!datagram.arp) return frame_header(header_of(datagram), datagram.loopback);
  const auto& reply = header_at<ArpPacket>(datagram.packet);
  return {reply.target_mac, reply.sender_mac, EthernetHeader::kArp};
}

inline sockaddr_ll sender_of(const Datagram& datagram) {
  const EthernetHeader frame = frame_of(datagram);
  const uint32_t own = datagram.arp        ? header_at<ArpPacket>(datagram.packet).target_ip
                       : datagram.outgoing ? header_of(datagram).source
                                           : header_of(datagram).destination;
  return link_address(frame.type,
                      datagram.loopback ? kLoopbackIndex : kEthernetIndex + stack().ip().nic_for(own),
                      datagram.outgoing ? PACKET_OUTGOING : PACKET_HOST, frame.source);
}

}  // namespace slowlight::runtime
