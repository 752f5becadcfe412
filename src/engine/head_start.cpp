#include "engine/head_start.hpp"

#include "engine/group_run.hpp"
#include "fabric/promiser.hpp"

namespace slowlight {

HeadStart::HeadStart(Partition& partition, ThreadPool& pool)
    : partition_(partition), pool_(pool), rooms_(partition.threads.size()) {
  const Layout& layout = partition.network.layout;
  const Topology& topology = layout.topology();
  const auto& tiers = partition.network.experiment.switches.tiers;
  if (std::ranges::any_of(tiers, [](const TierSettings& tier) { return tier.own.has_value(); })) return;
  tors_.resize(layout.first_rack_part());
  for (ElementId id = 0; id < tors_.size(); ++id) {
    const Element& element = layout.element(id);
    if (element.stage != Stage::kTorDown || !partition.is_local(id)) continue;
    Tor& tor = tors_[id] = {true, layout.nics_below(element.node), topology.node(element.node).down_links};
    for (const Input& input : layout.inputs_of(id)) {
      tor.may_have_one &= !partition.is_host(input.from) || partition.is_local(input.from);
      tor.rate_max = std::max(tor.rate_max, topology.link(input.link).rate);
    }
  }
}

bool HeadStart::is_possible(VirtualTime cap) const {
  return !tors_.empty() && cap <= partition_.network.faults.period_at(VirtualTime::min()).until;
}

void HeadStart::give(VirtualTime cap, const std::function<VirtualTime(GroupId)>& progress) {
  // Less work than this is done sooner than other threads could help.
  constexpr size_t kSharedPacketsMin = 200;
  const Grouping& grouping = *partition_.grouping;
  std::vector<Stretch> stretches;
  size_t packets = 0;
  for (GroupId id = 0; id < grouping.size(); ++id) {
    if (grouping[id].stage != Stage::kTorDown) continue;
    Stretch stretch{id, progress(id), cap};
    for (const auto& [from, distance] : grouping.sources_of(grouping[id].unit)) {
      const Grouping::WorkUnit& unit = grouping.units()[from];
      if (unit.has_hosts) stretch.until = std::min(stretch.until, progress(unit.groups.front()) + distance);
    }
    if (stretch.until <= stretch.from) continue;
    stretches.push_back(stretch);
    packets += partition_.posted[id].packets + grouping[id].elements.size();
  }
  if (packets < kSharedPacketsMin) {
    for (const Stretch& stretch : stretches) run(stretch, 0);
  } else {
    pool_.parallel_for(stretches.size(), [&](unsigned thread, size_t i) { run(stretches[i], thread); });
  }
  for (ThreadState& thread : partition_.threads) partition_.announce(thread.new_mail);
  for (const Stretch& stretch : stretches) partition_.clock = std::max(partition_.clock, stretch.until);
}

inline bool HeadStart::rises(const Packet& packet) const {
  return !tors_[packet.to.element()].below.contains(packet.destination);
}

// Finds the ToRs that are clear. Returns a bound on their packets that rise.
size_t HeadStart::look_ahead(const Stretch& stretch, Room& room) {
  const std::vector<ElementId>& elements = (*partition_.grouping)[stretch.group].elements;
  room.outlooks.assign(elements.size(), {});
  size_t rising = 0;
  partition_.groups[stretch.group].inbox.visit([&](const Packet& packet) {
    if (packet.time >= stretch.until) return;
    Outlook& outlook = room.outlooks[partition_.position(packet.to.element()).slot];
    if (packet.has(Packet::kPause)) {
      outlook.is_clear = false;
    } else if (packet.to.input() < tors_[packet.to.element()].down_links) {
      outlook.influx.from_hosts[packet.priority()] += packet.bytes;
      rising += rises(packet);
    }
  });
  const uint32_t mtu = partition_.network.topology.mtu();
  for (size_t slot = 0; slot < elements.size(); ++slot) {
    const Tor& tor = tors_[elements[slot]];
    Outlook& outlook = room.outlooks[slot];
    // The first packet may have begun long before.
    outlook.influx.on_each = mtu + wire_bytes_in(stretch.until - stretch.from, tor.rate_max);
    outlook.is_clear = outlook.is_clear && tor.may_have_one &&
                       partition_.switches[elements[slot]]->promises_room(outlook.influx, stretch.until);
  }
  return rising;
}

void HeadStart::run(const Stretch& stretch, unsigned thread_number) {
  ThreadState& thread = partition_.threads[thread_number];
  Room& room = rooms_[thread_number];
  GroupState& group = partition_.groups[stretch.group];
  const std::vector<ElementId>& elements = (*partition_.grouping)[stretch.group].elements;
  const auto slot_of = [&](const Packet& packet) { return partition_.position(packet.to.element()).slot; };
  partition_.collect_mail(stretch.group);
  const size_t rising = look_ahead(stretch, room);
  room.rising.reset(elements.size(), rising);
  if (rising != 0) {
    group.inbox.take(
        stretch.until, thread.workspace.outbox,
        [&](const Packet& packet) { room.rising.add(slot_of(packet), packet); },
        [&](const Packet& packet) { return room.outlooks[slot_of(packet)].is_clear && rises(packet); });
  }

  room.slots.clear();
  for (uint32_t slot = 0; slot < elements.size(); ++slot) {
    if (!room.outlooks[slot].is_clear) continue;
    VirtualTime& sent_until = tors_[elements[slot]].sent_until;
    sent_until = std::max(sent_until, stretch.until);
    const std::span<Packet> arrivals = room.rising[slot];
    if (arrivals.empty() && group.wakes[slot] >= stretch.until) continue;
    SwitchElement& tor = *partition_.switches[elements[slot]];
    group.wakes.set(room.slots.emplace_back(slot),
                    tor.run_up_ports(arrivals, stretch.until, thread.workspace));
    tor.note_run(arrivals.size());
  }
  group.wakes.settle(room.slots);
  partition_.bodies.settle(thread_number, thread.workspace);
  partition_.deliver(close_outbox(partition_, thread), thread.new_mail);
  partition_.nexts[stretch.group] = group.own_next();
}

}  // namespace slowlight
