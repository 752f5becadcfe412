#include "engine/partition.hpp"

#include <mutex>
#include <utility>

#include "base/check.hpp"

namespace slowlight {

Partition::Partition(const Experiment& experiment, const Layout& layout, supervisor::HostPool& hosts,
                     ForeignBodies& foreign, EngineOptions engine_options)
    : options(std::move(engine_options)),
      network(experiment, layout),
      hosts(hosts),
      bodies(hosts, foreign, network.extensions),
      host_links(layout.topology().nics()),
      switches(layout.elements().size()),
      threads(options.threads),
      work_ns(layout.elements().size()),
      recent_ns(layout.elements().size()) {
  CHECK(options.threads >= 1);
  network.fail_switch = [&hosts](VirtualTime time, NodeId node, const std::string& reason) {
    hosts.fail({time, HostId{node.number}, reason});
  };
  for (unsigned number = 0; ThreadState & thread : threads) thread.number = number++;
  CHECK(options.owners.empty() || options.owners.size() == switches.size());
  if (options.window_max == Duration::max()) coupling = Coupling::kByHorizons;
  for (ElementId id = 0; id < switches.size(); ++id) {
    if (!is_local(id)) continue;
    for (const Input& input : layout.inputs_of(id)) {
      if (layout.delay(input.link) < options.window_max) coupling = Coupling::kByHorizons;
    }
    if (is_host(id)) {
      for (const LinkId link : network.topology.links_of(layout.element(id).node))
        host_links[link] = std::make_unique<HostLink>(network, network.topology.nic_on(link));
    } else {
      switches[id] = make_switch_element(network, id);
    }
  }
  if (coupling == Coupling::kByHorizons && owns_all() && network.form->whole_switches())
    coupling = Coupling::kByBands;
  regroup({});
}

void Partition::regroup(const GroupCounts& counts) {
  for (GroupId group = 0; group < groups.size(); ++group) collect_mail(group);
  std::vector<bool> local(switches.size());
  for (ElementId id = 0; id < local.size(); ++id) local[id] = is_local(id);
  const auto old_grouping = std::exchange(
      grouping,
      std::make_unique<Grouping>(*network.form, local, options.threads, counts, recent_ns, coupling));
  auto old_groups = std::exchange(groups, std::vector<GroupState>(grouping->size()));
  const auto old_posted = std::exchange(posted, std::vector<Posted>(grouping->size()));
  nexts.assign(grouping->size(), kNever);
  if (coupling == Coupling::kByHorizons) horizons = std::make_unique<HorizonTracker>(*grouping, nexts);
  recent_ns.assign(switches.size(), 0);
  for (ThreadState& thread : threads)
    thread.workspace.outbox.set_groups(grouping->positions(), grouping->remote_group() + 1, bundle_stock);

  for (GroupId group = 0; group < groups.size(); ++group) {
    groups[group].wakes = Wakes((*grouping)[group].elements.size());
    if (!old_grouping) continue;
    posted[group].reached = kNever;
    for (const ElementId id : (*grouping)[group].elements) {
      const Position was = old_grouping->positions()[id];
      posted[group].reached = std::min(posted[group].reached, old_posted[was.group].reached);
      set_wake(id, old_groups[was.group].wakes[was.slot]);
    }
  }
  for (GroupState& old : old_groups) {
    old.inbox.visit([&](const Packet& packet) { send(packet); });
    old.inbox.recycle_all(threads.front().workspace.outbox);
    post_sent();
  }
}

void Partition::deliver(Bundles& bundles, std::vector<NewMail>& new_mail) {
  for (const Bundle* bundle : bundles) __builtin_prefetch(&groups[bundle->group].mail_lock, 1);
  std::ranges::stable_sort(bundles, {}, [](const Bundle* bundle) { return bundle->group; });
  for (auto next = bundles.begin(); next != bundles.end();) {
    NewMail& mail = new_mail.emplace_back(NewMail{.group = (*next)->group, .earliest = kNever});
    GroupState& group = groups[mail.group];
    const std::scoped_lock lock(group.mail_lock);
    for (; next != bundles.end() && (*next)->group == mail.group; ++next) {
      mail.packets += (*next)->count;
      mail.earliest = std::min(mail.earliest, (*next)->earliest);
      group.mail.push_back(*next);
    }
  }
  bundles.clear();
}

void Partition::announce(std::vector<NewMail>& new_mail) {
  for (const NewMail& mail : new_mail) {
    Posted& known = posted[mail.group];
    CHECK(mail.earliest >= known.reached);  // no packet arrives in an element's past
    known.earliest = std::min(known.earliest, mail.earliest);
    known.packets += mail.packets;
    post(mail.group, mail.earliest);
  }
  new_mail.clear();
}

void Partition::collect_mail(GroupId group) {
  GroupState& state = groups[group];
  const std::scoped_lock lock(state.mail_lock);
  for (const Bundle* bundle : state.mail) __builtin_prefetch(bundle);
  state.inbox.add(state.mail);
}

void Partition::validate(const Packet& packet) const {
  const ElementId id = packet.to.element();
  const Topology& topology = network.topology;
  // A switch's message may be in the queue of its maker, and may be for a switch.
  const auto is_switch = [&](NicId end) {
    return end.number >= topology.hosts() && end.number < topology.nodes().size();
  };
  const bool is_message = is_switch(packet.source) && packet.has(Packet::kReturned);
  const bool has_place = id < switches.size() && is_local(id) &&
                         packet.to.input() < network.form->element(id).input_count + is_message &&
                         packet.time >= kTimeZero && packet.time < kNever;
  const bool is_frame = packet.flags == Packet::kPause && network.layout.whole_tors();
  const bool is_packet =
      !packet.has(Packet::kPause) && (topology.has(packet.source) || is_message) &&
      (topology.has(packet.destination) || (is_message && is_switch(packet.destination))) &&
      (!is_host(id) || element_of(host_of(packet.destination)) == id) &&
      packet.bytes >= sizeof(contract::IpHeader) && packet.bytes <= network.topology.mtu();
  if (!has_place || !(is_frame || is_packet)) {
    throw DecodeError("packet {} of h{} is malformed, or not for this partition", packet.sequence,
                      host_of(packet.source));
  }
}

}  // namespace slowlight
