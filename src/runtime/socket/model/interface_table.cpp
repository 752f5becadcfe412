#include "runtime/socket/model/interface_table.hpp"

#include <linux/ethtool.h>
#include <linux/net_tstamp.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <bit>

namespace slowlight::runtime {
namespace {

constexpr uint32_t kLowerUp = 1 << 16;  // IFF_LOWER_UP, which libc's header lacks

sockaddr as_sockaddr(uint32_t ip) {
  return std::bit_cast<sockaddr>(sockaddr_in{AF_INET, 0, {__builtin_bswap32(ip)}, {}});
}

nic::PacketTotals as_frames(const nic::PacketTotals& on_link) {
  return {on_link.packets, on_link.bytes + on_link.packets * sizeof(EthernetHeader)};
}

void set_name(ifreq& request, const Interface& interface) {
  std::memcpy(request.ifr_name, interface.name.data(), interface.name.size() + 1);
}

long list_addresses(GuestPtr<void> guest_argument) {
  ifconf list;
  if (!read_guest(list, guest_argument)) return -EFAULT;
  int bytes = 0;
  for (const Interface& interface : interfaces()) {
    ifreq entry{};
    if (list.ifc_buf) {
      if (list.ifc_len - bytes < static_cast<int>(sizeof entry)) break;
      set_name(entry, interface);
      entry.ifr_addr = as_sockaddr(interface.address);
      if (!write_guest(GuestPtr<void>(list.ifc_buf + bytes), entry)) return -EFAULT;
    }
    bytes += sizeof entry;
  }
  list.ifc_len = bytes;
  return write_guest(guest_argument, list) ? 0 : -EFAULT;
}

long describe_stamping(const Interface& interface, GuestPtr<void> guest_info) {
  ethtool_ts_info info{.cmd = ETHTOOL_GET_TS_INFO,
                       .so_timestamping = SOF_TIMESTAMPING_TX_SOFTWARE | SOF_TIMESTAMPING_RX_SOFTWARE |
                                          SOF_TIMESTAMPING_SOFTWARE,
                       .phc_index = -1};
  if (!interface.is_loopback()) {
    info.so_timestamping |=
        SOF_TIMESTAMPING_TX_HARDWARE | SOF_TIMESTAMPING_RX_HARDWARE | SOF_TIMESTAMPING_RAW_HARDWARE;
    info.tx_types = 1 << HWTSTAMP_TX_ON;
    info.rx_filters = 1 << HWTSTAMP_FILTER_ALL;
  }
  return write_guest(guest_info, info) ? 0 : -EFAULT;
}

long ask_ethtool(const Interface& interface, GuestPtr<void> guest_command) {
  uint32_t command = 0;
  if (!read_guest(command, guest_command)) return -EFAULT;
  if (command == ETHTOOL_GLINK) return write_guest(guest_command, ethtool_value{command, 1}) ? 0 : -EFAULT;
  if (command == ETHTOOL_GET_TS_INFO) return describe_stamping(interface, guest_command);
  if (command != ETHTOOL_GSET) note_unsupported("ethtool command", command);
  if (command != ETHTOOL_GSET || interface.is_loopback()) return -EOPNOTSUPP;
  const uint32_t megabits = interface.megabits_per_second();
  ethtool_cmd link{.cmd = command, .duplex = DUPLEX_FULL, .port = PORT_DA};
  ethtool_cmd_speed_set(&link, megabits);
  return write_guest(guest_command, link) ? 0 : -EFAULT;
}

// The NIC stamps every packet, always; Linux lets a driver do more than it was asked, and say so.
long configure_stamping(const Interface& interface, GuestPtr<void> guest_config) {
  if (interface.is_loopback()) return -EOPNOTSUPP;
  return write_guest(guest_config, hwtstamp_config{0, HWTSTAMP_TX_ON, HWTSTAMP_FILTER_ALL}) ? 0 : -EFAULT;
}

// Every other host is a neighbour whose address is known for good.
long describe_neighbour(GuestPtr<void> guest_request) {
  arpreq request;
  if (!read_guest(request, guest_request)) return -EFAULT;
  if (request.arp_pa.sa_family != AF_INET) return -EPFNOSUPPORT;
  request.arp_dev[sizeof request.arp_dev - 1] = 0;
  const uint32_t address = __builtin_bswap32(std::bit_cast<sockaddr_in>(request.arp_pa).sin_addr.s_addr);
  const Ip& ip = stack().ip();
  for (const Interface& interface : interfaces()) {
    if (interface.name != request.arp_dev) continue;
    if (interface.is_loopback() || ip.is_local(address) || ip.check_route(0, address) != 0) return -ENXIO;
    request.arp_ha = {ARPHRD_ETHER, {}};
    std::memcpy(request.arp_ha.sa_data, mac_of(address).data(), sizeof(MacAddress));
    request.arp_flags = ATF_COM | ATF_PERM;
    return write_guest(guest_request, request) ? 0 : -EFAULT;
  }
  return -ENODEV;
}

long refuse_ioctl(uint32_t what) {
  note_unsupported("interface ioctl", what);
  return -EOPNOTSUPP;
}

// Those that answer() knows. The argument of any other need not begin with an interface's name.
constexpr uint32_t kQuestions[] = {
    SIOCGIFNAME,    SIOCGIFINDEX,  SIOCGIFFLAGS,  SIOCGIFADDR,   SIOCGIFDSTADDR, SIOCGIFBRDADDR,
    SIOCGIFNETMASK, SIOCGIFHWADDR, SIOCGIFMTU,    SIOCGIFMETRIC, SIOCGIFTXQLEN,  SIOCGIFMAP,
    SIOCETHTOOL,    SIOCSHWTSTAMP, SIOCGHWTSTAMP, SIOCSIFFLAGS,  SIOCSIFMTU,     SIOCSIFHWADDR};

// A program may set what is set already, as DPDK does when it starts a port.
long answer(uint32_t what, const Interface& interface, ifreq& request) {
  switch (what) {
    case SIOCGIFNAME:
      set_name(request, interface);
      return 0;
    case SIOCGIFINDEX:
      request.ifr_ifindex = interface.index;
      return 0;
    case SIOCGIFFLAGS:
      request.ifr_flags = interface.flags;
      return 0;
    case SIOCGIFADDR:
    case SIOCGIFDSTADDR:
      request.ifr_addr = as_sockaddr(interface.address);
      return 0;
    case SIOCGIFBRDADDR:
      request.ifr_addr = as_sockaddr(interface.broadcast());
      return 0;
    case SIOCGIFNETMASK:
      request.ifr_addr = as_sockaddr(interface.mask());
      return 0;
    case SIOCGIFHWADDR:
      request.ifr_hwaddr = {interface.hardware_type, {}};
      std::memcpy(request.ifr_hwaddr.sa_data, interface.mac.data(), sizeof interface.mac);
      return 0;
    case SIOCGIFMTU:
      request.ifr_mtu = interface.mtu;
      return 0;
    case SIOCGIFMETRIC:
      request.ifr_metric = 0;
      return 0;
    case SIOCGIFTXQLEN:
      request.ifr_qlen = kNominalQueueLength;
      return 0;
    case SIOCGIFMAP:
      std::memset(&request.ifr_map, 0, sizeof request.ifr_map);
      return 0;
    case SIOCSIFFLAGS:  // a link delivers a host's own packets only, so it sees all that there is
      return static_cast<uint16_t>(request.ifr_flags ^ interface.flags) & ~IFF_PROMISC ? refuse_ioctl(what)
                                                                                       : 0;
    case SIOCSIFHWADDR:
      return std::memcmp(request.ifr_hwaddr.sa_data, &interface.mac, sizeof interface.mac) != 0
                 ? refuse_ioctl(what)
                 : 0;
    case SIOCSIFMTU:
      return static_cast<uint32_t>(request.ifr_mtu) != interface.mtu ? refuse_ioctl(what) : 0;
    case SIOCETHTOOL:
      return ask_ethtool(interface, GuestPtr(request.ifr_data));
    case SIOCSHWTSTAMP:
    case SIOCGHWTSTAMP:
      return configure_stamping(interface, GuestPtr(request.ifr_data));
    default:
      return -EOPNOTSUPP;
  }
}

}  // namespace

nic::PacketTotals Interface::received() const {
  return is_loopback() ? stack().looped_back()
                       : as_frames(stack().ip().nic().received(index - kEthernetIndex));
}

nic::PacketTotals Interface::sent() const {
  return is_loopback() ? stack().looped_back() : as_frames(stack().ip().nic().sent(index - kEthernetIndex));
}

Interface interface_at(int index) {
  constexpr uint32_t kUp = IFF_UP | IFF_RUNNING | kLowerUp;
  if (index == kLoopbackIndex)
    return {index, "lo", kUp | IFF_LOOPBACK, ARPHRD_LOOPBACK, {}, kLoopbackMtu, kLoopbackAddress, 8};
  const Ip& ip = stack().ip();
  const NicId nic = nic_of(ip.config().id, index - kEthernetIndex);
  return {index,
          kInterfaceNames[index_of(nic)],
          kUp | IFF_BROADCAST,
          ARPHRD_ETHER,
          mac_of(nic_address(nic)),
          ip.link_mtu(),
          nic_address(nic),
          subnet_of(nic).prefix_bits};
}

Interfaces interfaces() {
  Interfaces found;
  for (int index = kLoopbackIndex; stack().ip().has_interface(index); ++index)
    found.all[found.count++] = interface_at(index);
  return found;
}

long ModelStack::ioctl(uint32_t what, uintptr_t argument) {
  const GuestPtr<void> guest_argument(argument);
  if (what < SIOCGIFNAME || what > SIOCGHWTSTAMP) {
    if (_IOC_TYPE(what) != 'T') note_unsupported("ioctl", what);  // programs ask if it is a terminal
    return -ENOTTY;
  }
  if (what == SIOCGIFCONF) return list_addresses(guest_argument);
  if (what == SIOCGARP) return describe_neighbour(guest_argument);
  if (std::ranges::count(kQuestions, what) == 0) return refuse_ioctl(what);
  ifreq request;
  if (!read_guest(request, guest_argument)) return -EFAULT;
  request.ifr_name[IFNAMSIZ - 1] = 0;
  for (const Interface& interface : interfaces()) {
    if (what == SIOCGIFNAME ? interface.index != request.ifr_ifindex : interface.name != request.ifr_name)
      continue;
    if (const long error = answer(what, interface, request)) return error;
    return write_guest(guest_argument, request) ? 0 : -EFAULT;
  }
  return -ENODEV;
}

}  // namespace slowlight::runtime
