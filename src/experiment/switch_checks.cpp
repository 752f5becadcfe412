#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>

#include "experiment/buffer_rule.hpp"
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

// No queue of the priority gets longer, at such ports of the switch. Each account can take alpha / (1 +
// alpha) of what the others leave, and under PFC one queue may hold the packets of an account at every other
// input.
uint64_t queue_bytes_max(const SwitchSettings& settings, const PortSettings& port, const Topology& topology,
                         NodeId node, uint32_t priority) {
  const TierSettings& tier = settings.of(topology, node);
  const bool is_one_queue = port.buffer_scope == BufferScope::kPort;
  if (port.trim && port.trim->priority == priority && !is_one_queue) return port.trim->header_buffer_bytes;
  if (!tier.shared_buffer) return port.buffer_bytes;
  const uint32_t priorities = is_one_queue ? UINT8_MAX : 1U << priority;
  uint64_t accounts = 0, accounts_min = kPriorities, headroom = 0;
  bool has_lossy = false;
  for (const LinkId link : topology.links_of(node)) {
    const LinkId input = topology.link(link).reverse;
    const uint32_t lossless = settings.lossless_on(topology, input) & priorities;
    const uint64_t count = std::popcount(lossless);
    accounts += count;
    headroom += count * settings.headroom(topology, input);
    if (topology.link(link).rate == port.rate) accounts_min = std::min(accounts_min, count);
    has_lossy |= lossless != priorities;
  }
  accounts += (has_lossy ? 1 : 0) - std::min(accounts, accounts_min);
  const BufferRule rule(settings, topology, node);
  if (has_lossy && tier.own && tier.own->manages_buffer) return rule.all_bytes + headroom;
  const double left = static_cast<double>(rule.all_bytes) / std::pow(1 + tier.shared_buffer->alpha, accounts);
  return rule.all_bytes - static_cast<uint64_t>(left) + headroom;
}

// Headers that one switch has cut need their queue at the others too, so it is enough that any can cut.
void check_trims_can_come(const std::vector<SwitchGroup>& groups, const SwitchSettings& settings,
                          const Topology& topology) {
  std::optional<Setting> unused;
  for (const SwitchGroup& group : groups) {
    for (const PortSettings& port : settings.tiers[group.place].ports) {
      if (!port.trim) continue;
      unused = group.keys_at(port.rate)["trim"];
      for (const NodeId node : group.nodes) {
        for (const LinkId link : topology.links_of(node)) {
          const uint32_t lossless = settings.lossless_on(topology, topology.link(link).reverse);
          if ((lossless | 1U << port.trim->priority) != UINT8_MAX) return;
        }
      }
    }
  }
  if (unused) {
    unused->fail(
        "has no effect, since PFC makes all other priorities lossless.\nList fewer `pfc.priorities`, or "
        "remove one "
        "of the two.");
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

void check_marks_can_come(const SwitchGroup& group, const SwitchSettings& settings,
                          const Topology& topology) {
  const bool is_shared = settings.tiers[group.place].shared_buffer.has_value();
  for (const PortSettings& port : settings.tiers[group.place].ports) {
    if (!port.ecn) continue;
    for (const Setting& ecn : group.keys_at(port.rate)["ecn"].items()) {
      uint32_t marked = ecn["priorities"] ? 0 : UINT8_MAX;
      for (const Setting& item : ecn["priorities"].items()) marked |= 1U << item.integer(0, kPriorities - 1);
      // Beside others, the headers' queue is no reason to mark.
      const bool is_for_headers = port.trim && marked == 1U << port.trim->priority;
      if (port.trim && !is_for_headers) marked &= ~(1U << port.trim->priority);
      const uint64_t least = ecn["min"].bytes(0, UINT64_MAX);
      uint64_t longest = 0;
      for (const NodeId node : group.nodes) {
        for (uint32_t left = marked; left != 0 && longest <= least; left &= left - 1)
          longest =
              std::max(longest, queue_bytes_max(settings, port, topology, node, std::countr_zero(left)));
      }
      if (least < longest) continue;
      ecn["min"].fail(
          "is {0}, but with this `{1}` no queue of a {2} port in {3} gets longer than {4}, so it would "
          "mark nothing.\nLower it, raise `{1}`, or set `ecn: off` for those ports.",
          format_bytes(least),
          is_for_headers ? "header_buffer"
          : is_shared    ? "shared_buffer"
                         : "port_buffer",
          format_rate(port.rate), group.name, format_bytes(longest));
    }
  }
}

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
    if (!is_on(group.keys["own"])) check_marks_can_come(group, settings, topology);
    check_pauses_are_obeyed(group, settings, topology);
  }
  check_trims_can_come(groups, settings, topology);
}

}  // namespace slowlight
