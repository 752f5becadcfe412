// The half of InetSocket that only AF_INET6 needs: its addresses, and the options of its level.
#include "runtime/socket/model/inet_socket.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kIpv6AddressBytesMin = 24;  // without the scope, which came later

// Linux's in6_flowlabel_req.
struct LabelRequest {
  enum Action : uint8_t { kGet, kPut, kRenew };

  Ipv6Address destination;
  Be32 label;
  Action action;
  uint8_t rest[11];
};

bool has_ipv6() { return stack().ip().has_ipv6(); }

bool is_mapped(const in6_addr& address) { return IN6_IS_ADDR_V4MAPPED(&address); }

// A label needs no lease here, as in Linux while none is exclusive. So there is nothing to keep.
long lease_label(OptionValue value) {
  LabelRequest request;
  if (!value.read(request) || request.action > LabelRequest::kRenew || request.label > kFlowLabelMask)
    return -EINVAL;
  if (request.action != LabelRequest::kGet || request.label != 0) return 0;
  note_unsupported("IPV6_FLOWLABEL_MGR without a label");
  return -EINVAL;
}

}  // namespace

in6_addr InetSocket::to_ipv6(uint32_t ip) {
  if (is_ipv6(ip)) return std::bit_cast<in6_addr>(ipv6_address_of(ip));
  in6_addr address{};
  address.s6_addr16[5] = ip != 0 ? 0xffff : 0;
  address.s6_addr32[3] = __builtin_bswap32(ip);
  return address;
}

uint32_t InetSocket::from_ipv6(const in6_addr& address) {
  if (is_mapped(address)) return as_ipv4(__builtin_bswap32(address.s6_addr32[3]));
  if (IN6_IS_ADDR_UNSPECIFIED(&address)) return 0;
  return has_ipv6() ? alias_of(std::bit_cast<Ipv6Address>(address)) : kForeignIpv6;
}

[[gnu::noinline]] void InetSocket::format_ipv6(Address address, SocketAddress& out) {
  out.set(sockaddr_in6{AF_INET6, __builtin_bswap16(address.port), 0, to_ipv6(address.ip), 0});
}

long InetSocket::parse_local_ipv6(const SocketAddress& given, Address& address) {
  if (given.bytes < kIpv6AddressBytesMin) return -EINVAL;
  if (given.family() != AF_INET6) return -EAFNOSUPPORT;
  const auto ipv6 = given.as<sockaddr_in6>();
  address = {from_ipv6(ipv6.sin6_addr), __builtin_bswap16(ipv6.sin6_port)};
  if (!is_mapped(ipv6.sin6_addr)) return 0;
  if (binding().ipv6_only) return has_ipv6() && type != SOCK_RAW ? -EINVAL : -EADDRNOTAVAIL;
  if (has_ipv6() && !binding().bound()) binding().ipv6 = false;
  return 0;
}

long InetSocket::finish_bind(long error, Address local) {
  if (error == 0 && is_ipv6(local.ip)) binding().ipv6_only = true;
  if (error != 0 && !binding().bound()) binding().ipv6 = domain == AF_INET6;
  return error;
}

[[gnu::noinline]] long InetSocket::parse_unusual(const SocketAddress& given, Address& address) {
  if (given.bytes < sizeof(sockaddr_in)) return -EINVAL;
  if (domain == AF_INET6 && given.family() == AF_INET && type == SOCK_DGRAM) {
    address = from_ipv4(given);
  } else {
    if (domain == AF_INET6 && given.bytes < kIpv6AddressBytesMin) return -EINVAL;
    const bool is_unnamed = given.family() == AF_UNSPEC && type == SOCK_RAW;
    if (domain != AF_INET6 || (given.family() != AF_INET6 && !is_unnamed)) return -EAFNOSUPPORT;
    const auto ipv6 = given.as<sockaddr_in6>();
    address = {from_ipv6(ipv6.sin6_addr), __builtin_bswap16(ipv6.sin6_port)};
    if (!is_mapped(ipv6.sin6_addr) && !has_ipv6()) return -ENETUNREACH;
    if (IN6_IS_ADDR_UNSPECIFIED(&ipv6.sin6_addr))
      address.ip = binding().ipv6 ? kLoopbackIpv6 : kLoopbackAddress;
  }
  const uint32_t own = binding().local.ip;
  if (!is_ipv6(address.ip)) return binding().ipv6_only || is_ipv6(own) ? -ENETUNREACH : 0;
  return own != 0 && !is_ipv6(own) ? -EAFNOSUPPORT : 0;
}

uint32_t InetSocket::label_in(const SocketAddress& given) const {
  if (!(switches_ & kSendsFlowInfo) || given.family() != AF_INET6) return 0;
  return __builtin_bswap32(given.as<sockaddr_in6>().sin6_flowinfo) & kFlowLabelMask;
}

long InetSocket::set_ipv6_option(int name, OptionValue value) {
  if (name == kIpv6LabelLease && has_ipv6()) return lease_label(value);
  int number = 0;
  if (!value.read(number)) return -EINVAL;
  const bool is_byte = number >= -1 && number <= UINT8_MAX;
  switch (name) {
    case IPV6_MTU_DISCOVER:
      if (number < IP_PMTUDISC_DONT || number > IP_PMTUDISC_OMIT) return -EINVAL;
      discovery6_ = number;
      return 0;
    case IPV6_TCLASS:
      if (!is_byte) return -EINVAL;
      number = std::max(number, 0);
      settings().traffic_class = has_ipv6() ? chosen_tos(number, settings().traffic_class) : number;
      return 0;
    case IPV6_V6ONLY:
      if (binding().bound() || type == SOCK_RAW) return -EINVAL;
      binding().ipv6_only = number != 0 || protocol == IPPROTO_ICMPV6;
      return 0;
  }
  if (!has_ipv6()) return -ENOPROTOOPT;
  switch (name) {
    case IPV6_UNICAST_HOPS:
      if (is_byte) settings().hop_limit = number == -1 ? kDefaultTtl : number;
      return is_byte ? 0 : -EINVAL;
    case IPV6_MULTICAST_HOPS:  // no such packet is ever sent
      if (is_byte) multicast_hops_ = number == -1 ? 1 : number;
      return is_byte ? 0 : -EINVAL;
    case kIpv6DrawsLabel:
      settings().draws_flow_label = number != 0;
      return 0;
    default:
      return -ENOPROTOOPT;
  }
}

std::optional<int> InetSocket::get_ipv6_number(int name) {
  switch (name) {
    case IPV6_MTU_DISCOVER:
      return discovery6_;
    case IPV6_TCLASS:
      return settings().traffic_class;
    case IPV6_V6ONLY:
      return binding().ipv6_only;
  }
  if (!has_ipv6()) return {};
  switch (name) {
    case IPV6_UNICAST_HOPS:
      return settings().hop_limit;
    case IPV6_MULTICAST_HOPS:
      return multicast_hops_;
    case kIpv6DrawsLabel:
      return int{settings().draws_flow_label};
    default:
      return {};
  }
}

}  // namespace slowlight::runtime
