#include "runtime/socket/model/datagram_socket.hpp"

#include <linux/net_tstamp.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

DatagramSocket::DatagramSocket(int domain, int type, int protocol, DatagramEndpoint::Kind kind)
    : InetSocket(domain, type, protocol), endpoint_(stack().datagrams(), relay_, kind, protocol) {
  endpoint_.ipv6 = endpoint_.is_of_ipv6_socket = domain == AF_INET6;
  endpoint_.ipv6_only = endpoint_.ipv6 && kind != DatagramEndpoint::Kind::kUdp;
  endpoint_.is_players = endpoint_.ip().config().programs[this_process().program].plays_flows;
  take_program_priority();
}

long DatagramSocket::bind(const SocketAddress& address) {
  Address local;
  if (const long error = parse_local(address, local)) return error;
  const bool port_later = switches_ & kNoPortOnBind && endpoint_.kind == DatagramEndpoint::Kind::kUdp;
  return finish_bind(endpoint_.bind(local, port_later), local);
}

long DatagramSocket::connect(const SocketAddress& address) {
  if (address.family() == AF_UNSPEC) {
    endpoint_.disconnect();
    return 0;
  }
  Address peer;
  if (const long error = parse_remote(address, peer)) return error;
  if (endpoint_.kind != DatagramEndpoint::Kind::kUdp) peer.port = 0;
  endpoint_.flow_label = label_in(address);
  const long error = endpoint_.connect(peer);
  return error == 0 ? 0 : explain_route(peer.ip, error);
}

long DatagramSocket::shutdown(int how) {
  receive_shut_ |= how != SHUT_WR;
  send_shut_ |= how != SHUT_RD;
  notify(poll());
  return endpoint_.remote.ip != 0 ? 0 : -ENOTCONN;
}

long DatagramSocket::local_name(SocketAddress& name) {
  format(endpoint_.local, name);
  return 0;
}

long DatagramSocket::peer_name(SocketAddress& name) {
  if (endpoint_.remote.port == 0) return -ENOTCONN;
  format(endpoint_.remote, name);
  return 0;
}

long DatagramSocket::set_option(int level, int name, OptionValue value) {
  if (level == SOL_SOCKET && name == SO_TIMESTAMPING) return set_timestamping(value);
  if (level == SOL_SOCKET && name == SO_TXTIME) return set_transmit_time(value);
  return InetSocket::set_option(level, name, value);
}

long DatagramSocket::get_option(int level, int name, OptionReply& reply) {
  if (level == SOL_SOCKET && name == SO_TIMESTAMPING)
    return reply.put(so_timestamping{static_cast<int>(timestamping_), 0});
  if (level == SOL_SOCKET && name == SO_TXTIME)
    return reply.put(sock_txtime{std::max(transmit_clock_, 0), transmit_flags_});
  return InetSocket::get_option(level, name, reply);
}

void DatagramSocket::options_changed() {
  endpoint_.wants_reports = switches_ & kReceiveErrors;
  endpoint_.wants_ipv6_reports = switches_ & kReceiveErrors6;
  if (endpoint_.writable()) notify(POLLOUT);
}

[[gnu::hot, gnu::flatten]] uint32_t DatagramSocket::poll() {
  uint32_t events = endpoint_.writable() ? POLLOUT | POLLWRBAND : 0;
  lacked_room_ |= events == 0;
  if (!endpoint_.queue().empty()) events |= POLLIN;
  if (endpoint_.has_trouble()) events |= POLLERR;
  if (receive_shut_) events |= POLLIN | POLLRDHUP | (send_shut_ ? POLLHUP : 0);
  return events;
}

