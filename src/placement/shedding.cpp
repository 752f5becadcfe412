#include <algorithm>
#include <map>
#include <numeric>

#include "placement/candidates.hpp"

namespace slowlight::placement {
namespace {

constexpr double kCloseToEven = 1.02;

// Elements of one partition that move together.
struct Batch {
  std::vector<ElementId> elements;
  double load = 0;
};

// `group_of` names the pod, rack or other group of an element, or kNowhere if it stays.
Owners shed(const Placement& placement, std::span<const double> capacities, std::span<const double> loads,
            const auto& group_of) {
  Owners owners = placement.owners;
  std::vector<std::map<uint32_t, Batch>> batches(placement.partitions);
  for (ElementId id = 0; id < owners.size(); ++id) {
    const bool is_alone = group_of(id) == kNowhere;
    if (is_alone && owners[id] < capacities.size()) continue;
    Batch& batch = batches[owners[id]][is_alone ? kNowhere - 1 - id : group_of(id)];
    batch.elements.push_back(id);
    batch.load += loads[id];
  }
  std::vector<double> times(capacities.size());
  for (ElementId id = 0; id < owners.size(); ++id) {
    if (owners[id] < times.size()) times[owners[id]] += loads[id] / capacities[owners[id]];
  }
  for (size_t leaver = times.size(); leaver < batches.size(); ++leaver) {
    for (const auto& [group, batch] : batches[leaver]) {
      const auto after = [&, load = batch.load](size_t id) { return times[id] + load / capacities[id]; };
      size_t to = 0;
      for (size_t other = 1; other < times.size(); ++other) to = after(other) < after(to) ? other : to;
      for (const ElementId id : batch.elements) owners[id] = PartitionId(to);
      times[to] = after(to);
    }
  }
  const double even =
      std::reduce(loads.begin(), loads.end()) / std::reduce(capacities.begin(), capacities.end());
  const auto room = [&](size_t id) { return (even - times[id]) * capacities[id]; };
  for (;;) {
    const size_t from = std::ranges::max_element(times) - times.begin();
    size_t to = 0;
    for (size_t other = 1; other < times.size(); ++other) to = room(other) > room(to) ? other : to;
    const auto later_of_both = [&](const auto& entry) {
      return std::max(times[from] - entry.second.load / capacities[from],
                      times[to] + entry.second.load / capacities[to]);
    };
    // The heaviest batch that takes neither partition past the even time, or else the one that gains most.
    const auto rank = [&](const auto& entry) {
      const double load = entry.second.load;
      const bool fits = load <= std::min(-room(from), room(to));
      return fits && load > 0 ? -load : later_of_both(entry);
    };
    const auto best = std::ranges::min_element(batches[from], {}, rank);
    if (times[from] <= kCloseToEven * even || best == batches[from].end() ||
        later_of_both(*best) >= times[from])
      return owners;
    for (const ElementId id : best->second.elements) owners[id] = PartitionId(to);
    times[from] -= best->second.load / capacities[from];
    times[to] += best->second.load / capacities[to];
    batches[from].erase(best);
  }
}

}  // namespace

std::vector<Owners> divide_by_shedding(const Layout& layout, const Placement& placement,
                                       std::span<const double> capacities, std::span<const double> loads) {
  const Topology& topology = layout.topology();
  // In any graph, a rack is a switch with the hosts whose first link leads to it.
  const auto rack_of = [&](ElementId id) -> uint32_t {
    if (topology.fat_tree()) return rack_or_plane(*topology.fat_tree(), layout.element(id));
    return id < topology.hosts() ? topology.uplink(nic_of(host_of_element(id))).to : layout.element(id).node;
  };
  std::vector<Owners> ways = {
      shed(placement, capacities, loads, [&](ElementId id) { return layout.element(id).pod; })};
  if (placement.needs_whole_pods()) return ways;  // The next epoch waits for this.
  ways.push_back(shed(placement, capacities, loads, rack_of));
  ways.push_back(shed(placement, capacities, loads, [](ElementId id) { return id; }));
  return ways;
}

}  // namespace slowlight::placement
