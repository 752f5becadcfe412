// Holds links.csv.zst, on which the other checks rely, to the network that experiment.yaml describes.
#include <algorithm>
#include <map>
#include <sstream>

#include "base/trim.hpp"
#include "verify/checks.hpp"
#include "verify/faults.hpp"
#include "verify/settings.hpp"

namespace slowlight::verify {
namespace {

struct Medium {
  int64_t rate_bps = 0;
  int64_t latency_ps = 0;
};

// By the names of their ends. Parallel links are in their order.
class Links {
 public:
  void add_cable(const std::string& one, const std::string& other, Medium medium) {
    links_[{one, other}].push_back(medium);
    links_[{other, one}].push_back(medium);
  }

  std::optional<Medium> take(const std::string& from, const std::string& to) {
    const auto found = links_.find({from, to});
    if (found == links_.end()) return std::nullopt;
    const Medium medium = found->second.front();
    found->second.erase(found->second.begin());
    if (found->second.empty()) links_.erase(found);
    return medium;
  }

  void expect_all_taken() const {
    if (links_.empty()) return;
    const auto& [from, to] = links_.begin()->first;
    throw BadRecord("experiment.yaml has a link from {} to {}, which the run lacks", from, to);
  }

 private:
  std::map<std::pair<std::string, std::string>, std::vector<Medium>> links_;
};

Medium medium_of(const Settings& settings, const std::string& tier) {
  const auto value = [&](const std::string& key) {
    return quantity(settings.at(settings.at(key).IsMap() ? key + '.' + tier : key));
  };
  return {value("topology.rate"), value("topology.latency")};
}

Links dragonfly_links(const Settings& settings) {
  const auto count = [&](const std::string& key) {
    return quantity(settings.at("topology.dragonfly." + key));
  };
  const int64_t groups = count("groups"), size = count("switches_per_group");
  const int64_t hosts = count("hosts_per_switch"), globals = count("global_links");
  const Medium host = medium_of(settings, "host"), local = medium_of(settings, "local"),
               global = medium_of(settings, "global");
  const auto name = [](int64_t group, int64_t index) { return fmt::format("sw{}.{}", group, index); };
  Links links;
  for (int64_t i = 0; i < groups * size * hosts; ++i)
    links.add_cable(fmt::format("h{}", i), name(i / hosts / size, i / hosts % size), host);
  for (int64_t group = 0; group < groups; ++group) {
    for (int64_t index = 0; index < size; ++index) {
      for (int64_t other = 0; other < index; ++other)
        links.add_cable(name(group, index), name(group, other), local);
    }
    for (int64_t far = group + 1; far < groups; ++far) {
      for (int64_t first = 0; first < size * globals; first += groups - 1) {
        links.add_cable(name(group, (first + far - group - 1) / globals),
                        name(far, (first + groups + group - far - 1) / globals), global);
      }
    }
  }
  return links;
}

Links fat_tree_links(const Settings& settings) {
  const auto count = [&](const std::string& key) {
    return quantity(settings.at("topology.fat_tree." + key));
  };
  const int64_t racks = count("racks_per_pod"), hosts = count("hosts_per_rack");
  const int64_t planes = count("rack_uplinks"), cores = count("pod_uplinks");
  const Medium host = medium_of(settings, "host"), aggregation = medium_of(settings, "aggregation"),
               core = medium_of(settings, "core");
  const int64_t nics = settings.text("host.nics") ? quantity(settings.at("host.nics")) : 1;
  const std::string wiring = settings.choice("topology.fat_tree.wiring").value_or("rack");
  const int64_t rails = wiring == "rack" ? 1 : nics, trees = wiring == "planes" ? nics : 1;
  Links links;
  for (int64_t pod = 0, pods = count("pods"); pod < pods; ++pod) {
    for (int64_t number = pod * racks * rails; number < (pod + 1) * racks * rails; ++number) {
      const int64_t rack = number / rails, rail = number % rails;
      const std::string tor = rails == 1 ? fmt::format("tor{}", rack) : fmt::format("tor{}.{}", rack, rail);
      for (int64_t i = 0; i < hosts * nics / rails; ++i)
        links.add_cable(fmt::format("h{}", rack * hosts + i % hosts), tor, host);
      for (int64_t i = 0; i < planes; ++i)
        links.add_cable(tor, fmt::format("agg{}.{}", pod, rail % trees * planes + i), aggregation);
    }
    for (int64_t i = 0; i < trees * cores; ++i)
      links.add_cable(fmt::format("agg{}.{}", pod, i * planes / cores), fmt::format("core{}", i), core);
  }
  return links;
}

// Switches, and hosts such as "h3", "0-7,9" or "all".
std::vector<std::string> nodes_of(const YAML::Node& end, const Record& record) {
  const auto host_number = [](std::string_view text) {
    return quantity(YAML::Node(std::string(trim(text, " \th"))));
  };
  std::vector<std::string> names;
  for (const YAML::Node& item : items_of(end)) {
    if (record.nodes.contains(item.Scalar())) {
      names.push_back(item.Scalar());
      continue;
    }
    std::vector<bool> chosen(record.hosts.size());
    std::istringstream ranges(item.Scalar());
    for (std::string range; std::getline(ranges >> std::ws, range, ',');) {
      if (trim(range, " \t") == "all") range = fmt::format("0-{}", chosen.size() - 1);
      const int64_t first = host_number(range.substr(0, range.find('-')));
      const int64_t last = host_number(range.substr(range.find('-') + 1));
      if (last >= std::ssize(chosen)) throw BadRecord("experiment.yaml has h{}, which the run lacks", last);
      for (int64_t host = first; host <= last; ++host) chosen.at(host) = true;
    }
    for (size_t host = 0; host < chosen.size(); ++host) {
      if (chosen[host]) names.push_back(record.node_names[host]);
    }
  }
  return names;
}

Links graph_links(const Settings& settings, const Record& record) {
  Links links;
  for (const YAML::Node& link : items_of(settings.at("topology.graph.links"))) {
    const auto own_or = [&](const char* key, const YAML::Node& common) {
      return quantity(link.IsMap() && link[key] && !link[key].IsNull() ? link[key] : common);
    };
    const Medium medium{own_or("rate", settings.at("topology.rate")),
                        own_or("latency", settings.at("topology.latency"))};
    const int64_t count = own_or("count", YAML::Node(1));
    const YAML::Node ends = link.IsMap() ? link["between"] : link;
    const std::vector<std::string> others = nodes_of(ends[1], record);
    for (const std::string& one : nodes_of(ends[0], record)) {
      for (const std::string& other : others) {
        for (int64_t i = 0; i < count; ++i) links.add_cable(one, other, medium);
      }
    }
  }
  return links;
}

void check_media(const Record& record, Links expected) {
  for (const LinkRow& link : record.links) {
    const std::string &from = record.node_names[link.from], &to = record.node_names[link.to];
    const std::optional<Medium> medium = expected.take(from, to);
    if (!medium) throw BadRecord("the run has a link from {} to {}, which experiment.yaml lacks", from, to);
    if (medium->rate_bps != link.rate_bps || medium->latency_ps != link.latency_ps) {
      throw BadRecord(
          "the link from {} to {} ran at {} b/s and {} ps, but experiment.yaml gives {} b/s and {} ps", from,
          to, link.rate_bps, link.latency_ps, medium->rate_bps, medium->latency_ps);
    }
  }
  expected.expect_all_taken();
}

void check_delays(const Record& record, const Settings& settings) {
  std::vector<int64_t> delays_ps = {0};
  for (const char* tier : {"tor", "aggregation", "core"}) {
    delays_ps.push_back(settings.time_ps(fmt::format("switch.{}.latency", tier))
                            .value_or(settings.time_ps("switch.latency").value_or(0)));
  }
  const std::vector<size_t> tiers = record.tiers();
  for (const LinkRow& link : record.links) {
    if (link.delay_ps == delays_ps[tiers[link.from]]) continue;
    throw BadRecord("{} delayed packets by {} ps, but experiment.yaml gives {} ps",
                    record.node_names[link.from], link.delay_ps, delays_ps[tiers[link.from]]);
  }
}

}  // namespace

std::string check_network(const Record& record) {
  const Settings settings(record.folder);
  check_delays(record, settings);
  const Faults faults(record);
  if (settings.text("topology.file"))
    return "the switches' latencies are those of experiment.yaml, which leaves the links to a topology file";
  check_media(record, settings.at("topology.graph").IsMap()       ? graph_links(settings, record)
                      : settings.at("topology.dragonfly").IsMap() ? dragonfly_links(settings)
                                                                  : fat_tree_links(settings));
  return fmt::format("{} links have the ends, rates and latencies that experiment.yaml gives",
                     record.links.size());
}

}  // namespace slowlight::verify