long DatagramSocket::ioctl(uint32_t request, uintptr_t argument) {
  const Ring<Datagram>& queue = endpoint_.queue();
  switch (request) {
    case SIOCINQ:
      return answer_ioctl(
          argument, queue.empty() ? 0 : added_bytes() + queue.front().bytes - hidden_bytes(queue.front()));
    case SIOCOUTQ:
      return answer_ioctl(argument, endpoint_.unsent_bytes);
    case SIOCGSTAMP_OLD:
    case SIOCGSTAMPNS_OLD: {
      if (last_received_ == kNever) return -ENOENT;
      timespec time = realtime_at(last_received_);
      if (request == SIOCGSTAMP_OLD) time.tv_nsec /= 1000;
      return write_guest(GuestPtr<void>(argument), time) ? 0 : -EFAULT;
    }
    default:
      return Socket::ioctl(request, argument);
  }
}

void DatagramSocket::defer_error(int error) { endpoint_.error = error; }

[[gnu::noinline]] long DatagramSocket::check_unusual_send(int flags) const {
  if (flags & MSG_MORE) note_unsupported("MSG_MORE on a datagram socket");
  if (flags & kProbeOnly) note_unsupported("MSG_PROBE");
  if (flags & (MSG_OOB | MSG_MORE | kProbeOnly)) return -EOPNOTSUPP;
  return send_meets_trouble() ? -EPIPE : 0;
}

[[gnu::noinline]] long DatagramSocket::explain_route(uint32_t destination, long error) const {
  const bool broadcast = is_broadcast(destination);
  if (broadcast && !(switches_ & kBroadcast)) return -EACCES;
  if (!broadcast && !is_multicast(destination)) return error;
  note_unsupported(broadcast ? "broadcast" : "multicast");
  return -ENETUNREACH;
}

[[gnu::noinline]] long DatagramSocket::check_unusual_size(Dispatch& dispatch, size_t ip_bytes) {
  Envelope& envelope = dispatch.envelope;
  const uint32_t mtu = endpoint_.ip().mtu_to(envelope.destination);
  const bool is_for_ipv6 = is_ipv6(envelope.destination);
  const uint8_t discovery = is_for_ipv6 ? discovery6_ : discovery_;
  const bool insists = discovery == IP_PMTUDISC_DO || discovery == IP_PMTUDISC_PROBE ||
                       (is_for_ipv6 && envelope.dont_fragment);
  if (!is_for_ipv6) envelope.dont_fragment = insists || (discovery == IP_PMTUDISC_WANT && ip_bytes <= mtu);
  if (ip_bytes <= (insists || discovery == IP_PMTUDISC_INTERFACE ? mtu : kIpBytesMax)) return 0;
  if (endpoint_.wants_reports_of(envelope.destination)) {
    endpoint_.report({.time = now(),
                      .destination = {dispatch.envelope.destination, dispatch.destination_port},
                      .info = mtu,
                      .error = EMSGSIZE,
                      .origin = Report::kLocal});
  }
  return -EMSGSIZE;
}

[[gnu::noinline]] long DatagramSocket::block_for_room(const Dispatch& dispatch, int flags) {
  for (const VirtualTime deadline = send_deadline();;) {
    if (endpoint_.error != 0 && send_meets_trouble()) return -take_error();
    if (send_shut_ && send_meets_trouble()) return -EPIPE;
    if (endpoint_.can_send(dispatch)) return 0;
    lacked_room_ = true;
    if (flags & MSG_DONTWAIT) return -EAGAIN;
    if (const long error = await(POLLOUT, deadline)) return error;
    endpoint_.ip().distrust_tails();
  }
}

[[gnu::hot, gnu::noinline]] long DatagramSocket::block_for_packet() {
  for (const VirtualTime deadline = receive_deadline();;) {
    if (endpoint_.error != 0) return -take_error();
    if (!endpoint_.queue().empty()) return 0;
    if (receive_shut_) return kEnded;
    if (const long error = await(POLLIN, deadline)) return error;
  }
}

