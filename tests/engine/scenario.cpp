#include "engine/scenario.hpp"

#include <algorithm>
#include <numeric>

#include "experiment/units.hpp"

namespace slowlight {
namespace {

class Dice {
 public:
  explicit Dice(uint64_t seed) : random_(seed) {}

  uint32_t from(uint32_t least, uint32_t most) { return least + random_.below(most - least + 1); }
  bool one_in(uint32_t count) { return random_.below(count) == 0; }
  const char* among(std::initializer_list<const char*> options) {
    return options.begin()[random_.below(options.size())];
  }
  const char* rate() { return among({"100Gbps", "100Gbps", "400Gbps", "25Gbps", "56Gbps"}); }
  const char* latency() { return among({"2us", "2us", "250ns", "1.3us", "4.001us", "0ns"}); }

 private:
  Random random_;
};

// Braces make the draws happen in order, as arguments would not.
std::string fill(std::string_view pattern, std::initializer_list<std::string> values) {
  std::string text(pattern);
  for (const std::string& value : values) text.replace(text.find('$'), 1, value);
  return text;
}

using std::to_string;

std::string random_tree(Dice& dice, bool wide) {
  const uint32_t pods = wide ? dice.from(4, 5) : dice.from(1, 3), uplinks = dice.from(1, 3);
  const uint32_t racks = wide ? 6 : dice.from(pods == 1 ? 2 : 1, 3), hosts = dice.from(1, wide ? 2 : 5);
  const uint32_t pod_uplinks = uplinks * dice.from(pods == 1 ? 0 : 1, 2);
  const auto by_tier = [&](auto draw) {
    const std::string lower = fill("host: $, aggregation: $", {draw(), draw()}), core = draw();
    return pod_uplinks == 0 ? lower : lower + ", core: " + core;
  };
  return fill(
      "topology: {fat_tree: {pods: $, racks_per_pod: $, hosts_per_rack: $, rack_uplinks: $, pod_uplinks: $}, "
      "mtu: 1500, rate: {$}, latency: {$}}\n",
      {to_string(pods), to_string(racks), to_string(hosts), to_string(uplinks), to_string(pod_uplinks),
       by_tier([&] { return dice.rate(); }), by_tier([&] { return dice.latency(); })});
}

std::string random_graph(Dice& dice) {
  const uint32_t hosts = dice.from(2, 14), switches = dice.from(2, 8);
  std::string names, links;
  const auto join = [&](const std::string& node, uint32_t other) {
    links += fill("{between: [$, s$], rate: $, latency: $}, ",
                  {node, to_string(other), dice.rate(), dice.latency()});
  };
  for (uint32_t host = 0; host < hosts; ++host) join("h" + to_string(host), dice.from(0, switches - 1));
  for (uint32_t i = 0; i < switches; ++i) {
    names += "s" + to_string(i) + ", ";
    for (uint32_t n = i == 0 ? 0 : dice.from(1, 3); n > 0; --n) join("s" + to_string(i), dice.from(0, i - 1));
  }
  return fill("topology: {graph: {hosts: $, switches: [$], links: [$]}, mtu: 1500}\n",
              {to_string(hosts), names, links});
}

bool is_roomy(Features features) { return features == Features::kRoomy || features == Features::kWide; }

std::string random_switch_keys(Dice& dice, Features features) {
  std::string keys = fill("buffer_scope: $, latency: $, ",
                          {dice.among({"port", "priority"}), dice.among({"0ns", "0ns", "300ns"})});
  const uint32_t scale = is_roomy(features) ? 30 : 1;
  if (!dice.one_in(3)) {
    keys += fill("ecn: {min: $B, max: $kB, probability: $, at: $}, ",
                 {to_string(scale * dice.from(0, 4)), to_string(scale * dice.from(4, 9)),
                  dice.among({"1", "0.3"}), dice.among({"enqueue", "dequeue"})});
  }
  if (features != Features::kAll) return keys + fill("routing: $, ", {dice.among({"ecmp", "spray"})});
  keys += fill("routing: $, ", {dice.among({"ecmp", "spray", "flowlet, flowlet_gap: 700ns", "adaptive",
                                            "adaptive, flowlet_gap: 300ns"})});
  if (dice.one_in(3))
    keys += fill("trim: {size: $, header_buffer: 2kB, return_to_sender: $}, ",
                 {dice.among({"28B", "64B", "500B"}), dice.among({"true", "false"})});
  if (dice.one_in(3))
    keys += fill("weights: $, ",
                 {dice.among({"[1, 2, 3, 1, 5, strict, 2, 10]", "[1, 2, 3, 1, 5, strict, 2, strict]",
                              "[1kB, 64B, 3kB, 1500B, 500B, strict, 2kB, 9kB]"})});
  if (dice.one_in(3)) keys += "telemetry: true, ";
  return keys;
}

std::string random_switches(Dice& dice, Features features, const Topology& topology) {
  std::string keys = random_switch_keys(dice, features);
  if (is_roomy(features)) {
    keys += fill("port_buffer: $, ", {dice.among({"100kB", "5MB"})});
  } else if (features == Features::kPlain || dice.one_in(2)) {
    keys += fill("port_buffer: $, ", {dice.among({"1500B", "6kB", "30kB"})});
  } else if (dice.one_in(3)) {
    keys += fill("shared_buffer: {size: 40kB, alpha: $}, ", {dice.among({"0.125", "1", "8"})});
  } else {
    keys += fill("shared_buffer: {size: 100MB, alpha: 0.001}, pfc: {priorities: $, resume_offset: $}, ",
                 {dice.among({"all", "[0, 4]"}), dice.among({"0B", "3kB"})});
  }
  const bool has_only_tors = topology.nodes().size() == topology.hosts() + topology.racks();
  if (dice.one_in(3) && !has_only_tors)
    keys +=
        fill("tor: {ecn: {min: 2B}, latency: 100ns, buffer_scope: $}", {dice.among({"port", "priority"})});
  return "switch: {" + keys + "}\n";
}

std::string random_faults(Dice& dice, const Topology& topology) {
  std::string faults;
  const auto switch_link = [&] {
    return topology.link_name(LinkId{dice.from(topology.hosts(), topology.links().size() - 1)});
  };
  for (uint32_t n = dice.one_in(2) ? 0 : dice.from(1, 4); n > 0; --n) {
    const uint32_t at = dice.from(0, 30);
    faults += fill("{at: $us, until: $us, ", {to_string(at), to_string(at + dice.from(1, 30))});
    const std::string down = fill("down: true, reroute: $", {dice.among({"0ns", "5us", "never"})});
    const std::string any_link = topology.link_name(LinkId{dice.from(0, topology.links().size() - 1)});
    const std::string node = topology.name(NodeId{dice.from(topology.hosts(), topology.nodes().size() - 1)});
    const std::string effects[] = {fill("link: '$', $", {any_link, down}), fill("switch: $, $", {node, down}),
                                   fill("link: '$', loss: 0.2", {any_link}),
                                   fill("link: '$', rate: 7Gbps", {switch_link()})};
    faults += effects[dice.from(0, 3)] + "}, ";
  }
  std::string text = "faults: [" + faults + "]\n";
  if (dice.one_in(2)) {
    text += fill(
        "measure: {ports: ['$', '$'], busiest: $, interval: 3us, pcap: {hosts: 1, ports: '$', snap: 70B}}\n",
        {switch_link(), switch_link(), dice.among({"0", "2"}), switch_link()});
  }
  return text;
}

// Bursts at whole microseconds, so that many packets reach a switch in the same picosecond.
void add_random_traffic(Dice& dice, Scenario& scenario) {
  const uint32_t hosts = scenario.topology.hosts();
  const HostId hot{dice.from(0, hosts - 1)};
  for (uint32_t burst = std::min(6 * hosts, 60U); burst > 0; --burst) {
    const HostId source{dice.from(0, hosts - 1)};
    ToySend send{.time = time_from_ns(1000 * dice.from(0, dice.one_in(20) ? 3000 : 20)),
                 .destination = dice.one_in(2) ? hot : HostId{dice.from(0, hosts - 1)},
                 .bytes = dice.one_in(4) ? dice.from(28, 1500) : 1500,
                 .tos = static_cast<uint8_t>(dice.from(0, dice.one_in(2) ? 31 : 255)),
                 .ttl = static_cast<uint8_t>(dice.one_in(20) ? dice.from(1, 4) : 64),
                 .port = static_cast<uint16_t>(dice.from(1, 4)),
                 .answers = static_cast<uint8_t>(dice.one_in(3) ? 2 : 0),
                 .telemetry_hops = static_cast<uint8_t>(dice.from(0, 5)),
                 .protocol = dice.one_in(8) ? uint8_t{253} : contract::kProtocolUdp};
    if (send.destination == source) continue;
    scenario.scripts[source].insert(scenario.scripts[source].end(), dice.from(1, 40), send);
  }
}

// Leaves each switch with PFC little to share, so that it pauses soon.
Scenario with_tight_buffers(std::string yaml, Duration length) {
  // A file cannot ask for trimming beside PFC at all other priorities.
  const size_t all =
      yaml.find("trim:") == std::string::npos ? std::string::npos : yaml.find("priorities: all");
  if (all != std::string::npos) yaml.replace(all, 15, "priorities: 0");
  Scenario scenario(yaml, length);
  SwitchSettings& switches = scenario.experiment.switches;
  for (TierSettings& tier : switches.tiers) {
    if (!tier.pfc) continue;
    tier.shared_buffer = {.bytes = 0, .alpha = 0.25};
    if (all != std::string::npos) tier.pfc->priorities = 0x7f;
  }
  for (NodeId node{scenario.topology.hosts()}; node < scenario.topology.nodes().size(); ++node) {
    TierSettings& tier = switches.tiers[static_cast<size_t>(scenario.topology.node(node).tier)];
    if (!tier.pfc || !tier.shared_buffer) continue;
    tier.shared_buffer->bytes =
        std::max(tier.shared_buffer->bytes, switches.headroom_total(scenario.topology, node) + 40'000);
  }
  return scenario;
}

std::string random_flaps(Dice& dice, const Topology& topology) {
  std::string faults;
  for (uint32_t links = dice.one_in(2) ? 0 : dice.from(1, 3); links > 0; --links) {
    const std::string link =
        topology.link_name(LinkId{dice.from(topology.first_switch_port(), topology.links().size() - 1)});
    for (uint32_t at = dice.from(0, 40); at < 400; at += dice.from(1, 80)) {
      const uint32_t from = std::exchange(at, at + dice.from(1, 40));
      faults += fill("{at: $us, until: $us, link: '$', down: true, reroute: $}, ",
                     {to_string(from), to_string(at), link, dice.among({"0ns", "700ns"})});
    }
  }
  return faults;
}

const char* short_latency(Dice& dice) { return dice.among({"1us", "1us", "500ns", "1.301us"}); }

std::string random_pods(Dice& dice) {
  const uint32_t uplinks = dice.from(1, 3), pods = dice.from(1, 4);
  const auto by_tier = [&](auto draw) {
    return fill(pods == 1 ? "host: $, aggregation: $$" : "host: $, aggregation: $, core: $",
                {draw(), draw(), pods == 1 ? "" : draw()});
  };
  return fill(
      "topology: {fat_tree: {pods: $, racks_per_pod: $, hosts_per_rack: $, rack_uplinks: $, pod_uplinks: $}, "
      "mtu: 1500, rate: {$}, latency: {$}}\n",
      {to_string(pods), to_string(dice.from(pods == 1 ? 2 : 1, 3)), to_string(dice.from(1, 3)),
       to_string(uplinks), to_string(pods == 1 ? 0 : uplinks * dice.from(1, 2)),
       by_tier([&] { return dice.rate(); }), by_tier([&] { return short_latency(dice); })});
}

// Its pods differ in size, some cables are doubled, and its hosts and cables come in any order.
std::string random_clos_graph(Dice& dice) {
  std::vector<std::string> cables, tors, tops(dice.from(1, 3));
  std::string names;
  auto add_switch = [&, count = 0]() mutable {
    std::string name = "s" + to_string(count++);
    names += name + ", ";
    return name;
  };
  const auto join = [&](const std::string& a, const std::string& b) {
    for (int count = a[0] == 's' && dice.one_in(12) ? 2 : 1; count > 0; --count) {
      const std::string cable =
          fill("{between: [$, $], rate: $, latency: $}, ", {a, b, dice.rate(), short_latency(dice)});
      cables.insert(cables.begin() + dice.from(0, cables.size()), cable);
    }
  };
  std::ranges::generate(tops, std::ref(add_switch));
  const bool has_three_tiers = !dice.one_in(3);
  for (uint32_t pods = dice.from(2, 4); pods > 0; --pods) {
    std::vector<std::string> above = tops;
    if (has_three_tiers) {
      above.resize(dice.from(1, tops.size()));
      std::ranges::generate(above, std::ref(add_switch));
      for (size_t top = 0; top < tops.size(); ++top) join(above[top % above.size()], tops[top]);
      if (dice.one_in(4)) join(above.back(), tops.front());
    }
    for (uint32_t racks = dice.from(1, 2); racks > 0; --racks) {
      tors.push_back(add_switch());
      for (const std::string& upper : above) join(tors.back(), upper);
    }
  }
  const uint32_t hosts = tors.size() + dice.from(0, 10);
  for (uint32_t host = 0; host < hosts; ++host)
    join("h" + to_string(hosts - 1 - host), tors[host < tors.size() ? host : dice.from(0, tors.size() - 1)]);
  return fill("topology: {graph: {hosts: $, switches: [$], links: [$]}, mtu: 1500}\n",
              {to_string(hosts), names, std::accumulate(cables.begin(), cables.end(), std::string())});
}

Scenario promising_scenario(uint64_t seed) {
  Dice dice(seed);
  std::string yaml = "seed: " + to_string(seed) + "\nsync: causal\ntrace: {packets: all}\n";
  yaml += dice.one_in(3) ? random_clos_graph(dice) : random_pods(dice);
  const Topology topology = Scenario(yaml).topology;
  std::string faults = random_faults(dice, topology);
  yaml += faults.insert(faults.find('[') + 1, random_flaps(dice, topology));
  yaml += "switch: {" + random_switch_keys(dice, Features::kAll);
  yaml += dice.one_in(6) ? "port_buffer: 30kB}\n"
                         : fill("shared_buffer: {size: 100MB, alpha: 0.001}$}\n",
                                {dice.among({"", ", pfc: {priorities: all}", ", pfc: {priorities: all}",
                                             ", pfc: {priorities: [0, 4]}"})});
  Scenario scenario = with_tight_buffers(yaml, 1ms);
  auto& tiers = scenario.experiment.switches.tiers;
  for (TierSettings& tier : tiers) {
    for (PortSettings& port : tier.ports) {
      if (port.ecn) port.ecn->bytes_min *= 1000;
      if (port.trim) port.trim->returns = false;
    }
    if (!tier.shared_buffer) continue;
    if (dice.one_in(10)) tier.pfc.reset();
    tier.shared_buffer = {(tier.pfc ? tier.shared_buffer->bytes : 0) +
                              ((&tier == &tiers[1] ? 20'000U : 100'000U) << dice.from(0, 4)),
                          0.125 * (1 << dice.from(0, 4))};
  }
  for (int wave = 0; wave < 3; ++wave) {
    const Duration gap = 1us * dice.from(10, 200);
    for (std::vector<ToySend>& script : scenario.scripts) {
      for (ToySend& send : script) send.time += gap;
    }
    add_random_traffic(dice, scenario);
  }
  return scenario;
}

}  // namespace

Scenario::Scenario(const std::string& yaml, Duration length)
    : text(yaml + "stop: " + format_duration(length) + "\nprograms: [{hosts: 0, run: [/bin/true]}]\n"),
      experiment(parse_experiment(text, "/scenario.yaml")),
      topology(experiment.topology),
      scripts(topology.hosts()) {}

std::vector<ToyHost> Scenario::make_hosts() const {
  std::vector<ToyHost> hosts;
  hosts.reserve(scripts.size());
  for (HostId id = 0; id < scripts.size(); ++id)
    hosts.emplace_back(id, topology.uplink(nic_of(id)).rate, scripts[id]);
  return hosts;
}

LinkId Scenario::link(std::string_view from, std::string_view to) const {
  return topology.links_between(topology.find(from).value_or(0), topology.find(to).value_or(0)).at(0);
}

Scenario random_scenario(uint64_t seed, Features features) {
  if (features == Features::kPromising) return promising_scenario(seed);
  Dice dice(seed);
  std::string yaml = "seed: " + to_string(seed) + "\ntrace: {packets: all}\n";
  yaml += features == Features::kAll && dice.one_in(3) ? random_graph(dice)
                                                       : random_tree(dice, features == Features::kWide);
  const Topology topology = Scenario(yaml).topology;
  if (features == Features::kAll) yaml += random_faults(dice, topology);
  Scenario scenario = with_tight_buffers(yaml + random_switches(dice, features, topology), 3500us);
  // Only now, since a threshold that some port cannot reach would be refused.
  for (TierSettings& tier : scenario.experiment.switches.tiers) {
    for (PortSettings& port : tier.ports) {
      if (port.ecn) port.ecn->bytes_min *= 1000;
    }
  }
  add_random_traffic(dice, scenario);
  return scenario;
}

}  // namespace slowlight
