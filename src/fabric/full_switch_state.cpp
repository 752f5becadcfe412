// The end of an epoch, and checkpoints.
#include <algorithm>
#include <map>

#include "fabric/full_switch.hpp"

namespace slowlight {

void FullSwitch::close_epoch(VirtualTime end, Workspace& workspace) {
  SwitchElement::close_epoch(end, workspace);
  for (uint32_t port = 0; port < ports_.size(); ++port) {
    const PortExtras& extras = extras_[port];
    if (extras.meter) {
      extras.meter->advance(end, ports_[port], extras.paused != 0, workspace);
      extras.meter->record_open(workspace.records);
    }
  }
  for (const Stall& stall : stalls(end)) add_measurement(workspace.records, stall);
  router_.close_epoch(end);
  if (own_) own_->close_epoch(workspace.records);
}

VirtualTime FullSwitch::quiet_from(uint32_t input, uint32_t priority, VirtualTime now) const {
  const VirtualTime paused = pausing_from_[input][priority];
  if (((to_pause(input) & extras_[input].advertised) >> priority & 1) == 0 || paused > now) return kNever;
  const Topology& topology = network_.topology;
  const LinkId link = topology.link(first_port_ + input).reverse;
  return paused + network_.faults.serialization(link, topology.mtu(), paused) + topology.link(link).latency +
         latency_;
}

// A switch that pauses nobody is in no deadlock.
std::vector<Stall> FullSwitch::stalls(VirtualTime now) {
  if (!may_pause_ || !admission_.buffer.pauses_any()) return {};
  std::vector<Stall> found;
  for (uint32_t port = 0; port < ports_.size(); ++port) {
    if (extras_[port].paused == 0) continue;
    std::map<std::pair<uint32_t, uint32_t>, uint64_t> waiting;
    queues_.visit(ports_[port], [&](const Packet& packet) {
      if (extras_[port].paused >> packet.priority() & 1 && packet.to.input() < received_.size())
        waiting[{packet.to.input(), packet.priority()}] += packet.bytes;
    });
    for (const auto& [key, bytes] : waiting) {
      const auto [input, priority] = key;
      const uint64_t shared = admission_.buffer.shared_bytes(input, priority);
      found.push_back({.since = paused_since_[port][priority],
                       .input = network_.topology.link(first_port_ + input).reverse,
                       .output = first_port_ + port,
                       .priority = priority,
                       .bytes = bytes,
                       .bytes_to_hold = shared + 1,  // what leaves is taken out of the headroom first
                       .shared_bytes = admission_.buffer.can_pause(input, priority) ? shared : UINT64_MAX,
                       .quiet_from = quiet_from(input, priority, now)});
    }
  }
  return found;
}

void FullSwitch::serialize_state(auto& archive) {
  archive(turns_, admission_.buffer, outage_steps_taken_);
  for (uint32_t port = 0; port < ports_.size(); ++port) serialize_port(port, archive);
}

void FullSwitch::serialize_port(uint32_t port, auto& archive) {
  auto& extras = extras_[port];
  archive(ports_[port].busy_until, extras.paused, extras.advertised, extras.robin, extras.robin_left,
          extras.wire_bytes_sent, extras.is_cut);
  if (extras.paused != 0) archive(paused_since_[port]);
  if (extras.advertised != 0) archive(pausing_from_[port]);
  if (extras.meter) archive(*extras.meter);
  if (extras.by_bytes) archive(*extras.by_bytes);
  router_.serialize_port(port, archive);
}

bool FullSwitch::pauses_anybody() const {
  return may_pause_ &&
         (admission_.buffer.pauses_any() ||
          std::ranges::any_of(extras_, [](const PortExtras& each) { return each.advertised != 0; }));
}

Bytes FullSwitch::save_port(uint32_t port) {
  Bytes state;
  Encoder encoder(state);
  serialize_port(port, encoder);
  return state;
}

// A joined switch takes the steps of past outages again, and so finds out which ports are cut.
void FullSwitch::adopt_port(uint32_t port, ByteView state) {
  Decoder decoder(state);
  serialize_port(port, decoder);
  require_fit(decoder.remaining() == 0 && is_sound(port));
}

bool FullSwitch::is_sound(uint32_t port) const {
  const PortExtras& extras = extras_[port];
  return is_time(ports_[port].busy_until) && extras.robin < kPriorities && router_.is_sound(port) &&
         (!extras.by_bytes || extras.by_bytes->is_sound()) && (!extras.meter || extras.meter->is_sound());
}

Bytes FullSwitch::save(VirtualTime /*now*/) {
  Bytes state;
  Encoder encoder(state);
  serialize_state(encoder);
  if (own_) own_->save(encoder);
  return state;
}

VirtualTime FullSwitch::load(ByteView state) {
  Decoder decoder(state);
  serialize_state(decoder);
  if (own_) own_->load(decoder);
  require_fit(decoder.remaining() == 0 && std::ranges::is_heap(turns_, std::greater{}));
  for (const Turn& turn : turns_) {
    require_fit(turn.port < ports_.size() && is_time(turn.time) && !extras_[turn.port].has_turn);
    extras_[turn.port].has_turn = true;
  }
  for (uint32_t port = 0; port < ports_.size(); ++port) require_fit(is_sound(port));
  require_fit(outage_steps_taken_ <= outage_steps_.size());
  return next_work();
}

}  // namespace slowlight
