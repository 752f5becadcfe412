#include "experiment/topology_section.hpp"

#include <algorithm>
#include <numeric>
#include <unordered_map>

#include "experiment/formats/topology_file.hpp"
#include "experiment/limits.hpp"
#include "experiment/text.hpp"

namespace slowlight {
namespace {

void require_at_most(const Setting& setting, uint64_t count, uint64_t limit, std::string_view what) {
  if (count > limit) setting.fail("has {} {}, but the limit is {}.\nMake it smaller.", count, what, limit);
}

Duration read_latency(const Setting& latency) {
  if (latency.duration() > kLatencyMax)
    latency.fail("is {}, but the limit is {}.\nLower it.", latency.text(), format_duration(kLatencyMax));
  return latency.duration();
}

// One value for all, or a map in which a missing tier is like the one below it.
std::array<Setting, 3> by_tier(const Setting& setting, const char* second = "aggregation",
                               const char* third = "core") {
  if (!setting.is_map()) return {setting, setting, setting};
  setting.allow_keys({"host", second, third});
  const Setting middle = setting[second].or_default(setting["host"].text());
  return {setting["host"], middle, setting[third].or_default(middle.text())};
}

FatTree read_fat_tree(const Setting& shape, const Setting& rate, const Setting& latency, uint32_t host_nics) {
  shape.allow_keys({"pods", "racks_per_pod", "hosts_per_rack", "rack_uplinks", "pod_uplinks", "wiring"});
  FatTree tree{.host_nics = host_nics};
  if (shape["wiring"] || host_nics > 1)
    tree.wiring = shape["wiring"].or_default("rack").choice<Wiring>({"rack", "rails", "planes"});
  tree.pods = shape["pods"].or_default("1").integer(1, kSwitchPortsMax);
  tree.racks_per_pod = shape["racks_per_pod"].integer(1, kSwitchPortsMax);
  tree.hosts_per_rack = shape["hosts_per_rack"].integer(1, kSwitchPortsMax);

  // By default the tree is non-blocking, and has only the tiers that it needs.
  const bool lone_rack = tree.pods == 1 && tree.racks_per_pod == 1;
  const Setting rack_uplinks = shape["rack_uplinks"].or_default(
      std::to_string(lone_rack && tree.aggregation_down_links() == 1 ? 0 : tree.tor_down_links()));
  tree.rack_uplinks = rack_uplinks.integer(lone_rack ? 0 : 1, kSwitchPortsMax);
  if (tree.wiring == Wiring::kRails && tree.rack_uplinks == 0) tree.wiring = Wiring::kPlanes;
  const Setting pod_uplinks = shape["pod_uplinks"].or_default(
      std::to_string(tree.pods == 1 ? 0 : tree.aggregation_down_links() * tree.rack_uplinks));
  tree.pod_uplinks = pod_uplinks.integer(tree.pods == 1 ? 0 : 1, UINT32_MAX);
  if (tree.pod_uplinks != 0 && (tree.rack_uplinks == 0 || tree.pod_uplinks % tree.rack_uplinks != 0)) {
    pod_uplinks.fail(
        "is {}, which the pod's {} aggregation switches cannot share evenly.\nMake it a multiple of "
        "rack_uplinks.",
        tree.pod_uplinks, tree.rack_uplinks);
  }
  const auto rates = by_tier(rate), latencies = by_tier(latency);
  tree.host = {rates[0].rate(), read_latency(latencies[0])};
  tree.aggregation = {rates[1].rate(), read_latency(latencies[1])};
  tree.core = {rates[2].rate(), read_latency(latencies[2])};
  const auto refuse_own_values = [&](size_t tier, const Medium& own, const Medium& below) {
    if (own.rate != below.rate || own.latency != below.latency)
      (own.rate != below.rate ? rates : latencies)[tier].fail(
          "is for a tier that this network lacks.\nRemove it.");
  };
  if (tree.rack_uplinks == 0) refuse_own_values(1, tree.aggregation, tree.host);
  if (tree.pod_uplinks == 0) refuse_own_values(2, tree.core, tree.aggregation);
  return tree;
}

void check_size(const Setting& setting, const FatTree& tree) {
  const uint64_t pods = tree.pods, racks = pods * tree.racks_per_pod;
  require_at_most(setting, racks * tree.hosts_per_rack, kHostsMax, "hosts");
  const uint64_t tors = racks * tree.rack_switches(), cores = uint64_t{tree.pod_uplinks} * tree.trees();
  const uint64_t tor_ports = tree.tor_down_links() + tree.rack_uplinks;
  require_at_most(setting, tors + pods * tree.planes() + cores, kSwitchesMax, "switches");
  require_at_most(setting, tors * tor_ports + pods * cores, kCablesMax, "links");
  require_at_most(setting, tor_ports, kSwitchPortsMax, "ports on a switch");
}

// A group's switches are all linked. Its global links go to the following groups in turn, from its first
// switch on.
Graph read_dragonfly(const Setting& shape, const Setting& rate, const Setting& latency) {
  shape.allow_keys({"groups", "switches_per_group", "hosts_per_switch", "global_links"});
  const uint64_t size = shape["switches_per_group"].integer(1, kSwitchPortsMax);
  const uint64_t hosts = shape["hosts_per_switch"].integer(1, kSwitchPortsMax);
  const uint64_t globals =
      shape["global_links"].or_default(std::to_string(hosts)).integer(1, kSwitchPortsMax);
  const uint64_t ends = size * globals;
  const uint64_t groups = shape["groups"].or_default(std::to_string(ends + 1)).integer(2, kSwitchesMax);
  if (ends % (groups - 1) != 0) {
    shape["groups"].fail(
        "is {}, but a group's {} global links cannot go evenly to {} others.\nMake it one more than a "
        "divisor of {}.",
        groups, ends, groups - 1, ends);
  }
  require_at_most(shape, groups * size, kSwitchesMax, "switches");
  require_at_most(shape, groups * size * hosts, kHostsMax, "hosts");
  require_at_most(shape, groups * size * (2 * hosts + size - 1 + globals) / 2, kCablesMax, "links");
  const auto rates = by_tier(rate, "local", "global"), latencies = by_tier(latency, "local", "global");
  const auto medium = [&](size_t kind) { return Medium{rates[kind].rate(), read_latency(latencies[kind])}; };
  const Medium to_host = medium(0), local = medium(1), global = medium(2);
  Graph graph{.hosts = static_cast<uint32_t>(groups * size * hosts)};
  const auto node = [&](uint64_t group, uint64_t index) {
    return NodeId(graph.hosts + group * size + index);
  };
  for (NodeId host = 0; host < graph.hosts; ++host)
    graph.cables.push_back({host, node(0, host / hosts), to_host});
  for (uint64_t group = 0; group < groups; ++group) {
    for (uint64_t index = 0; index < size; ++index) {
      graph.switches.push_back(fmt::format("sw{}.{}", group, index));
      for (uint64_t other = 0; other < index; ++other)
        graph.cables.push_back({node(group, other), node(group, index), local});
    }
    for (uint64_t end = 0; end < ends; ++end) {
      const uint64_t skipped = end % (groups - 1), far_end = end - skipped + (groups - 2 - skipped);
      if (const uint64_t far = group + 1 + skipped; far < groups)
        graph.cables.push_back({node(group, end / globals), node(far, far_end / globals), global});
    }
  }
  return graph;
}

class GraphReader {
 public:
  GraphReader(const Setting& section, const Setting& rate, const Setting& latency)
      : rate_(rate), latency_(latency) {
    section.allow_keys({"hosts", "switches", "links"});
    graph_.hosts = section["hosts"].integer(1, kHostsMax);
    for (const Setting& name : section["switches"].items()) add_switch(name);
    if (!section["links"].is_list())
      section["links"].fail("must be a list.\nWrite it like [[h0-h3, left], [left, right]].");
    for (const Setting& link : section["links"].items()) add_link(link);
  }

