#include "contract/ipv6.hpp"

#include <algorithm>

namespace slowlight::contract {
namespace {

constexpr uint8_t first_byte(uint32_t header_bytes) {
  return IpHeader::kVersionOfIpv6 << 4 | header_bytes / 4;
}

}  // namespace

[[gnu::noinline]] void extend_to_ipv6(uint8_t* packet, uint32_t flow_label) {
  auto& header = header_at<LinkIpv6Header>(packet);
  header.ip.version_and_words = first_byte(sizeof header);
  header.flow_label = flow_label & kFlowLabelMask;
  header.source = ipv6_address_of(header.ip.source);
}

void add_fragment_header(uint8_t* packet, uint32_t id) {
  auto& ip = header_at<IpHeader>(packet);
  ip.version_and_words = first_byte(kIpv6HeadersBytesMax);
  const uint16_t offset_and_more = ip.fragment_offset() | ((ip.fragment & IpHeader::kMoreFragments) != 0);
  header_at<FragmentHeader>(packet + sizeof(Ipv6Header)) = {ip.protocol, 0, offset_and_more, id};
}

bool to_link_form(uint8_t* packet, uint32_t bytes) {
  if (bytes < sizeof(Ipv6Header) || packet[0] >> 4 != Ipv6Header::kVersion) return false;
  const Ipv6Header wire = header_at<Ipv6Header>(packet);
  if (wire.payload_bytes > kIpBytesMax - sizeof wire) return false;
  IpHeader ip{.version_and_words = first_byte(sizeof wire),
              .tos = static_cast<uint8_t>(wire.version_class_and_label >> 20),
              .total_bytes = static_cast<uint16_t>(sizeof wire + wire.payload_bytes),
              .ttl = wire.hop_limit,
              .protocol = wire.next_header,
              .source = alias_of(wire.source),
              .destination = alias_of(wire.destination)};
  if (wire.next_header == FragmentHeader::kProtocol) {
    if (bytes < kIpv6HeadersBytesMax) return false;
    const auto& fragment = header_at<FragmentHeader>(packet + sizeof wire);
    ip.version_and_words = first_byte(kIpv6HeadersBytesMax);
    ip.id = static_cast<uint16_t>(fragment.id);
    ip.fragment =
        fragment.offset_and_more / 8 | (fragment.offset_and_more & 1 ? IpHeader::kMoreFragments : 0);
    ip.protocol = fragment.next_header;
  }
  header_at<LinkIpv6Header>(packet) = {ip, wire.version_class_and_label & kFlowLabelMask, wire.source};
  return true;
}

void to_wire_form(uint8_t* packet, uint32_t bytes) {
  if (bytes < sizeof(Ipv6Header) || !header_at<IpHeader>(packet).is_ipv6()) return;
  const auto [ip, flow_label, source] = LinkIpv6Header(header_at<LinkIpv6Header>(packet));
  header_at<Ipv6Header>(packet) = {
      Ipv6Header::kVersion << 28 | ip.tos << 20 | (flow_label & kFlowLabelMask),
      static_cast<uint16_t>(ip.total_bytes - sizeof(Ipv6Header)),
      ip.header_bytes() > sizeof(Ipv6Header) ? FragmentHeader::kProtocol : ip.protocol,
      ip.ttl,
      source,
      ipv6_address_of(ip.destination)};
}

bool OwnHeader::adopt(bool is_ipv6, size_t packet_bytes) {
  is_ipv6_ = is_ipv6;
  count_ = bytes_wanted(is_ipv6, packet_bytes);
  return is_ipv6 ? to_link_form(bytes_, count_) : count_ == sizeof(IpHeader);
}

bool OwnHeader::read(bool is_ipv6, std::span<const uint8_t> packet) {
  std::copy_n(packet.data(), bytes_wanted(is_ipv6, packet.size()), bytes_);
  return adopt(is_ipv6, packet.size());
}

bool OwnHeader::is_solicitation() const {
  return is_ipv6_ && ip().protocol == kProtocolIcmp6 && ip().header_bytes() == sizeof(Ipv6Header) &&
         count_ == sizeof bytes_ && ip().total_bytes >= sizeof bytes_ + sizeof(Ipv6Address) &&
         bytes_[sizeof(Ipv6Header)] == IcmpHeader::kSolicitation6;
}

uint32_t OwnHeader::write_to(uint8_t* packet) const {
  const uint32_t bytes = std::min<uint32_t>(count_, ip().total_bytes);
  std::copy_n(bytes_, bytes, packet);
  return bytes;
}

}  // namespace slowlight::contract
