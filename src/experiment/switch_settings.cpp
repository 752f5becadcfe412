#include "experiment/switch_settings.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.hpp"
#include "experiment/switch_groups.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

constexpr uint64_t kBufferBytesMax = uint64_t{1} << 30;
constexpr uint64_t kHeaderBufferBytesMin = 100'000;  // by default
constexpr Duration kFlowletGap = 50us;
constexpr Duration kSwitchLatencyMax = 1ms;
constexpr uint32_t kQuantumBytesMin = 64;
constexpr uint32_t kTrimBytesMin = 28;  // the IP and UDP headers

// A feature is a map of its settings, perhaps empty. `off` lets a narrower layer or --set take it away.
bool is_off(const Setting& feature) {
  return !feature.is_map() && !feature.is_list() && (feature.text() == "off" || feature.text() == "false");
}

// For a feature that has no keys.
bool asks_for_defaults(const Setting& feature) {
  if (!feature.is_map()) return false;
  if (!feature.entries().empty()) feature.fail("has no keys of its own.\nRemove them.");
  feature.allow_keys({});
  return true;
}

EcnSettings read_ecn(const Setting& section) {
  section.allow_keys({"min", "max", "probability", "at", "priorities"});
  EcnSettings ecn;
  ecn.bytes_min = section["min"].or_default("100kB").bytes(0, kBufferBytesMax);
  ecn.bytes_max = section["max"].or_default(section["min"].text()).bytes(ecn.bytes_min, kBufferBytesMax);
  ecn.probability = section["probability"].or_default("1").number(0, 1);
  ecn.at = section["at"].or_default("enqueue").choice<EcnSettings::Moment>({"enqueue", "dequeue"});
  return ecn;
}

// One set of thresholds for all priorities, or a list of them, each for its own.
void read_marking(const Setting& section, PortSettings& port) {
  if (!section.is_list() && !section["priorities"]) {
    port.ecn = read_ecn(section);
    return;
  }
  if (port.buffer_scope == BufferScope::kPort)
    section.fail("goes by priority, but `buffer_scope` is port.\nRemove that, or `priorities`.");
  port.ecn_by_priority.resize(kPriorities);
  for (const Setting& entry : section.items()) {
    const EcnSettings ecn = read_ecn(entry);
    if (port.ecn && port.ecn->at != ecn.at) entry["at"].fail("differs among priorities.\nGive all the same.");
    if (!port.ecn || ecn.bytes_min < port.ecn->bytes_min) port.ecn = ecn;
    if (entry["priorities"].items().empty())
      entry["priorities"].fail("is missing.\nAdd it, as in \"priorities: [0, 3]\".");
    for (const Setting& priority : entry["priorities"].items()) {
      if (std::exchange(port.ecn_by_priority[priority.integer(0, kPriorities - 1)], ecn))
        priority.fail("names priority {} again.\nName each once.", priority.text());
    }
  }
}

TrimSettings read_trim(const Setting& section, uint32_t mtu) {
  section.allow_keys({"size", "priority", "header_buffer", "return_to_sender"});
  TrimSettings trim;
  trim.bytes = section["size"].or_default("64B").bytes(kTrimBytesMin, mtu);
  trim.priority = section["priority"].or_default("7").integer(1, kPriorities - 1);
  if (section["header_buffer"].or_default("auto").text() != "auto")
    trim.header_buffer_bytes = section["header_buffer"].bytes(mtu, kBufferBytesMax);
  trim.returns = section["return_to_sender"].or_default("false").boolean();
  return trim;
}

// Plain numbers count packets, and sizes count bytes.
void read_weights(const Setting& list, PortSettings& port) {
  if (!list || is_off(list) || asks_for_defaults(list)) return;
  const std::vector<Setting> items = list.items();
  if (items.size() != kPriorities) {
    list.fail("has {} entries.\nGive one for each priority from 0 to 7: a weight, or `strict`.",
              items.size());
  }
  for (uint32_t priority = 0; priority < kPriorities; ++priority) {
    const Setting& item = items[priority];
    if (item.text() == "strict") continue;
    const bool is_size = item.text().ends_with('B');
    if (port.weighted() && is_size != port.weighs_bytes())
      item.fail("mixes sizes with counts of packets.\nWrite all weights like 3kB, or all like 2.");
    port.weights[priority] = is_size ? 1 : item.integer(1, UINT8_MAX);
    if (is_size) port.quantum_bytes[priority] = item.bytes(kQuantumBytesMin, kBufferBytesMax);
  }
}

