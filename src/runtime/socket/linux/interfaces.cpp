// The addresses and routes of a kernel's interfaces.
#include <linux/fib_rules.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <net/route.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstring>

#include "base/ipv6_addresses.hpp"
#include "runtime/socket/linux/set_up.hpp"

namespace slowlight::runtime {
namespace {

void put_address(sockaddr& place, uint32_t address) {
  const sockaddr_in inet{AF_INET, 0, {__builtin_bswap32(address)}};
  memcpy(&place, &inet, sizeof inet);
}

void add_route(long fd, const Subnet& subnet, char* device) {
  rtentry route{.rt_flags = RTF_UP, .rt_dev = device};
  put_address(route.rt_dst, subnet.address);
  put_address(route.rt_genmask, subnet.mask());
  set_up(__NR_ioctl, fd, SIOCADDRT, &route);
}

// The hardware address is 02:00 and then the IP address, as on the model's hosts.
void bring_up(long fd, NicId nic) {
  const uint32_t address = __builtin_bswap32(nic_address(nic));
  ifreq request{.ifr_ifru = {.ifru_hwaddr = {ARPHRD_ETHER, {2}}}};
  memcpy(request.ifr_name, kInterfaceNames[index_of(nic)], sizeof *kInterfaceNames);
  memcpy(request.ifr_hwaddr.sa_data + 2, &address, sizeof address);
  set_up(__NR_ioctl, fd, SIOCSIFHWADDR, &request);
  const auto set_address = [&](int what, uint32_t value) {
    put_address(request.ifr_addr, value);
    set_up(__NR_ioctl, fd, what, &request);
  };
  set_address(SIOCSIFADDR, nic_address(nic));
  set_address(SIOCSIFNETMASK, subnet_of(nic).mask());
  request.ifr_flags = IFF_UP | IFF_NOARP;
  set_up(__NR_ioctl, fd, SIOCSIFFLAGS, &request);
  for (const Subnet& subnet : subnets_of_run(link::port().config.host_count)) {
    if (index_of(nic) == 0 && !subnet.contains(nic_address(nic))) add_route(fd, subnet, request.ifr_name);
  }
}

// A number, an interface's name, or an address of either family.
struct Attribute {
  static Attribute address(uint16_t name, uint32_t ip) {
    if (!is_ipv6(ip)) return {name, __builtin_bswap32(ip)};
    Attribute made{name, 0};
    made.header.rta_len = sizeof made;
    made.value = ipv6_address_of(ip);
    return made;
  }

  static Attribute interface(uint16_t name, NicId nic) {
    Attribute made{name, 0};
    made.header.rta_len = sizeof made;
    memcpy(made.value.data(), kInterfaceNames[index_of(nic)], sizeof *kInterfaceNames);
    return made;
  }

  Attribute(uint16_t name, uint32_t number) : header{RTA_LENGTH(sizeof number), name} {
    memcpy(value.data(), &number, sizeof number);
  }

