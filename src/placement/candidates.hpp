// The ways to divide a network that place() and regroup() choose from. Each is a list of owners, by element.
#pragma once

#include <span>
#include <vector>

#include "placement/placement.hpp"

namespace slowlight::placement {

// The racks are numbered first, and then the planes.
inline uint32_t rack_or_plane(const FatTree& tree, const Element& element) {
  return element.rack != kNowhere ? element.rack : tree.pods * tree.racks_per_pod + element.plane;
}

// All give their candidates with the fewest cut links first.
std::vector<Owners> divide_fat_tree(const Layout& layout, std::span<const double> capacities,
                                    std::span<const double> loads);
std::vector<Owners> divide_graph(const Layout& layout, std::span<const double> capacities,
                                 std::span<const double> loads);
// For any graph, where the shares must be exact: deals the hosts in order, and cuts whatever links that
// takes.
Owners divide_by_hosts(const Layout& layout, std::span<const double> capacities,
                       std::span<const double> loads);
// Keeps each rack and each plane of a fat tree whole. A partition's racks are neighbours, unless they are
// `dealt`: from pods that lie far apart.
Owners divide_by_planes(const Layout& layout, std::span<const double> capacities,
                        std::span<const double> loads, bool dealt);
bool keeps_racks_and_planes(const Layout& layout, const Owners& owners);

// Hands pods, racks and planes, or single elements of the slowest partitions to the fastest, and leaves the
// rest. Partitions beyond the `capacities` give up all.
std::vector<Owners> divide_by_shedding(const Layout& layout, const Placement& placement,
                                       std::span<const double> capacities, std::span<const double> loads);

// Deals units to the partitions in order, in runs whose loads follow the capacities. Returns the owners.
std::vector<PartitionId> deal(std::span<const double> loads, std::span<const double> capacities);

}  // namespace slowlight::placement