PortSettings read_port(const Layers& keys, Rate rate, uint32_t mtu) {
  PortSettings port{.rate = rate};
  if (!is_on(keys["shared_buffer"])) {
    port.buffer_bytes = keys["port_buffer"].or_default("500kB").bytes(mtu, kBufferBytesMax);
  }
  port.buffer_scope = keys["buffer_scope"].or_default("priority").choice<BufferScope>({"port", "priority"});
  if (keys["ecn"].is_list() || is_on(keys["ecn"])) read_marking(keys["ecn"], port);
  if (is_on(keys["trim"])) port.trim = read_trim(keys["trim"], mtu);
  read_weights(keys["weights"], port);
  port.telemetry = keys["telemetry"] && (asks_for_defaults(keys["telemetry"]) || keys["telemetry"].boolean());
  return port;
}

SharedBufferSettings read_shared_buffer(const Setting& section, uint32_t mtu) {
  section.allow_keys({"size", "alpha"});
  return {.bytes = section["size"].or_default("32MB").bytes(mtu, kBufferBytesMax),
          .alpha = section["alpha"].or_default("0.125").number(1.0 / 1024, 1024)};
}

PfcSettings read_pfc(const Setting& section, const TierSettings& tier) {
  if (!tier.shared_buffer) section.fail("needs a shared buffer.\nAdd `shared_buffer: {{size: 32MB}}`.");
  section.allow_keys({"priorities", "headroom", "resume_offset"});
  uint8_t header_queues = 0;
  for (const PortSettings& port : tier.ports) header_queues |= port.trim ? 1 << port.trim->priority : 0;

  PfcSettings pfc;
  const Setting priorities = section["priorities"].or_default("all");
  if (!priorities.is_list() && priorities.text() == "all") {
    pfc.priorities = ~header_queues;
  } else {
    for (const Setting& item : priorities.items()) pfc.priorities |= 1 << item.integer(0, kPriorities - 1);
  }
  if (pfc.priorities == 0) priorities.fail("is empty.\nList the lossless priorities, or remove `pfc`.");
  if (pfc.priorities & header_queues) {
    priorities.fail("includes the priority of trimmed packets, which has its own buffer.\nLeave it out.");
  }
  if (section["headroom"].or_default("auto").text() != "auto") {
    pfc.headroom_bytes = section["headroom"].bytes(0, kBufferBytesMax);
  }
  pfc.resume_offset_bytes = section["resume_offset"].or_default("3kB").bytes(0, kBufferBytesMax);
  return pfc;
}

// The lower threshold that is customary with DCQCN, lowered to fit a small buffer.
uint64_t threshold_for_dcqcn(const TierSettings& tier, const PortSettings& port, uint64_t headroom) {
  return std::min(port.rate.bits_per_second / 250'000,
                  tier.longest_queue(port, headroom) / 5);  // 400 kB at 100 Gb/s
}

TierSettings read_group(const SwitchGroup& group, const Topology& topology) {
  TierSettings settings;
  for (const Rate rate : port_rates(topology, group.nodes))
    settings.ports.push_back(read_port(group.keys_at(rate), rate, topology.mtu()));
  const Layers& keys = group.keys;
  if (!group.nodes.empty() && is_on(keys["shared_buffer"])) {
    settings.shared_buffer = read_shared_buffer(keys["shared_buffer"], topology.mtu());
  }
  for (PortSettings& port : settings.ports) {
    if (port.trim && port.trim->header_buffer_bytes == 0)
      port.trim->header_buffer_bytes =
          std::clamp(2 * settings.longest_queue(port), kHeaderBufferBytesMin, kBufferBytesMax);
  }
  if (!group.nodes.empty() && is_on(keys["pfc"])) settings.pfc = read_pfc(keys["pfc"], settings);
  settings.routing =
      keys["routing"].or_default("ecmp").choice<Routing>({"ecmp", "spray", "flowlet", "adaptive"});
  // This default is not written down, where a tier with adaptive routing would inherit it.
  if (settings.routing == Routing::kFlowlet) settings.flowlet_gap = kFlowletGap;
  if (settings.routing >= Routing::kFlowlet && keys["flowlet_gap"]) {
    settings.flowlet_gap = keys["flowlet_gap"].duration();
  }
  settings.latency = keys["latency"].or_default("0ns").duration();
  if (settings.latency > kSwitchLatencyMax)
    keys["latency"].fail("is above 1ms.\nPut long delays on the links.");
  return settings;
}

}  // namespace

bool is_on(const Setting& feature) {
  if (!feature || feature.is_map()) return feature.is_map();
  if (!is_off(feature)) {
    feature.fail("is not a map.\nGive its settings, `{{}}` for their defaults, or `off`.");
  }
  return false;
}

bool SwitchSettings::has_timers() const {
  return std::ranges::any_of(tiers,
                             [](const TierSettings& tier) { return tier.own && tier.own->has_timers; });
}

