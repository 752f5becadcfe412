// What happens to a packet that loses its room: it is trimmed, returned or dropped.
#include "fabric/full_switch.hpp"
#include "fabric/wire_form.hpp"

namespace slowlight {

void FullSwitch::overflow(Packet& packet, uint32_t port, Workspace& workspace) {
  if (!join(packet, port, workspace, true)) losers_.emplace_back(packet, port);
  turn_losers_away(packet.time, workspace);
}

// A loser's header may push out another packet, so the list grows while it is read.
void FullSwitch::turn_losers_away(VirtualTime now, Workspace& workspace) {
  for (size_t next = 0; next < losers_.size();) turn_away(losers_[next++], workspace);
  losers_.clear();
  if (admission_.buffer.may_resume_senders()) resume_senders(now);
}

// If the packet finds room, at the cost of queued ones if need be.
bool FullSwitch::join(Packet& packet, uint32_t port, Workspace& workspace, bool was_refused) {
  if (was_refused || !admission_.admit(packet, port)) {
    if (!admission_.make_room(packet, port, workspace)) return false;
    admission_.take(packet, port);
  }
  accept(packet, port, workspace);
  give_turn(port, packet.time);
  return true;
}

void FullSwitch::push_out(uint32_t port, uint32_t place, VirtualTime now, Workspace& workspace) {
  measure(port, now, workspace);
  admission_.release(queues_.at(place), port);
  if (own_) own_->note_leaving(port, place, false);
  const VirtualTime arrived = queues_.at(place).time;
  losers_.emplace_back(take_back(ports_[port], place, now, workspace), port);
  if (own_) own_->lose(losers_.back().first, port, arrived, workspace);
}

void FullSwitch::turn_away(Loser loser, Workspace& workspace) {
  auto& [packet, port] = loser;
  if (own_) own_->note_turned_away(packet, port, workspace);
  PortSample* sample = measure(port, packet.time, workspace);
  const auto& trim = extras_[port].rules.settings->trim;
  const bool trims = trim && packet.has(Packet::kTrimmable) && !admission_.is_lossless(packet);
  Packet header = packet;
  if (trims) {
    header.bytes = std::min<uint32_t>(packet.bytes, trim->bytes);
    header.tos = trim->priority << 5 | (packet.tos & 0x1f) | kTosTrimmed;
    header.flags = (packet.flags & ~Packet::kTrimmable) | Packet::kTrimmed;
  }
  if (!(trims && join(header, port, workspace)) && !(trim && trim->returns && send_back(header, workspace))) {
    if (sample != nullptr) ++sample->drops;
    return workspace.drop(network_.topology, packet, node_, DropReason::kQueueFull);
  }
  counts_.trims += trims;
  if (sample != nullptr) sample->trims += trims;
}

// The body is on its way to the destination's machine. It is given up: the extension has what is left of it.
bool FullSwitch::send_back(const Packet& header, Workspace& workspace) {
  if (!header.has(Packet::kTrimmed) || header.has(Packet::kReturned) || admission_.has_pfc_priority(header))
    return false;
  ExtensionSlot& extension = network_.extensions.of(header);
  const contract::UdpHeader& udp = *udp_header(extension.head());
  Packet back = header;
  back.destination = header.source;
  back.tos &= ~kTosMayTrim;
  back.flow = draws::flow(header.destination, header.source, contract::kProtocolUdp, udp.destination_port,
                          udp.source_port);
  back.flags = (header.flags & ~Packet::kForeignBody) | Packet::kReturned;
  const uint32_t port = router_.route(back, workspace);
  if (port == kNoPort || !join(back, port, workspace)) return false;
  Packet& body = workspace.dropped.emplace_back(network_.extensions.bare(header));
  body.flags &= ~Packet::kExtended;
  swap_ends(extension.data());
  return true;
}

}  // namespace slowlight
