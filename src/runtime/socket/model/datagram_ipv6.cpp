// What datagram sockets do only for IPv6: its header's fields, and the control messages of its level.
#include "runtime/socket/model/datagram_socket.hpp"

namespace slowlight::runtime {

[[gnu::noinline]] void DatagramSocket::begin_ipv6(const Outgoing& message, Dispatch& dispatch) const {
  Envelope& envelope = dispatch.envelope;
  envelope.tos = endpoint_.traffic_class;
  envelope.ttl = endpoint_.hop_limit;
  envelope.dont_fragment = switches_ & kDontFragment6;
  envelope.flow_label = message.to ? label_in(*message.to) : endpoint_.flow_label;
}

[[gnu::noinline]] void DatagramSocket::finish_ipv6(Dispatch& dispatch) const {
  Envelope& envelope = dispatch.envelope;
  if (envelope.flow_label != 0 || !endpoint_.draws_flow_label) return;
  envelope.flow_label = endpoint_.ip().draw_flow_label(
      {envelope.source, endpoint_.local.port}, {envelope.destination, dispatch.destination_port}, protocol);
}

[[gnu::noinline]] long DatagramSocket::read_ipv6_control(const ControlReader::Item& item,
                                                         Dispatch& dispatch) {
  Envelope& envelope = dispatch.envelope;
  if (item.type == IPV6_PKTINFO) {
    in6_pktinfo info;
    if (!item.read(info)) return -EINVAL;
    if (!is_ipv6(envelope.destination))
      return choose_way(info.ipi6_ifindex, as_ipv4(__builtin_bswap32(info.ipi6_addr.s6_addr32[3])), dispatch);
    const uint32_t source = from_ipv6(info.ipi6_addr);
    if (source != 0 && !(is_ipv6(source) && endpoint_.ip().is_local(source))) return -EINVAL;
    return choose_way(info.ipi6_ifindex, source ?: envelope.source, dispatch);
  }
  if (!is_ipv6(envelope.destination)) return 0;
  int number = 0;
  const bool is_number = item.read(number), is_byte = is_number && number >= -1 && number <= UINT8_MAX;
  switch (item.type) {
    case IPV6_TCLASS:
      if (is_byte && number != -1) envelope.tos = with_priority(number);
      return is_byte ? 0 : -EINVAL;
    case IPV6_HOPLIMIT:
      if (is_byte && number != -1) envelope.ttl = number;
      return is_byte ? 0 : -EINVAL;
    case IPV6_DONTFRAG:
      envelope.dont_fragment = number != 0;
      return is_number && (number == 0 || number == 1) ? 0 : -EINVAL;
    case kIpv6FlowInfo:
      envelope.flow_label = __builtin_bswap32(number) & kFlowLabelMask;
      return is_number ? 0 : -EINVAL;
    default:
      note_unsupported("control message IPPROTO_IPV6", item.type);
      return -EINVAL;
  }
}

// In Linux's order. An IPv4 packet gives only the first.
[[gnu::noinline]] void DatagramSocket::put_ipv6_control(const IpHeader& header, uint32_t flow_label,
                                                        ControlWriter& control) const {
  if (switches_ & kPacketInfo6) {
    const uint32_t interface = interface_of(header.destination);
    control.put(SOL_IPV6, IPV6_PKTINFO, in6_pktinfo{to_ipv6(header.destination), interface});
  }
  if (!header.is_ipv6()) return;
  if (switches_ & kReceiveHops6) control.put<int>(SOL_IPV6, IPV6_HOPLIMIT, header.ttl);
  if (switches_ & kReceiveClass6) control.put<int>(SOL_IPV6, IPV6_TCLASS, header.tos);
  if (const uint32_t info = header.tos << 20 | flow_label; switches_ & kReceiveFlowInfo && info != 0)
    control.put(SOL_IPV6, kIpv6FlowInfo, Be32(info));
  if (switches_ & kOriginalDestination6) {
    control.put(
        SOL_IPV6, IPV6_ORIGDSTADDR,
        sockaddr_in6{AF_INET6, __builtin_bswap16(endpoint_.local.port), 0, to_ipv6(header.destination)});
  }
}

// A sender that writes its own headers may have any address, which no alias could name.
[[gnu::noinline]] void DatagramSocket::name_ipv6_sender(const Datagram& datagram, uint16_t port,
                                                        SocketAddress& from) {
  if (!datagram.ip().is_ipv6()) return format_ipv6({as_ipv4(datagram.ip().source), port}, from);
  const Ipv6Address& source = header_at<LinkIpv6Header>(datagram.packet).source;
  from.set(sockaddr_in6{AF_INET6, __builtin_bswap16(port), 0, std::bit_cast<in6_addr>(source)});
}

}  // namespace slowlight::runtime
