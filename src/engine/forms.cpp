// Counting packets for the upper switches' promise, and changing those switches' form.
#include "base/check.hpp"
#include "engine/partition.hpp"
#include "engine/thread_assigner.hpp"

namespace slowlight {
namespace {

void move_packet(Partition& partition, Packet packet, PartitionId heir, Parcel& parcel) {
  if (heir != partition.options.self) partition.bodies.make_foreign(0, packet);
  partition.bodies.pack(packet, parcel);
  if (packet.has(Packet::kExtended))
    partition.network.extensions.detach(packet, partition.threads.front().workspace.spare_extensions);
}

void hand_over_ports(Partition& partition, ElementId id, const Layout& next, std::span<Handover> handovers) {
  const Layout& form = *partition.network.form;
  const Element& element = form.element(id);
  const Owners& owners = partition.options.owners;
  SwitchElement& old = *partition.switches[id];
  old.record_tallies(partition.threads.front().workspace.records);
  for (uint32_t port = 0; port < element.port_count; ++port) {
    const LinkId link = element.first_port + port;
    if (form.sender(link) == id)
      handovers[owners[next.sender(link)]].ports.emplace_back(link, old.save_port(port));
  }
  old.visit_queued([&](uint32_t port, Packet packet) {
    const LinkId link = element.first_port + port;
    const PartitionId heir = owners[next.sender(link)];
    packet.to = Inlet::of(next.sender(link), packet.to.input());
    move_packet(partition, packet, heir, handovers[heir].queued);
    handovers[heir].queued_for.push_back(link);
  });
}

// The local element that has this upper switch's port, and the port's index there.
std::pair<SwitchElement&, uint32_t> find_heir(Partition& partition, LinkId link) {
  const Layout& form = *partition.network.form;
  if (link >= form.topology().links().size() || !partition.is_local(form.sender(link)) ||
      !partition.network.layout.changes(form.element(form.sender(link)).stage))
    throw DecodeError("a port was handed to a partition that does not have it");
  return {*partition.switches[form.sender(link)], link - form.element(form.sender(link)).first_port};
}

void take_handover(Partition& partition, const Handover& handover) {
  for (const auto& [link, state] : handover.ports) {
    const auto [heir, port] = find_heir(partition, link);
    heir.adopt_port(port, state);
  }
  size_t index = 0;
  Workspace& workspace = partition.threads.front().workspace;
  partition.bodies.unpack(handover.queued, workspace, [&](const Packet& packet) {
    partition.validate(packet);
    const auto [heir, port] = find_heir(partition, handover.queued_for.at(index++));
    heir.requeue(port, packet);
  });
  partition.bodies.unpack(handover.coming, workspace, [&](const Packet& packet) {
    partition.validate(packet);
    partition.send(packet);
  });
  partition.post_sent();
}

}  // namespace

Census Engine::census() {
  Partition& partition = *partition_;
  Census census = partition.census_taker->take();
  for (GroupId id = 0; id < partition.groups.size(); ++id) {
    const Grouping::Group& group = (*partition.grouping)[id];
    VirtualTime& reached = census.reached[static_cast<size_t>(group.stage)];
    // Only ToRs differ within a group.
    for (const ElementId element :
         std::span(group.elements).first(group.stage == Stage::kTorDown ? group.elements.size() : 1))
      reached = std::min(reached, progress(element));
  }
  return census;
}

Census Engine::survey(VirtualTime floor) {
  Partition& partition = *partition_;
  CHECK(partition.clock <= floor && floor <= next());
  if (!partition.network.layout.has_promises()) return {};
  if (!partition.census_taker) partition.census_taker = std::make_unique<CensusTaker>(partition, *pool_);
  const bool needs_joined = partition.census_taker->needs_joined(floor);
  Census census = partition.census_taker->take();
  census.reached.fill(floor);
  census.needs_joined = needs_joined;
  return census;
}

const Layout& Engine::form() const { return *partition_->network.form; }

std::vector<Handover> Engine::hand_over(const Layout& next, uint32_t partitions) {
  Partition& partition = *partition_;
  std::vector<Handover> handovers(partitions);
  for (GroupId id = 0; id < partition.groups.size(); ++id) {
    const Grouping::Group& group = (*partition.grouping)[id];
    if (!partition.network.layout.changes(group.stage)) continue;
    for (const ElementId element : group.elements) hand_over_ports(partition, element, next, handovers);
    GroupState& state = partition.groups[id];
    partition.collect_mail(id);
    state.inbox.visit([&](Packet packet) {
      packet.to = next.inlet(form().input(packet.to).link, packet);
      const PartitionId heir = partition.options.owners[packet.to.element()];
      move_packet(partition, packet, heir, handovers[heir].coming);
    });
    state.inbox.recycle_all(partition.threads.front().workspace.outbox);
    state.wakes = Wakes(group.elements.size());
  }
  partition.bodies.foreign().end_adoptions(0);
  return handovers;
}

void Engine::take_over(const Layout& next, std::span<const Handover> handovers) {
  Partition& partition = *partition_;
  partition.network.form = &next;
  std::vector<ElementId> heirs;
  for (ElementId id{next.topology().hosts()}; id < partition.switches.size(); ++id) {
    if (!partition.is_local(id)) continue;
    if (partition.network.layout.changes(next.element(id).stage)) {
      partition.switches[heirs.emplace_back(id)] = make_switch_element(partition.network, id);
    } else {
      partition.switches[id]->aim_ports();
    }
  }
  partition.regroup({});
  assigner_ = std::make_unique<ThreadAssigner>(partition, *pool_);
  remote_progress_.clear();  // it relied on the old form's paths
  for (const Handover& handover : handovers) take_handover(partition, handover);
  for (const ElementId id : heirs) partition.set_wake(id, partition.switches[id]->end_adoptions());
  if (partition.census_taker) partition.census_taker->open_books();
}

}  // namespace slowlight
