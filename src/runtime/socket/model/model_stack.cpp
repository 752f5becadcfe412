#include "runtime/socket/model/model_stack.hpp"

#include <linux/netlink.h>

#include "runtime/link/link.hpp"

namespace slowlight::runtime {
namespace {

long refuse(std::string_view what, int number, long error) {
  note_unsupported(what, number);
  return error;
}

long make_inet_socket(int domain, int type, int protocol, File*& made) {
  if (protocol < 0 || protocol >= IPPROTO_MAX) return -EINVAL;
  if (type != SOCK_STREAM && type != SOCK_DGRAM && type != SOCK_RAW)
    return refuse("IP socket type", type, -ESOCKTNOSUPPORT);
  if (type == SOCK_DGRAM && (protocol == 0 || protocol == IPPROTO_UDP)) {
    made = make_udp_socket(domain);
  } else if (type == SOCK_STREAM && (protocol == 0 || protocol == IPPROTO_TCP)) {
    made = make_tcp_socket(domain);
  } else if (domain == AF_INET6 && !stack().ip().has_ipv6() &&
             (type == SOCK_RAW || protocol == IPPROTO_ICMPV6)) {
    return refuse("IPv6 socket protocol", protocol, -EAFNOSUPPORT);
  } else if (type == SOCK_DGRAM && protocol == (domain == AF_INET ? kProtocolIcmp : kProtocolIcmp6)) {
    made = make_ping_socket(domain, protocol);
  } else if (type == SOCK_RAW && protocol != 0 && protocol <= IPPROTO_RAW) {
    if (!may_see_packets()) return -EPERM;
    made = make_raw_socket(domain, protocol);
  } else {
    return refuse("IP socket protocol", protocol, -EPROTONOSUPPORT);
  }
  return 0;
}

}  // namespace

long ModelStack::make_socket(int domain, int type, int protocol, File*& made) {
  if (domain == AF_INET || domain == AF_INET6) return make_inet_socket(domain, type, protocol, made);
  if (domain != AF_NETLINK && domain != AF_PACKET) return refuse("socket family", domain, -EAFNOSUPPORT);
  if (domain == AF_PACKET && !may_see_packets()) return -EPERM;
  if (domain == AF_PACKET && type == SOCK_PACKET) return refuse("packet socket type", type, -ESOCKTNOSUPPORT);
  if (type != SOCK_RAW && type != SOCK_DGRAM) return -ESOCKTNOSUPPORT;
  if (domain == AF_NETLINK && protocol == NETLINK_RDMA && current.host->rdma)
    return -EPROTONOSUPPORT;  // libibverbs then reads /sys
  if (domain == AF_NETLINK && protocol != NETLINK_ROUTE && protocol != NETLINK_SOCK_DIAG)
    return refuse("netlink protocol", protocol, -EPROTONOSUPPORT);
  made = domain == AF_NETLINK ? make_netlink_socket(type, protocol) : make_packet_socket(type, protocol);
  return 0;
}

void start_model_stack(nic::Nic& nic) {
  current.host->stack = arena().create<ModelStack>(nic);
  if (stack().ip().config().tcp_watch.interval == Duration::zero()) return;
  stack().tcp().log_sample = [](const contract::TcpSample& sample) {
    link::journal(JournalRecord::Kind::kTcpSample, {}, 0,
                  {reinterpret_cast<const char*>(&sample), sizeof sample});
  };
}

}  // namespace slowlight::runtime
