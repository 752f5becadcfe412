// A switch with own code. It takes the steps that any other takes, one at a time, so that what a hook has
// asked for is done between them.
#include <algorithm>

#include "fabric/full_switch.hpp"
#include "fabric/own_packets.hpp"

namespace slowlight {

VirtualTime FullSwitch::run_own(std::span<Packet> arrivals, VirtualTime horizon, Workspace& workspace) {
  network_.extensions.prefetch(arrivals);
  for (Packet* arrival : workspace.sorter.sort(arrivals, Precedes(network_))) {
    const VirtualTime now = arrival->time;
    advance_own(now + Duration{1}, workspace);
    router_.follow_faults(now);
    arrive_at_own(*arrival, workspace);
    obey_own(now, workspace);
  }
  advance_own(horizon, workspace);
  return next_work();
}

// Within a picosecond, timers come first.
void FullSwitch::advance_own(VirtualTime horizon, Workspace& workspace) {
  for (;;) {
    const VirtualTime timer = own_->next_timer();
    VirtualTime now = std::min(timer, turns_.empty() ? kNever : turns_.front().time);
    if (outage_steps_taken_ < outage_steps_.size())
      now = std::min(now, outage_steps_[outage_steps_taken_].time);
    if (now >= horizon) return;
    if (now == timer) {
      own_->fire_timer(workspace);
      workspace.note_end(now);
    } else {
      take_steps(now + Duration{1}, workspace);
    }
    obey_own(now, workspace);
  }
}

void FullSwitch::arrive_at_own(Packet& packet, Workspace& workspace) {
  workspace.note_end(packet.time);  // it may be held for ever
  if (!packet.has(Packet::kPause) && receiver_of(network_.topology, packet) == node_) {
    if (survives_link(packet, workspace)) own_->receive(packet, workspace);
    return;
  }
  const uint32_t port = port_for(packet, workspace);
  if (port == kNoPort) return;
  if (packet.has(Packet::kPause)) {
    let_in(packet, port, workspace);
    return own_->show_port(port);
  }
  const switch_verdict verdict = own_->admit(packet, port, workspace);
  if (verdict == SWITCH_DROP) {
    if (PortSample* sample = measure(port, packet.time, workspace)) ++sample->drops;
    return workspace.drop(network_.topology, packet, node_, DropReason::kQueueFull);
  }
  const auto is_in_another = [this](uint32_t place) { return !own_->is_beside_arrival(place); };
  if (verdict == SWITCH_TRIM ||
      (verdict == SWITCH_FULL && !admission_.displace(packet, port, is_in_another, workspace))) {
    losers_.emplace_back(packet, port);
  } else {
    let_in(packet, port, workspace);
  }
  turn_losers_away(packet.time, workspace);
}

// A message may push a packet out, whose `lost` may ask for more.
void FullSwitch::obey_own(VirtualTime now, Workspace& workspace) {
  for (size_t next = 0; next < own_->messages.size(); ++next) {
    auto [message, port] = own_->messages[next];
    if (port == kNoPort) {
      workspace.drop(network_.topology, message, node_, DropReason::kNoRoute);
    } else {
      if (!join(message, port, workspace)) losers_.emplace_back(message, port);
      turn_losers_away(now, workspace);
    }
  }
  own_->messages.clear();
  for (const uint32_t port : own_->released_ports) give_turn(port, now);
  own_->released_ports.clear();
}

uint32_t FullSwitch::choose_by_bytes(uint32_t port, uint32_t eligible) {
  return extras_[port].by_bytes->choose(
      eligible, ports_[port], *extras_[port].rules.settings, [&](uint32_t priority) {
        return queues_.at(own_ ? own_->next_to_leave(port, priority) : queues_.first(ports_[port], priority))
            .bytes;
      });
}

void FullSwitch::mark_for_own(Packet& packet, PortSample* sample) {
  if (!Marker::can_take_mark(packet)) return;
  packet.tos |= contract::kEcnCongested;
  ++counts_.marks;
  if (sample != nullptr) ++sample->marks;
}

void FullSwitch::queue_for_own(uint32_t port, uint32_t priority, PortSample* sample) {
  const uint32_t place = ports_[port].tails[priority];
  if (own_->note_queued(port, place)) mark_for_own(queues_.at(place), sample);
}

Packet& FullSwitch::dequeue_for_own(uint32_t port, uint32_t priority, VirtualTime now, PortSample* sample,
                                    Workspace& workspace) {
  const uint32_t place = own_->next_to_leave(port, priority);
  own_->note_leaving(port, place, true);
  Packet& packet = queues_.remove(ports_[port], place);
  admission_.release(packet, port);
  if (own_->depart(packet, port, now, workspace)) mark_for_own(packet, sample);
  return packet;
}

}  // namespace slowlight
