// The control messages of datagram sockets, both ways, with timestamps and the error queue.
#include <time.h>
// The kernel's headers need timespec first.
#include <linux/errqueue.h>
#include <linux/net_tstamp.h>
#include <netinet/udp.h>

#include "runtime/socket/model/datagram_socket.hpp"

namespace slowlight::runtime {

// Unless it is asked for both, Linux takes no software time of a packet that the NIC stamps.
void DatagramSocket::request_stamps(Stamps& stamps, uint32_t flags) const {
  stamps.scheduled = flags & SOF_TIMESTAMPING_TX_SCHED;
  stamps.software = flags & SOF_TIMESTAMPING_TX_SOFTWARE;
  stamps.hardware = flags & SOF_TIMESTAMPING_TX_HARDWARE;
  stamps.both = timestamping_ & SOF_TIMESTAMPING_OPT_TX_SWHW;
}

[[gnu::noinline]] long DatagramSocket::choose_way(int interface, uint32_t source, Dispatch& dispatch) {
  if (!endpoint_.ip().has_interface(interface)) return -ENODEV;
  dispatch.interface = interface;
  if (interface == kLoopbackIndex && !endpoint_.ip().is_local(dispatch.envelope.destination))
    return -ENETUNREACH;
  dispatch.envelope.source = source;  // as in Linux, even a zero replaces the socket's address
  return source == 0 || endpoint_.ip().is_local(source) ? 0 : -ENETUNREACH;
}

[[gnu::hot]] long DatagramSocket::read_control(ControlReader& control, Dispatch& dispatch,
                                               uint16_t& segment_bytes) {
  for (ControlReader::Item item; !control.empty();) {
    if (!control.next(item)) return -EINVAL;
    long error = 0;
    if (item.level == SOL_IP) {
      if (!is_ipv6(dispatch.envelope.destination)) error = read_ip_control(item, dispatch);
    } else if (item.level == SOL_SOCKET) {
      error = read_socket_control(item, dispatch);
    } else if (item.level == SOL_UDP && protocol == IPPROTO_UDP) {
      if (item.type != UDP_SEGMENT || !item.read(segment_bytes)) error = -EINVAL;
    } else if (item.level == SOL_IPV6 && domain == AF_INET6) {
      error = read_ipv6_control(item, dispatch);
    }
    if (error != 0) return error;
  }
  return 0;
}

[[gnu::hot]] long DatagramSocket::read_ip_control(const ControlReader::Item& item, Dispatch& dispatch) {
  int number = -1;
  switch (item.type) {
    case IP_TOS:
      if (uint8_t byte = 0; !item.read(number) && item.read(byte)) number = byte;
      if (number < 0 || number > 255) return -EINVAL;
      dispatch.envelope.tos = with_priority(number);
      return 0;
    case IP_TTL:
      if (!item.read(number) || number < 1 || number > 255) return -EINVAL;
      dispatch.envelope.ttl = number;
      return 0;
    case IP_PKTINFO: {
      in_pktinfo info;
      if (!item.read(info)) return -EINVAL;
      return choose_way(info.ipi_ifindex, as_ipv4(__builtin_bswap32(info.ipi_spec_dst.s_addr)), dispatch);
    }
    default:
      return ControlReader::refuse(item);
  }
}

[[gnu::noinline]] long DatagramSocket::read_socket_control(const ControlReader::Item& item,
                                                           Dispatch& dispatch) {
  if (item.type == SCM_TXTIME) {
    uint64_t ns = 0;
    if (transmit_clock_ < 0 || !item.read(ns)) return -EINVAL;
    const timespec shown{static_cast<time_t>(ns / 1'000'000'000), static_cast<long>(ns % 1'000'000'000)};
    dispatch.not_before = time_when(transmit_clock_, shown);
    return 0;
  }
  if (item.type == SO_TIMESTAMPING) {
    uint32_t flags = 0;
    if (!item.read(flags) || flags & ~SOF_TIMESTAMPING_TX_RECORD_MASK) return -EINVAL;
    request_stamps(dispatch.stamps, flags);
    return 0;
  }
  return item.is_for_unix() ? 0 : ControlReader::refuse(item);
}

long DatagramSocket::set_timestamping(OptionValue value) {
  constexpr uint32_t kKnown =
      SOF_TIMESTAMPING_TX_RECORD_MASK | SOF_TIMESTAMPING_RX_HARDWARE | SOF_TIMESTAMPING_RX_SOFTWARE |
      SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_SYS_HARDWARE | SOF_TIMESTAMPING_RAW_HARDWARE |
      SOF_TIMESTAMPING_OPT_ID | SOF_TIMESTAMPING_OPT_TSONLY | SOF_TIMESTAMPING_OPT_TX_SWHW;
  uint32_t flags = 0;
  if (!value.read(flags)) return -EINVAL;
  if (flags & ~kKnown) {
    note_unsupported("SO_TIMESTAMPING flags", flags & ~kKnown);
    return -EINVAL;
  }
  if (flags & ~timestamping_ & SOF_TIMESTAMPING_OPT_ID) endpoint_.next_stamp_number = 0;
  timestamping_ = flags;
  switches_ = flags != 0 ? switches_ | kTimestamping : switches_ & ~kTimestamping;
  request_stamps(endpoint_.stamps, flags);
  endpoint_.stamps.numbered = flags & SOF_TIMESTAMPING_OPT_ID;
  endpoint_.stamps.without_payload = flags & SOF_TIMESTAMPING_OPT_TSONLY;
  return 0;
}

// A packet whose time has passed leaves at once, as under Linux's fq, so there is never an error to report.
long DatagramSocket::set_transmit_time(OptionValue value) {
  sock_txtime wish;
  if (!value.read(wish) || wish.flags & ~SOF_TXTIME_FLAGS_MASK) return -EINVAL;
  if (wish.clockid != CLOCK_MONOTONIC && wish.clockid != CLOCK_REALTIME && wish.clockid != CLOCK_TAI) {
    note_unsupported("SO_TXTIME on clock", static_cast<uint32_t>(wish.clockid));
    return -EINVAL;
  }
  if (wish.flags & SOF_TXTIME_DEADLINE_MODE) {
    note_unsupported("SOF_TXTIME_DEADLINE_MODE");
    return -EINVAL;
  }
  transmit_clock_ = wish.clockid;
  transmit_flags_ = wish.flags;
  return 0;
}

// kNever stands for a time that was not taken.
void DatagramSocket::put_times(VirtualTime software, VirtualTime hardware, ControlWriter& control) {
  scm_timestamping times{};
  if (software != kNever && timestamping_ & SOF_TIMESTAMPING_SOFTWARE) times.ts[0] = realtime_at(software);
  if (hardware != kNever && timestamping_ & SOF_TIMESTAMPING_RAW_HARDWARE)
    times.ts[2] = realtime_at(hardware);
  if (times.ts[0].tv_sec != 0 || times.ts[2].tv_sec != 0) control.put(SOL_SOCKET, SCM_TIMESTAMPING, times);
}

void DatagramSocket::put_plain_time(VirtualTime time, ControlWriter& control) const {
  if (switches_ & kTimestampNs) control.put(SOL_SOCKET, SCM_TIMESTAMPNS, realtime_at(time));
  if (switches_ & kTimestamp) control.put(SOL_SOCKET, SCM_TIMESTAMP, to_timeval(realtime_at(time)));
}

// In Linux's order.
[[gnu::noinline]] void DatagramSocket::put_wanted_control(const Datagram& datagram, ControlWriter& control) {
  if (switches_ & (kTimestamp | kTimestampNs)) {
    put_plain_time(datagram.time, control);
  } else {
    last_received_ = datagram.time;
  }
  if (switches_ & kTimestamping) {
    const bool from_nic =
        timestamping_ & SOF_TIMESTAMPING_RX_HARDWARE && !datagram.loopback && !datagram.outgoing;
    put_times(timestamping_ & SOF_TIMESTAMPING_RX_SOFTWARE ? datagram.time : kNever,
              from_nic ? endpoint_.arrival_of(datagram) : kNever, control);
  }
  if (switches_ & kDropCount && datagram.drops_before != 0)
    control.put(SOL_SOCKET, SO_RXQ_OVFL, datagram.drops_before);
  if (domain == AF_PACKET) return;

  if (domain == AF_INET6) put_ipv6_control(datagram.ip(), flow_label_of(datagram.packet), control);
  if (datagram.ip().is_ipv6()) return;
  put_ip_control(datagram.ip(), control);
  if (switches_ & (kReceiveOptions | kReturnOptions)) put_ip_options(datagram, control);
  if (switches_ & kOriginalDestination)
    control.put(SOL_IP, IP_ORIGDSTADDR, to_ipv4({datagram.ip().destination, endpoint_.local.port}));
}

[[gnu::always_inline]] inline void DatagramSocket::put_ip_control(const IpHeader& header,
                                                                  ControlWriter& control) const {
  const int interface = interface_of(header.destination);
  if (switches_ & kPacketInfo) {
    const in_addr local{__builtin_bswap32(header.destination)};
    const bool routed = endpoint_.kind != DatagramEndpoint::Kind::kPing;  // Linux names no source for a ping
    control.put(SOL_IP, IP_PKTINFO, in_pktinfo{interface, routed ? local : in_addr{}, local});
  }
  if (switches_ & kReceiveTtl) control.put<int>(SOL_IP, IP_TTL, header.ttl);
  if (switches_ & kReceiveTos) control.put(SOL_IP, IP_TOS, header.tos);
}

// Only a sender that writes its own headers can have put any there.
void DatagramSocket::put_ip_options(const Datagram& datagram, ControlWriter& control) const {
  const uint32_t bytes = datagram.ip().header_bytes() - sizeof(IpHeader);
  if (bytes == 0) return;
  if (switches_ & kReceiveOptions)
    control.put(SOL_IP, IP_RECVOPTS, datagram.packet + sizeof(IpHeader), bytes);
  if (switches_ & kReturnOptions) note_unsupported("IP_RETOPTS (returns no options)");
}

[[gnu::noinline]] long DatagramSocket::receive_report(Incoming& message) {
  if (endpoint_.reports().empty()) return -EAGAIN;
  const Report& report = endpoint_.reports().front();
  const long error = message.put(report.payload, report.payload_bytes);
  message.result_flags |= MSG_ERRQUEUE;
  put_plain_time(report.time, message.control);
  if (report.origin == Report::kTimestamp) {
    put_times(report.hardware ? kNever : report.time, report.hardware ? report.time : kNever,
              message.control);
  } else if (message.from) {
    format(report.destination, *message.from);
  }

  struct {
    sock_extended_err error;
    sockaddr_in6 offender;
  } entry{{report.error, report.origin, report.type, report.code, 0, report.info, {report.data}}, {}};
  if (report.origin == Report::kIcmp) {
    SocketAddress offender;
    format({report.icmp_ip.source}, offender);
    if (domain == AF_INET6) put_ipv6_control(report.icmp_ip, 0, message.control);
    if (report.icmp_ip.is_ipv6()) {
      entry.error.ee_origin = SO_EE_ORIGIN_ICMP6;
    } else {
      put_ip_control(report.icmp_ip, message.control);
    }
    entry.offender = offender.as<sockaddr_in6>();
  }
  if (domain == AF_INET6) {
    message.control.put(SOL_IPV6, IPV6_RECVERR, entry);
  } else if (domain == AF_INET) {
    message.control.put(SOL_IP, IP_RECVERR, &entry, sizeof entry.error + sizeof(sockaddr_in));
  } else {
    constexpr int kPacketTxTimestamp = 16;
    message.control.put(SOL_PACKET, kPacketTxTimestamp, entry.error);
  }
  endpoint_.pop_report();
  return error != 0 ? error : message.data.done();
}

}  // namespace slowlight::runtime
