#include "fabric/wire_form.hpp"

#include <algorithm>
#include <cstring>

#include "contract/ipv6.hpp"
#include "fabric/draws.hpp"

namespace slowlight {
namespace {

// Null unless the packet is a UDP datagram or its first fragment.
const contract::UdpHeader* leading_udp_header(ByteView packet) {
  const auto& ip = *reinterpret_cast<const contract::IpHeader*>(packet.data());
  const size_t offset = ip.header_bytes();
  if (ip.protocol != contract::kProtocolUdp || ip.fragment_offset() != 0 || offset < sizeof ip)
    return nullptr;
  if (offset + sizeof(contract::UdpHeader) > packet.size()) return nullptr;
  return reinterpret_cast<const contract::UdpHeader*>(packet.data() + offset);
}

}  // namespace

const contract::UdpHeader* udp_header(ByteView packet) {
  return reinterpret_cast<const contract::IpHeader*>(packet.data())->is_fragment()
             ? nullptr
             : leading_udp_header(packet);
}

void swap_ends(char* head) {
  auto& ip = *reinterpret_cast<contract::IpHeader*>(head);
  auto& udp = *reinterpret_cast<contract::UdpHeader*>(&head[ip.header_bytes()]);
  std::swap(ip.source, ip.destination);
  std::swap(udp.source_port, udp.destination_port);
  if (ip.is_ipv6() && ip.header_bytes() >= sizeof(contract::LinkIpv6Header))
    reinterpret_cast<contract::LinkIpv6Header*>(head)->source = ipv6_address_of(ip.source);
}

ByteView telemetry_block(ByteView packet) {
  const contract::UdpHeader* udp = leading_udp_header(packet);
  if (udp == nullptr) return {};
  const ByteView payload = packet.substr(reinterpret_cast<const char*>(udp + 1) - packet.data());
  if (payload.size() < sizeof(TelemetryHeader)) return {};
  const auto& header = *reinterpret_cast<const TelemetryHeader*>(payload.data());
  if (header.magic != TelemetryHeader::kMagic || header.count >= header.capacity) return {};
  return payload.substr(0, sizeof header + header.capacity * sizeof(TelemetryHop));
}

void add_telemetry(ExtensionSlot& extension, uint32_t packet_bytes, LinkId port, TelemetryHop hop) {
  const size_t end = std::min<size_t>(packet_bytes, extension.head().size());
  if (extension.telemetry() == 0 || extension.telemetry() + sizeof(TelemetryHeader) > end) return;
  auto& header = *reinterpret_cast<TelemetryHeader*>(extension.data() + extension.telemetry());
  const size_t offset = extension.telemetry() + sizeof header + header.count * sizeof hop;
  if (header.count >= header.capacity || offset + sizeof hop > end) return;
  auto& udp = *(reinterpret_cast<contract::UdpHeader*>(&header) - 1);
  const auto sum_with = [&](uint16_t rest) {
    return contract::internet_checksum(reinterpret_cast<const uint8_t*>(&header),
                                       offset + sizeof hop - extension.telemetry(), rest);
  };
  const uint16_t rest = udp.checksum != 0 ? sum_with(udp.checksum) : 0;  // the sum of all that stays
  std::memcpy(extension.data() + offset, &hop, sizeof hop);
  ++header.count;
  header.path = draws::path_through(header.path, port);
  if (udp.checksum == 0) return;
  const uint16_t sum = sum_with(rest);
  udp.checksum = sum != 0 ? sum : 0xffff;
}

void append_wire_form(Bytes& out, Network& network, const Packet& packet, ByteView original,
                      size_t bytes_max) {
  const size_t start = out.size();
  out.append(original.substr(0, std::min<size_t>(packet.bytes, bytes_max)));
  const size_t bytes = out.size() - start;
  if (packet.has(Packet::kExtended)) network.extensions.of(packet).head().copy(&out[start], bytes);
  if (bytes < sizeof(contract::IpHeader)) return;

  auto& ip = *reinterpret_cast<contract::IpHeader*>(&out[start]);
  ip.tos = packet.tos;
  ip.ttl = packet.ttl;
  if (packet.has(Packet::kTrimmed)) ip.total_bytes = packet.bytes;
  if (packet.has(Packet::kTrimmed) && ip.header_bytes() + sizeof(contract::UdpHeader) <= bytes) {
    auto& udp = *reinterpret_cast<contract::UdpHeader*>(&out[start + ip.header_bytes()]);
    udp.bytes = packet.bytes - ip.header_bytes();
    udp.checksum = 0;
    if (ip.is_ipv6()) ip.checksum = 0;  // there it must be filled in
  }
}

void capture(Network& network, Workspace& workspace, const Packet& packet, ByteView original,
             CaptureRecord record) {
  const MeasureSettings& settings = network.experiment.measure;
  if (!settings.covers(record.time)) return;
  record.bytes = packet.bytes;
  record.captured = std::min<size_t>({packet.bytes, settings.snap_bytes, original.size()});
  add_measurement(workspace.records, record);
  append_wire_form(workspace.records.measurements[CaptureRecord::kKind], network, packet, original,
                   record.captured);
}

}  // namespace slowlight
