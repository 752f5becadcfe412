#include "fabric/layout.hpp"

#include <algorithm>
#include <set>

#include "base/check.hpp"
#include "experiment/experiment.hpp"
#include "experiment/limits.hpp"

namespace slowlight {
namespace {

// An element is a host, the upper end of a cable between switches, or a half of a switch.
static_assert(kCablesMax + 2 * kSwitchesMax + kHostsMax < 1 << Layout::Exit::kElementBits);
static_assert(Layout::Exit{.input = kSwitchPortsMax}.input == kSwitchPortsMax);

uint32_t racks_of_largest_pod(const Topology& topology, const Clos& clos) {
  std::vector<uint32_t> racks(clos.pods);
  for (uint32_t rack = 0; rack < topology.racks(); ++rack) ++racks[clos.pod_of[topology.tor(rack)]];
  return std::ranges::max(racks);
}

// A route around a failure may go down and up again, which split switches have no inlet for.
bool ports_interact(const Experiment& experiment) {
  return std::ranges::any_of(experiment.faults, &Fault::reroutes) ||
         (coupling_of(experiment.switches) & kSharesBuffer);
}

// Nothing if the switches stay whole.
std::optional<Clos> pods_to_split_by(const Experiment& experiment, const Topology& topology, SyncMode sync) {
  if (coupling_of(experiment.switches) & kTurnsBack) return std::nullopt;
  const auto& tree = topology.fat_tree();
  if (sync == SyncMode::kCausal) {
    if (tree && tree->pods > 1) return pods_of_fat_tree(topology);
    std::optional<Clos> clos = find_clos(topology);
    if (clos && uint64_t{clos->pods} * racks_of_largest_pod(topology, *clos) <= kHostsMax) return clos;
  }
  if (tree && !ports_interact(experiment)) return pods_of_fat_tree(topology);
  return std::nullopt;
}

}  // namespace

Layout::Layout(const Experiment& experiment, const Topology& topology, Cut cut)
    : Layout(experiment, topology, experiment.sync, cut) {}

Layout::Layout(const Experiment& experiment, const Topology& topology, SyncMode sync, Cut cut)
    : topology_(topology),
      clos_(pods_to_split_by(experiment, topology, sync)),
      whole_tors_(!clos_ || ports_interact(experiment)),
      whole_switches_(!clos_),
      senders_(topology.links().size()),
      exits_(topology.links().size()) {
  for (size_t tier = 0; tier < latencies_.size(); ++tier) {
    latencies_[tier] = experiment.switches.tiers[tier].latency;
  }
  delays_.reserve(topology.links().size());
  for (const Link& link : topology.links()) {
    delays_.push_back(link.rate.serialization(0) + link.latency + latency_at(link.to));
  }
  if (clos_) find_places(*clos_);
  add_elements();
  first_rack_part_ = ElementId(elements_.size());
  can_be_cut_by_planes_ = sync == SyncMode::kCausal && clos_ && !place_table_ && pods() > 1;
  CHECK(cut == Cut::kPods || can_be_cut_by_planes_);
  if (cut == Cut::kPlanes) add_rack_parts();
  if (cut == Cut::kPlanes || whole_tors_ != whole_switches_) {
    auto joined = std::make_shared<Layout>(*this);
    if (whole_tors_) {
      joined->whole_switches_ = true;
      joined->make_whole(Stage::kCoreDown);
      joined->make_whole(Stage::kAggregationDown);
    }
    joined->connect_all();
    joined_ = std::move(joined);
  }
  cut_ = cut;
  if (cut == Cut::kPlanes) make_whole(Stage::kCoreDown);
  for (ElementId id = first_rack_part_; id < elements_.size(); ++id)
    give_ports(id, elements_[id].first_port, elements_[id].port_count);
  connect_all();
}

// They have no ports yet.
void Layout::add_rack_parts() {
  const FatTree& tree = topology_.fat_tree().value();
  const uint32_t ports = tree.aggregation_down_links() / tree.racks_per_pod;
  for (ElementId id = 0; id < first_rack_part_; ++id) {
    if (elements_[id].stage != Stage::kAggregationDown) continue;
    for (uint32_t rack = 0; rack < tree.racks_per_pod; ++rack) {
      Element part = elements_[id];
      part.first_port = part.first_port + rack * ports;
      part.port_count = ports;
      part.rack = part.pod * tree.racks_per_pod + rack;
      elements_.push_back(part);
    }
  }
}

void Layout::give_ports(ElementId id, LinkId first, uint32_t count) {
  elements_[id].first_port = first;
  elements_[id].port_count = count;
  std::fill_n(senders_.begin() + first, count, id);
}

// An aggregation switch goes to its down ports. The cores are spread over the pods.
void Layout::make_whole(Stage stage) {
  for (ElementId id = 0; id < first_rack_part_; ++id) {
    const Element& element = elements_[id];
    const Node& node = topology_.node(element.node);
    if (element.stage == stage && (stage != Stage::kCoreDown || element.pod == element.node % pods()))
      give_ports(id, node.first_link, node.link_count);
  }
}

Owners Layout::with_rack_parts(Owners placed) const {
  for (ElementId id(placed.size()); id < elements_.size(); ++id)
    placed.push_back(PartitionId{placed[fed_by(id)]});
  return placed;
}

Layout::NicRange Layout::nics_below(NodeId id) const {
  const FatTree& tree = topology_.fat_tree().value();
  const Node& node = topology_.node(id);
  const uint32_t pod_hosts = tree.racks_per_pod * tree.hosts_per_rack;
  if (node.tier == Tier::kTor) {
    const HostId first{node.rack / tree.rack_switches() * tree.hosts_per_rack};
    if (tree.wiring != Wiring::kRails) return {nic_of(first), tree.hosts_per_rack};
    return {nic_of(first, node.rack % tree.rack_switches()), tree.hosts_per_rack, UINT32_MAX};
  }
  if (node.tier == Tier::kAggregation) return {NicId{node.pod * pod_hosts}, pod_hosts};
  return {0, topology_.hosts()};
}

// A fat tree's hosts are already in order, unless its racks count as pods.
void Layout::find_places(const Clos& clos) {
  if (topology_.fat_tree() && clos.top == Tier::kCore) {
    pod_places_ = topology_.hosts() / clos.pods;
    return;
  }
  pod_places_ = racks_of_largest_pod(topology_, clos);
  std::vector<uint32_t> taken(clos.pods);
  std::vector<NicId> by_rack;
  for (uint32_t rack = 0; rack < topology_.racks(); ++rack) {
    const uint32_t pod = clos.pod_of[topology_.tor(rack)];
    by_rack.emplace_back(pod * pod_places_ + taken[pod]++);
  }
  // In a plane, a packet for another plane's NIC goes toward that NIC's host, as in nics_below().
  const bool has_planes = topology_.fat_tree() && topology_.fat_tree()->wiring == Wiring::kPlanes;
  std::vector<NicId> table;
  for (uint32_t index = 0; index < topology_.host_nics(); ++index) {
    for (HostId host = 0; host < topology_.hosts(); ++host)
      table.push_back(by_rack[topology_.rack_of(nic_of(host, has_planes ? 0 : index))]);
  }
  place_table_ = std::make_shared<const std::vector<NicId>>(std::move(table));
  places_ = {place_table_->data(), topology_.hosts()};
}

Layout::NicRange Layout::places_below(NodeId id) const {
  if (!place_table_) return nics_below(id);
  if (topology_.node(id).tier == Tier::kTor) return {places_.of(nic_below(id)), 1};
  return {NicId{pod_of(id) * pod_places_}, pod_places_};
}

NicId Layout::nic_below(NodeId tor) const {
  return topology_.nic_on(topology_.link(topology_.node(tor).first_link).reverse);
}

void Layout::add_elements() {
  const auto add_each = [&](Tier tier, Stage stage, auto has_port, uint32_t pod = kNowhere) {
    for (NodeId id{tier == Tier::kHost ? 0 : topology_.hosts()}; id < topology_.nodes().size(); ++id) {
      if (topology_.node(id).tier == tier)
        add_element(id, stage, pod == kNowhere ? pod_of(id) : pod, has_port);
    }
  };
  const auto any = [](LinkId) { return true; };
  const auto up = [&](LinkId link) { return rises(link); };
  const auto add_down = [&](Tier tier, Stage stage) {
    add_each(tier, stage, [&](LinkId link) { return is_whole(tier) || !rises(link); });
  };

  const Tier top = clos_ ? clos_->top : Tier::kCore;
  add_each(Tier::kHost, Stage::kHost, any);
  if (!whole_tors_) add_each(Tier::kTor, Stage::kTorUp, up);
  if (!whole_switches_ && top == Tier::kCore) add_each(Tier::kAggregation, Stage::kAggregationUp, up);
  if (whole_switches_) add_each(top, Stage::kCoreDown, any);
  for (uint32_t pod = 0; pod < pods(); ++pod)
    add_each(
        top, Stage::kCoreDown, [&](LinkId link) { return pod_of(topology_.link(link).to) == pod; }, pod);
  if (top == Tier::kCore) add_down(Tier::kAggregation, Stage::kAggregationDown);
  add_down(Tier::kTor, Stage::kTorDown);
}

// Unless it would have no port.
void Layout::add_element(NodeId id, Stage stage, uint32_t pod, const auto& has_port) {
  const Node& node = topology_.node(id);
  const uint32_t rack_switches = topology_.fat_tree() ? topology_.fat_tree()->rack_switches() : 1;
  Element element{.node = id,
                  .stage = stage,
                  .pod = pod,
                  .rack = node.rack == kNowhere ? kNowhere : node.rack / rack_switches,
                  .plane = node.plane};
  for (const LinkId link : topology_.links_of(id)) {
    if (!has_port(link)) continue;
    senders_[link] = ElementId(elements_.size());
    if (element.port_count == 0) element.first_port = link;
    element.port_count = link - element.first_port + 1;
  }
  if (element.port_count != 0) elements_.push_back(element);
}

void Layout::connect_all() {
  for (const Link& port : topology_.links()) inputs_.push_back({port.reverse, senders_[port.reverse]});
  for (ElementId id = 0; id < elements_.size(); ++id) connect(id);
  for (NodeId id = 0; id < topology_.nodes().size(); ++id) find_exits_into(id);
}

// Input i of an element is the reverse of its node's link i. Up ports that nobody can pause have only those
// from below. Where a graph lists another link among them, its place repeats the first of them, and nothing
// arrives there.
void Layout::connect(ElementId id) {
  Element& element = elements_[id];
  std::span<const LinkId> links = topology_.links_of(element.node);
  element.first_input = links.front();
  if (senders_[element.first_port] != id) return;
  const bool up =
      element.stage == Stage::kTorUp || (element.stage == Stage::kAggregationUp && changes(Stage::kCoreDown));
  const auto feeds = [&](LinkId link) { return !up || !rises(link); };
  while (!feeds(links.back())) links = links.first(links.size() - 1);
  element.input_count = links.size();
  if (element.input_count > kSwitchPortsMax) {
    throw InputError("{} has {} ports, and the limit is {}.\nSpread them over more switches.",
                     topology_.name(element.node), element.input_count, kSwitchPortsMax);
  }
  if (std::ranges::all_of(links, feeds)) return;
  element.first_input = inputs_.size();
  for (const LinkId port : links) {
    const LinkId link = topology_.link(feeds(port) ? port : *std::ranges::find_if(links, feeds)).reverse;
    inputs_.push_back({link, senders_[link]});
  }
}

void Layout::find_exits_into(NodeId id) {
  const std::span<const LinkId> links = topology_.links_of(id);
  std::set<ElementId> parts;  // the up ports before the down ports, or a top switch's by pod
  for (const LinkId link : links) parts.insert(senders_[link]);
  const int64_t first = *parts.begin(), second = *std::next(parts.begin(), parts.size() > 1);
  const bool is_top = elements_[*parts.begin()].stage == Stage::kCoreDown;
  for (uint32_t input = 0; input < links.size(); ++input) {
    Exit& exit =
        exits_[topology_.link(links[input]).reverse] = {.element = is_top ? first : second, .input = input};
    if (parts.size() == 1) continue;
    if (is_top) {
      exit.stride = second - first;
      exit.part_hosts = NicDivisor(pod_places_).packed();
    } else if (!rises(links[input]) || parts.size() > 2) {
      exit.stride = first - second;
      if (parts.size() > 2) exit.part_hosts = NicDivisor(topology_.fat_tree()->hosts_per_rack).packed();
      const NicRange below = places_below(id);
      exit.first_below = below.first.number;
      exit.hosts_below = below.count;
      exit.rail = below.mask == UINT32_MAX ? -1 : 0;
    }
  }
}

}  // namespace slowlight
