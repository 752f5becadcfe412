#include <algorithm>
#include <numeric>
#include <utility>

#include "placement/candidates.hpp"

namespace slowlight::placement {
namespace {

// Where along its stretch of hosts each stage of switch goes. When the stretch spans several machines, that
// spreads the stages over them; a core's port stays with the ports that it feeds.
double position_of(Stage stage) {
  constexpr double kPositions[] = {0, 0.3, 0.1, 0.9, 0.9, 0.6};
  return kPositions[static_cast<size_t>(stage)];
}

// The host that an element is placed with. A pod's planes are spread evenly over its hosts, which makes the
// grid: packets go along a row within a pod, and along a column between pods.
HostId companion(const Layout& layout, ElementId id, bool by_plane) {
  const FatTree& tree = *layout.topology().fat_tree();
  const Element& element = layout.element(id);
  if (element.stage == Stage::kHost) return host_of_element(id);
  const double position = position_of(element.stage);
  if (element.rack != kNowhere)
    return HostId{element.rack * tree.hosts_per_rack + static_cast<uint32_t>(position * tree.hosts_per_rack)};
  const double across = (element.plane + position) / tree.planes();
  if (by_plane) return HostId{static_cast<uint32_t>(across * layout.topology().hosts())};
  const uint32_t pod = (element.pod != kNowhere ? element.pod : uint32_t{element.node}) % tree.pods;
  const uint32_t pod_hosts = tree.racks_per_pod * tree.hosts_per_rack;
  return HostId{pod * pod_hosts + static_cast<uint32_t>(across * pod_hosts)};
}

Owners divide(const Layout& layout, std::span<const double> capacities, std::span<const double> loads,
              uint32_t unit_hosts, bool by_plane) {
  Owners owners(loads.size());
  std::vector<double> unit_loads(layout.topology().hosts() / unit_hosts);
  for (ElementId id = 0; id < owners.size(); ++id) {
    owners[id] = PartitionId{companion(layout, id, by_plane) / unit_hosts};
    unit_loads[owners[id]] += loads[id];
  }
  const std::vector<PartitionId> dealt = deal(unit_loads, capacities);
  for (PartitionId& owner : owners) owner = dealt[owner];
  return owners;
}

}  // namespace

// The racks stand in a row, with the planes at even distances among them, and each partition gets a stretch.
Owners divide_by_planes(const Layout& layout, std::span<const double> capacities,
                        std::span<const double> loads, bool dealt) {
  const FatTree& tree = layout.topology().fat_tree().value();
  const uint32_t racks = tree.pods * tree.racks_per_pod;
  std::vector<std::pair<double, uint32_t>> row;
  for (uint32_t rack = 0; rack < racks; ++rack) {
    const uint32_t in_pod = rack % tree.racks_per_pod;
    const uint32_t shift = dealt ? in_pod * std::max(tree.pods / tree.racks_per_pod, 1U) : 0;
    row.emplace_back((rack + shift * tree.racks_per_pod) % racks + 0.5, rack);
  }
  for (uint32_t plane = 0; plane < tree.planes(); ++plane)
    row.emplace_back((plane + 0.5) * racks / tree.planes(), racks + plane);
  std::ranges::sort(row);
  std::vector<uint32_t> places(row.size());
  for (uint32_t place = 0; place < row.size(); ++place) places[row[place].second] = place;

  std::vector<double> row_loads(row.size());
  for (ElementId id = 0; id < loads.size(); ++id)
    row_loads[places[rack_or_plane(tree, layout.element(id))]] += loads[id];
  const std::vector<PartitionId> stretches = deal(row_loads, capacities);
  Owners owners;
  for (const Element& element : layout.elements())
    owners.push_back(stretches[places[rack_or_plane(tree, element)]]);
  return owners;
}

bool keeps_racks_and_planes(const Layout& layout, const Owners& owners) {
  const FatTree& tree = layout.topology().fat_tree().value();
  std::vector<std::optional<PartitionId>> known(tree.pods * tree.racks_per_pod + tree.planes());
  for (ElementId id = 0; id < owners.size(); ++id) {
    const auto before = std::exchange(known[rack_or_plane(tree, layout.element(id))], owners[id]);
    if (before && *before != owners[id]) return false;
  }
  return true;
}

std::vector<PartitionId> deal(std::span<const double> loads, std::span<const double> capacities) {
  double load_left = std::reduce(loads.begin(), loads.end());
  double capacity_left = std::reduce(capacities.begin(), capacities.end());
  std::vector<PartitionId> owners;
  for (PartitionId partition = 0; partition < capacities.size() && owners.size() < loads.size();
       ++partition) {
    const size_t partitions_after = capacities.size() - partition - 1;
    double room = load_left * capacities[partition] / capacity_left;
    do {
      room -= loads[owners.size()];
      load_left -= loads[owners.size()];
      owners.push_back(partition);
    } while (loads.size() - owners.size() > partitions_after &&
             (partitions_after == 0 || loads[owners.size()] <= 2 * room));
    capacity_left -= capacities[partition];
  }
  return owners;
}

std::vector<Owners> divide_fat_tree(const Layout& layout, std::span<const double> capacities,
                                    std::span<const double> loads) {
  const FatTree& tree = *layout.topology().fat_tree();
  std::vector<Owners> candidates;
  const auto add = [&](uint32_t unit_hosts, bool by_plane) {
    if (unit_hosts == 1 || layout.topology().hosts() / unit_hosts >= capacities.size()) {
      candidates.push_back(divide(layout, capacities, loads, unit_hosts, by_plane));
    }
  };
  add(tree.racks_per_pod * tree.hosts_per_rack, false);
  add(tree.hosts_per_rack, false);
  add(1, false);
  // Whole planes cut no core link, but make every machine a neighbour of every plane's. That pays only if the
  // core links are the short ones.
  const Topology& topology = layout.topology();
  if (topology.links().back().latency < topology.link(topology.links_of(topology.tor(0)).back()).latency) {
    add(tree.hosts_per_rack, true);
  }
  return candidates;
}

}  // namespace slowlight::placement
