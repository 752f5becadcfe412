// The files that describe a host's network: /proc/net, the settings in /proc/sys/net, and /sys/class/net.
#include "runtime/fs/builtin.hpp"
#include "runtime/socket/model/interface_table.hpp"
#include "runtime/socket/model/open_sockets.hpp"

namespace slowlight::runtime {
namespace {

using nic::PacketTotals;

// Linux prints an address as the words that lie in memory, and in capitals.
void print_hex(Printer& out, uint32_t value, int digits) {
  while (digits-- > 0) out << std::string_view(&"0123456789ABCDEF"[value >> 4 * digits & 15], 1);
}

void print_name(Printer& out, int domain, const OpenSocket::Name& name) {
  for (const uint32_t word : std::span(name.words, domain == AF_INET ? 1 : 4)) print_hex(out, word, 8);
  out << ":";
  print_hex(out, __builtin_bswap16(name.port), 4);
  out << " ";
}

template <int kDomain, int kProtocol>
void print_sockets(Printer& out) {
  out << "  sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode"
      << (kProtocol == IPPROTO_UDP ? " ref pointer drops\n" : "\n");
  Vector<OpenSocket> sockets(arena());
  find_open_sockets(kDomain, kProtocol, sockets);
  for (uint64_t row = 0; const OpenSocket& open : sockets) {
    out << "   " << row++ << ": ";
    print_name(out, kDomain, open.local);
    print_name(out, kDomain, open.peer);
    print_hex(out, open.state, 2);
    out << " ";
    print_hex(out, open.unacknowledged_bytes, 8);
    out << ":";
    print_hex(out, open.unread_bytes, 8);
    out << " 00:00000000 00000000     0        0 " << open.inode << " 1 0000000000000000";
    if (kProtocol == IPPROTO_UDP) out << " " << open.drops;
    out << "\n";
  }
}

void print_routes(Printer& out) {
  out << "Iface\tDestination\tGateway \tFlags\tRefCnt\tUse\tMetric\tMask\t\tMTU\tWindow\tIRTT\n";
  stack().ip().for_each_subnet([&](const Subnet& subnet) {
    out << kInterfaceNames[subnet_index(subnet.address)] << "\t";
    print_hex(out, __builtin_bswap32(subnet.address), 8);
    out << "\t00000000\t0001\t0\t0\t0\t";
    print_hex(out, __builtin_bswap32(subnet.mask()), 8);
    out << "\t0\t0\t0\n";
  });
}

void print_ipv6(Printer& out, uint32_t alias) {
  for (const uint8_t byte : ipv6_address_of(alias)) out << Printer::Hex{byte, 2};
}

void print_interface_name(Printer& out, const Interface& interface) {
  out.pad_to(out.size() + 8 - interface.name.size());
  out << interface.name << "\n";
}

// After the prefix's length come the scope and the flags.
void print_ipv6_addresses(Printer& out) {
  for (const Interface& interface : interfaces()) {
    print_ipv6(out, interface.ipv6_address());
    out << " " << Printer::Hex{static_cast<uint64_t>(interface.index), 2} << " "
        << Printer::Hex{interface.ipv6_prefix_bits(), 2} << (interface.is_loopback() ? " 10 80 " : " 00 82 ");
    print_interface_name(out, interface);
  }
}

void print_ipv6_routes(Printer& out) {
  constexpr std::string_view kNobody = "00000000000000000000000000000000";
  for (const Interface& interface : interfaces()) {
    if (interface.is_loopback()) continue;
    print_ipv6(out, ipv6_subnet(interface.index - kEthernetIndex));
    out << " 40 " << kNobody << " 00 " << kNobody << " 00000100 00000001 00000000 00000001 ";
    print_interface_name(out, interface);
  }
}

// An interface never drops or damages a packet.
void print_devices(Printer& out) {
  out << "Inter-|   Receive                                                |  Transmit\n"
         " face |bytes    packets errs drop fifo frame compressed multicast"
         "|bytes    packets errs drop fifo colls carrier compressed\n";
  for (const Interface& interface : interfaces()) {
    out.pad_to(out.size() + 6 - interface.name.size());
    out << interface.name << ":";
    for (const PacketTotals& way : {interface.received(), interface.sent()})
      out << " " << way.bytes << " " << way.packets << " 0 0 0 0 0 0";
    out << "\n";
  }
}

const NetSettings& settings() { return stack().ip().config().net; }

template <uint64_t kNumber>
void print_number(Printer& out) {
  out << kNumber << "\n";
}

void print_socket_buffer(Printer& out) { out << settings().socket_buffer_bytes << "\n"; }
void print_ecn(Printer& out) { out << (settings().tcp.ecn ? "1\n" : "2\n"); }  // 2: only if the peer asks

// The least, the first and the most.
void print_tcp_buffer(Printer& out) {
  out << kPageBytes << "\t" << settings().tcp.buffer_bytes << "\t" << settings().tcp.buffer_bytes << "\n";
}

void print_congestion_control(Printer& out) {
  out << kCongestionNames[static_cast<int>(settings().tcp.congestion)] << "\n";
}

void print_congestion_controls(Printer& out) {
  for (const auto& name : kCongestionNames)
    out << name << (&name + 1 != std::end(kCongestionNames) ? " " : "\n");
}

void print_port_range(Printer& out) {
  out << Bindings::kEphemeralFirst << "\t" << Bindings::kEphemeralFirst + Bindings::kEphemeralCount - 1
      << "\n";
}

void print_link_address(Printer& out, int index) {
  const MacAddress mac = interface_at(index).mac;
  for (const uint8_t& byte : mac) out << Printer::Hex{byte, 2} << (&byte != &mac.back() ? ":" : "\n");
}

template <auto kField>
void print_field(Printer& out, int index) {
  out << interface_at(index).*kField << "\n";
}

template <auto kWay, auto kUnit>
void print_count(Printer& out, int index) {
  out << (interface_at(index).*kWay)().*kUnit << "\n";
}

void print_state(Printer& out, int index) { out << (index == kLoopbackIndex ? "unknown\n" : "up\n"); }
void print_speed(Printer& out, int index) { out << interface_at(index).megabits_per_second() << "\n"; }

struct InterfaceFile {
  std::string_view name;
  void (*print)(Printer&, int);
};

constexpr InterfaceFile kInterfaceFiles[] = {
    {"/address", print_link_address},
    {"/ifindex", print_field<&Interface::index>},
    {"/mtu", print_field<&Interface::mtu>},
    {"/operstate", print_state},
    {"/speed", print_speed},
    {"/statistics/rx_bytes", print_count<&Interface::received, &PacketTotals::bytes>},
    {"/statistics/rx_packets", print_count<&Interface::received, &PacketTotals::packets>},
    {"/statistics/tx_bytes", print_count<&Interface::sent, &PacketTotals::bytes>},
    {"/statistics/tx_packets", print_count<&Interface::sent, &PacketTotals::packets>},
    {"/type", print_field<&Interface::hardware_type>},
};

constexpr Builtin kNetworkFiles[] = {
    printed_file("/proc/net/dev", print_devices),
    printed_file("/proc/net/route", print_routes),
    printed_file("/proc/net/tcp", print_sockets<AF_INET, IPPROTO_TCP>),
    printed_file("/proc/net/tcp6", print_sockets<AF_INET6, IPPROTO_TCP>),
    printed_file("/proc/net/udp", print_sockets<AF_INET, IPPROTO_UDP>),
    printed_file("/proc/net/udp6", print_sockets<AF_INET6, IPPROTO_UDP>),

    printed_file("/proc/sys/net/core/rmem_default", print_socket_buffer),
    printed_file("/proc/sys/net/core/rmem_max", print_number<kSocketBufferBytesMax>),
    printed_file("/proc/sys/net/core/somaxconn", print_number<kBacklogMax>),
    printed_file("/proc/sys/net/core/wmem_default", print_socket_buffer),
    printed_file("/proc/sys/net/core/wmem_max", print_number<kSocketBufferBytesMax>),
    printed_file("/proc/sys/net/ipv4/ip_default_ttl", print_number<kDefaultTtl>),
    printed_file("/proc/sys/net/ipv4/ip_local_port_range", print_port_range),
    fixed_file("/proc/sys/net/ipv4/tcp_adv_win_scale", "31\n"),  // all of a buffer is offered as the window
    printed_file("/proc/sys/net/ipv4/tcp_available_congestion_control", print_congestion_controls),
    printed_file("/proc/sys/net/ipv4/tcp_congestion_control", print_congestion_control),
    printed_file("/proc/sys/net/ipv4/tcp_ecn", print_ecn),
    printed_file("/proc/sys/net/ipv4/tcp_rmem", print_tcp_buffer),
    printed_file("/proc/sys/net/ipv4/tcp_wmem", print_tcp_buffer),
};

constexpr Builtin kIpv6Files[] = {
    printed_file("/proc/net/if_inet6", print_ipv6_addresses),
    printed_file("/proc/net/ipv6_route", print_ipv6_routes),
    fixed_file("/proc/sys/net/ipv6/auto_flowlabels", "1\n"),
    fixed_file("/proc/sys/net/ipv6/bindv6only", "0\n"),
    fixed_file("/proc/sys/net/ipv6/conf/all/disable_ipv6", "0\n"),
    fixed_file("/proc/sys/net/ipv6/conf/default/disable_ipv6", "0\n"),
    fixed_file("/proc/sys/net/ipv6/conf/lo/disable_ipv6", "0\n"),
};

// The files of a host with IPv6 and the most NICs. Those of any other are a stretch of them.
class FileTable {
 public:
  constexpr FileTable() {
    for (const Builtin& file : kIpv6Files) files_[count_++] = file;
    for (const Builtin& file : kNetworkFiles) files_[count_++] = file;
    add_interface(kLoopbackIndex, "lo");
    for (int index = kEthernetIndex; const char* name : kInterfaceNames) add_interface(index++, name);
  }

