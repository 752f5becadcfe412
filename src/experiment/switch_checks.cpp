#include <algorithm>
#include <bit>
#include <cmath>

#include "experiment/switch_groups.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

// Refuses a key of `layer` that none of the tiers under it would use.
void check_all_used(const Setting& layer, std::span<const TierSettings> tiers) {
  if (!layer) return;
  const auto uses_port_buffer = [](const TierSettings& tier) {
    return !tier.ports.empty() && !tier.shared_buffer;
  };
  const auto uses_gap = [](const TierSettings& tier) { return tier.routing >= Routing::kFlowlet; };
  if (layer["port_buffer"] && std::ranges::none_of(tiers, uses_port_buffer)) {
    layer["port_buffer"].fail(
        "has no effect beside `shared_buffer`.\nRemove one of the two, or --set it to null.");
  }
  if (layer["by_rate"]) {
    for (const Setting& entry : layer["by_rate"].entries()) check_all_used(entry, tiers);
  }
  if (layer["flowlet_gap"] && std::ranges::none_of(tiers, uses_gap)) {
    layer["flowlet_gap"].fail("has no effect.\nSet `routing` to flowlet or adaptive, or remove it.");
  }
}

void check_buffer(const Layers& keys, const SwitchSettings& settings, const Topology& topology, NodeId node) {
  const TierSettings& tier = settings.of(topology, node);
  for (const LinkId port : topology.links_of(node)) {
    const LinkId input = topology.link(port).reverse;
    const uint64_t needed = settings.headroom_needed(topology, input);
    if (settings.lossless_on(topology, input) != 0 && settings.headroom(topology, input) < needed) {
      keys["pfc"]["headroom"].fail(
          "is {}, but the link {} needs at least {}.\nRaise it, or remove the key to use the computed value.",
          format_bytes(settings.headroom(topology, input)), topology.link_name(input), format_bytes(needed));
    }
  }
  const uint64_t headroom = settings.headroom_total(topology, node);
  const auto packet = static_cast<uint64_t>(topology.mtu() / std::min(1.0, tier.shared_buffer->alpha)) + 1;
  if (tier.shared_buffer->bytes < headroom + packet) {
    keys["shared_buffer"]["size"].fail(
        "is {}, but {} needs {} for a queue of one packet and {} of PFC headroom.\nRaise it{}.",
        format_bytes(tier.shared_buffer->bytes), topology.name(node), format_bytes(packet),
        format_bytes(headroom), tier.pfc ? ", or list fewer `pfc.priorities`" : " or `alpha`");
  }
}

// No output queue of the switch gets longer. Each account can take alpha / (1 + alpha) of what the others
// leave, and under PFC one queue may hold the packets of an account at every other input.
uint64_t shared_queue_bytes_max(const SwitchSettings& settings, const PortSettings& port,
                                const Topology& topology, NodeId node) {
  const TierSettings& tier = settings.of(topology, node);
  const auto& [bytes, alpha] = tier.shared_buffer.value();
  size_t accounts = 1;
  if (tier.pfc) {
    accounts = topology.links_of(node).size() - 1;
    if (port.buffer_scope == BufferScope::kPort)
      accounts = accounts * std::popcount(tier.pfc->priorities) + 1;
  }
  const auto shared = static_cast<double>(bytes - settings.headroom_total(topology, node));
  return bytes - static_cast<uint64_t>(shared / std::pow(1 + alpha, accounts));
}

void check_marks_can_come(const SwitchGroup& group, const SwitchSettings& settings,
                          const Topology& topology) {
  const bool is_shared = settings.tiers[group.place].shared_buffer.has_value();
  for (const PortSettings& port : settings.tiers[group.place].ports) {
    if (!port.ecn) continue;
    uint64_t longest = port.buffer_bytes;
    for (const NodeId node : group.nodes) {
      if (is_shared) longest = std::max(longest, shared_queue_bytes_max(settings, port, topology, node));
    }
    for (const Setting& ecn : group.keys_at(port.rate)["ecn"].items()) {
      const uint64_t least = ecn["min"].bytes(0, UINT64_MAX);
      if (least < longest) continue;
      ecn["min"].fail(
          "is {0}, but with this `{1}` no queue of a {2} port in {3} gets longer than {4}, so it would "
          "mark nothing.\nLower it, raise `{1}`, or set `ecn: off` for those ports.",
          format_bytes(least), is_shared ? "shared_buffer" : "port_buffer", format_rate(port.rate),
          group.name, format_bytes(longest));
    }
  }
}

void check_pauses_are_obeyed(const SwitchGroup& group, const SwitchSettings& settings,
                             const Topology& topology) {
  const auto holds_sender = [&](NodeId node) { return settings.headroom_total(topology, node) != 0; };
  if (!settings.tiers[group.place].pfc || std::ranges::any_of(group.nodes, holds_sender)) return;
  group.keys["pfc"].fail(
      "can hold no sender of {}: no switch next to it has PFC at any of these priorities.\n"
      "Give the next tier the same `pfc`, or set `pfc: off` for this one.",
      group.name);
}

}  // namespace

void check_switch_settings(const std::vector<SwitchGroup>& groups, const SwitchSettings& settings,
                           const Topology& topology) {
  std::map<std::string, std::vector<TierSettings>> under;  // by the path of each layer
  for (const SwitchGroup& group : groups) {
    for (const Setting& layer : group.keys.maps) under[layer.path()].push_back(settings.tiers[group.place]);
  }
  for (const SwitchGroup& group : groups) {
    for (const Setting& layer : group.keys.maps) check_all_used(layer, under[layer.path()]);
  }
  for (const SwitchGroup& group : groups) {
    if (!settings.tiers[group.place].shared_buffer) continue;
    for (const NodeId node : group.nodes) check_buffer(group.keys, settings, topology, node);
  }
  for (const SwitchGroup& group : groups) {
    check_marks_can_come(group, settings, topology);
    check_pauses_are_obeyed(group, settings, topology);
  }
}

}  // namespace slowlight
