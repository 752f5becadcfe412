// The rtnetlink questions by which programs learn their interfaces, addresses and routes.
#include "runtime/socket/model/interface_table.hpp"
#include "runtime/socket/model/netlink_answer.hpp"
// After libc's headers, which they would otherwise clash with.
#include <linux/if.h>
#include <linux/rtnetlink.h>

namespace slowlight::runtime {
namespace {

void describe_link(NetlinkAnswer& answer, const Interface& link) {
  answer.begin(RTM_NEWLINK, ifinfomsg{AF_UNSPEC, 0, link.hardware_type, link.index, link.flags, 0});
  answer.put_name(IFLA_IFNAME, link.name);
  answer.put(IFLA_TXQLEN, kNominalQueueLength);
  answer.put<uint8_t>(IFLA_OPERSTATE, link.is_loopback() ? IF_OPER_UNKNOWN : IF_OPER_UP);
  answer.put(IFLA_MTU, link.mtu);
  answer.put(IFLA_ADDRESS, link.mac);
  answer.put(IFLA_BROADCAST, link.is_loopback() ? MacAddress{} : MacAddress{255, 255, 255, 255, 255, 255});
  // Packets and then bytes, each received and then sent. The 19 counts of errors that follow stay 0.
  const uint64_t counts[23] = {link.received().packets, link.sent().packets, link.received().bytes,
                               link.sent().bytes};
  uint32_t wrapped[std::size(counts)];
  std::ranges::copy(counts, wrapped);
  answer.put(IFLA_STATS64, counts);
  answer.put(IFLA_STATS, wrapped);
}

int get_links(NetlinkAnswer& answer, std::string_view body) {
  const int index = fixed_part<ifinfomsg>(body).ifi_index;
  std::string_view name = attribute<ifinfomsg>(body, IFLA_IFNAME);
  if (name.ends_with('\0')) name.remove_suffix(1);
  int error = -ENODEV;
  for (const Interface& link : interfaces()) {
    if (!answer.is_dump() && link.index != index && link.name != name) continue;
    describe_link(answer, link);
    error = 0;
  }
  return error;
}

void list_addresses(NetlinkAnswer& answer) {
  for (const Interface& link : interfaces()) {
    const uint8_t scope = link.is_loopback() ? RT_SCOPE_HOST : RT_SCOPE_UNIVERSE;
    answer.begin(RTM_NEWADDR, ifaddrmsg{AF_INET, link.prefix_bits, IFA_F_PERMANENT, scope,
                                        static_cast<uint32_t>(link.index)});
    answer.put(IFA_ADDRESS, Be32(link.address));
    answer.put(IFA_LOCAL, Be32(link.address));
    if (!link.is_loopback()) answer.put(IFA_BROADCAST, Be32(link.broadcast()));
    answer.put_name(IFA_LABEL, link.name);
  }
}

void list_ipv6_addresses(NetlinkAnswer& answer) {
  for (const Interface& link : interfaces()) {
    const uint8_t scope = link.is_loopback() ? RT_SCOPE_HOST : RT_SCOPE_UNIVERSE;
    const uint8_t flags = IFA_F_PERMANENT | (link.is_loopback() ? 0 : IFA_F_NODAD);
    answer.begin(RTM_NEWADDR, ifaddrmsg{AF_INET6, link.ipv6_prefix_bits(), flags, scope,
                                        static_cast<uint32_t>(link.index)});
    answer.put(IFA_ADDRESS, ipv6_address_of(link.ipv6_address()));
    answer.put(IFA_CACHEINFO, ifa_cacheinfo{~0U, ~0U, 0, 0});
  }
}

void put_address(NetlinkAnswer& answer, uint16_t type, uint32_t ip) {
  is_ipv6(ip) ? answer.put(type, ipv6_address_of(ip)) : answer.put(type, Be32(ip));
}

// 0 if the query names none.
uint32_t address_in(std::string_view body, uint16_t type) {
  const std::string_view given = attribute<rtmsg>(body, type);
  if (fixed_part<rtmsg>(body).rtm_family == AF_INET) return as_ipv4(fixed_part<Be32>(given));
  return fixed_part<Ipv6Address>(given) == Ipv6Address{} ? 0 : alias_of(fixed_part<Ipv6Address>(given));
}

uint8_t address_bits(uint32_t ip) { return is_ipv6(ip) ? 128 : 32; }

// A query may give a source and a device.
void describe_route(NetlinkAnswer& answer, uint32_t destination, uint8_t prefix_bits, uint32_t source = 0,
                    int device = 0) {
  const Ip& ip = stack().ip();
  const bool local = ip.is_local(destination);
  const uint8_t scope = answer.is_dump() && !is_ipv6(destination) ? RT_SCOPE_LINK : RT_SCOPE_UNIVERSE;
  const uint8_t type = local ? RTN_LOCAL : RTN_UNICAST;
  const uint32_t flags = answer.is_dump() || is_ipv6(destination) ? 0 : RTM_F_CLONED;
  const uint8_t source_bits = source != 0 ? address_bits(source) : 0,
                family = is_ipv6(destination) ? AF_INET6 : AF_INET;
  answer.begin(RTM_NEWROUTE,
               rtmsg{family, prefix_bits, source_bits, 0, RT_TABLE_MAIN, RTPROT_KERNEL, scope, type, flags});
  answer.put<uint32_t>(RTA_TABLE, RT_TABLE_MAIN);
  put_address(answer, RTA_DST, destination);
  const uint32_t from = source ?: ip.source_for(destination, device);
  const int nic = static_cast<int>(ip.egress_for(from, destination, device));
  answer.put(RTA_OIF, local ? kLoopbackIndex : kEthernetIndex + nic);
  put_address(answer, source != 0 ? RTA_SRC : RTA_PREFSRC, from);
}

int get_route(NetlinkAnswer& answer, std::string_view body) {
  const Ip& ip = stack().ip();
  const uint8_t family = fixed_part<rtmsg>(body).rtm_family;
  if (family != AF_INET && (family != AF_INET6 || !ip.has_ipv6())) return -ENETUNREACH;
  const uint32_t destination = address_in(body, RTA_DST)
                                   ?: family == AF_INET ? kLoopbackAddress
                                                        : kLoopbackIpv6;
  const uint32_t source = address_in(body, RTA_SRC);
  const int device = fixed_part<int>(attribute<rtmsg>(body, RTA_OIF));
  if (!ip.has_interface(device)) return -ENODEV;
  if (source != 0 && !ip.is_local(source)) return -ENETUNREACH;
  const int error = ip.check_route(source ?: ip.source_for(destination, device), destination);
  if (error != 0 && error != -EHOSTUNREACH) return error;
  describe_route(answer, destination, address_bits(destination), source, device);
  return 0;
}

}  // namespace

int answer_route_request(NetlinkAnswer& answer, uint16_t type, std::string_view body) {
  const uint8_t family = fixed_part<uint8_t>(body);
  const bool wants_ipv4 = family == AF_UNSPEC || family == AF_INET || family == AF_PACKET;
  const bool wants_ipv6 = family != AF_INET && (wants_ipv4 || family == AF_INET6) && stack().ip().has_ipv6();
  if (type == RTM_GETLINK) return get_links(answer, body);
  if (type == RTM_GETROUTE && !answer.is_dump()) return get_route(answer, body);
  if (answer.is_dump() && (type == RTM_GETADDR || type == RTM_GETROUTE || type == RTM_GETNEIGH)) {
    if (wants_ipv4 && type == RTM_GETADDR) list_addresses(answer);
    if (wants_ipv4 && type == RTM_GETROUTE) {
      stack().ip().for_each_subnet(
          [&](const Subnet& subnet) { describe_route(answer, subnet.address, subnet.prefix_bits); });
    }
    if (wants_ipv6 && type == RTM_GETADDR) list_ipv6_addresses(answer);
    for (uint32_t index = 0; wants_ipv6 && type == RTM_GETROUTE && index < stack().ip().nics(); ++index)
      describe_route(answer, ipv6_subnet(index), kIpv6PrefixBits);
    return 0;
  }
  note_unsupported("rtnetlink request", type);
  return -EOPNOTSUPP;
}

}  // namespace slowlight::runtime
