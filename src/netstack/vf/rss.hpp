// Receive-side scaling: which queue a packet goes to. Programs compute the same hash to choose their ports.
#pragma once

#include <array>
#include <bit>
#include <span>

#include "netstack/endpoint.hpp"
#include "netstack/vf/layout.hpp"

namespace slowlight::netstack::vf {

using Key = std::array<uint8_t, kKeyBytes>;

// For each bit that is set in the words, the 32 bits of the key from that place on, all added without carry.
inline uint32_t toeplitz(const Key& key, std::span<const uint32_t> words) {
  uint32_t hash = 0;
  const uint8_t* place = key.data();
  for (uint32_t word : words) {
    const uint64_t window = uint64_t{header_at<Be32>(place)} << 32 | header_at<Be32>(place + sizeof word);
    for (; word != 0; word &= word - 1) hash ^= window >> (std::countr_zero(word) + 1);
    place += sizeof word;
  }
  return hash;
}

inline PacketKind kind_in_either_family(const Inbound& packet) {
  constexpr uint8_t kProtocolSctp = 132;
  if (packet.ip().is_fragment()) return kFragment;
  if (packet.body_bytes() < sizeof(Be32)) return kOtherIp;
  const uint8_t protocol = packet.ip().protocol;
  return protocol == kProtocolUdp           ? kUdp
         : protocol == kProtocolTcp         ? kTcp
         : protocol == kProtocolSctp        ? kSctp
         : protocol == icmp_of(packet.ip()) ? kIcmp
                                            : kOtherIp;
}

inline PacketKind kind_of(const Inbound& packet) {
  const PacketKind kind = kind_in_either_family(packet);
  return packet.ip().is_ipv6() ? over_ipv6(kind) : kind;
}

struct Rss {
  bool hashes(PacketKind kind) const { return (hashed_kinds >> kind.hash_bit & 1) != 0; }

  uint32_t hash_of(const Inbound& packet, PacketKind kind) const {
    const uint32_t ports = kind.hashes_ports ? uint32_t{header_at<Be32>(packet.body())} : 0;
    if (!packet.ip().is_ipv6())
      return toeplitz(key, std::array<uint32_t, 3>{packet.ip().source, packet.ip().destination, ports});
    const std::array ends{header_at<LinkIpv6Header>(packet.packet).source,
                          ipv6_address_of(packet.ip().destination)};
    std::array<uint32_t, sizeof ends / sizeof ports + 1> words;
    std::ranges::copy(std::bit_cast<std::array<Be32, sizeof ends / sizeof ports>>(ends), words.begin());
    words.back() = ports;
    return toeplitz(key, words);
  }

  uint32_t queue_for(uint32_t hash) const { return table[hash % kTableEntries]; }

  // All others go to the first queue. Older drivers leave these to the physical function, which hashes all.
  uint64_t hashed_kinds = kHashableKinds;
  Key key{};
  std::array<uint8_t, kTableEntries> table{};
};

}  // namespace slowlight::netstack::vf