  Graph take() && { return std::move(graph_); }

 private:
  static bool names_hosts(std::string_view name) {
    return name == "all" || parse_host(name.substr(0, name.find_first_of("-,")));
  }

  void add_switch(const Setting& setting) {
    const std::string& name = setting.text();
    const auto is_plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '_' || c == '.'; };
    if (name.empty() || !std::ranges::all_of(name, is_plain) || names_hosts(name)) {
      setting.fail("is {}.\nName a switch with letters, digits, _ and ., and not like a host.",
                   quoted_text(name));
    }
    if (!switch_ids_.emplace(name, graph_.hosts + graph_.switches.size()).second)
      setting.fail("repeats the name {}.\nRename one.", name);
    graph_.switches.push_back(name);
  }

  std::vector<NodeId> read_end(const Setting& end) const {
    std::vector<NodeId> nodes;
    for (const Setting& item : end.items()) {
      if (const auto found = switch_ids_.find(item.text()); found != switch_ids_.end()) {
        nodes.push_back(found->second);
      } else if (names_hosts(item.text())) {
        std::ranges::transform(item.hosts(graph_.hosts), std::back_inserter(nodes), node_of);
      } else {
        item.fail(
            "is {}, which is neither a switch nor a host.\nAdd it to topology.graph.switches, or correct it.",
            quoted_text(item.text()));
      }
      require_at_most(end, nodes.size(), kCablesMax, "nodes");
    }
    if (nodes.empty()) end.fail("names no node.\nName a switch or hosts.");
    return nodes;
  }