  rtattr header;
  Ipv6Address value{};
};

// A rule's header has a route's layout.
void add_by_netlink(long fd, uint16_t type, const auto& fixed, std::initializer_list<Attribute> attributes) {
  struct {
    nlmsghdr header;
    char rest[sizeof fixed + 3 * sizeof(Attribute)];
  } request{{NLMSG_LENGTH(0), type, NLM_F_REQUEST | NLM_F_CREATE | NLM_F_ACK}};
  const auto append = [&](const void* bytes, uint32_t count) {
    memcpy(request.rest + request.header.nlmsg_len - sizeof request.header, bytes, count);
    request.header.nlmsg_len += count;
  };
  append(&fixed, sizeof fixed);
  for (const Attribute& attribute : attributes) append(&attribute, attribute.header.rta_len);
  set_up(__NR_write, fd, &request, request.header.nlmsg_len);
  struct {
    nlmsghdr header;
    int error;
  } answer;
  const iovec room{&answer, sizeof answer};
  set_up(__NR_readv, fd, &room, 1);
  if (answer.error != 0)
    fail_host((Text() << "its kernel refused an address or a route (errno " << -answer.error
                      << "). Several NICs need CONFIG_IP_MULTIPLE_TABLES, and host.ipv6 needs IPv6 left on")
                  .view());
}

uint8_t family_of(uint32_t ip) { return is_ipv6(ip) ? AF_INET6 : AF_INET; }

uint32_t find_interface(long fd, NicId nic) {
  ifreq device{};
  memcpy(device.ifr_name, kInterfaceNames[index_of(nic)], sizeof *kInterfaceNames);
  set_up(__NR_ioctl, fd, SIOCGIFINDEX, &device);
  return device.ifr_ifindex;
}

void add_ipv6_address(long fd, NicId nic) {
  add_by_netlink(
      fd, RTM_NEWADDR,
      ifaddrmsg{AF_INET6, kIpv6PrefixBits, IFA_F_NODAD, RT_SCOPE_UNIVERSE, find_interface(fd, nic)},
      {Attribute::address(IFA_LOCAL, nic_ipv6_address(nic))});
}

// A packet leaves by the NIC that has its source address, as on a server with source routing. Within that
// NIC's own subnet it goes by the main table, which programs change, and which Linux fills again when a link
// comes up.
void route_by_source(long fd, NicId nic, uint32_t source) {
  constexpr uint32_t kFirstTable = 100, kRulePriority = 1000;
  const HostConfig& config = link::port().config;
  const uint8_t table = kFirstTable + index_of(nic), family = family_of(source);
  const uint32_t interface = find_interface(fd, nic);
  const uint8_t source_bits = family == AF_INET6 ? 128 : 32;
  const auto add_subnet = [&](const Subnet& subnet) {
    if (family == AF_INET6 ? subnet.address == ipv6_subnet(index_of(nic)) : subnet.contains(source)) {
      add_by_netlink(fd, RTM_NEWRULE,
                     rtmsg{family, subnet.prefix_bits, source_bits, 0, RT_TABLE_MAIN, 0, 0, FR_ACT_TO_TBL},
                     {Attribute::address(FRA_SRC, source),
                      Attribute::address(FRA_DST, subnet.address),
                      {FRA_PRIORITY, kRulePriority}});
    }
    add_by_netlink(fd, RTM_NEWROUTE,
                   rtmsg{family, subnet.prefix_bits, 0, 0, table, RTPROT_BOOT, RT_SCOPE_LINK, RTN_UNICAST},
                   {Attribute::address(RTA_DST, subnet.address), {RTA_OIF, interface}});
  };
  for (uint32_t index = 0; index < config.nics; ++index) {
    if (!config.has_route(index_of(nic), index)) continue;
    if (family == AF_INET6) {
      add_subnet({ipv6_subnet(index), kIpv6PrefixBits});
    } else if (index == 0) {
      std::ranges::for_each(subnets_of_run(config.host_count), add_subnet);
    } else {
      add_subnet(subnet_of(nic_of(config.id, index)));
    }
  }
  if (family == AF_INET6) {  // IPv4 needs no route to take any address to be on a named device's link
    add_by_netlink(fd, RTM_NEWRULE, rtmsg{family, 0, 0, 0, table, 0, 0, FR_ACT_TO_TBL},
                   {Attribute::interface(FRA_OIFNAME, nic), {FRA_PRIORITY, kRulePriority - 1}});
  }
  for (const uint8_t action : {FR_ACT_TO_TBL, FR_ACT_UNREACHABLE}) {
    add_by_netlink(
        fd, RTM_NEWRULE,
        rtmsg{family, 0, source_bits, 0, action == FR_ACT_TO_TBL ? table : uint8_t{0}, 0, 0, action},
        {Attribute::address(FRA_SRC, source), {FRA_PRIORITY, kRulePriority}});
  }
}

}  // namespace

void bring_up_interfaces() {
  const HostConfig& config = link::port().config;
  const long fd = set_up(__NR_socket, AF_INET, SOCK_DGRAM);
  for (uint32_t index = 0; index < config.nics; ++index) bring_up(fd, nic_of(config.id, index));
  ifreq request{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
  set_up(__NR_ioctl, fd, SIOCSIFFLAGS, &request);
  set_up(__NR_close, fd);
  if (config.nics == 1 && !config.has_ipv6) return;
  const long netlink = set_up(__NR_socket, AF_NETLINK, SOCK_RAW, NETLINK_ROUTE);
  for (uint32_t index = 0; index < config.nics; ++index) {
    const NicId nic = nic_of(config.id, index);
    if (config.has_ipv6) add_ipv6_address(netlink, nic);
    if (config.nics == 1) break;
    route_by_source(netlink, nic, nic_address(nic));
    if (config.has_ipv6) route_by_source(netlink, nic, nic_ipv6_address(nic));
  }
  set_up(__NR_close, netlink);
}

}  // namespace slowlight::runtime
