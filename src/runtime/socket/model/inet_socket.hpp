// What IP sockets of every protocol share: address formats and the common options.
//
// Without host.ipv6, hosts are like a Linux machine with IPv6 turned off on its interfaces. An AF_INET6
// socket can still bind to "::" and speak IPv4 through mapped addresses, which is how most servers listen.
#pragma once

#include "runtime/socket/model/model_stack.hpp"

namespace slowlight::runtime {

// For so many packets, with the bytes of a message from one place up to another.
inline void charge_packets(uint32_t count, size_t from, size_t to) {
  if (stack().costs_time()) [[unlikely]]
    spend_on_packets(count, from, to);
}

// The result of an ioctl that stores an int.
inline long answer_ioctl(uintptr_t argument, int value) {
  return write_guest(GuestPtr<void>(argument), value) ? 0 : -EFAULT;
}

// One switch for all levels.
constexpr int option_key(int level, int name) {
  return level < 0 || level > 0x7fff || name >> 16 ? -1 : level << 16 | name;
}

// Options and control messages of IPv6's level that libc does not name: IPV6_FLOWINFO, IPV6_FLOWLABEL_MGR,
// IPV6_FLOWINFO_SEND and IPV6_AUTOFLOWLABEL.
inline constexpr int kIpv6FlowInfo = 11, kIpv6LabelLease = 32, kIpv6SendsFlowInfo = 33, kIpv6DrawsLabel = 70;

class InetSocket : public Socket {
 public:
  long set_option(int level, int name, OptionValue value) override;
  long get_option(int level, int name, OptionReply& reply) override;

 protected:
  // Options that are only on or off. Those at the end concern things that never happen here, such as
  // multicast or urgent data arriving, so they have their full effect in doing nothing.
  enum Switch : uint32_t {
    kReceiveTos = 1 << 0,
    kReceiveTtl = 1 << 1,
    kPacketInfo = 1 << 2,
    kPacketInfo6 = 1 << 3,
    kOriginalDestination = 1 << 4,
    kTimestamp = 1 << 5,
    kTimestampNs = 1 << 6,
    kTimestamping = 1 << 7,
    kDropCount = 1 << 8,
    kReceiveOptions = 1 << 9,
    kReturnOptions = 1 << 10,
    kReceiveClass6 = 1 << 11,
    kReceiveHops6 = 1 << 12,
    kReceiveFlowInfo = 1 << 13,
    kOriginalDestination6 = 1 << 14,
    kControlMessages = (1 << 15) - 1,  // all of the above
    kReceiveErrors = 1 << 15,
    kReceiveErrors6 = 1 << 16,
    kKeepAlive = 1 << 17,
    kNoPortOnBind = 1 << 18,
    kBroadcast = 1 << 19,
    kNoChecksum = 1 << 20,
    kDontFragment6 = 1 << 21,
    kSendsFlowInfo = 1 << 22,
    kUrgentInline = 1 << 23,
    kMulticastLoop = 1 << 24,
    kMulticastAll = 1 << 25,
    kMulticastLoop6 = 1 << 26,
    kMulticastAll6 = 1 << 27,
    kDontRoute = 1 << 28,  // every host is on the link
    kPassCredentials = 1 << 29,
    kOnlyWithIpv6 =
        kReceiveFlowInfo | kOriginalDestination6 | kSendsFlowInfo | kMulticastLoop6 | kMulticastAll6,
  };

  using Socket::Socket;

  virtual Binding& binding() = 0;
  virtual SocketSettings& settings() = 0;
  virtual void options_changed() {}

  // Each returns 0 or an error.
  long parse_local(const SocketAddress& given, Address& address);
  long parse_remote(const SocketAddress& given, Address& address) {
    if (given.bytes < sizeof(sockaddr_in) || given.family() != AF_INET || domain != AF_INET) [[unlikely]]
      return parse_unusual(given, address);
    address = from_ipv4(given);
    return 0;
  }

  long finish_bind(long error, Address local);  // gives `error`

  // The flow label that goes with a peer's address, or 0.
  uint32_t label_in(const SocketAddress& given) const;

  void format(Address address, SocketAddress& out) const {
    if (domain == AF_INET6) [[unlikely]]
      return format_ipv6(address, out);
    out.set(to_ipv4(address));
  }

  static Address from_ipv4(const SocketAddress& given) {
    const auto ipv4 = given.as<sockaddr_in>();
    return {as_ipv4(__builtin_bswap32(ipv4.sin_addr.s_addr)), __builtin_bswap16(ipv4.sin_port)};
  }
  static sockaddr_in to_ipv4(Address address) {
    return {AF_INET, __builtin_bswap16(address.port), {__builtin_bswap32(address.ip)}, {}};
  }
  // An IPv4 address is a mapped one, and zero is "::".
  static in6_addr to_ipv6(uint32_t ip);
  static uint32_t from_ipv6(const in6_addr& address);
  static void format_ipv6(Address address, SocketAddress& out);

  // At the IP level Linux takes a single byte, or none for zero, and gives one where an int would not fit.
  static bool read_number(int level, OptionValue value, int& number);
  static long put_number(int level, int number, OptionReply& reply);

  // For a constructor: the socket sends at its program's `priority` until it sets one.
  void take_program_priority();

  // A TOS with no more than ECN bits names no priority.
  uint8_t with_priority(uint8_t tos) const { return tos <= kEcnMask ? tos | program_tos_ : tos; }

  // For a socket that `listener` has accepted.
  void inherit_options(const InetSocket& listener);

  // A member rather than a base: the thunk of a second base would not be linked with the hot code.
  struct Relay final : Observer {
    explicit Relay(File& file) : file(file) {}
    [[gnu::hot]] void on_events(uint32_t events) override { file.notify(events); }
    void foresee(Forecast& forecast) const override {
      forecast.add(this, 128);
      forecast.add(&file);
      forecast.add(file.waiters.first(), 128);
    }
    File& file;
  } relay_{*this};

  uint32_t switches_ = kMulticastLoop | kMulticastAll | kMulticastLoop6 | kMulticastAll6;
  uint8_t discovery_ = IP_PMTUDISC_WANT;  // IP_MTU_DISCOVER
  uint8_t discovery6_ = IP_PMTUDISC_WANT;
  uint8_t multicast_hops_ = 1;
  uint8_t program_tos_ = 0;  // 0 once the socket has set a priority
  uint8_t device_ = 0;       // SO_BINDTODEVICE's index
  int low_water_ = 1;        // SO_RCVLOWAT, which only TCP acts on
  ::linger linger_{};

 private:
  uint32_t switch_for(int level, int name) const;
  long bind_to_device(std::string_view name);
  long set_number(int level, int name, int number);
  uint8_t chosen_tos(uint8_t tos, uint8_t before);

  // In inet6_socket.cpp.
  long parse_local_ipv6(const SocketAddress& given, Address& address);
  long parse_unusual(const SocketAddress& given, Address& address);
  long set_ipv6_option(int name, OptionValue value);
  std::optional<int> get_ipv6_number(int name);
};

}  // namespace slowlight::runtime
