#include "experiment/switch_settings.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/check.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

constexpr uint64_t kBufferBytesMax = uint64_t{1} << 30;
constexpr Duration kFlowletGap = 50us;
constexpr Duration kSwitchLatencyMax = 1ms;
constexpr uint32_t kTrimBytesMin = 28;  // the IP and UDP headers

constexpr Tier kSwitchTiers[] = {Tier::kTor, Tier::kAggregation, Tier::kCore};

std::string_view key_of(Tier tier) { return kSwitchTierKeys[static_cast<size_t>(tier) - 1]; }

std::optional<Rate> rate_of(const Setting& entry) { return parse_rate(entry.key()); }

// The section as one kind of port sees it. A key counts where it is given most narrowly: for the tier and the
// rate, for the rate, for the tier, or for all.
class Layers {
 public:
  Layers(const Setting& section, Tier tier, std::optional<Rate> rate) : layers_{section} {
    if (section[key_of(tier)]) layers_.push_back(section[key_of(tier)]);
    for (const Setting& layer : std::vector(layers_)) {
      if (!rate || !layer["by_rate"]) continue;
      for (const Setting& entry : layer["by_rate"].entries()) {
        if (rate_of(entry) == rate) layers_.push_back(entry);
      }
    }
  }

  Setting operator[](std::string_view key) const {
    for (size_t i = layers_.size() - 1; i > 0; --i) {
      if (layers_[i][key]) return layers_[i][key];
    }
    return layers_.front()[key];
  }

 private:
  std::vector<Setting> layers_;
};

// A feature is a map of its settings, perhaps empty. `off` lets a narrower layer or --set take it away.
bool is_on(const Setting& feature) {
  if (!feature || feature.is_map()) return feature.is_map();
  if (feature.is_list() || (feature.text() != "off" && feature.text() != "false")) {
    feature.fail("is not a map.\nGive its settings, `{{}}` for their defaults, or `off`.");
  }
  return false;
}

EcnSettings read_ecn(const Setting& section) {
  section.allow_keys({"min", "max", "probability", "at"});
  EcnSettings ecn;
  ecn.bytes_min = section["min"].bytes(0, kBufferBytesMax);
  ecn.bytes_max = section["max"].or_default(section["min"].text()).bytes(ecn.bytes_min, kBufferBytesMax);
  ecn.probability = section["probability"].or_default("1").number(0, 1);
  ecn.at = section["at"].or_default("enqueue").choice<EcnSettings::Moment>({"enqueue", "dequeue"});
  return ecn;
}

TrimSettings read_trim(const Setting& section, uint32_t mtu) {
  section.allow_keys({"size", "priority", "header_buffer", "return_to_sender"});
  TrimSettings trim;
  trim.bytes = section["size"].or_default("64B").bytes(kTrimBytesMin, mtu);
  trim.priority = section["priority"].or_default("7").integer(1, kPriorities - 1);
  trim.header_buffer_bytes = section["header_buffer"].or_default("100kB").bytes(mtu, kBufferBytesMax);
  trim.returns = section["return_to_sender"].or_default("false").boolean();
  return trim;
}

std::array<uint8_t, kPriorities> read_weights(const Setting& list) {
  std::array<uint8_t, kPriorities> weights{};
  if (!list) return weights;
  const std::vector<Setting> items = list.items();
  if (items.size() != kPriorities) {
    list.fail("has {} entries.\nGive one for each priority from 0 to 7: a weight, or `strict`.",
              items.size());
  }
  for (uint32_t priority = 0; priority < kPriorities; ++priority) {
    if (items[priority].text() != "strict") weights[priority] = items[priority].integer(1, UINT8_MAX);
  }
  return weights;
}

