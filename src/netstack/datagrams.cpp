#include "netstack/datagrams.hpp"

#include <algorithm>

namespace slowlight::netstack {

using Kind = DatagramEndpoint::Kind;

Bindings* Datagrams::ports_for(Kind kind) {
  return kind == Kind::kUdp ? &udp_ports_ : kind == Kind::kPing ? &ping_ports_ : nullptr;
}

void Datagrams::add(DatagramEndpoint& endpoint) {
  if (ports_for(endpoint.kind)) return;
  (endpoint.kind == Kind::kRaw ? raw_sockets_ : packet_sockets_).push_back(&endpoint);
  eavesdroppers_ = true;
  if (endpoint.kind == Kind::kPacket) ip_.tap = this;
}

void Datagrams::remove(DatagramEndpoint& endpoint) {
  if (Bindings* ports = ports_for(endpoint.kind)) return ports->unbind(endpoint);
  auto& sockets = endpoint.kind == Kind::kRaw ? raw_sockets_ : packet_sockets_;
  sockets.erase(std::ranges::find(sockets, &endpoint) - sockets.begin());
  eavesdroppers_ = !raw_sockets_.empty() || !packet_sockets_.empty();
  drop_unused_tap();
}

void Datagrams::make_nic_queue(DatagramEndpoint& socket) {
  socket.is_nic_queue = true;
  drop_unused_tap();
}

void Datagrams::drop_unused_tap() {
  if (std::ranges::all_of(packet_sockets_, &DatagramEndpoint::is_nic_queue)) ip_.tap = nullptr;
}

namespace {

void offer(DatagramEndpoint& socket, const Inbound& packet, bool outgoing, Verdict& verdict) {
  const bool sees_header = socket.kind == Kind::kPacket || !packet.ip().is_ipv6();
  if (socket.enqueue_copy(packet, {.outgoing = outgoing}, sees_header)) {
    verdict.reset();
  } else if (verdict) {
    verdict = DropReason::kSocketFull;
  }
}

bool filters_out(const DatagramEndpoint& socket, const Inbound& packet) {
  if (socket.ipv6 != packet.ip().is_ipv6()) return true;
  const bool is_left = leaves_checksum(packet.packet, packet.bytes);
  if (socket.checksum_offset >= 0 && !is_left && body_checksum(packet.packet, packet.bytes) != 0) return true;
  if (socket.protocol != icmp_of(packet.ip()) || packet.body_bytes() < sizeof(IcmpHeader)) return false;
  const uint8_t type = header_at<IcmpHeader>(packet.body()).type;
  return socket.icmp_filter[type / 32] >> type % 32 & 1;
}

}  // namespace

Verdict Datagrams::copy_to_raw_sockets(const Inbound& packet) {
  const IpHeader& header = packet.ip();
  Verdict verdict = DropReason::kPortClosed;
  for (DatagramEndpoint* socket : raw_sockets_) {
    if (socket->protocol != header.protocol || filters_out(*socket, packet) ||
        !socket->reaches(header.destination))
      continue;
    if (socket->local.ip != 0 && socket->local.ip != header.destination) continue;
    if (socket->remote.ip != 0 && socket->remote.ip != header.source) continue;
    offer(*socket, packet, false, verdict);
  }
  return verdict;
}

Verdict Datagrams::copy_to_packet_sockets(const Inbound& packet, const Endpoint* sender, bool outgoing) {
  const int interface =
      packet.origin == Inbound::Origin::kLoopback
          ? kLoopbackIndex
          : kEthernetIndex + ip_.nic_for(outgoing ? packet.ip().source : packet.ip().destination);
  Verdict verdict = DropReason::kPortClosed;
  for (DatagramEndpoint* socket : packet_sockets_) {
    if (socket == sender || socket->is_nic_queue ||
        (socket->interface != 0 && socket->interface != interface))
      continue;
    if (socket->ether_type == EthernetHeader::kEverything ||
        (socket->ether_type == ether_type_of(packet.ip()) && !outgoing))
      offer(*socket, packet, outgoing, verdict);
  }
  return verdict;
}

void Datagrams::on_sent(const Inbound& packet, const Endpoint* sender) {
  copy_to_packet_sockets(packet, sender, true);
}

void Datagrams::answer_arp(const ArpPacket& request, const DatagramEndpoint& asker) {
  if (const std::optional<ArpPacket> reply = answer_to(request, ip_))
    give_answer(std::as_bytes(std::span(&*reply, 1)), EthernetHeader::kArp, asker);
}

void Datagrams::answer_solicitation(const OwnHeader& header, const Ipv6Address& target,
                                    const DatagramEndpoint& asker) {
  if (const std::optional<Advertisement> reply = answer_to(header, target, ip_))
    give_answer(std::as_bytes(std::span(&*reply, 1)), EthernetHeader::kIpv6, asker);
}

void Datagrams::give_answer(std::span<const std::byte> answer, uint16_t ether_type,
                            const DatagramEndpoint& asker) {
  const Inbound packet{reinterpret_cast<const uint8_t*>(answer.data()), static_cast<uint32_t>(answer.size()),
                       Inbound::Origin::kLink};
  const bool is_arp = ether_type == EthernetHeader::kArp;
  for (DatagramEndpoint* socket : packet_sockets_) {
    if (socket->interface == kLoopbackIndex || (socket->is_nic_queue && socket != &asker)) continue;
    if (socket->ether_type == EthernetHeader::kEverything || socket->ether_type == ether_type)
      socket->enqueue_copy(packet, {.arp = is_arp}, !is_arp);
  }
}

}  // namespace slowlight::netstack