long DatagramSocket::take_header(Outgoing& message, bool is_ipv6, OwnHeader& header) {
  const size_t bytes = message.data.left();
  if (bytes < sizeof(IpHeader)) return -EINVAL;
  if (!message.data.take(header.room(), OwnHeader::bytes_wanted(is_ipv6, bytes))) return -EFAULT;
  return header.adopt(is_ipv6, bytes) ? 0 : -EINVAL;
}

long DatagramSocket::route_packet(OwnHeader& header, uint32_t bytes, Dispatch& dispatch,
                                  bool by_loopback) const {
  const Ip& ip = endpoint_.ip();
  const uint32_t destination = header.destination(), next_hop = by_loopback ? kLoopbackAddress : destination;
  if (const long error = ip.check_route(0, next_hop)) return explain_route(next_hop, error);
  if (header.ip().is_ipv6() && by_loopback && !ip.is_local(destination)) return -ENETUNREACH;
  if (bytes > ip.mtu_to(destination)) return -EMSGSIZE;
  dispatch.envelope.destination = next_hop;
  if (by_loopback) dispatch.egress = 0;
  dispatch.envelope.tos = header.ip().tos = with_priority(header.ip().tos);
  return 0;
}

long DatagramSocket::send_packet(OwnHeader& header, uint32_t bytes, Outgoing& message, Dispatch& dispatch,
                                 bool by_loopback) {
  const IpHeader given = header.ip();
  if (const long error = route_packet(header, bytes, dispatch, by_loopback)) return error;
  if (const long error = await_room(dispatch, message.flags)) return error;
  charge_packets(1, 0, bytes);
  const Draft draft = endpoint_.ip().draft(dispatch.envelope.destination, bytes);
  header.ip().checksum = 0;  // see IpHeader
  const uint32_t written = header.write_to(draft.packet);
  if (!fill(draft, draft.packet + written, message, bytes - written)) return -EFAULT;
  if (domain == AF_PACKET && has_wrong_ip_checksum(given, draft.packet))  // Linux fills in a raw socket's
    header_at<IpHeader>(draft.packet).checksum = IpHeader::kDamaged;
  endpoint_.send(draft, dispatch);
  return finish_send(bytes);
}

long DatagramSocket::receive_one(Incoming& message) {
  if (message.flags & MSG_OOB) return domain == AF_PACKET ? -EINVAL : -EOPNOTSUPP;
  if (message.flags & MSG_ERRQUEUE) return receive_report(message);
  if (const long error = await_packet(message.flags)) return error == kEnded ? 0 : error;
  const Datagram& datagram = endpoint_.queue().front();
  const uint32_t hidden = hidden_bytes(datagram);
  if (message.from) name_sender(datagram, *message.from);
  put_control(datagram, message.control);
  const uint32_t bytes = datagram.bytes - hidden;
  long error = put_added(datagram, message);
  if (error == 0) error = message.put(datagram.packet + hidden, bytes);
  return finish_receive(message, 1, added_bytes() + bytes, error);
}

void DatagramSocket::name_sender(const Datagram& datagram, SocketAddress& from) const {
  format_sender(datagram, 0, from);
}

[[gnu::noinline]] void DatagramSocket::take_slowly(const Incoming& message, uint32_t packets,
                                                   size_t whole_bytes) {
  const bool takes = !(message.flags & MSG_PEEK), is_from_link = !endpoint_.queue().front().loopback;
  const VirtualTime taken = now();
  for (uint32_t i = 0; takes && i < packets; ++i) endpoint_.pop();
  charge_packets(packets, 0, message.data.done());
  if (takes && is_from_link) note_slow_read(taken, whole_bytes);
}

[[gnu::noinline]] void DatagramSocket::note_slow_read(VirtualTime taken, uint64_t bytes) {
  nic::GoodputMeter& meter = endpoint_.ip().nic().goodput();
  if (endpoint_.carries_flows() && meter.is_read_late(taken, now())) meter.count_late(taken, bytes);
}

}  // namespace slowlight::runtime
