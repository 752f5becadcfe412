#include "fabric/switch_element.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "fabric/full_switch.hpp"
#include "fabric/plain_switch.hpp"
#include "rdma/wire.hpp"

namespace slowlight {
SwitchElement::SwitchElement(Network& network, ElementId id)
    : network_(network),
      id_(id),
      node_(network.layout.element(id).node),
      first_port_(network.form->element(id).first_port) {
  const Element& element = network.form->element(id);
  latency_ = network.layout.latency_at(node_);
  places_ = network.layout.places();
  salt_ = draws::salt(network.experiment.seed, node_);
  if (element.is_vacant()) return;
  ports_.reserve(element.port_count);
  for (uint32_t port = 0; port < element.port_count; ++port) {
    ports_.emplace_back(*network.form, first_port_ + port);
    if (network.layout.promises(network.topology.node(network.topology.link(first_port_ + port).to).tier))
      ports_to_upper_.push_back(port);
  }
  counts_as_upper_ = network.layout.promises(element.stage);
  received_.resize(element.input_count);
}

PortRules SwitchElement::rules_for(LinkId link) const {
  constexpr uint64_t kBitPicoseconds = 8'000'000'000'000;
  const Link& wire = network_.topology.link(link);
  const TierSettings& tier = network_.experiment.switches.of(network_.topology, node_);
  const PortSettings& settings = tier.port(wire.rate);
  PortRules rules{.settings = &settings,
                  .buffer_bytes = tier.shared_buffer ? UINT64_MAX : settings.buffer_bytes,
                  .per_priority = settings.buffer_scope == BufferScope::kPriority,
                  .faces_host = wire.to < network_.topology.hosts()};
  const uint64_t byte_ps = kBitPicoseconds / wire.rate.bits_per_second;
  if (byte_ps * wire.rate.bits_per_second == kBitPicoseconds && byte_ps <= UINT32_MAX)
    rules.byte_ps = byte_ps;
  if (settings.ecn) {
    rules.unmarked_bytes = settings.ecn->bytes_min;
    rules.marks_at_dequeue = settings.ecn->at == EcnSettings::Moment::kDequeue;
  }
  rules.byte_ps_min = std::min<uint64_t>(byte_ps, INT32_MAX);
  rules.calm_bytes = std::min<uint64_t>({rules.buffer_bytes, rules.unmarked_bytes, UINT32_MAX});
  return rules;
}

// The longest that the port needs, just after any of the arrivals, to send all that it then has.
Duration SwitchElement::longest_backlog(const PortRules& rules, PortArrivals arrivals,
                                        VirtualTime busy_until) {
  int64_t end_ps = to_ps(busy_until), longest_ps = 0;
  for (const Packet* packet : arrivals) {
    end_ps = std::max(end_ps, to_ps(packet->time)) + to_ps(rules.serialization(packet->bytes));
    longest_ps = std::max(longest_ps, end_ps - to_ps(packet->time));
  }
  return Duration{longest_ps};
}

void SwitchElement::note_leaving(const SwitchPort& port, const Packet& packet, Period sending,
                                 Workspace& workspace) {
  if (packet.has(Packet::kTraced))
    trace_transmit(network_, workspace, packet, link_of(port), sending.from, sending.to);
  if (!packet.has(Packet::kTimed) || !packet.has(Packet::kExtended)) return;
  ExtensionSlot& extension = network_.extensions.of(packet);
  rdma::add_wait(extension.data(), extension.head().size(), packet.time, sending.from);
}

Packet SwitchElement::take_back(SwitchPort& port, uint32_t place, VirtualTime now, Workspace& workspace) {
  Packet packet = queues_.remove(port, place);
  packet.time = now;
  if (packet.has(Packet::kForeignBody)) {
    // This only spares fetching a body in vain, so it is not worth a long search.
    constexpr size_t kSearchMax = 64;
    std::vector<Packet>& noted = workspace.approaching;
    const auto recent = noted.end() - std::min(noted.size(), kSearchMax);
    const auto found = std::ranges::find(recent, noted.end(), packet.id(), &Packet::id);
    if (found != noted.end()) noted.erase(found);
  }
  return packet;
}

VirtualTime SwitchElement::run(std::span<Packet> arrivals, VirtualTime /*horizon*/,
                               Workspace& /*workspace*/) {
  CHECK(arrivals.empty());
  return kNever;
}

void SwitchElement::close_epoch(VirtualTime /*end*/, Workspace& workspace) {
  record_tallies(workspace.records);
  workspace.records.packets_queued += queues_.size();
}

uint64_t SwitchElement::count_balance() {
  uint64_t balance = recorded_balance_;
  for (const uint32_t port : ports_to_upper_) balance += ports_[port].transmitter.packets_tallied();
  if (counts_as_upper_) {
    for (const Tally& tally : received_) balance -= tally.packets;
  }
  return balance_.emplace(balance);
}

void SwitchElement::record_tallies(Segment& records) {
  recorded_balance_ = count_balance();
  counts_.close_epoch(node_, records);
  if (std::exchange(recorded_peaks_, peaks_) != peaks_) add_measurement(records, QueuePeaks{node_, peaks_});
  for (SwitchPort& port : ports_) port.transmitter.close_epoch(link_of(port), records);
  const std::span<const Input> inputs = network_.form->inputs_of(id_);
  for (size_t input = 0; input < inputs.size(); ++input) {
    if (received_[input].packets == 0) continue;
    records.links.push_back({.link = inputs[input].link, .received = std::exchange(received_[input], {})});
  }
}

Stock SwitchElement::take_stock(uint8_t lossless, std::span<uint64_t> held_by_input) const {
  // So little might as well be one input's, which spares a look at every account.
  constexpr uint64_t kFewBytes = 10'000;
  Stock stock;
  if (queues_.size() == 0) return stock;
  for (const SwitchPort& port : ports_) {
    uint64_t lossy = 0;
    for (uint32_t left = port.occupied & ~uint32_t{lossless}; left != 0; left &= left - 1)
      lossy += port.bytes_at[std::countr_zero(left)];
    stock.bytes += port.queued_bytes;
    stock.lossy_queue_max = std::max(stock.lossy_queue_max, lossy);
  }
  if (stock.bytes <= kFewBytes) {
    stock.held_of_input_max = stock.bytes;
  } else {
    add_held(held_by_input);
  }
  return stock;
}

void SwitchElement::visit_leaving(uint8_t priorities,
                                  const std::function<void(NodeId, const Packet&)>& visitor) {
  for (const SwitchPort& port : ports_) {
    if ((port.occupied & priorities) == 0) continue;
    const NodeId next = network_.topology.link(link_of(port)).to;
    if (next >= network_.topology.hosts())
      queues_.visit(
          port, [&](const Packet& packet) { visitor(next, packet); }, priorities);
  }
}

void SwitchElement::aim_ports() {
  for (SwitchPort& port : ports_) port.transmitter.aim(network_.form->exit(link_of(port)));
}

void SwitchElement::visit_queued(const std::function<void(uint32_t, Packet&)>& visitor) {
  for (uint32_t index = 0; index < ports_.size(); ++index) {
    queues_.visit(ports_[index], [&](Packet& packet) { visitor(index, packet); });
  }
}

void SwitchElement::requeue(uint32_t port, const Packet& packet) {
  require_fit(port < ports_.size() && !packet.has(Packet::kPause));
  queues_.push(ports_[port], packet);
}

void SwitchElement::prefetch(size_t arrivals) const {
  if (arrivals != 0) prefetch_all(received_);
  queues_.prefetch();
}

// With copies of the members, which any store would otherwise make the compiler read again.
[[gnu::target("avx2,bmi2")]] void SwitchElement::deal_by_tree(std::span<Packet> arrivals,
                                                              const TreeRoute& routes, bool sprays,
                                                              const PortExtras* extras,
                                                              Workspace& workspace) {
  const auto find_unusual = [&](Packet & packet, uint32_t port) __attribute__((noinline, cold)) {
    if (packet.has(Packet::kPause)) return port_paused_by(packet);
    count_arrival(packet, workspace);
    if (!take_hop(packet, workspace)) return kNoPort;
    if (port == kNoPort) workspace.drop(network_.topology, packet, node_, DropReason::kNoRoute);
    return port;
  };
  const auto prefetch_port = [&](uint32_t port) {
    prefetch_bytes(&ports_[port], sizeof(SwitchPort));
    if (extras != nullptr) prefetch_bytes(&extras[port], sizeof(PortExtras));
  };
  const auto deal = [&](auto route) __attribute__((always_inline)) {
    const auto find_port = [&, route, received = received_.data(), latency = latency_](Packet& packet) {
      const uint32_t port = route(packet);
      if (packet.has(Packet::kPause | Packet::kTraced) || packet.ttl <= 1 || port == kNoPort) [[unlikely]]
        return find_unusual(packet, port);
      received[packet.to.input()].add(packet.id(), packet.time - latency);
      --packet.ttl;
      return port;
    };
    workspace.sorter.deal(arrivals, ports_.size(), find_port, prefetch_port);
  };
  const TreeRoute tree = routes;
  const auto draw = [sprays, salt = salt_, paths = tree.up_ports](const Packet& packet) {
    return draws::pick(draws::path(salt, sprays ? packet.id() : packet.flow), paths);
  };
  if (tree.up_ports == 0) {
    deal([tree](const Packet& packet) {
      return tree.is_below(packet.destination) ? tree.down_port(packet.destination) : kNoPort;
    });
  } else if (tree.first_up == 0) {
    deal(draw);
  } else {
    // A link's packets lie together here, and mostly go one way. So a branch is cheaper than the draw.
    deal([tree, draw](const Packet& packet) {
      return tree.is_below(packet.destination) ? tree.port(packet.destination, 0)
                                               : tree.first_up + draw(packet);
    });
  }
}

void SwitchElement::require_fit(bool fits) {
  if (!fits) throw DecodeError("a switch's checkpoint does not fit the switch");
}

uint32_t coupling_of(const TierSettings& tier, PortKinds ports) {
  return Router::coupling(tier, ports) | Admission::coupling(tier, ports) | Marker::coupling(tier, ports) |
         OwnPolicy::coupling(tier, ports) |
         std::ranges::any_of(ports, &PortSettings::weighted) * kMoreThanQueues;
}

uint32_t coupling_of(const SwitchSettings& settings) {
  uint32_t bits = 0;
  for (const TierSettings& tier : settings.tiers) bits |= coupling_of(tier);
  return bits;
}

std::unique_ptr<SwitchElement> make_switch_element(Network& network, ElementId id) {
  if (network.form->element(id).is_vacant()) return std::make_unique<SwitchElement>(network, id);
  if (PlainSwitch::suffices(network, id)) return std::make_unique<PlainSwitch>(network, id);
  return std::make_unique<FullSwitch>(network, id);
}

}  // namespace slowlight
