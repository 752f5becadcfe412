// Unreliable connections. A packet counts as acknowledged when it leaves, and a receiver that misses one, or
// cannot take it, drops the rest of that message without a word. A RoCE transport still paces them, and hears
// of their marks by CNPs.
#include "rdma/nic.hpp"

namespace slowlight::rdma {

void Nic::send_without_transport(Stream& stream) {
  if (stream.pair.settings.is_datagram) return send_datagram(stream);
  nic_packet packet{.number = stream.sent};
  send_data(stream, packet);
  touch(stream);
}

std::optional<DropReason> Nic::take_unreliable(Pair& pair, Incoming& packet) {
  Stream& stream = pair.requests;
  // Whatever number comes, the next is expected after it.
  const uint32_t skipped = (packet.header.psn - pair.next_receive_psn()) & 0xff'ffff;
  if (skipped != 0) count_out_of_order(pair);
  if (skipped != 0 || packet.header.is_first) pair.arriving = Operation::kNone;
  packet.number = stream.delivered += skipped;
  const std::optional<DropReason> reason = store_unreliable(pair, packet);
  if (reason) pair.arriving = Operation::kNone;
  if (!has_no_transport(pair)) {
    if (!stream.is_known) introduce(stream);
    transport_.connection(stream.id).delivered = packet.number;
    offered_ = &packet;
    show(stream, NIC_DATA, packet.number);
    offered_ = nullptr;
  }
  stream.delivered = packet.number + 1;
  return reason;
}

// The receive of a message that was given up serves the next.
std::optional<DropReason> Nic::store_unreliable(Pair& pair, const Incoming& packet) {
  const Header& header = packet.header;
  note_first_packet(pair);
  if (pair.failure || (!header.is_first && pair.arriving != header.operation)) return DropReason::kDiscarded;
  const uint64_t without_receive = counts_.without_receive;
  if (!store(pair, header, packet.payload))
    return counts_.without_receive != without_receive ? DropReason::kSocketFull : DropReason::kDiscarded;
  count_goodput(packet);
  return std::nullopt;
}

}  // namespace slowlight::rdma
