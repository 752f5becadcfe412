#include "fabric/own_packets.hpp"

#include <algorithm>
#include <cstring>

#include "base/addresses.hpp"
#include "contract/ipv6.hpp"
#include "fabric/draws.hpp"
#include "rdma/wire.hpp"
#include "results/records.hpp"

namespace slowlight {
namespace {

using contract::IpHeader;
using contract::UdpHeader;

static_assert(sizeof switch_packet::tag == kTagBytes);

struct HeadParts {
  uint32_t payload_at = 0, payload_bytes = 0;
  bool has_ports = false;
};

// A program can send any bytes, and `head` may be cut anywhere behind the shortest IP header.
HeadParts parts_of(ByteView head) {
  const auto& ip = *reinterpret_cast<const IpHeader*>(head.data());
  uint32_t end = std::max<uint32_t>(ip.header_bytes(), sizeof ip);
  const bool has_ports = contract::checksum_place(ip, head.size()) != 0;
  if (has_ports && ip.protocol == contract::kProtocolTcp) {
    const auto& tcp = *reinterpret_cast<const contract::TcpHeader*>(&head[end]);
    end += std::max<uint32_t>(tcp.header_bytes(), sizeof tcp);
  } else if (has_ports) {
    end += sizeof(UdpHeader);
  }
  end = std::min<uint32_t>(end, head.size());
  return {end, ip.is_fragment() ? 0 : std::min<uint32_t>(head.size() - end, SWITCH_PAYLOAD_BYTES), has_ports};
}

ByteView head_of(Network& network, const Packet& packet) {
  if (!packet.has(Packet::kExtended)) return {};
  return network.extensions.of(packet).head().substr(0, packet.bytes);
}

void show_head(ByteView head, const Packet& packet, switch_packet& shown) {
  const HeadParts parts = parts_of(head);
  std::memcpy(shown.head, head.data(), parts.payload_at + parts.payload_bytes);
  auto& ip = contract::header_at<IpHeader>(shown.head);
  ip.tos = packet.tos;
  ip.ttl = packet.ttl;
  ip.total_bytes = packet.bytes;
  shown.protocol = ip.protocol;
  shown.payload_at = parts.payload_at;
  shown.payload_bytes = parts.payload_bytes;
  if (parts.has_ports) {
    const auto& ports = contract::header_at<UdpHeader>(shown.head + ip.header_bytes());
    shown.source_port = ports.source_port;
    shown.destination_port = ports.destination_port;
  }
  contract::to_wire_form(shown.head, parts.payload_at);
}

void write_payload(uint8_t* head, uint32_t head_bytes, const switch_packet& shown) {
  const HeadParts parts = parts_of({reinterpret_cast<const char*>(head), head_bytes});
  uint8_t* payload = head + parts.payload_at;
  const auto sum_with = [&](uint16_t rest) {
    return contract::internet_checksum(payload, parts.payload_bytes, rest);
  };
  const bool has_checksum = contract::has_own_checksum(head, head_bytes);
  auto& checksum = contract::header_at<contract::Be16>(
      head + contract::checksum_place(contract::header_at<IpHeader>(head), head_bytes));
  const uint16_t rest = has_checksum ? sum_with(checksum) : 0;  // the sum of all that stays
  std::memcpy(payload, shown.head + parts.payload_at, parts.payload_bytes);
  if (has_checksum) checksum = sum_with(rest) != 0 ? sum_with(rest) : 0xffff;
}

}  // namespace

uint32_t bytes_shown_of(ByteView packet) {
  const HeadParts parts = parts_of(packet);
  return parts.payload_at + parts.payload_bytes;
}

// Fields are set one by one, or the code could read what a padding byte held here.
void show_packet(Network& network, const Packet& packet, const switch_traits& traits, switch_packet& shown) {
  const Topology& topology = network.topology;
  const auto rack_of = [&](NicId end) {
    if (host_of(end) < topology.hosts()) return topology.rack_of(end);
    const Node& node = topology.node(NodeId{end.number});
    return node.tier == Tier::kTor ? node.rack : SWITCH_NONE;
  };
  const bool is_message = host_of(packet.source) >= topology.hosts();
  const uint8_t codepoint = packet.tos & contract::kEcnMask;
  shown.arrived = to_ps(packet.time);
  shown.source = host_of(packet.source) - (is_message ? topology.hosts() : 0);
  shown.destination = is_message && receiver_of(topology, packet) >= topology.hosts()
                          ? SWITCH_NONE
                          : host_of(packet.destination).number;
  shown.source_rack = rack_of(packet.source);
  shown.destination_rack = rack_of(packet.destination);
  shown.source_nic = index_of(packet.source);
  shown.destination_nic = index_of(packet.destination);
  shown.sequence = packet.sequence;
  shown.flow = packet.flow;
  shown.input = packet.to.input();
  shown.bytes = packet.bytes;
  shown.wire_bytes = wire_bytes(packet.bytes);
  shown.priority = packet.priority();
  shown.dscp = packet.tos >> 2;
  shown.ttl = packet.ttl;
  shown.flags = (codepoint != 0) * SWITCH_ECN_CAPABLE |
                (codepoint == contract::kEcnCongested) * SWITCH_MARKED |
                packet.has(Packet::kTrimmable) * SWITCH_MAY_TRIM |
                packet.has(Packet::kTrimmed) * SWITCH_TRIMMED | is_message * SWITCH_MESSAGE;
  if (packet.has(Packet::kTagged)) {
    std::memcpy(shown.tag, network.extensions.of(packet).tag(), kTagBytes);
  } else {
    std::ranges::fill(shown.tag, 0);
  }
  shown.protocol = shown.source_port = shown.destination_port = shown.payload_at = shown.payload_bytes = 0;
  const ByteView head = traits.reads_head || is_message ? head_of(network, packet) : ByteView();
  if (head.size() >= sizeof(IpHeader)) show_head(head, packet, shown);
}

void take_changes(Network& network, Packet& packet, const switch_packet& shown, uint32_t changed) {
  if (changed & SWITCH_CHANGED_TAG && packet.has(Packet::kTagged))
    std::memcpy(network.extensions.of(packet).tag(), shown.tag, kTagBytes);
  const size_t head_bytes = changed & SWITCH_CHANGED_PAYLOAD ? head_of(network, packet).size() : 0;
  if (head_bytes < sizeof(IpHeader)) return;
  write_payload(reinterpret_cast<uint8_t*>(network.extensions.of(packet).data()), head_bytes, shown);
  packet.flags |= Packet::kRewritten;
}

void fill_message(Network& network, Packet& packet, const switch_message& message,
                  Extensions::Spares& spares) {
  const uint16_t udp_bytes = sizeof(UdpHeader) + message.payload_bytes;
  packet.bytes = sizeof(IpHeader) + udp_bytes;
  packet.flow = draws::flow(packet.source, packet.destination, contract::kProtocolUdp, message.source_port,
                            message.destination_port);
  packet.tos = message.priority << 5;
  packet.ttl = contract::kDefaultTtl;
  packet.flags |= Packet::kReturned | Packet::kTagged;
  const TraceSettings& trace = network.experiment.trace;
  const NodeId receiver = receiver_of(network.topology, packet);
  if (is_sampled(packet.id()) || trace.packets == PacketTrace::kAll ||
      std::ranges::binary_search(trace.hosts, HostId{receiver.number}))
    packet.flags |= Packet::kTraced;
  IpHeader ip{.version_and_words = IpHeader::kPlain,
              .tos = packet.tos,
              .total_bytes = packet.bytes,
              .fragment = IpHeader::kDontFragment,
              .ttl = packet.ttl,
              .protocol = contract::kProtocolUdp};
  if (receiver < network.topology.hosts()) {
    ip.source = nic_address(nic_of(HostId{message.from}, message.nic));
    ip.destination = nic_address(packet.destination);
    if (message.destination_port == rdma::kRocePort || message.destination_port == rdma::kExtendedPort)
      ip.checksum = IpHeader::kOfRdmaNic;
  }
  const UdpHeader udp{message.source_port, message.destination_port, udp_bytes, 0};
  Bytes head(reinterpret_cast<const char*>(&ip), sizeof ip);
  head.append(reinterpret_cast<const char*>(&udp), sizeof udp)
      .append(reinterpret_cast<const char*>(message.payload), message.payload_bytes)
      .append(reinterpret_cast<const char*>(message.tag), kTagBytes);
  network.extensions.attach(packet, head, 0, spares);
}

}  // namespace slowlight
