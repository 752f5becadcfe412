// The host's interfaces, as netlink and the ioctls describe them.
#pragma once

#include <array>
#include <string_view>

#include "runtime/socket/model/model_stack.hpp"

namespace slowlight::runtime {

struct Interface {
  // As Linux counts them: a NIC's bytes include the Ethernet header.
  nic::PacketTotals received() const;
  nic::PacketTotals sent() const;

  uint64_t megabits_per_second() const {
    return stack().ip().config().link_rates[index - kEthernetIndex].bits_per_second / 1'000'000;
  }

  bool is_loopback() const { return index == kLoopbackIndex; }
  uint32_t ipv6_address() const {
    return is_loopback() ? kLoopbackIpv6 : stack().ip().ipv6_address(index - kEthernetIndex);
  }
  uint8_t ipv6_prefix_bits() const { return is_loopback() ? 128 : kIpv6PrefixBits; }
  uint32_t mask() const { return ~0U << (32 - prefix_bits); }
  uint32_t broadcast() const { return is_loopback() ? 0 : address | ~mask(); }

  int index;
  std::string_view name;  // followed by a NUL
  uint32_t flags;         // IFF_*
  uint16_t hardware_type;
  MacAddress mac;
  uint32_t mtu;
  uint32_t address;
  uint8_t prefix_bits;
};

// What Linux calls an interface's queue length, in packets. The NIC's real limit is host.nic_queue.
inline constexpr int kNominalQueueLength = 1000;

// `index` is one that the host has.
Interface interface_at(int index);

struct Interfaces {
  const Interface* begin() const { return all.data(); }
  const Interface* end() const { return all.data() + count; }

  std::array<Interface, 1 + kHostNicsMax> all;
  uint32_t count = 0;
};
Interfaces interfaces();

}  // namespace slowlight::runtime
