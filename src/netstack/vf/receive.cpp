// From the link to a receive ring.
#include "netstack/vf/card.hpp"

namespace slowlight::netstack::vf {
namespace {

constexpr uint32_t kFrameBytesMin = 60, kCrcBytes = 4;
constexpr uint32_t kPartBytesMax = 0x3fff;  // that a descriptor can state

}  // namespace

Verdict Card::receive(const Inbound& packet) {
  using Descriptor = ReceiveDescriptor;
  uint8_t* copy = begin_frame(frame_header(packet.ip(), false), packet.bytes);
  join(copy, packet.packet, packet.tail, packet.bytes);
  const PacketKind kind = kind_of(packet);
  uint64_t status = Descriptor::kChecked | uint64_t{kind.type} << Descriptor::kTypeShift;
  if (packet.ip().checksum == IpHeader::kDamaged) status |= Descriptor::kBadIpChecksum;
  if (has_wrong_checksum(copy, packet.bytes)) status |= Descriptor::kBadBodyChecksum;
  finish_checksums(copy, packet.bytes);
  if (!rss_.hashes(kind)) return deliver(0, status, 0);
  const uint32_t hash = rss_.hash_of(packet, kind);
  return deliver(rss_.queue_for(hash), status | Descriptor::kHashed, hash);
}

void Card::receive_arp(const ArpPacket& reply) {
  header_at<ArpPacket>(
      begin_frame({reply.target_mac, reply.sender_mac, EthernetHeader::kArp}, sizeof reply)) = reply;
  deliver(0, uint64_t{kArpType} << ReceiveDescriptor::kTypeShift, 0);
}

// Returns the place for its body. A short frame is padded, as on a cable.
uint8_t* Card::begin_frame(const EthernetHeader& header, uint32_t body_bytes) {
  incoming_.resize(std::max<size_t>(sizeof header + body_bytes, kFrameBytesMin));
  std::memset(incoming_.data(), 0, kFrameBytesMin);
  header_at<EthernetHeader>(incoming_.data()) = header;
  return incoming_.data() + sizeof header;
}

Verdict Card::deliver(uint32_t queue_number, uint64_t status, uint32_t hash) {
  using Descriptor = ReceiveDescriptor;
  if (queue_number >= kQueues || !receive_queues_[queue_number].ring.is_enabled)
    return DropReason::kPortClosed;
  auto& [ring, buffer_bytes, frame_bytes_max, vector, is_behind] = receive_queues_[queue_number];
  const uint32_t bytes = incoming_.size(), step = std::min(buffer_bytes, kPartBytesMax);
  if (bytes + kCrcBytes > frame_bytes_max) {
    bus_.refuse("DPDK's port: an arrival beyond the MTU that its program has set");
    return DropReason::kBadPacket;
  }
  ++counts_.received;
  const uint32_t tail = register_at(kReceiveTails + queue_number * sizeof(uint32_t));
  const uint32_t room = tail < ring.entries ? (tail + ring.entries - ring.head) % ring.entries : 0;
  if (room * step < bytes) {
    ++counts_.missed;
    is_behind = true;
    return DropReason::kSocketFull;
  }
  if (room > ring.entries / 2 && std::exchange(is_behind, false)) ip_.nic().note_caught_up();
  for (uint32_t done = 0; done < bytes; done += step, ring.head = ring.after(ring.head)) {
    const uint64_t place = ring.address + ring.head * sizeof(Descriptor), part = std::min(step, bytes - done);
    const uint64_t ending = done + part == bytes ? status | Descriptor::kLast : 0;
    const Descriptor filled{uint64_t{hash} << Descriptor::kHashShift,
                            Descriptor::kDone | ending | part << Descriptor::kBytesShift};
    uint64_t buffer = 0;
    if (!load_bytes(place, &buffer, sizeof buffer) || !store_bytes(buffer, incoming_.data() + done, part) ||
        !store_bytes(place, &filled, sizeof filled)) {
      ++counts_.missed;
      return DropReason::kSocketFull;
    }
  }
  counts_.received_bytes += bytes + kCrcBytes;
  if (vector != 0) raise(vector);
  return std::nullopt;
}

}  // namespace slowlight::netstack::vf
