// From a transmit ring to the link. The methods that send return why they could not, or nothing.
#include "netstack/vf/card.hpp"

namespace slowlight::netstack::vf {
namespace {

// A queue is fetched this far ahead of the link, beyond what host.tx_delay holds. The rest waits in its ring,
// so a program sees the link's pace, and a pause frame, as a ring that stays full.
constexpr uint32_t kFetchedBytes = 16 << 10;

constexpr size_t kGatheredBytesMax = 256 << 10;  // of a frame that is to be segmented

using Descriptor = TransmitDescriptor;

}  // namespace

void Card::transmit(TransmitQueue& queue) {
  const uint32_t pipeline = ip_.nic().egress(index_).pipeline_bytes();
  while (queue.unsent_bytes < pipeline + kFetchedBytes) {
    Offloads offloads;
    if (!gather(queue, offloads)) return;
    const std::string_view lacking =
        offloads.lacking.empty() ? send_frame(queue, offloads) : offloads.lacking;
    if (lacking.empty()) continue;
    ++counts_.refused;
    bus_.refuse(lacking);
  }
  queue.room_below = pipeline + kFetchedBytes / 2;
}

// Copies the next frame to `outgoing_`, and gives its descriptors back. False if there is no whole one.
bool Card::gather(TransmitQueue& queue, Offloads& offloads) {
  Ring& ring = queue.ring;
  const uint32_t tail = register_at(kTransmitTails + (&queue - transmit_queues_) * sizeof(uint32_t));
  if (!ring.is_enabled || tail >= ring.entries) return false;
  size_t bytes = 0;
  for (uint32_t place = ring.head; place != tail; place = ring.after(place)) {
    const uint64_t address = ring.address + place * sizeof(Descriptor);
    Descriptor descriptor;
    if (!load_bytes(address, &descriptor, sizeof descriptor)) return false;
    if (descriptor.type() == Descriptor::kContext) {
      offloads.segments = descriptor.command() & Descriptor::kSegment;
      offloads.segment_bytes = descriptor.segment_bytes();
      if (descriptor.is_tunnelled()) offloads.lacking = "DPDK's port: offloads within a tunnel";
      if (descriptor.command() & Descriptor::kInsertOuterTag) offloads.lacking = "DPDK's port: VLAN tags";
    }
    if (descriptor.type() != Descriptor::kData) continue;
    if (bytes == 0) offloads.command = descriptor.command();
    if (bytes + descriptor.bytes() > kGatheredBytesMax) {
      offloads.lacking = "DPDK's port: a frame beyond 256 KiB";
    } else {
      if (outgoing_.size() < bytes + descriptor.bytes()) outgoing_.resize(bytes + descriptor.bytes());
      if (!load_bytes(descriptor.address, outgoing_.data() + bytes, descriptor.bytes()))
        offloads.lacking = "DPDK's port: memory that was not mapped for DMA";
      bytes += descriptor.bytes();
    }
    if (!(descriptor.command() & Descriptor::kLast)) continue;
    const uint64_t done = Descriptor::kDone;
    if (descriptor.command() & Descriptor::kReportDone)
      store_bytes(address + offsetof(Descriptor, word), &done, sizeof done);
    ring.head = ring.after(place);
    outgoing_.resize(bytes);
    return true;
  }
  return false;
}

// Switches go by the IP header, so the Ethernet addresses are not looked at.
std::string_view Card::send_frame(TransmitQueue& queue, const Offloads& offloads) {
  if (offloads.command & Descriptor::kInsertTag) return "DPDK's port: VLAN tags";
  if (outgoing_.size() < sizeof(EthernetHeader) + sizeof(IpHeader))
    return "DPDK's port: a frame with no packet in it";
  const uint16_t type = header_at<EthernetHeader>(outgoing_.data()).type;
  const std::span packet = std::span(outgoing_).subspan(sizeof(EthernetHeader));
  if (type == EthernetHeader::kIp || (type == EthernetHeader::kIpv6 && ip_.has_ipv6()))
    return send_ip(queue, packet, type == EthernetHeader::kIpv6, offloads);
  if (type != EthernetHeader::kArp || packet.size() < sizeof(ArpPacket))
    return type == EthernetHeader::kIpv6 ? "DPDK's port: an IPv6 frame, without host.ipv6"
                                         : "DPDK's port: a frame that is neither IPv4 nor ARP";
  ++counts_.sent;
  counts_.sent_bytes += outgoing_.size();
  if (const auto reply = answer_to(header_at<ArpPacket>(packet.data()), ip_)) receive_arp(*reply);
  return {};
}

std::string_view Card::send_ip(TransmitQueue& queue, std::span<uint8_t> packet, bool is_ipv6,
                               const Offloads& offloads) {
  if (OwnHeader header;
      is_ipv6 && header.read(true, packet) && header.fits(packet.size()) && header.is_solicitation()) {
    ++counts_.sent;
    counts_.sent_bytes += outgoing_.size();
    if (const auto reply = answer_to(header, header_at<Ipv6Address>(&packet[kIpv6HeadersBytesMax]), ip_))
      receive({reinterpret_cast<const uint8_t*>(&*reply), sizeof *reply, Inbound::Origin::kLink});
    return {};
  }
  if (is_ipv6 ? !to_link_form(packet.data(), packet.size()) : header_at<IpHeader>(packet.data()).is_ipv6())
    return "DPDK's port: a frame with no packet in it";
  return offloads.segments ? send_segments(queue, packet, offloads)
                           : send_packet(queue, packet, offloads.command);
}

// Each segment's headers are written just before its bytes, over some that have left.
std::string_view Card::send_segments(TransmitQueue& queue, std::span<uint8_t> packet,
                                     const Offloads& offloads) {
  constexpr std::string_view kNoTcp = "DPDK's port: segmentation of anything but TCP";
  const IpHeader first = header_at<IpHeader>(packet.data());
  if (first.protocol != kProtocolTcp || checksum_place(first, packet.size()) == 0) return kNoTcp;
  const TcpHeader whole = header_at<TcpHeader>(&packet[first.header_bytes()]);
  const uint32_t head_bytes = first.header_bytes() + whole.header_bytes(), step = offloads.segment_bytes;
  if (step == 0 || whole.header_bytes() < sizeof whole || head_bytes > packet.size()) return kNoTcp;
  uint8_t head[2 * 15 * 4];
  std::memcpy(head, packet.data(), head_bytes);
  const uint32_t body_bytes = packet.size() - head_bytes;
  for (uint32_t done = 0; done == 0 || done < body_bytes; done += step) {
    const std::span segment = packet.subspan(done, head_bytes + std::min(step, body_bytes - done));
    std::memcpy(segment.data(), head, head_bytes);
    auto& ip = header_at<IpHeader>(segment.data());
    ip.total_bytes = segment.size();
    ip.id = first.id + done / step;
    auto& tcp = header_at<TcpHeader>(&segment[first.header_bytes()]);
    tcp.sequence = whole.sequence + done;
    if (done != 0) tcp.flags &= ~TcpHeader::kCwr;
    if (done + step < body_bytes) tcp.flags &= ~(TcpHeader::kFin | TcpHeader::kPsh);
    const std::string_view lacking =
        send_packet(queue, segment, Descriptor::kIpChecksum | Descriptor::kTcpChecksum);
    if (!lacking.empty()) return lacking;
  }
  return {};
}

std::string_view Card::send_packet(TransmitQueue& queue, std::span<uint8_t> packet, uint32_t command) {
  auto& header = header_at<IpHeader>(packet.data());
  if (!header.fits(packet.size())) return "DPDK's port: a frame with no packet in it";
  const uint32_t bytes = header.carried_of(packet.size()),
                 destination = header.is_ipv6() ? uint32_t{header.destination} : as_ipv4(header.destination);
  if (bytes > ip_.link_mtu()) return "DPDK's port: a frame beyond the network's MTU";
  if (ip_.is_local(destination) ||
      ip_.check_route(ip_.source_for(destination, kEthernetIndex + index_), destination) != 0)
    return "DPDK's port: a frame for no other host's address";

  // To the form on the link: see IpHeader::checksum.
  const bool is_sound = header.is_ipv6() || (command & Descriptor::kIpChecksum) == Descriptor::kIpChecksum ||
                        internet_checksum(packet.data(), header.header_bytes()) == 0;
  header.checksum = IpHeader::kAsSent;
  if (const uint32_t asked = command & Descriptor::kAnyChecksum) {
    const uint32_t place = checksum_place(header, header.total_bytes);
    if (place == 0 ||
        asked != (header.protocol == kProtocolTcp ? Descriptor::kTcpChecksum : Descriptor::kUdpChecksum))
      return "DPDK's port: checksum offload for anything but whole TCP and UDP packets";
    header.checksum = header_at<Be16>(&packet[place]) = 0;
    if (!is_sound) finish_transport_checksum(packet.data(), bytes);
  }
  if (!is_sound) header.checksum = IpHeader::kDamaged;
  if (header.tos <= kEcnMask) header.tos |= priority_ << 5;

  const Draft draft = ip_.draft_copy(destination, packet.data(), bytes);
  ip_.note_datagram(draft);
  ip_.nic().egress(index_).send({&queue, draft.buffer, static_cast<uint16_t>(bytes), nic::kDriversPriority});
  ++counts_.sent;
  counts_.sent_bytes += sizeof(EthernetHeader) + packet.size();
  return {};
}

}  // namespace slowlight::netstack::vf
