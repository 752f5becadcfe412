#include "experiment/switch_groups.hpp"

#include <algorithm>
#include <set>

#include "experiment/limits.hpp"
#include "experiment/text.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

std::string_view key_of(Tier tier) { return kSwitchTierKeys[static_cast<size_t>(tier) - 1]; }

std::optional<Rate> rate_of(const Setting& entry) { return parse_rate(entry.key()); }

// `rates` are those of the ports that the layer is for.
void check_by_rate(const Setting& layer, const std::vector<Rate>& rates) {
  if (!layer["by_rate"]) return;
  for (const Setting& entry : layer["by_rate"].entries()) {
    if (!rate_of(entry) || (entry && std::ranges::count(rates, rate_of(entry)) == 0)) {
      entry.fail("is the rate of none of these ports.\nOne that they have is {}.",
                 format_rate(rates.front()));
    }
    entry.allow_keys({"port_buffer", "buffer_scope", "ecn", "trim", "weights", "telemetry"});
  }
}

// Returns its switches, which it adds to `taken`.
std::vector<NodeId> read_overridden(const Setting& entry, const Topology& topology, std::set<NodeId>& taken,
                                    bool was_read) {
  if (!was_read)
    entry.allow_keys({"switches", "port_buffer", "buffer_scope", "ecn", "trim", "weights", "telemetry",
                      "shared_buffer", "pfc", "own", "by_rate"});
  const std::string first = topology.name(NodeId{topology.hosts()});
  std::vector<NodeId> nodes;
  for (const Setting& name : entry["switches"].items()) {
    const NodeId node = topology.find(name.text()).value_or(0);
    if (node < topology.hosts()) {
      name.fail("is {}, which is no switch of this network.\nTheir names run from {} to {}.",
                quoted_text(name.text()), first, topology.name(NodeId(topology.nodes().size() - 1)));
    }
    if (!taken.insert(node).second) name.fail("names {} again.\nName each switch once.", name.text());
    nodes.push_back(node);
  }
  if (nodes.empty()) entry["switches"].fail("is missing.\nAdd it, as in \"switches: [{}]\".", first);
  if (!was_read) check_by_rate(entry, port_rates(topology, nodes));
  return nodes;
}

}  // namespace

Layers SwitchGroup::keys_at(Rate rate) const {
  Layers layers;
  for (const auto part : {std::span(keys.maps).first(2), std::span(keys.maps).subspan(2)}) {
    layers.maps.insert(layers.maps.end(), part.begin(), part.end());
    for (const Setting& layer : part) {
      for (const Setting& entry : layer["by_rate"].entries()) {
        if (rate_of(entry) == rate) layers.maps.push_back(entry);
      }
    }
  }
  return layers;
}

std::vector<Rate> port_rates(const Topology& topology, const std::vector<NodeId>& nodes) {
  std::vector<Rate> rates;
  for (const NodeId node : nodes) {
    for (const LinkId port : topology.links_of(node)) {
      if (std::ranges::count(rates, topology.link(port).rate) == 0) rates.push_back(topology.link(port).rate);
    }
  }
  return rates;
}

std::vector<SwitchGroup> switch_groups(const Setting& section, const Topology& topology, bool was_read) {
  section.allow_keys({"port_buffer", "buffer_scope", "ecn", "trim", "weights", "telemetry", "shared_buffer",
                      "pfc", "routing", "flowlet_gap", "latency", "own", "by_rate", "tor", "aggregation",
                      "core", "overrides"});
  std::vector<SwitchGroup> groups;
  std::vector<NodeId> all;
  for (const Tier tier : {Tier::kTor, Tier::kAggregation, Tier::kCore}) {
    const Setting layer = section[key_of(tier)];
    SwitchGroup group{
        static_cast<size_t>(tier), fmt::format("the tier {}", key_of(tier)), {}, {{section, layer}}};
    for (NodeId node{topology.hosts()}; node < topology.nodes().size(); ++node) {
      if (topology.node(node).tier == tier) group.nodes.push_back(node);
    }
    if (group.nodes.empty() && layer) layer.fail("is a tier that this network lacks.\nRemove it.");
    if (group.nodes.empty()) continue;
    layer.allow_keys({"port_buffer", "buffer_scope", "ecn", "trim", "weights", "telemetry", "shared_buffer",
                      "pfc", "routing", "flowlet_gap", "latency", "own", "by_rate"});
    if (!was_read) check_by_rate(layer, port_rates(topology, group.nodes));
    all.insert(all.end(), group.nodes.begin(), group.nodes.end());
    groups.push_back(std::move(group));
  }
  if (!was_read) check_by_rate(section, port_rates(topology, all));

  const std::vector<Setting> overrides = section["overrides"].items();
  if (overrides.size() > kSwitchOverridesMax)
    section["overrides"].fail("has {} entries.\nThe limit is {}.", overrides.size(), kSwitchOverridesMax);
  const size_t tiers = groups.size();
  std::set<NodeId> taken;
  for (size_t place = SwitchSettings::kTiers; const Setting& entry : overrides) {
    std::map<Tier, std::vector<NodeId>> by_tier;
    for (const NodeId node : read_overridden(entry, topology, taken, was_read))
      by_tier[topology.node(node).tier].push_back(node);
    for (const auto& [tier, nodes] : by_tier)
      groups.push_back(
          {place++, topology.name(nodes.front()), nodes, {{section, section[key_of(tier)], entry}}});
  }
  for (SwitchGroup& tier : std::span(groups).first(tiers))
    std::erase_if(tier.nodes, [&](NodeId node) { return taken.contains(node); });
  return groups;
}

}  // namespace slowlight
