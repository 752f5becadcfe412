#include "fabric/layout.hpp"

#include <algorithm>

#include "experiment/experiment.hpp"
#include "experiment/limits.hpp"

namespace slowlight {
namespace {

// An element is a host, a core's end of a cable, or a half of a switch.
static_assert(kCablesMax + 2 * kSwitchesMax + kHostsMax < 1 << Layout::Exit::kElementBits);
static_assert(Layout::Exit{.input = kSwitchPortsMax}.input == kSwitchPortsMax);

bool needs_whole_switches(const Experiment& experiment, const Topology& topology) {
  // A route around a failure may go down and up again, which split switches have no inlet for. Nor have they
  // for a header that turns back.
  const auto reroutes = [](const Fault& fault) { return fault.reroutes(); };
  const auto shares = [](const TierSettings& tier) { return tier.shared_buffer.has_value(); };
  return !topology.fat_tree() || std::ranges::any_of(experiment.faults, reroutes) ||
         std::ranges::any_of(experiment.switches.tiers, shares) || experiment.switches.returns_headers();
}

// A header turns back whenever one port's queue is full, and no switch promises anything about that.
bool can_promise(const Experiment& experiment, const Topology& topology) {
  return experiment.sync == SyncMode::kCausal && topology.fat_tree() && topology.fat_tree()->pods > 1 &&
         !experiment.switches.returns_headers();
}

}  // namespace

Layout::Layout(const Experiment& experiment, const Topology& topology)
    : topology_(topology),
      whole_tors_(needs_whole_switches(experiment, topology)),
      whole_switches_(whole_tors_ && !can_promise(experiment, topology)),
      senders_(topology.links().size()),
      exits_(topology.links().size()) {
  for (size_t tier = 0; tier < latencies_.size(); ++tier) {
    latencies_[tier] = experiment.switches.tiers[tier].latency;
  }
  delays_.reserve(topology.links().size());
  for (const Link& link : topology.links()) {
    delays_.push_back(link.rate.serialization(0) + link.latency + latency_at(link.to));
  }
  add_elements();
  for (ElementId id = 0; id < elements_.size(); ++id) connect(id);
  if (whole_tors_ == whole_switches_) return;
  auto joined = std::make_shared<Layout>(*this);
  joined->join();
  joined_ = std::move(joined);
}

// An aggregation switch goes to its down ports. The cores are spread over the pods.
void Layout::join() {
  whole_switches_ = true;
  const uint32_t pods = topology_.fat_tree().value().pods;
  std::vector<ElementId> occupied;
  for (ElementId id = 0; id < elements_.size(); ++id) {
    Element& element = elements_[id];
    element.first_input = element.input_count = 0;
    if (element.stage == Stage::kAggregationUp ||
        (element.stage == Stage::kCoreDown && element.pod != element.node % pods))
      continue;
    element.first_port = topology_.node(element.node).first_link;
    element.port_count = topology_.node(element.node).link_count;
    std::fill_n(senders_.begin() + element.first_port, element.port_count, id);
    occupied.push_back(id);
  }
  inputs_ = {};
  inputs_.shrink_to_fit();
  for (const ElementId id : occupied) connect(id);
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

void Layout::add_elements() {
  const auto each = [&](Tier tier, auto add) {
    for (NodeId id = 0; id < topology_.nodes().size(); ++id) {
      if (topology_.node(id).tier == tier) add(id, topology_.node(id));
    }
  };
  const auto add_up = [&](Tier tier, Stage stage) {
    each(tier, [&](NodeId id, const Node& node) {
      if (node.link_count > node.down_links) {
        add_element(id, stage, node.down_links, node.link_count - node.down_links);
      }
    });
  };
  const auto add_down = [&](Tier tier, Stage stage) {
    each(tier, [&](NodeId id, const Node& node) {
      add_element(id, stage, 0, is_whole(tier) ? node.link_count : node.down_links);
    });
  };

  each(Tier::kHost, [&](NodeId id, const Node& node) { add_element(id, Stage::kHost, 0, node.link_count); });
  if (whole_switches_) {
    add_down(Tier::kCore, Stage::kCoreDown);
  } else {
    if (!whole_tors_) add_up(Tier::kTor, Stage::kTorUp);
    add_up(Tier::kAggregation, Stage::kAggregationUp);
    for (uint32_t pod = 0; pod < topology_.fat_tree().value().pods; ++pod) {
      each(Tier::kCore, [&](NodeId id, const Node&) {
        add_element(id, Stage::kCoreDown, pod, 1);
        elements_.back().pod = pod;
      });
    }
  }
  add_down(Tier::kAggregation, Stage::kAggregationDown);
  add_down(Tier::kTor, Stage::kTorDown);
}

void Layout::add_element(NodeId id, Stage stage, uint32_t port_offset, uint32_t port_count) {
  const Node& node = topology_.node(id);
  const LinkId first_port = node.first_link + port_offset;
  const uint32_t rack_switches = topology_.fat_tree() ? topology_.fat_tree()->rack_switches() : 1;
  std::fill_n(senders_.begin() + first_port, port_count, ElementId(elements_.size()));
  elements_.push_back({.node = id,
                       .stage = stage,
                       .first_port = first_port,
                       .port_count = port_count,
                       .pod = node.pod,
                       .rack = node.rack == kNowhere ? kNowhere : node.rack / rack_switches,
                       .plane = node.plane});
}

// Input i of an element is the reverse of its node's link i. An up element has only those from below.
void Layout::connect(ElementId id) {
  Element& element = elements_[id];
  const Node& node = topology_.node(element.node);
  const bool up = element.stage == Stage::kTorUp || element.stage == Stage::kAggregationUp;
  element.first_input = inputs_.size();
  element.input_count = up ? node.down_links : node.link_count;
  if (element.input_count > kSwitchPortsMax) {
    throw InputError("{} has {} ports, and the limit is {}.\nSpread them over more switches.",
                     topology_.name(element.node), element.input_count, kSwitchPortsMax);
  }
  for (uint32_t input = 0; input < element.input_count; ++input) {
    const LinkId link = topology_.link(node.first_link + input).reverse;
    inputs_.push_back({link, senders_[link]});
    if (element.first_port == node.first_link) exits_[link] = exit_into(element.node, input);
  }
}

Layout::Exit Layout::exit_into(NodeId id, uint32_t input) const {
  const Node& node = topology_.node(id);
  const auto element = [&](uint32_t port) -> int64_t { return senders_[node.first_link + port]; };
  Exit exit{.element = element(0), .input = input};
  if (is_whole(node.tier) || node.tier == Tier::kHost) return exit;
  if (node.tier == Tier::kCore && node.link_count > 1) {
    exit.stride = element(1) - element(0);
    exit.pod_hosts = NicDivisor(topology_.hosts() / node.link_count).packed();
  } else if (input < node.down_links && node.link_count > node.down_links) {
    exit.stride = element(node.down_links) - element(0);
    const NicRange below = nics_below(id);
    exit.first_below = below.first;
    exit.hosts_below = below.count;
    exit.rail = below.mask == UINT32_MAX ? -1 : 0;
  }
  return exit;
}

}  // namespace slowlight
