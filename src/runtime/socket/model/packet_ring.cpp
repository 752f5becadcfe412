#include "runtime/socket/model/packet_ring.hpp"

#include <algorithm>

#include "runtime/kernel.hpp"
#include "runtime/memory/real_memory.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint64_t kRingBytesMax = 1 << 30;
// Where a frame's IP packet starts: after the two headers, and room for the link's.
constexpr uint32_t kPacketOffset = TPACKET_ALIGN(TPACKET2_HDRLEN + 16);

}  // namespace

long RingMemory::make(const tpacket_req& shape, uint32_t reserved_bytes) {
  if (exists()) return -EBUSY;
  if (shape.tp_block_nr == 0) return shape.tp_frame_nr == 0 ? 0 : -EINVAL;
  const bool fits = shape.tp_frame_size >= uint64_t{kPacketOffset} + reserved_bytes &&
                    shape.tp_frame_size <= shape.tp_block_size;
  if (!fits || shape.tp_block_size % kPageBytes != 0 || shape.tp_frame_size % TPACKET_ALIGNMENT != 0 ||
      uint64_t{shape.tp_block_size} / shape.tp_frame_size * shape.tp_block_nr != shape.tp_frame_nr)
    return -EINVAL;
  const uint64_t bytes = uint64_t{shape.tp_block_size} * shape.tp_block_nr;
  if (bytes > kRingBytesMax) return -ENOMEM;
  memory_ = make_shared_memory(bytes);
  shape_ = shape;
  return 0;
}

long RingMemory::backing(uint64_t offset, Backing& backing) const {
  return exists() ? memory_->backing(offset, true, backing) : -EINVAL;
}

tpacket2_hdr& RingMemory::frame(uint32_t index) const {
  const uint32_t per_block = shape_.tp_block_size / shape_.tp_frame_size;
  Backing block;
  backing(uint64_t{index / per_block} * shape_.tp_block_size, block);
  return *reinterpret_cast<tpacket2_hdr*>(block.memory + size_t{index % per_block} * shape_.tp_frame_size);
}

std::optional<std::span<uint8_t>> PacketRing::add(VirtualTime time, const sockaddr_ll& sender,
                                                  std::span<const uint8_t> link_header, size_t packet_bytes) {
  if (!has_room()) return std::nullopt;
  tpacket2_hdr& header = frame(next_);
  next_ = (next_ + 1) % frames();
  const uint32_t offset = kPacketOffset + reserved_bytes;
  const size_t kept = std::min<size_t>(packet_bytes, frame_bytes() - offset);
  const timespec shown = realtime_at(time);
  header = {.tp_status = TP_STATUS_USER | TP_STATUS_TS_SOFTWARE,
            .tp_len = static_cast<uint32_t>(link_header.size() + packet_bytes),
            .tp_snaplen = static_cast<uint32_t>(link_header.size() + kept),
            .tp_mac = static_cast<uint16_t>(offset - link_header.size()),
            .tp_net = static_cast<uint16_t>(offset),
            .tp_sec = static_cast<uint32_t>(shown.tv_sec),
            .tp_nsec = static_cast<uint32_t>(shown.tv_nsec)};
  auto* start = reinterpret_cast<uint8_t*>(&header);
  __builtin_memcpy(start + TPACKET_ALIGN(sizeof header), &sender, sizeof sender);
  __builtin_memcpy(start + header.tp_mac, link_header.data(), link_header.size());
  return std::span(start + offset, kept);
}

bool PacketRing::has_unread() const {
  return frame((next_ + frames() - 1) % frames()).tp_status != TP_STATUS_KERNEL;
}

}  // namespace slowlight::runtime