  std::span<const Builtin> of(const Ip& ip) const {
    return {files_ + (ip.has_ipv6() ? 0 : std::size(kIpv6Files)),
            files_ + count_ - (kHostNicsMax - ip.nics()) * kEach};
  }

 private:
  static constexpr size_t kEach = 1 + std::size(kInterfaceFiles), kOfInterfaces = (1 + kHostNicsMax) * kEach;

  constexpr void add_interface(int index, std::string_view name) {
    // UCX takes only a link for an interface.
    files_[count_++] =
        fixed_link(join({"/sys/class/net/", name}), join({"../../devices/virtual/net/", name}));
    for (const InterfaceFile& file : kInterfaceFiles) {
      if (index == kLoopbackIndex && file.name == "/speed") continue;
      files_[count_++] = {.path = join({"/sys/devices/virtual/net/", name, file.name}),
                          .print_numbered = file.print,
                          .number = index};
    }
  }

  constexpr std::string_view join(std::initializer_list<std::string_view> parts) {
    const size_t first = letter_count_;
    for (const std::string_view part : parts)
      for (const char letter : part) letters_[letter_count_++] = letter;
    return {letters_ + first, letter_count_ - first};
  }

  Builtin files_[std::size(kIpv6Files) + std::size(kNetworkFiles) + kOfInterfaces] = {};
  char letters_[48 * kOfInterfaces] = {};
  size_t count_ = 0, letter_count_ = 0;
};

constexpr FileTable kFileTable;

}  // namespace

std::span<const Builtin> ModelStack::files() const { return kFileTable.of(stack().ip()); }

}  // namespace slowlight::runtime