  // Joins every node of one end to every node of the other.
  void add_link(const Setting& link) {
    const bool detailed = link.is_map();
    if (detailed) link.allow_keys({"between", "rate", "latency", "count"});
    const auto ends = (detailed ? link["between"] : link).items();
    if (ends.size() != 2)
      link.fail("needs two ends.\nWrite [h0-h3, left], or {{between: [left, right], rate: 400Gbps}}.");
    const auto own_or = [&](std::string_view key, const Setting& common) {
      return detailed && link[key] ? link[key] : common;
    };
    const Medium medium{own_or("rate", rate_).rate(), read_latency(own_or("latency", latency_))};
    const uint64_t count = detailed && link["count"] ? link["count"].integer(1, kSwitchPortsMax) : 1;
    const auto near = read_end(ends[0]), far = read_end(ends[1]);
    require_at_most(link, graph_.cables.size() + near.size() * far.size() * count, kCablesMax,
                    "links with those before it");
    for (NodeId a : near) {
      for (NodeId b : far) graph_.cables.insert(graph_.cables.end(), count, {a, b, medium});
    }
  }

  Setting rate_, latency_;
  Graph graph_;
  std::unordered_map<std::string, NodeId> switch_ids_;
};

std::string name_in(const Graph& graph, NodeId node) {
  if (node >= graph.hosts) return graph.switches[node - graph.hosts];
  return graph.host_labels.empty() ? fmt::format("h{}", node)
                                   : fmt::format("h{} (node {})", node, graph.host_labels[node]);
}

void check_connected(const Setting& setting, const Graph& graph) {
  std::vector<NodeId> leader(graph.hosts + graph.switches.size());
  std::iota(leader.begin(), leader.end(), 0);
  const auto group_of = [&](NodeId node) {
    while (leader[node] != node) node = leader[node] = leader[leader[node]];
    return node;
  };
  for (const Cable& cable : graph.cables) leader[group_of(cable.a)] = group_of(cable.b);
  for (NodeId node = 1; node < leader.size(); ++node) {
    if (group_of(node) != group_of(0))
      setting.fail("has no path from {} to {}.\nAdd the missing link.", name_in(graph, 0),
                   name_in(graph, node));
  }
}

// The links say how many NICs a host has, and `nics` can only confirm it.
uint32_t count_nics(const Setting& setting, const Graph& graph, std::span<const uint32_t> ports,
                    const Setting& nics) {
  for (NodeId host = 0; host < graph.hosts; ++host) {
    if (ports[host] == 0) setting.fail("gives {} 0 links.\nLink it to a switch.", name_in(graph, host));
    if (ports[host] != ports[0])
      setting.fail(
          "gives {} {} links and {} {}, but all hosts have the same number of NICs.\nLink each as often.",
          name_in(graph, 0), ports[0], name_in(graph, host), ports[host]);
  }
  require_at_most(setting, ports[0], kHostNicsMax, "links on a host");
  if (nics && nics.integer(1, kHostNicsMax) != ports[0])
    nics.fail(
        "is {}, but the topology has links for {} on each host.\nLink each NIC to a switch, or remove the "
        "key.",
        nics.text(), ports[0]);
  if (ports[0] > 1) nics.or_default(std::to_string(ports[0])).text();
  return ports[0];
}

// Also puts the hosts' cables first, as Graph promises.
void check_graph(const Setting& setting, const Setting& nics, Graph& graph) {
  require_at_most(setting, graph.switches.size(), kSwitchesMax, "switches");
  std::vector<uint32_t> ports(graph.hosts + graph.switches.size());
  std::vector<bool> is_tor(ports.size());
  for (Cable& cable : graph.cables) {
    if (cable.a > cable.b) std::swap(cable.a, cable.b);
    if (cable.a == cable.b || cable.b < graph.hosts) {
      setting.fail("links {} to {}.\nLink a host to a switch, and a switch to another switch.",
                   name_in(graph, cable.a), name_in(graph, cable.b));
    }
    ++ports[cable.a];
    ++ports[cable.b];
    if (cable.a < graph.hosts) is_tor[cable.b] = true;
  }
  graph.host_nics = count_nics(setting, graph, ports, nics);
  require_at_most(setting, std::ranges::max(ports), kSwitchPortsMax, "ports on a switch");
  require_at_most(setting, std::count(is_tor.begin(), is_tor.end(), true) * graph.switches.size(),
                  kGraphRoutesMax, "routes (switches times racks)");
  check_connected(setting, graph);
  std::ranges::stable_sort(graph.cables, {},
                           [&](const Cable& cable) { return std::min(cable.a, NodeId{graph.hosts}); });
}

// The experiment's own word counts, whether it is for this tier or for all.
void add_unless_given(const Setting& switches, const TopologyFile::SwitchKey& implied) {
  const Setting tier = switches[implied.tier];
  const auto given = [&](std::string_view key) { return tier[key] ? tier[key] : switches[key]; };
  if (given(implied.key) || (implied.key == "port_buffer" && given("shared_buffer").is_map())) return;
  switches.or_map();
  tier.or_map()[implied.key].or_default(implied.value);
}

TopologySettings read_topology_file(const Setting& root, const Path& folder) {
  const Setting section = root["topology"];
  for (std::string_view key : {"rate", "latency"}) {
    if (section[key])
      section[key].fail("cannot be given beside topology.file, which has its own.\nRemove it.");
  }
  DataFile file = section["file"].data_file(folder);
  const auto first = file.next_words();
  file.rewind();
  const TopologyFile result = first.size() == 2 ? read_htsim_topology(file) : read_hpcc_topology(file);
  for (const TopologyFile::SwitchKey& implied : result.implied) add_unless_given(root["switch"], implied);
  return result.settings;
}

}  // namespace

