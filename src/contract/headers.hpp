// IPv4, UDP, TCP and ICMP headers as they lie on the wire. Fields convert their byte order when they are
// read or written, and have no alignment, so a header can be laid over any bytes. For IPv6 see ipv6.hpp.
#pragma once

#include <cstddef>
#include <cstdint>

namespace slowlight::contract {

template <typename T>
class [[gnu::packed, gnu::may_alias]] BigEndian {
 public:
  BigEndian() = default;
  constexpr BigEndian(T value) : raw_(swap(value)) {}
  constexpr operator T() const { return swap(raw_); }

 private:
  static constexpr T swap(T value) {
    if constexpr (sizeof(T) == 2) return __builtin_bswap16(value);
    return __builtin_bswap32(value);
  }

  T raw_;
};
using Be16 = BigEndian<uint16_t>;
using Be32 = BigEndian<uint32_t>;

inline constexpr uint8_t kProtocolIcmp = 1;
inline constexpr uint8_t kProtocolTcp = 6;
inline constexpr uint8_t kProtocolUdp = 17;
inline constexpr uint8_t kProtocolIcmp6 = 58;

constexpr bool is_icmp(uint32_t protocol) { return protocol == kProtocolIcmp || protocol == kProtocolIcmp6; }

inline constexpr uint32_t kIpBytesMax = 65535;
inline constexpr uint8_t kDefaultTtl = 64;

// The low two bits of the TOS byte.
inline constexpr uint8_t kEcnMask = 3;
inline constexpr uint8_t kEcnCapable = 2;
inline constexpr uint8_t kEcnCongested = 3;

constexpr uint32_t tos_priority(uint8_t tos) { return tos >> 5; }

// Of a socket's new TOS. QUIC libraries switch the ECN bits on and off by writing the whole byte, and mean no
// priority by that.
constexpr bool names_priority(uint8_t tos, uint8_t before) {
  return tos > kEcnMask || (tos == 0 && (before & kEcnMask) == 0);
}

struct [[gnu::may_alias]] IpHeader {
  static constexpr uint8_t kPlain = 0x45;       // version 4, no options
  static constexpr uint8_t kVersionOfIpv6 = 5;  // in its form on a link
  static constexpr uint16_t kDontFragment = 0x4000;
  static constexpr uint16_t kMoreFragments = 0x2000;
  static constexpr uint16_t kOffsetMask = 0x1fff;  // in units of 8 bytes
  // Switches change the header, so on the link `checksum` is one of these, or zero. Zero leaves it to the
  // receiver to fill in a TCP or UDP checksum that is zero too.
  static constexpr uint16_t kNoUdpChecksum = 0xffff;  // the sender wants none
  static constexpr uint16_t kAsSent = 0xfffe;         // Linux has written all checksums, rightly or not
  static constexpr uint16_t kDamaged = 0xfffd;        // likewise, and this header's was wrong
  static constexpr uint16_t kOfRdmaNic = 0xfffc;      // it is for another such NIC, and has no UDP checksum

  uint8_t version_and_words;
  uint8_t tos;
  Be16 total_bytes;
  Be16 id;
  Be16 fragment;
  uint8_t ttl;
  uint8_t protocol;
  Be16 checksum;
  Be32 source;
  Be32 destination;

  uint32_t header_bytes() const { return (version_and_words & 15) * 4; }
  bool is_ipv6() const { return version_and_words >> 4 == kVersionOfIpv6; }
  bool fits(uint32_t bytes) const {  // of either family
    return version_and_words >> 5 == kPlain >> 5 && header_bytes() >= sizeof *this &&
           header_bytes() <= total_bytes && total_bytes <= bytes;
  }
  // What a link carries of a frame's body that fits: all, but for what only pads it to Ethernet's least.
  uint32_t carried_of(uint32_t bytes) const { return bytes <= 46 ? uint32_t{total_bytes} : bytes; }
  bool is_fragment() const { return fragment & (kMoreFragments | kOffsetMask); }
  uint32_t fragment_offset() const { return (fragment & kOffsetMask) * 8; }
};

inline uint8_t icmp_of(const IpHeader& ip) { return ip.is_ipv6() ? kProtocolIcmp6 : kProtocolIcmp; }

struct [[gnu::may_alias]] UdpHeader {
  Be16 source_port;
  Be16 destination_port;
  Be16 bytes;  // this header included
  Be16 checksum;
};

struct [[gnu::may_alias]] TcpHeader {
  enum Flag : uint8_t { kFin = 1, kSyn = 2, kRst = 4, kPsh = 8, kAck = 16, kEce = 64, kCwr = 128 };

