// Finds the datagram sockets that a received packet belongs to, and speaks ICMP: echo, and errors both ways.
#pragma once

#include "netstack/datagram_endpoint.hpp"
#include "netstack/nic_driver.hpp"

namespace slowlight::netstack {

class Datagrams final : private Tap {
 public:
  Datagrams(Ip& ip, Arena& arena) : ip_(ip), raw_sockets_(arena), packet_sockets_(arena) {}

  Ip& ip() const { return ip_; }

  // Before it goes, with no socket left.
  void release() {
    udp_ports_.release_tables(ip_.arena());
    ping_ports_.release_tables(ip_.arena());
  }

  // For DatagramEndpoint. Raw and packet sockets have no ports, and give null.
  Bindings* ports_for(DatagramEndpoint::Kind kind);
  void add(DatagramEndpoint& endpoint);
  void remove(DatagramEndpoint& endpoint);

  [[gnu::hot]] Verdict receive_udp(const Inbound& packet) {
    const auto& udp = header_at<UdpHeader>(packet.body());
    if (packet.body_bytes() < sizeof udp || udp.bytes < sizeof udp) return DropReason::kBadPacket;
    if (udp.bytes > packet.body_bytes() && !may_be_trimmed(packet)) [[unlikely]]
      return DropReason::kBadPacket;
    Binding* binding = udp_ports_.find({packet.ip().destination, udp.destination_port},
                                       {packet.ip().source, udp.source_port});
    if (!binding) [[unlikely]]
      return refuse(packet, Lack::kPort);
    if (!static_cast<DatagramEndpoint*>(binding)->enqueue(packet)) return DropReason::kSocketFull;
    return {};
  }

  Verdict receive_icmp(const Inbound& packet);

  // Answers with the ICMP error that says so.
  enum class Lack : uint8_t { kPort, kProtocol };
  Verdict refuse(const Inbound& packet, Lack lack);

  // Raw and packet sockets get copies, beside whoever else takes the packet. Each gives kPortClosed if no
  // socket matched, and kSocketFull if none of those had room.
  bool has_eavesdroppers() const { return eavesdroppers_; }
  Verdict copy_to_raw_sockets(const Inbound& packet);
  Verdict copy_to_packet_sockets(const Inbound& packet, const Endpoint* sender = nullptr,
                                 bool outgoing = false);

  // A packet socket's questions about its neighbours are answered here: see answer_to().
  void answer_arp(const ArpPacket& request, const DatagramEndpoint& asker);
  void answer_solicitation(const OwnHeader& header, const Ipv6Address& target, const DatagramEndpoint& asker);

  // From now on this packet socket gets no copies.
  void make_nic_queue(DatagramEndpoint& socket);

 private:
  void drop_unused_tap();
  void give_answer(std::span<const std::byte> answer, uint16_t ether_type, const DatagramEndpoint& asker);

  // A datagram that a switch has trimmed is shorter than its UDP header says, and is delivered all the same.
  bool may_be_trimmed(const Inbound& packet) const {
    return ip_.config().trims && packet.origin != Inbound::Origin::kLoopback;
  }

  void on_sent(const Inbound& packet, const Endpoint* sender) override;
  void answer_echo(const Inbound& request);
  Verdict pass_on_error(const Inbound& packet);
  bool may_reply(const Inbound& packet);
  bool take_error_token();

  Bindings udp_ports_{false};
  bool eavesdroppers_ = false;
  Ip& ip_;
  Bindings ping_ports_{false};
  Vector<DatagramEndpoint*> raw_sockets_;
  Vector<DatagramEndpoint*> packet_sockets_;
  VirtualTime error_tokens_full_ = kTimeZero;  // when the bucket for ICMP errors will be full again
};

}  // namespace slowlight::netstack