PortSettings read_port(const Layers& keys, Rate rate, uint32_t mtu) {
  PortSettings port{.rate = rate};
  if (!is_on(keys["shared_buffer"])) {
    port.buffer_bytes = keys["port_buffer"].or_default("500kB").bytes(mtu, kBufferBytesMax);
  }
  port.buffer_scope = keys["buffer_scope"].or_default("priority").choice<BufferScope>({"port", "priority"});
  if (is_on(keys["ecn"])) port.ecn = read_ecn(keys["ecn"]);
  if (is_on(keys["trim"])) port.trim = read_trim(keys["trim"], mtu);
  port.weights = read_weights(keys["weights"]);
  port.telemetry = keys["telemetry"] && keys["telemetry"].boolean();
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

std::vector<Rate> port_rates(const Topology& topology, Tier tier) {
  std::vector<Rate> rates;
  for (const Link& link : topology.links()) {
    if (topology.node(link.from).tier == tier && std::ranges::count(rates, link.rate) == 0) {
      rates.push_back(link.rate);
    }
  }
  return rates;
}

// The thresholds that are customary with DCQCN, lowered to fit a small buffer.
EcnSettings marking_for_dcqcn(const TierSettings& tier, const PortSettings& port, uint64_t headroom) {
  uint64_t room = port.buffer_bytes;
  if (tier.shared_buffer) {
    const auto& [bytes, alpha] = *tier.shared_buffer;
    room = static_cast<uint64_t>(static_cast<double>(bytes - headroom) * alpha / (1 + alpha));
  }
  EcnSettings ecn;
  ecn.bytes_min = std::min(port.rate.bits_per_second / 250'000, room / 5);  // 400 kB at 100 Gb/s
  ecn.bytes_max = 4 * ecn.bytes_min;
  ecn.probability = 0.2;
  return ecn;
}

void mark_for_dcqcn(const Setting& section, SwitchSettings& settings, const Topology& topology, Tier tier) {
  uint64_t headroom = 0;
  for (NodeId node{topology.hosts()}; node < topology.nodes().size(); ++node) {
    if (topology.node(node).tier == tier)
      headroom = std::max(headroom, settings.headroom_total(topology, node));
  }
  TierSettings& own = settings.tiers[static_cast<size_t>(tier)];
  for (PortSettings& port : own.ports) {
    if (!Layers(section, tier, port.rate)["ecn"]) port.ecn = marking_for_dcqcn(own, port, headroom);
  }
}

TierSettings read_tier(const Setting& section, const Topology& topology, Tier tier) {
  TierSettings settings;
  for (const Rate rate : port_rates(topology, tier)) {
    settings.ports.push_back(read_port(Layers(section, tier, rate), rate, topology.mtu()));
  }
  const Layers keys(section, tier, std::nullopt);
  if (is_on(keys["shared_buffer"])) {
    settings.shared_buffer = read_shared_buffer(keys["shared_buffer"], topology.mtu());
  }
  if (is_on(keys["pfc"])) settings.pfc = read_pfc(keys["pfc"], settings);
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

// `rates` are those of the ports that the layer is for.
void check_by_rate(const Setting& layer, const std::vector<Rate>& rates) {
  if (!layer["by_rate"]) return;
  for (const Setting& entry : layer["by_rate"].entries()) {
    if (std::ranges::count(rates, rate_of(entry)) == 0) {
      entry.fail("is the rate of none of these ports.\nOne that they have is {}.",
                 format_rate(rates.front()));
    }
    entry.allow_keys({"port_buffer", "buffer_scope", "ecn", "trim", "weights", "telemetry"});
  }
}

void check_keys(const Setting& section, const Topology& topology) {
  section.allow_keys({"port_buffer", "buffer_scope", "ecn", "trim", "weights", "telemetry", "shared_buffer",
                      "pfc", "routing", "flowlet_gap", "latency", "by_rate", "tor", "aggregation", "core"});
  std::vector<Rate> all_rates;
  for (const Tier tier : kSwitchTiers) {
    const std::vector<Rate> rates = port_rates(topology, tier);
    all_rates.insert(all_rates.end(), rates.begin(), rates.end());
    const Setting layer = section[key_of(tier)];
    if (!layer) continue;
    if (rates.empty()) layer.fail("is a tier that this network lacks.\nRemove it.");
    layer.allow_keys({"port_buffer", "buffer_scope", "ecn", "trim", "weights", "telemetry", "shared_buffer",
                      "pfc", "routing", "flowlet_gap", "latency", "by_rate"});
    check_by_rate(layer, rates);
  }
  check_by_rate(section, all_rates);
}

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
  const TierSettings& tier = settings.of(topology.node(node).tier);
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
  const TierSettings& tier = settings.of(topology.node(node).tier);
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

void check_marks_can_come(const Setting& section, const SwitchSettings& settings, const Topology& topology,
                          Tier tier) {
  const bool is_shared = settings.of(tier).shared_buffer.has_value();
  for (const PortSettings& port : settings.of(tier).ports) {
    if (!port.ecn) continue;
    uint64_t longest = port.buffer_bytes;
    for (NodeId node{topology.hosts()}; is_shared && node < topology.nodes().size(); ++node) {
      if (topology.node(node).tier == tier)
        longest = std::max(longest, shared_queue_bytes_max(settings, port, topology, node));
    }
    if (port.ecn->bytes_min < longest) continue;
    Layers(section, tier, port.rate)["ecn"]["min"].fail(
        "is {0}, but with this `{1}` no queue of a {2} port in the tier {3} gets longer than {4}, so it "
        "would "
        "mark nothing.\nLower it, raise `{1}`, or set `ecn: off` for those ports.",
        format_bytes(port.ecn->bytes_min), is_shared ? "shared_buffer" : "port_buffer",
        format_rate(port.rate), key_of(tier), format_bytes(longest));
  }
}

void check_pauses_are_obeyed(const Setting& section, const SwitchSettings& settings, const Topology& topology,
                             Tier tier) {
  const auto holds_sender = [&](const Link& port) {
    return topology.node(port.from).tier == tier && settings.lossless_on(topology, port.reverse) != 0;
  };
  if (!settings.of(tier).pfc || std::ranges::any_of(topology.links(), holds_sender)) return;
  Layers(section, tier, std::nullopt)["pfc"].fail(
      "can hold no sender of the tier {}: no switch next to it has PFC at any of these priorities.\n"
      "Give the next tier the same `pfc`, or set `pfc: off` for this one.",
      key_of(tier));
}

}  // namespace

const PortSettings& TierSettings::port(Rate rate) const {
  const auto found = std::ranges::find(ports, rate, &PortSettings::rate);
  CHECK(found != ports.end());
  return *found;
}

bool SwitchSettings::returns_headers() const {
  const auto returns = [](const PortSettings& port) { return port.trim && port.trim->returns; };
  return std::ranges::any_of(
      tiers, [&](const TierSettings& tier) { return std::ranges::any_of(tier.ports, returns); });
}

uint8_t SwitchSettings::lossless_on(const Topology& topology, LinkId input) const {
  const auto at = [&](NodeId node) {
    const Tier tier = topology.node(node).tier;
    return tier == Tier::kHost ? uint8_t{UINT8_MAX} : of(tier).pfc.value_or(PfcSettings{}).priorities;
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
  const std::optional<PfcSettings>& pfc = of(topology.node(topology.link(input).to).tier).pfc;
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

SwitchSettings read_switch_settings(const Setting& section, const Topology& topology, bool has_dcqcn) {
  check_keys(section, topology);
  SwitchSettings settings;
  for (const Tier tier : kSwitchTiers) {
    if (port_rates(topology, tier).empty()) continue;
    settings.tiers[static_cast<size_t>(tier)] = read_tier(section, topology, tier);
    check_all_used(section[key_of(tier)], {&settings.of(tier), 1});
  }
  check_all_used(section, settings.tiers);
  for (NodeId node{topology.hosts()}; node < topology.nodes().size(); ++node) {
    const Tier tier = topology.node(node).tier;
    if (settings.of(tier).shared_buffer)
      check_buffer({section, tier, std::nullopt}, settings, topology, node);
  }
  for (const Tier tier : kSwitchTiers) {
    check_marks_can_come(section, settings, topology, tier);
    check_pauses_are_obeyed(section, settings, topology, tier);
    if (has_dcqcn) mark_for_dcqcn(section, settings, topology, tier);
  }
  return settings;
}

}  // namespace slowlight
