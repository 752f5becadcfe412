// A packet socket's receive ring (TPACKET_V2), without which libpcap does not work. It lies in the host's
// block, so frames can be added while its reader sleeps or another process runs.
#pragma once

#include <linux/if_packet.h>

#include <optional>
#include <span>

#include "runtime/fd/file.hpp"

namespace slowlight::runtime {

// The frames of a ring of either direction.
class RingMemory {
 public:
  // As PACKET_RX_RING or PACKET_TX_RING. Returns 0 or an error.
  long make(const tpacket_req& shape, uint32_t reserved_bytes);
  bool exists() const { return static_cast<bool>(memory_); }
  long backing(uint64_t offset, Backing& backing) const;
  uint64_t bytes() const { return uint64_t{shape_.tp_block_size} * shape_.tp_block_nr; }

 protected:
  tpacket2_hdr& frame(uint32_t index) const;
  uint32_t frames() const { return shape_.tp_frame_nr; }
  uint32_t frame_bytes() const { return shape_.tp_frame_size; }

 private:
  FileRef memory_;
  tpacket_req shape_{};
};

class PacketRing : public RingMemory {
 public:
  bool has_room(uint32_t after = 0) const {
    return after < frames() && frame((next_ + after) % frames()).tp_status == TP_STATUS_KERNEL;
  }
  bool is_half_empty() const { return has_room(frames() / 2); }
  // Returns the frame's room for the packet, which the caller fills; nothing if the reader still has that
  // frame.
  std::optional<std::span<uint8_t>> add(VirtualTime time, const sockaddr_ll& sender,
                                        std::span<const uint8_t> link_header, size_t packet_bytes);
  // Whether the latest frame is still the reader's.
  bool has_unread() const;

  uint32_t reserved_bytes = 0;  // before each packet: PACKET_RESERVE

 private:
  uint32_t next_ = 0;
};

}  // namespace slowlight::runtime
