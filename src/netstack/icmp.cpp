// The ICMP half of Datagrams.
#include <algorithm>
#include <cstring>

#include "netstack/datagrams.hpp"

namespace slowlight::netstack {
namespace {

// Linux's limits: 1,000 errors a second in bursts of 50, each of at most 576 bytes, or IPv6's least MTU.
constexpr Duration kErrorInterval = 1ms;
constexpr int kErrorBurst = 50;
constexpr uint32_t kErrorBytesMax = 576;
constexpr uint8_t kInternetworkControlTos = 0xc0;
constexpr uint8_t kQuotedTosMask = 0x1e;  // the bits that an error takes from the packet that drew it

void send_icmp(Ip& ip, const Envelope& envelope, IcmpHeader header, const uint8_t* data, uint32_t bytes) {
  const Draft draft = ip.draft(envelope, sizeof header + bytes);
  header.checksum = 0;
  header_at<IcmpHeader>(draft.body()) = header;
  std::memcpy(draft.body() + sizeof header, data, bytes);
  header_at<IcmpHeader>(draft.body()).checksum = body_checksum(draft.packet, draft.bytes);
  ip.send(draft);
}

Envelope reply_envelope(const Ip& ip, const IpHeader& request, uint8_t tos) {
  const uint32_t label = ip.draw_flow_label({request.destination}, {request.source}, kProtocolIcmp6);
  return {request.destination, request.source, icmp_of(request), tos, kDefaultTtl, false, label};
}

enum class Message : uint8_t { kEcho, kEchoReply, kError, kOther };

Message message_in(const IcmpHeader& icmp, bool is_ipv6) {
  using enum IcmpHeader::Type;
  using enum IcmpHeader::Type6;
  if (icmp.type == (is_ipv6 ? uint8_t{kEcho6} : uint8_t{kEcho})) return Message::kEcho;
  if (icmp.type == (is_ipv6 ? uint8_t{kEchoReply6} : uint8_t{kEchoReply})) return Message::kEchoReply;
  const bool is_error = is_ipv6 ? icmp.type >= kUnreachable6 && icmp.type <= kBadParameter6
                                : icmp.type == kUnreachable || icmp.type == kTimeExceeded;
  return is_error ? Message::kError : Message::kOther;
}

IcmpHeader error_for(Datagrams::Lack lack, bool is_ipv6) {
  const bool is_port = lack == Datagrams::Lack::kPort;
  if (!is_ipv6)
    return {IcmpHeader::kUnreachable, is_port ? IcmpHeader::kNoPort : IcmpHeader::kNoProtocol, 0, 0, 0};
  if (is_port) return {IcmpHeader::kUnreachable6, IcmpHeader::kNoPort6, 0, 0, 0};
  return {IcmpHeader::kBadParameter6, IcmpHeader::kNoProtocol6, 0, 0, offsetof(Ipv6Header, next_header)};
}

struct Meaning {
  uint8_t error;
  bool hard;  // a connected socket hears of it even without IP_RECVERR
};

Meaning meaning_of_ipv6(const IcmpHeader& icmp) {
  constexpr Meaning kUnreachable[] = {{ENETUNREACH, false},  {EACCES, true},       {EHOSTUNREACH, false},
                                      {EHOSTUNREACH, false}, {ECONNREFUSED, true}, {EACCES, true},
                                      {EACCES, true}};
  if (icmp.type == IcmpHeader::kTooBig6) return {EMSGSIZE, true};
  if (icmp.type == IcmpHeader::kTimeExceeded6) return {EHOSTUNREACH, false};
  const bool listed = icmp.type == IcmpHeader::kUnreachable6 && icmp.code < std::size(kUnreachable);
  return listed ? kUnreachable[icmp.code] : Meaning{EPROTO, true};
}

Meaning meaning_of(const IcmpHeader& icmp) {
  // By the code of an "unreachable".
  constexpr Meaning kMeanings[] = {
      {ENETUNREACH, false},  {EHOSTUNREACH, false}, {ENOPROTOOPT, true},  {ECONNREFUSED, true},
      {EMSGSIZE, true},      {EOPNOTSUPP, false},   {ENETUNREACH, true},  {EHOSTDOWN, true},
      {ENONET, true},        {ENETUNREACH, true},   {EHOSTUNREACH, true}, {ENETUNREACH, false},
      {EHOSTUNREACH, false}, {EHOSTUNREACH, true},  {EHOSTUNREACH, true}, {EHOSTUNREACH, true}};
  const bool listed = icmp.type == IcmpHeader::kUnreachable && icmp.code < std::size(kMeanings);
  return listed ? kMeanings[icmp.code] : Meaning{EHOSTUNREACH, false};
}

}  // namespace

[[gnu::noinline]] Verdict Datagrams::receive_icmp(const Inbound& packet) {
  if (packet.body_bytes() < sizeof(IcmpHeader) || body_checksum(packet.packet, packet.bytes) != 0)
    return DropReason::kBadPacket;
  const auto& icmp = header_at<IcmpHeader>(packet.body());
  switch (message_in(icmp, packet.ip().is_ipv6())) {
    case Message::kEcho:
      if (!may_reply(packet)) return DropReason::kSocketFull;
      answer_echo(packet);
      return {};
    case Message::kEchoReply: {
      Binding* binding = ping_ports_.find({packet.ip().destination, icmp.id}, {packet.ip().source});
      if (!binding) return DropReason::kPortClosed;
      if (!static_cast<DatagramEndpoint*>(binding)->enqueue(packet)) return DropReason::kSocketFull;
      return {};
    }
    case Message::kError:
      return pass_on_error(packet);
    default:
      return DropReason::kPortClosed;
  }
}

void Datagrams::answer_echo(const Inbound& request) {
  IcmpHeader reply = header_at<IcmpHeader>(request.body());
  reply.type = request.ip().is_ipv6() ? uint8_t{IcmpHeader::kEchoReply6} : uint8_t{IcmpHeader::kEchoReply};
  send_icmp(ip_, reply_envelope(ip_, request.ip(), request.ip().tos), reply, request.body() + sizeof reply,
            request.body_bytes() - sizeof reply);
}

[[gnu::noinline]] Verdict Datagrams::refuse(const Inbound& packet, Lack lack) {
  constexpr uint8_t kNoNextHeader = 59;
  const IpHeader& header = packet.ip();
  const bool is_ipv6 = header.is_ipv6();
  if (is_ipv6 && header.protocol == kNoNextHeader) return DropReason::kPortClosed;
  if (may_reply(packet) && (packet.origin == Inbound::Origin::kLoopback || take_error_token())) {
    const uint32_t most = std::min(is_ipv6 ? kIpv6MtuMin : kErrorBytesMax, ip_.config().mtu);
    const uint32_t bytes =
        std::min<uint32_t>(packet.bytes, most - ip_header_bytes(header.source) - sizeof(IcmpHeader));
    uint8_t quoted[kIpv6MtuMin];
    to_wire_form(join(quoted, packet.packet, packet.tail, bytes), bytes);
    const uint8_t tos = is_ipv6 ? 0 : kInternetworkControlTos | (header.tos & kQuotedTosMask);
    send_icmp(ip_, reply_envelope(ip_, header, tos), error_for(lack, is_ipv6), quoted, bytes);
  }
  return DropReason::kPortClosed;
}

// Replies do not wait for room in the NIC, so a flood of requests must not make its queue grow without end.
bool Datagrams::may_reply(const Inbound& packet) {
  const IpHeader& header = packet.ip();
  if (ip_.check_route(header.destination, header.source) != 0) return false;
  const uint32_t egress = ip_.egress_for(header.destination, header.source);
  return (egress < nic::Sender::kInside && ip_.is_local(header.source)) ||
         !ip_.nic().egress(egress).is_flooded(tos_priority(header.tos));
}

bool Datagrams::take_error_token() {
  const VirtualTime full = std::max(error_tokens_full_, ip_.now()) + kErrorInterval;
  if (full > ip_.now() + kErrorBurst * kErrorInterval) return false;
  error_tokens_full_ = full;
  return true;
}

Verdict Datagrams::pass_on_error(const Inbound& packet) {
  const auto& icmp = header_at<IcmpHeader>(packet.body());
  const std::span quoted(packet.body() + sizeof icmp, packet.body_bytes() - sizeof icmp);
  const bool is_ipv6 = packet.ip().is_ipv6();
  OwnHeader own;
  if (!own.read(is_ipv6, quoted) || quoted.size() < own.ip().header_bytes() + sizeof(UdpHeader))
    return DropReason::kBadPacket;
  const IpHeader& sent = own.ip();
  const uint8_t* body = quoted.data() + sent.header_bytes();
  const Meaning meaning = is_ipv6 ? meaning_of_ipv6(icmp) : meaning_of(icmp);
  const uint32_t info = is_ipv6                     ? icmp.id << 16 | icmp.sequence
                        : meaning.error == EMSGSIZE ? uint32_t{icmp.sequence}
                                                    : 0;
  const auto tell = [&](Binding* binding, uint16_t port, const uint8_t* shown) {
    if (!binding) return;
    const uint32_t bytes = quoted.data() + quoted.size() - shown;
    const Report report{.time = ip_.now(),
                        .payload = ip_.copy(shown, bytes),
                        .payload_bytes = bytes,
                        .destination = {sent.destination, port},
                        .icmp_ip = packet.ip(),
                        .info = info,
                        .error = meaning.error,
                        .origin = Report::kIcmp,
                        .type = icmp.type,
                        .code = icmp.code};
    static_cast<DatagramEndpoint*>(binding)->on_icmp_error(report, meaning.hard);
  };

  for (DatagramEndpoint* socket : raw_sockets_)
    if (socket->protocol == sent.protocol && socket->ipv6 == is_ipv6 &&
        (socket->local.ip == 0 || socket->local.ip == sent.source) &&
        (socket->remote.ip == 0 || socket->remote.ip == sent.destination))
      tell(socket, 0, socket->header_included ? quoted.data() : body);
  if (sent.protocol == kProtocolUdp) {
    const auto& udp = header_at<UdpHeader>(body);
    tell(udp_ports_.find({sent.source, udp.source_port}, {sent.destination, udp.destination_port}),
         udp.destination_port, body + sizeof udp);
  } else if (sent.protocol == icmp_of(packet.ip())) {
    tell(ping_ports_.find({sent.source, header_at<IcmpHeader>(body).id}, {sent.destination}), 0, body);
  }
  return {};
}

}  // namespace slowlight::netstack
