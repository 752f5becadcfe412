// The IPv6 addresses of NICs, and the 32-bit aliases by which all code knows them. Usable without libc.
//
// NIC n of host i has 2001:2:0:n::(i + 1), in the prefix that is reserved for benchmarks. A run has so few
// addresses that each has an alias among IPv4's, in a block that no host has. So tables, routes and switches
// are written once for both families. See journal/ipv6.md.
#pragma once

#include <array>

#include "base/addresses.hpp"

namespace slowlight {

using Ipv6Address = std::array<uint8_t, 16>;

// They follow the further NICs' subnets, and are laid out alike.
inline constexpr Subnet kAliases{kSubnets[1].address + kHostNicsMax * kSubnetAddresses, 9};
static_assert(~kAliases.mask() + 1 == kHostNicsMax * kSubnetAddresses);

inline constexpr uint8_t kIpv6PrefixBits = 64;

// Aliases beyond those of any run's hosts. In each subnet, kFarHost stands for all from there on.
inline constexpr uint32_t kFarHost = kSubnetAddresses - 8;
inline constexpr uint32_t kLoopbackIpv6 = kAliases.address + kFarHost + 1;
inline constexpr uint32_t kMulticastIpv6 = kLoopbackIpv6 + 1;  // any such
inline constexpr uint32_t kForeignIpv6 = kLoopbackIpv6 + 2;    // any other
static_assert(kHostsMax < kFarHost);

constexpr bool is_ipv6(uint32_t ip) { return kAliases.contains(ip); }

// For an IPv4 address that a program names. One among the aliases becomes another that no host has.
constexpr uint32_t as_ipv4(uint32_t ip) { return is_ipv6(ip) ? kAliases.broadcast() + 1 : ip; }

constexpr uint32_t ipv6_subnet(uint32_t index) { return kAliases.address + index * kSubnetAddresses; }
constexpr uint32_t nic_ipv6_address(NicId nic) { return ipv6_subnet(index_of(nic)) + host_of(nic) + 1; }

// As nic_of_address, for both families.
constexpr NicId nic_at(uint32_t ip) {
  if (!is_ipv6(ip)) [[likely]]
    return nic_of_address(ip);
  const uint32_t offset = ip - kAliases.address, host = offset % kSubnetAddresses - 1;
  return host < kHostsMax ? nic_of(HostId{host}, offset / kSubnetAddresses) : NicId{kNicsMax};
}

// One of those that the alias stands for.
constexpr Ipv6Address ipv6_address_of(uint32_t alias) {
  if (alias == kLoopbackIpv6) return {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  if (alias == kMulticastIpv6) return {0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  if (alias == kForeignIpv6 || !is_ipv6(alias)) return {};
  const uint32_t offset = alias - kAliases.address, host = offset % kSubnetAddresses;
  Ipv6Address address{0x20, 0x01, 0, 2, 0, 0, 0, static_cast<uint8_t>(offset / kSubnetAddresses)};
  for (int i = 0; i < 3; ++i) address[15 - i] = host >> 8 * i;
  return address;
}

constexpr uint32_t alias_of(const Ipv6Address& address) {
  if (address[0] == 0xff) return kMulticastIpv6;
  if (address == ipv6_address_of(kLoopbackIpv6)) return kLoopbackIpv6;
  const uint32_t subnet = ipv6_subnet(address[7] % kHostNicsMax);
  const Ipv6Address prefix = ipv6_address_of(subnet);
  uint64_t host = 0;
  for (int i = 0; i < kIpv6PrefixBits / 8; ++i) {
    if (address[i] != prefix[i]) return kForeignIpv6;
    host = host << 8 | address[kIpv6PrefixBits / 8 + i];
  }
  return subnet + (host < kFarHost ? host : kFarHost);
}

}  // namespace slowlight
