#include "runtime/socket/model/inet_socket.hpp"

#include <net/if.h>

#include "runtime/sched/host.hpp"
#include "runtime/sched/program_priority.hpp"
#include "runtime/socket/model/interface_table.hpp"

namespace slowlight::runtime {

long InetSocket::parse_local(const SocketAddress& given, Address& address) {
  if (domain == AF_INET6) return parse_local_ipv6(given, address);
  if (given.bytes < sizeof(sockaddr_in)) return -EINVAL;
  address = from_ipv4(given);
  return given.family() == AF_INET || (given.family() == AF_UNSPEC && address.ip == 0) ? 0 : -EAFNOSUPPORT;
}

bool InetSocket::read_number(int level, OptionValue value, int& number) {
  if (value.read(number)) return true;
  number = value.bytes.empty() ? 0 : static_cast<uint8_t>(value.bytes[0]);
  return level == SOL_IP;
}

long InetSocket::put_number(int level, int number, OptionReply& reply) {
  const bool as_byte = level == SOL_IP && reply.bytes < sizeof number && number >= 0 && number <= UINT8_MAX;
  return as_byte ? reply.put<uint8_t>(number) : reply.put(number);
}

void InetSocket::take_program_priority() {
  settings().tos = program_tos_ = program_priority() << 5;
  if (stack().ip().has_ipv6()) settings().traffic_class = program_tos_;
}

uint8_t InetSocket::chosen_tos(uint8_t tos, uint8_t before) {
  if (names_priority(tos, before)) program_tos_ = 0;
  return with_priority(type == SOCK_STREAM ? tos & ~kEcnMask : tos);
}

void InetSocket::inherit_options(const InetSocket& listener) {
  inherit_timeouts(listener);
  switches_ = listener.switches_;
  discovery_ = listener.discovery_;
  program_tos_ = listener.program_tos_;
  device_ = listener.device_;
  linger_ = listener.linger_;
}

uint32_t InetSocket::switch_for(int level, int name) const {
  struct Entry {
    int key;
    Switch bit;
  };
  static constexpr Entry kSwitches[] = {
      {option_key(SOL_SOCKET, SO_TIMESTAMP), kTimestamp},
      {option_key(SOL_SOCKET, SO_TIMESTAMPNS), kTimestampNs},
      {option_key(SOL_SOCKET, SO_RXQ_OVFL), kDropCount},
      {option_key(SOL_SOCKET, SO_KEEPALIVE), kKeepAlive},
      {option_key(SOL_SOCKET, SO_BROADCAST), kBroadcast},
      {option_key(SOL_SOCKET, SO_NO_CHECK), kNoChecksum},
      {option_key(SOL_SOCKET, SO_OOBINLINE), kUrgentInline},
      {option_key(SOL_SOCKET, SO_DONTROUTE), kDontRoute},
      {option_key(SOL_SOCKET, SO_PASSCRED), kPassCredentials},
      {option_key(SOL_IP, IP_MULTICAST_ALL), kMulticastAll},
      {option_key(SOL_IP, IP_RECVTOS), kReceiveTos},
      {option_key(SOL_IP, IP_RECVTTL), kReceiveTtl},
      {option_key(SOL_IP, IP_PKTINFO), kPacketInfo},
      {option_key(SOL_IP, IP_RECVORIGDSTADDR), kOriginalDestination},
      {option_key(SOL_IP, IP_RECVERR), kReceiveErrors},
      {option_key(SOL_IP, IP_BIND_ADDRESS_NO_PORT), kNoPortOnBind},
      {option_key(SOL_IP, IP_RECVOPTS), kReceiveOptions},
      {option_key(SOL_IP, IP_RETOPTS), kReturnOptions},
      {option_key(SOL_IP, IP_MULTICAST_LOOP), kMulticastLoop},
      {option_key(SOL_IPV6, IPV6_RECVPKTINFO), kPacketInfo6},
      {option_key(SOL_IPV6, IPV6_RECVERR), kReceiveErrors6},
      {option_key(SOL_IPV6, IPV6_RECVTCLASS), kReceiveClass6},
      {option_key(SOL_IPV6, IPV6_RECVHOPLIMIT), kReceiveHops6},
      {option_key(SOL_IPV6, IPV6_DONTFRAG), kDontFragment6},
      {option_key(SOL_IPV6, IPV6_RECVORIGDSTADDR), kOriginalDestination6},
      {option_key(SOL_IPV6, IPV6_MULTICAST_LOOP), kMulticastLoop6},
      {option_key(SOL_IPV6, IPV6_MULTICAST_ALL), kMulticastAll6},
      {option_key(SOL_IPV6, kIpv6FlowInfo), kReceiveFlowInfo},
      {option_key(SOL_IPV6, kIpv6SendsFlowInfo), kSendsFlowInfo},
  };
  for (const Entry& entry : kSwitches) {
    if (entry.key != option_key(level, name)) continue;
    if (entry.bit & kOnlyWithIpv6 && !stack().ip().has_ipv6()) return 0;
    // Linux would attach timestamps to a stream's bytes; we refuse rather than leave them out.
    return type == SOCK_STREAM && entry.bit & (kTimestamp | kTimestampNs) ? 0U : entry.bit;
  }
  return 0;
}

long InetSocket::set_option(int level, int name, OptionValue value) {
  if (level == SOL_IPV6 && domain != AF_INET6) return -ENOPROTOOPT;
  int number = 0;
  const bool is_number = read_number(level, value, number);
  const int key = option_key(level, name);
  if (const uint32_t bit = switch_for(level, name)) {
    if (!is_number || (bit & (kMulticastLoop | kMulticastAll) && value.bytes.empty())) return -EINVAL;
    if (bit & (kTimestamp | kTimestampNs)) switches_ &= ~(kTimestamp | kTimestampNs);
    switches_ = number != 0 ? switches_ | bit : switches_ & ~bit;
  } else if (key == option_key(SOL_SOCKET, SO_BINDTODEVICE)) {
    if (const long error = bind_to_device(value.text())) return error;
  } else if (key == option_key(SOL_IP, IP_OPTIONS) && value.bytes.empty()) {
    return 0;  // there are none to remove
  } else if (key == option_key(SOL_SOCKET, SO_LINGER)) {
    if (!value.read(linger_)) return -EINVAL;
    linger_.l_onoff = linger_.l_onoff != 0;
  } else if (key == option_key(SOL_SOCKET, SO_MAX_PACING_RATE)) {
    uint64_t& rate = settings().pacing_bytes_per_second;
    if (!is_number) return -EINVAL;
    if (!value.read(rate)) rate = number == -1 ? SocketSettings::kUnpaced : static_cast<uint32_t>(number);
  } else if (const long result = level == SOL_IPV6 ? set_ipv6_option(name, value)
                                 : is_number       ? set_number(level, name, number)
                                                   : -EINVAL;
             result != 0) {
    return result == -ENOPROTOOPT ? Socket::set_option(level, name, value) : result;
  }
  options_changed();
  return 0;
}

long InetSocket::bind_to_device(std::string_view name) {
  int index = 0;
  for (const Interface& interface : interfaces())
    if (interface.name == name) index = interface.index;
  if (index == 0 && !name.empty()) return -ENODEV;
  device_ = index;
  if (domain != AF_PACKET) binding().interface = index;  // only bind() ties a packet socket to an interface
  return 0;
}

long InetSocket::set_number(int level, int name, int number) {
  switch (option_key(level, name)) {
    case option_key(SOL_SOCKET, SO_REUSEADDR):
      binding().reuse_address = number != 0;
      return 0;
    case option_key(SOL_SOCKET, SO_REUSEPORT):
      binding().reuse_port = number != 0;
      return 0;
    case option_key(SOL_SOCKET, SO_SNDBUF):
    case option_key(SOL_SOCKET, SO_SNDBUFFORCE):
      settings().send_bytes_max = buffer_bytes_for(name, number);
      return 0;
    case option_key(SOL_SOCKET, SO_RCVBUF):
    case option_key(SOL_SOCKET, SO_RCVBUFFORCE):
      settings().receive_bytes_max = buffer_bytes_for(name, number);
      return 0;
    case option_key(SOL_SOCKET, SO_RCVLOWAT):
      low_water_ = number < 0 ? INT32_MAX : std::max(number, 1);
      return 0;
    case option_key(SOL_IP, IP_TOS):
      settings().tos = chosen_tos(number, settings().tos);
      return 0;
    case option_key(SOL_IP, IP_TTL):
      if (number != -1 && (number < 1 || number > 255)) return -EINVAL;
      settings().ttl = number == -1 ? kDefaultTtl : number;
      return 0;
    case option_key(SOL_IP, IP_MTU_DISCOVER):
      if (number < IP_PMTUDISC_DONT || number > IP_PMTUDISC_OMIT) return -EINVAL;
      discovery_ = number;
      return 0;
    default:
      return -ENOPROTOOPT;
  }
}

long InetSocket::get_option(int level, int name, OptionReply& reply) {
  if (level == SOL_IPV6 && domain != AF_INET6) return -EOPNOTSUPP;
  if (const uint32_t bit = switch_for(level, name)) return put_number(level, (switches_ & bit) != 0, reply);
  if (const auto number = level == SOL_IPV6 ? get_ipv6_number(name) : std::nullopt) return reply.put(*number);
  switch (option_key(level, name)) {
    case option_key(SOL_SOCKET, SO_REUSEADDR):
      return reply.put<int>(binding().reuse_address);
    case option_key(SOL_SOCKET, SO_REUSEPORT):
      return reply.put<int>(binding().reuse_port);
    case option_key(SOL_SOCKET, SO_SNDBUF):
      return reply.put<int>(settings().send_bytes_max);
    case option_key(SOL_SOCKET, SO_RCVBUF):
      return reply.put<int>(settings().receive_bytes_max);
    case option_key(SOL_SOCKET, SO_BINDTODEVICE): {
      if (device_ == 0) return reply.put("", 0);
      if (reply.bytes < IFNAMSIZ) return -EINVAL;
      const std::string_view device = interface_at(device_).name;
      return reply.put(device.data(), device.size() + 1);
    }
    case option_key(SOL_SOCKET, SO_RCVLOWAT):
      return reply.put(low_water_);
    case option_key(SOL_SOCKET, SO_LINGER):
      return reply.put(linger_);
    case option_key(SOL_SOCKET, SO_MAX_PACING_RATE): {
      const uint64_t rate = settings().pacing_bytes_per_second;
      return reply.bytes >= sizeof rate ? reply.put(rate)
                                        : reply.put<uint32_t>(std::min<uint64_t>(rate, ~0U));
    }
    case option_key(SOL_IP, IP_TOS):
      return put_number(level, settings().tos, reply);
    case option_key(SOL_IP, IP_TTL):
      return put_number(level, settings().ttl, reply);
    case option_key(SOL_IP, IP_OPTIONS):
      return reply.put("", 0);
    case option_key(SOL_IP, IP_MTU_DISCOVER):
      return put_number(level, discovery_, reply);
    case option_key(SOL_IP, IP_MTU):
    case option_key(SOL_IPV6, IPV6_MTU):
      return binding().remote.ip == 0 ? -ENOTCONN : reply.put<int>(stack().ip().mtu_to(binding().remote.ip));
    default:
      return Socket::get_option(level, name, reply);
  }
}

}  // namespace slowlight::runtime
