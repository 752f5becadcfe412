#include "fabric/plain_switch.hpp"

#include <algorithm>

namespace slowlight {

bool PlainSwitch::suffices(const Network& network, ElementId id) {
  if (network.layout.whole_tors() || !network.topology.fat_tree()) return false;
  const Element& element = network.layout.element(id);
  const TierSettings& tier = network.experiment.switches.of(network.topology, element.node);
  const PortSettings& port = tier.port(network.topology.link(element.first_port).rate);
  const MeasureSettings& measure = network.experiment.measure;
  if (coupling_of(tier, {&port, 1}) != 0 || measure.busiest != 0) return false;
  // By the whole switch, so that a port has the same kind of state in every form.
  return std::ranges::none_of(network.topology.links_of(element.node), [&](LinkId link) {
    return network.faults.touches(link) || network.faults.touches(network.topology.link(link).reverse) ||
           std::ranges::binary_search(measure.ports, link) ||
           std::ranges::binary_search(measure.pcap_ports, link);
  });
}

PlainSwitch::PlainSwitch(Network& network, ElementId id)
    : SwitchElement(network, id),
      tree_(network, id),
      rules_(rules_for(first_port_)),
      sprays_(network.experiment.switches.of(network.topology, node_).routing != Routing::kEcmp) {}

void PlainSwitch::drain(SwitchPort& port, VirtualTime horizon, Workspace& workspace) {
  while (port.next_start() < horizon) {
    Packet& packet = queues_.pop(port, highest_priority(port.occupied));
    if (rules_.marks_at_dequeue) mark(packet, port, rules_);
    transmit(port, packet, port.busy_until, rules_.serialization(packet.bytes), workspace);
  }
}

[[gnu::noinline]] bool PlainSwitch::make_room(const Packet& packet, SwitchPort& port, Workspace& workspace) {
  const uint64_t missing = rules_.queue_bytes(port, packet.priority()) + packet.bytes - rules_.buffer_bytes;
  const auto losers =
      workspace.lottery.draw(packet, missing, queues_, port, rules_.sharing_with(packet), salt_);
  for (const Lottery::Rival& loser : losers) {
    workspace.drop(network_.topology, take_back(port, loser.place, packet.time, workspace), node_,
                   DropReason::kQueueFull);
  }
  return !losers.empty();
}

inline void PlainSwitch::accept(Packet& packet, SwitchPort& port, Workspace& workspace) {
  drain(port, packet.time + Duration{1}, workspace);
  if (port.busy_until <= packet.time) {
    note_queue(packet.priority(), packet.bytes);
    transmit(port, packet, packet.time, rules_.serialization(packet.bytes), workspace);
  } else if (rules_.queue_bytes(port, packet.priority()) + packet.bytes <= rules_.buffer_bytes ||
             make_room(packet, port, workspace)) [[likely]] {
    if (!rules_.marks_at_dequeue) mark(packet, port, rules_);
    push(port, packet);
  } else {
    workspace.drop(network_.topology, packet, node_, DropReason::kQueueFull);
    return;
  }
  note_accepted(packet, rules_, workspace);
}

void PlainSwitch::prefetch(size_t arrivals) const {
  prefetch_all(ports_);
  SwitchElement::prefetch(arrivals);
}

[[gnu::noinline]] void PlainSwitch::run_port(SwitchPort& port, PortArrivals arrivals, VirtualTime horizon,
                                             Workspace& workspace) {
  for (Packet* packet : arrivals) accept(*packet, port, workspace);
  drain(port, horizon, workspace);
}

[[gnu::target("avx2,bmi2"), gnu::flatten]] VirtualTime PlainSwitch::run(std::span<Packet> arrivals,
                                                                        VirtualTime horizon,
                                                                        Workspace& workspace) {
  deal_by_tree(arrivals, tree_, sprays_, nullptr, workspace);
  const auto nothing = [](const auto&) {};
  VirtualTime wake = kNever;
  for (uint32_t index = 0; SwitchPort & port : ports_) {
    const PortArrivals pile = workspace.sorter.sorted(index++, Precedes(network_));
    if (pile.empty() && port.occupied == 0) continue;
    Timetable::in_batches(pile, horizon, [&](PortArrivals batch, VirtualTime end) {
      if (!book(port, rules_, batch, end, workspace, nothing, nothing, nothing))
        run_port(port, batch, end, workspace);
    });
    wake = std::min(wake, port.next_start());
  }
  queues_.tidy(ports_);
  return wake;
}

Bytes PlainSwitch::save(VirtualTime now) {
  if (std::ranges::all_of(ports_, [&](const SwitchPort& port) { return port.busy_until < now; })) return {};
  std::vector<VirtualTime> busy_until;
  busy_until.reserve(ports_.size());
  for (const SwitchPort& port : ports_) busy_until.push_back(port.busy_until);
  return encode(busy_until);
}

VirtualTime PlainSwitch::load(ByteView state) {
  const auto busy_until =
      state.empty() ? std::vector<VirtualTime>(ports_.size()) : decode<std::vector<VirtualTime>>(state);
  require_fit(busy_until.size() == ports_.size() && std::ranges::all_of(busy_until, is_time));
  for (size_t index = 0; index < ports_.size(); ++index) ports_[index].busy_until = busy_until[index];
  return end_adoptions();
}

Bytes PlainSwitch::save_port(uint32_t port) { return encode(ports_[port].busy_until); }

void PlainSwitch::adopt_port(uint32_t port, ByteView state) {
  require_fit(is_time(ports_[port].busy_until = decode<VirtualTime>(state)));
}

VirtualTime PlainSwitch::end_adoptions() {
  VirtualTime wake = kNever;
  for (const SwitchPort& port : ports_) wake = std::min(wake, port.next_start());
  return wake;
}

}  // namespace slowlight
