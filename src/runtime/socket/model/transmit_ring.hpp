// A packet socket's transmit ring (TPACKET_V2), which works as a card's does. A send call is the doorbell: it
// *hands over* the frames that the program has filled, and those then leave as the NIC has room, with no
// further call. Linux would leave them for the next call, though DPDK has counted them as sent.
#pragma once

#include "netstack/datagram_endpoint.hpp"
#include "runtime/socket/model/packet_ring.hpp"

namespace slowlight::runtime {

// A frame of the transmit ring, checked.
struct RingFrame {
  uint32_t bytes() const { return header.ip().carried_of(packet.size()); }

  std::span<const uint8_t> packet;
  bool is_arp;
  contract::OwnHeader header;
  netstack::Dispatch dispatch;
};

class TransmitRing : public RingMemory {
 public:
  // The next frame to hand over. Bytes are empty if their stated length does not fit the frame.
  bool has_filled() const { return handed_ < frames() && after(handed_).tp_status == TP_STATUS_SEND_REQUEST; }
  std::span<const uint8_t> filled() const { return bytes_of(after(handed_)); }
  void hand_over() { after(handed_++).tp_status = TP_STATUS_SENDING; }
  void reject() { after(handed_).tp_status = TP_STATUS_WRONG_FORMAT; }

  // The next frame to leave. The program can still write to it.
  bool has_handed() const { return handed_ != 0; }
  std::span<const uint8_t> handed() const { return bytes_of(after(0)); }
  void give_back() {
    after(0).tp_status = TP_STATUS_AVAILABLE;
    oldest_ = (oldest_ + 1) % frames();
    --handed_;
  }

  // Whether the next frame to fill is one that has yet to leave.
  bool is_full() const {
    for (uint32_t count = handed_; count < frames(); ++count) {
      if (after(count).tp_status != TP_STATUS_SEND_REQUEST) return false;
    }
    return has_handed();
  }

 private:
  tpacket2_hdr& after(uint32_t count) const { return frame((oldest_ + count) % frames()); }

  std::span<const uint8_t> bytes_of(const tpacket2_hdr& header) const {
    constexpr uint32_t kOffset = TPACKET_ALIGN(sizeof(tpacket2_hdr));
    if (header.tp_len > frame_bytes() - kOffset) return {};
    return {reinterpret_cast<const uint8_t*>(&header) + kOffset, header.tp_len};
  }

  uint32_t oldest_ = 0;
  uint32_t handed_ = 0;
};

}  // namespace slowlight::runtime
