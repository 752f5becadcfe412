#include "contract/headers.hpp"

#include "contract/ipv6.hpp"

namespace slowlight::contract {
namespace {

uint16_t fold(uint64_t sum) {
  while (sum >> 16) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

// Without what follows the packet in its frame.
uint32_t unpadded(const uint8_t* packet, uint32_t bytes) {
  const auto& ip = header_at<IpHeader>(packet);
  return ip.fits(bytes) ? uint32_t{ip.total_bytes} : bytes;
}

}  // namespace

// The sum is the same in either byte order, so most of it is taken in the machine's.
uint16_t internet_checksum(const uint8_t* bytes, uint32_t count, uint64_t sum) {
  // Additions wait for each other's carries, so each two lines have a sum of their own.
  uint64_t low = 0, high = 0;
  for (; count >= 128; count -= 128, bytes += 128) {
    uint64_t lines = 0;
    asm("add (%1), %0; .irp at, 1,2,3,4,5,6,7,8,9,10,11,12,13,14,15; adc 8 * \\at(%1), %0; .endr; adc $0, %0"
        : "+r"(lines)
        : "r"(bytes), "m"(*reinterpret_cast<const uint8_t(*)[128]>(bytes)));
    low += static_cast<uint32_t>(lines);
    high += lines >> 32;
  }
  for (uint64_t word = 0; count >= sizeof word; count -= sizeof word, bytes += sizeof word) {
    __builtin_memcpy(&word, bytes, sizeof word);
    low += static_cast<uint32_t>(word);
    high += word >> 32;
  }
  sum += __builtin_bswap16(fold(low + high));
  for (; count >= 2; count -= 2, bytes += 2) sum += header_at<Be16>(bytes);
  if (count == 1) sum += bytes[0] << 8;
  return ~fold(sum);
}

bool has_wrong_ip_checksum(const IpHeader& written, const uint8_t* packet) {
  if (written.is_ipv6() || written.checksum == 0) return false;
  const uint16_t of_options =
      ~internet_checksum(packet + sizeof written, written.header_bytes() - sizeof written);
  return internet_checksum(reinterpret_cast<const uint8_t*>(&written), sizeof written, of_options) != 0;
}

uint64_t pseudo_header_sum(const uint8_t* packet, uint32_t body_bytes) {
  const auto& header = header_at<LinkIpv6Header>(packet);
  const uint64_t sum = uint64_t{header.ip.protocol} + body_bytes;
  if (!header.ip.is_ipv6() || header.ip.header_bytes() < sizeof header)
    return sum + header.ip.source + header.ip.destination;
  const Ipv6Address ends[] = {header.source, ipv6_address_of(header.ip.destination)};
  return static_cast<uint16_t>(~internet_checksum(reinterpret_cast<const uint8_t*>(ends), sizeof ends, sum));
}

uint16_t body_checksum(const uint8_t* packet, uint32_t bytes) {
  const auto& ip = header_at<IpHeader>(packet);
  const uint32_t body_bytes = bytes - ip.header_bytes();
  return internet_checksum(packet + ip.header_bytes(), body_bytes,
                           ip.is_ipv6() ? pseudo_header_sum(packet, body_bytes) : 0);
}

bool has_wrong_checksum(const uint8_t* packet, uint32_t bytes) {
  bytes = unpadded(packet, bytes);
  if (!has_own_checksum(packet, bytes)) return false;
  const auto& ip = header_at<IpHeader>(packet);
  const uint8_t* body = packet + ip.header_bytes();
  uint32_t covered = bytes - ip.header_bytes();
  if (ip.protocol == kProtocolUdp && header_at<UdpHeader>(body).bytes < covered)
    covered = header_at<UdpHeader>(body).bytes;
  return internet_checksum(body, covered, pseudo_header_sum(packet, covered)) != 0;
}

void finish_transport_checksum(uint8_t* packet, uint32_t bytes) {
  bytes = unpadded(packet, bytes);
  if (!leaves_checksum(packet, bytes)) return;
  const auto& ip = header_at<IpHeader>(packet);
  const uint32_t body_bytes = bytes - ip.header_bytes();
  const uint16_t sum =
      internet_checksum(packet + ip.header_bytes(), body_bytes, pseudo_header_sum(packet, body_bytes));
  header_at<Be16>(packet + checksum_place(ip, bytes)) =
      sum == 0 && ip.protocol == kProtocolUdp ? 0xffff : sum;  // to UDP, zero means "none"
}

void finish_checksums(uint8_t* packet, uint32_t bytes) {
  finish_transport_checksum(packet, bytes);
  auto& ip = header_at<IpHeader>(packet);
  if (ip.is_ipv6()) return to_wire_form(packet, bytes);
  const bool is_damaged = ip.checksum == IpHeader::kDamaged;
  ip.checksum = 0;
  if (ip.header_bytes() <= bytes) ip.checksum = internet_checksum(packet, ip.header_bytes()) ^ is_damaged;
}

}  // namespace slowlight::contract