  Be16 source_port;
  Be16 destination_port;
  Be32 sequence;
  Be32 acknowledged;
  uint8_t words;  // the header's length, in the high four bits
  uint8_t flags;
  Be16 window;
  Be16 checksum;
  Be16 urgent;

  uint32_t header_bytes() const { return (words >> 4) * 4; }
};

struct [[gnu::may_alias]] IcmpHeader {
  enum Type : uint8_t { kEchoReply = 0, kUnreachable = 3, kEcho = 8, kTimeExceeded = 11 };
  enum Code : uint8_t { kNoNetwork = 0, kNoHost = 1, kNoProtocol = 2, kNoPort = 3, kTooBig = 4 };
  enum Type6 : uint8_t {
    kUnreachable6 = 1,
    kTooBig6,
    kTimeExceeded6,
    kBadParameter6,
    kEcho6 = 128,
    kEchoReply6,
    kSolicitation6 = 135,
    kAdvertisement6
  };
  enum Code6 : uint8_t { kNoProtocol6 = 1, kNoPort6 = 4 };

  uint8_t type;
  uint8_t code;
  Be16 checksum;
  Be16 id;
  Be16 sequence;  // of an echo; the next hop's MTU in a kTooBig
};

static_assert(sizeof(IpHeader) == 20 && sizeof(UdpHeader) == 8 && sizeof(TcpHeader) == 20);

template <typename Header>
Header& header_at(uint8_t* bytes) {
  return *reinterpret_cast<Header*>(bytes);
}

template <typename Header>
const Header& header_at(const uint8_t* bytes) {
  return *reinterpret_cast<const Header*>(bytes);
}

// The Internet checksum of RFC 1071. It is zero over bytes that hold their own correct checksum.
uint16_t internet_checksum(const uint8_t* bytes, uint32_t count, uint64_t sum = 0);

// Of a header that a program has written for the link, and the packet that has its options. Zero is left to
// the NIC.
bool has_wrong_ip_checksum(const IpHeader& written, const uint8_t* packet);

// Where the checksum lies in a whole TCP segment or UDP datagram, from the IP header's start. Otherwise 0.
inline uint32_t checksum_place(const IpHeader& ip, uint32_t bytes) {
  const uint32_t body = ip.header_bytes();
  if (ip.is_fragment() || body < sizeof ip) return 0;
  if (ip.protocol == kProtocolUdp && bytes >= body + sizeof(UdpHeader))
    return body + offsetof(UdpHeader, checksum);
  if (ip.protocol == kProtocolTcp && bytes >= body + sizeof(TcpHeader))
    return body + offsetof(TcpHeader, checksum);
  return 0;
}

uint64_t pseudo_header_sum(const uint8_t* packet, uint32_t body_bytes);

// Of a packet in its form on the link, and by its headers alone: whether its TCP or UDP checksum...
// ...was left to the NIC. Such a packet is sound.
inline bool leaves_checksum(const uint8_t* packet, uint32_t bytes) {
  const auto& ip = header_at<IpHeader>(packet);
  const uint32_t place = checksum_place(ip, bytes);
  return place != 0 && header_at<Be16>(packet + place) == 0 && ip.checksum != IpHeader::kAsSent &&
         ip.checksum != IpHeader::kDamaged &&
         (ip.checksum != IpHeader::kNoUdpChecksum || ip.protocol != kProtocolUdp);
}

// ...was written by its sender, and so must be checked.
inline bool has_own_checksum(const uint8_t* packet, uint32_t bytes) {
  const auto& ip = header_at<IpHeader>(packet);
  const uint32_t place = checksum_place(ip, bytes);
  return place != 0 && (header_at<Be16>(packet + place) != 0 ||
                        (ip.checksum == IpHeader::kAsSent && (ip.protocol == kProtocolTcp || ip.is_ipv6())));
}

// Over all that follows a whole packet's IP header, as ICMP takes it: under IPv6 with the pseudo header.
uint16_t body_checksum(const uint8_t* packet, uint32_t bytes);

bool has_wrong_checksum(const uint8_t* packet, uint32_t bytes);

// Fills in the TCP or UDP checksum, if it was left to the NIC.
void finish_transport_checksum(uint8_t* packet, uint32_t bytes);

// That and the IP header, which turns a packet's form on the link into the one that a real link carries.
void finish_checksums(uint8_t* packet, uint32_t bytes);

}  // namespace slowlight::contract
