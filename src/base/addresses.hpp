// The IP addresses of NICs, in host byte order. Usable without libc.
//
// The NICs of one index have a subnet of their own, in which host i has address i + 1. For first NICs that is
// the first of two which is large enough. So an address does not depend on the size of the run. The Internet
// routes none of the subnets.
#pragma once

#include <span>

#include "base/ids.hpp"

namespace slowlight {

struct Subnet {
  uint32_t address;
  uint8_t prefix_bits;

  constexpr uint32_t mask() const { return ~0U << (32 - prefix_bits); }
  constexpr uint32_t broadcast() const { return address | ~mask(); }
  constexpr bool contains(uint32_t ip) const { return (ip & mask()) == address; }
};

// 198.18.0.0/15 is reserved for benchmarks, and 240.0.0.0/9 is a part of what is reserved for the future.
// These are the first NICs', and those of the others follow the second: 240.8.0.0/13, 240.16.0.0/13...
inline constexpr Subnet kSubnets[] = {{0xc612'0000, 15}, {0xf000'0000, 13}};
inline constexpr uint32_t kFirstSubnetNics = ~kSubnets[0].mask() - 1;
inline constexpr uint32_t kSubnetAddresses = ~kSubnets[1].mask() + 1;
static_assert(kHostsMax < ~kSubnets[1].mask());

// Of the NICs, by index.
inline constexpr char kInterfaceNames[kHostNicsMax][6] = {"eth0",  "eth1",  "eth2",  "eth3", "eth4",  "eth5",
                                                          "eth6",  "eth7",  "eth8",  "eth9", "eth10", "eth11",
                                                          "eth12", "eth13", "eth14", "eth15"};

// Those that the first NICs of so many hosts use.
constexpr std::span<const Subnet> subnets_of_run(uint32_t hosts) {
  return {kSubnets, hosts <= kFirstSubnetNics ? 1U : 2U};
}

constexpr Subnet subnet_of(NicId nic) {
  if (nic.number < kFirstSubnetNics) return kSubnets[0];
  return {kSubnets[1].address + index_of(nic) * kSubnetAddresses, kSubnets[1].prefix_bits};
}
constexpr uint32_t nic_address(NicId nic) { return subnet_of(nic).address + host_of(nic) + 1; }

// kNicsMax, whose index no host has, if no run has this address.
constexpr NicId nic_of_address(uint32_t address) {
  if (const NicId nic{address - kSubnets[0].address - 1}; nic.number < kFirstSubnetNics) [[likely]] {
    return nic;
  }
  const uint32_t offset = address - kSubnets[1].address - 1;
  const NicId nic = nic_of(HostId{offset % kHostsMax}, offset / kSubnetAddresses % kHostNicsMax);
  return nic_address(nic) == address ? nic : NicId{kNicsMax};
}

}  // namespace slowlight
