#include "experiment/collective_settings.hpp"

#include <algorithm>
#include <utility>

#include "experiment/formats/flow_list.hpp"
#include "experiment/limits.hpp"

namespace slowlight {
namespace {

enum class RankOrder : uint8_t { kGiven, kRandom, kRack };

// Without a name, the first of a shape has the shape's, and the others are numbered.
FlowClass read_name(const Setting& name, std::string_view default_name, size_t place,
                    TrafficSettings& traffic) {
  std::string text(default_name);
  if (place != 0) text += fmt::format("_{}", place + 1);
  if (name) text = name.text();
  const FlowClass kind =
      class_named(traffic.classes, text, [&](const std::string& problem) { name.fail("{}", problem); });
  if (std::ranges::count(traffic.collectives, kind, &CollectiveSettings::kind) != 0 ||
      std::ranges::count(traffic.listed, kind, &Flow::kind) != 0 ||
      (kind <= FlowClass::kAllReduce && traffic.classes.name_of(kind) != default_name))
    name.fail("is {}, which is the class of other flows.\nGive this collective a name of its own.", text);
  return kind;
}

void put_ranks_on_nics(const Setting& setting, const Topology& topology, CollectiveSettings& collective) {
  std::vector<uint8_t> indices;
  if (!setting.is_list() && setting.text() == "all") {
    while (indices.size() < topology.host_nics()) indices.push_back(indices.size());
  } else {
    for (const Setting& item : setting.items()) {
      const uint8_t index = item.integer(0, topology.host_nics() - 1);
      if (std::ranges::count(indices, index) != 0) item.fail("names NIC {} again.\nName each once.", index);
      indices.push_back(index);
    }
  }
  if (indices.empty()) setting.fail("names no NIC.\nWrite all, or a list such as [0, 1].");
  for (const HostId host : std::exchange(collective.hosts, {})) {
    collective.hosts.insert(collective.hosts.end(), indices.size(), host);
    collective.nics.insert(collective.nics.end(), indices.begin(), indices.end());
  }
}

// A host's ranks stay together and in their order, so `nics` still fits.
void read_order(const Setting& setting, const Topology& topology, CollectiveSettings& collective) {
  const auto order = setting.choice<RankOrder>({"given", "random", "rack"});
  collective.is_shuffled = order == RankOrder::kRandom;
  if (order == RankOrder::kRack)
    std::ranges::stable_sort(collective.hosts, {},
                             [&](HostId host) { return topology.node(node_of(host)).rack; });
}

void read_iterations(const Setting& section, CollectiveSettings& collective) {
  if (section["iterations"]) collective.iterations = section["iterations"].integer(1, 1'000'000);
  // Beside `iterations: 1` it stays, so that a sweep may vary those.
  if (const Setting compute = section["compute"]) {
    if (!section["iterations"])
      compute.fail("does nothing here: it lies between iterations.\nAdd iterations.");
    const Duration time = std::chrono::ceil<std::chrono::nanoseconds>(compute.duration());
    if (collective.iterations > 1) collective.compute = time;
  }
  if (collective.shape != CollectiveShape::kAllToAll) return;
  const size_t others = collective.hosts.size() - 1;
  const size_t at_once = collective.window == 0 ? others : std::min<size_t>(collective.window, others);
  const double waits = (collective.iterations - 1.0) * static_cast<double>(collective.hosts.size()) *
                       static_cast<double>(at_once * others);
  if (waits > kWaitsMax) {
    section["iterations"].fail(
        "makes each flow wait for all that its sender received before: {:.0f} waits, where the limit is "
        "{}.\nLower it, the number of hosts or the window.",
        waits, kWaitsMax);
  }
}

void read_algorithm(const Setting& section, const Topology& topology, CollectiveSettings& collective) {
  if (const Setting order = section["order"]) {
    if (!collective.relays())
      order.fail("applies only to a ring, a tree, or halving and doubling.\nRemove it.");
    read_order(order, topology, collective);
  }
  if (const Setting window = section["window"]) {
    if (collective.shape != CollectiveShape::kAllToAll)
      window.fail("applies only to all_to_all.\nRemove it.");
    collective.window = window.integer(1, 1'000'000);
  }
  if (collective.shape == CollectiveShape::kTreeAllReduce) {
    collective.chunk_bytes = section["chunk"].or_default("128KiB").bytes(1, kFlowBytesMax);
  } else if (section["chunk"]) {
    section["chunk"].fail("applies only to tree_all_reduce.\nRemove it.");
  }
}

}  // namespace

void read_collectives(const Setting& section, const Experiment& experiment, const Topology& topology,
                      TrafficSettings& traffic) {
  for (const auto& [key, default_name, shape] : kCollectiveKeys) {
    size_t place = 0;
    for (const Setting& item : section[key].items()) {
      item.allow_keys(
          {"name", "size", "hosts", "nics", "order", "start", "iterations", "compute", "window", "chunk"});
      CollectiveSettings collective{shape, read_name(item["name"], default_name, place++, traffic),
                                    item["hosts"].or_default("all").hosts_in_order(traffic.hosts),
                                    item["size"].bytes(1, kFlowBytesMax), traffic.start};
      if (item["nics"]) put_ranks_on_nics(item["nics"], topology, collective);
      if (collective.hosts.size() < 2) item["hosts"].fail("names one host.\nName at least two.");
      if (const Setting start = item["start"]) {
        collective.start = time_from_ns(to_ns(start.time()));
        require_before_stop(start, collective.start, experiment);
      }
      read_algorithm(item, topology, collective);
      read_iterations(item, collective);
      traffic.collectives.push_back(std::move(collective));
    }
  }
}

}  // namespace slowlight