const PortSettings& TierSettings::port(Rate rate) const {
  const auto found = std::ranges::find(ports, rate, &PortSettings::rate);
  CHECK(found != ports.end());
  return *found;
}

uint64_t TierSettings::longest_queue(const PortSettings& port, uint64_t headroom) const {
  if (!shared_buffer) return port.buffer_bytes;
  const auto& [bytes, alpha] = *shared_buffer;
  return static_cast<uint64_t>(static_cast<double>(bytes - headroom) * alpha / (1 + alpha));
}

uint8_t SwitchSettings::lossless_on(const Topology& topology, LinkId input) const {
  const auto at = [&](NodeId node) {
    return node < topology.hosts() ? uint8_t{UINT8_MAX}
                                   : of(topology, node).pfc.value_or(PfcSettings{}).priorities;
  };
  return at(topology.link(input).from) & at(topology.link(input).to);
}

uint64_t SwitchSettings::headroom_needed(const Topology& topology, LinkId input) const {
  const Link& link = topology.link(input);
  const Duration round_trip =
      2 * link.latency + latency_of(topology.node(link.from).tier) + latency_of(topology.node(link.to).tier);
  const auto on_the_way = __uint128_t{link.rate.bits_per_second} * to_ps(round_trip) / 8'000'000'000'000;
  // The packet that crosses the threshold, the one ahead of the pause frame, and the one that it finds begun.
  return static_cast<uint64_t>(on_the_way) + 3 * wire_bytes(topology.mtu()) + wire_bytes(0);
}

uint64_t SwitchSettings::headroom(const Topology& topology, LinkId input) const {
  const std::optional<PfcSettings>& pfc = of(topology, topology.link(input).to).pfc;
  return pfc ? pfc->headroom_bytes.value_or(headroom_needed(topology, input)) : 0;
}

uint64_t SwitchSettings::headroom_total(const Topology& topology, NodeId node) const {
  uint64_t bytes = 0;
  for (const LinkId port : topology.links_of(node)) {
    const LinkId input = topology.link(port).reverse;
    bytes += headroom(topology, input) * std::popcount(lossless_on(topology, input));
  }
  return bytes;
}

SwitchSettings read_switch_settings(const Setting& section, const Topology& topology) {
  const std::vector<SwitchGroup> groups = switch_groups(section, topology);
  SwitchSettings settings;
  settings.tiers.resize(std::max(groups.back().place + 1, SwitchSettings::kTiers));
  for (const SwitchGroup& group : groups) {
    settings.tiers[group.place] = read_group(group, topology);
    if (group.place < SwitchSettings::kTiers) continue;
    for (const NodeId node : group.nodes) settings.overridden[node] = group.place;
  }
  check_switch_settings(groups, settings, topology);
  return settings;
}

// All are found before any is written down, where a narrower layer would inherit it.
void mark_by_default(const Setting& section, const Topology& topology, SwitchSettings& settings) {
  struct Unmarked {
    PortSettings* port;
    Setting layer;
    uint64_t threshold;
  };
  std::vector<Unmarked> ports;
  std::vector<Setting> marking_by_code;
  for (const SwitchGroup& group : switch_groups(section, topology, true)) {
    uint64_t headroom = 0;
    for (const NodeId node : group.nodes)
      headroom = std::max(headroom, settings.headroom_total(topology, node));
    TierSettings& tier = settings.tiers[group.place];
    for (PortSettings& port : tier.ports) {
      if (group.keys_at(port.rate)["ecn"]) continue;
      if (tier.own && tier.own->marks) {
        marking_by_code.push_back(group.keys.maps.back()["by_rate"][format_rate(port.rate)]);
      } else {
        ports.push_back({&port, group.keys.maps.back(), threshold_for_dcqcn(tier, port, headroom)});
      }
    }
  }
  // The tiers of one override share its entry, which gets the least.
  std::ranges::stable_sort(ports, {}, &Unmarked::threshold);
  for (const auto& [port, layer, threshold] : ports) {
    const bool are_alike = ports.front().threshold == ports.back().threshold;
    const Setting ecn = (are_alike ? section : layer["by_rate"][format_rate(port->rate)])["ecn"];
    ecn["min"].or_default(fmt::format("{}B", threshold));
    ecn["max"].or_default(fmt::format("{}B", 4 * threshold));
    ecn["probability"].or_default("0.2");
    port->ecn = read_ecn(ecn);
  }
  for (const Setting& layer : marking_by_code) {
    if (!ports.empty() && !layer["ecn"] && !layer["ecn"]["min"]) layer["ecn"].or_default("off");
  }
}

}  // namespace slowlight