TopologySettings read_topology_section(const Setting& root, const Path& folder) {
  const Setting section = root["topology"];
  section.allow_keys({"fat_tree", "dragonfly", "graph", "file", "rate", "latency", "mtu"});
  const Setting shape = section.at_most_one_of({"fat_tree", "dragonfly", "graph", "file"});
  if (!shape)
    section.fail(
        "needs one of fat_tree, dragonfly, graph or file.\nWrite, for example, \"topology: {{fat_tree: "
        "{{racks_per_pod: "
        "2, hosts_per_rack: 4}}}}\".");
  const Setting nics = root["host"]["nics"];
  TopologySettings settings;
  if (shape.key() == "file") {
    settings = read_topology_file(root, folder);
  } else {
    const Setting rate = section["rate"].or_default("100Gbps");
    const Setting latency = section["latency"].or_default("2us");
    if (shape.key() == "graph") {
      settings.graph = GraphReader(shape, rate, latency).take();
    } else if (shape.key() == "dragonfly") {
      settings.graph = read_dragonfly(shape, rate, latency);
    } else {
      settings.fat_tree = read_fat_tree(shape, rate, latency, nics ? nics.integer(1, kHostNicsMax) : 1);
    }
  }
  if (settings.fat_tree) {
    check_size(shape, *settings.fat_tree);
  } else {
    check_graph(shape, nics, settings.graph);
  }
  if (const Setting rate = root["host"]["internal_rate"]; rate || settings.host_nics() > 1)
    settings.internal_rate = rate.or_default(format_rate(settings.internal_rate)).rate();
  // An MTU is by custom a bare number.
  const Setting mtu = section["mtu"].or_default("4200");
  settings.mtu = parse_number(mtu.text()) ? mtu.integer(kMtuMin, kMtuMax) : mtu.bytes(kMtuMin, kMtuMax);
  return settings;
}

}  // namespace slowlight
