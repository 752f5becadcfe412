#include "placement/placement.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "base/check.hpp"
#include "placement/candidates.hpp"

namespace slowlight::placement {
namespace {

constexpr Duration kSettleMin = 100us;
constexpr int kLinksInRoundTrip = 12;

// Dividing by pod gains 12 link delays in a round, and the stages then lie up to 11 apart.
constexpr int kCausalWindows = 16;
constexpr Duration kCausalBoundMin = 32us;

// When candidates are compared, an exchange at the widest of their windows counts as this much of the
// compute: more under causal sync, which is for slow networks. Each finer one must beat the best so far by
// kFinerCost, having more neighbours and bytes.
constexpr double kExchangeCost = 0.5, kCausalExchangeCost = 1;
constexpr double kFinerCost = 1.08;

// From so many partitions on, a moving load gains more by dealt racks than by whole pods with twice their
// stride, if cores can pause and so take that away. See journal/cut-by-planes.md.
constexpr uint32_t kDealtFrom = 4;
constexpr double kDealtImbalanceMax =
    1.3;  // over that of whole pods; more if there are too few planes to share

constexpr double kAbleShareMin = 0.4;  // of a pod

Duration causal_bound(const Topology& topology, Duration lookahead) {
  return std::min(settle_time(topology), std::max(kCausalBoundMin, kCausalWindows * lookahead));
}

// The least latency from one core port, by way of a host or a whole ToR, to the next.
Duration way_through_pod(const Layout& layout) {
  std::map<Stage, Duration> least;
  const Topology& topology = layout.topology();
  for (LinkId id = 0; id < topology.links().size(); ++id) {
    const Link& link = topology.link(id);
    if (layout.whole_tors() && std::min(link.from, link.to) < topology.hosts()) continue;
    Duration& known = least.try_emplace(layout.element(layout.sender(id)).stage, link.latency).first->second;
    known = std::min(known, link.latency);
  }
  Duration way{};
  for (const auto& entry : least) way += entry.second;
  return way;
}

// A link with no latency still takes the time to send a frame.
Duration lookahead_of(const Layout& layout, LinkId link) {
  const Duration latency = layout.topology().link(link).latency;
  return latency > Duration::zero() ? latency : layout.delay(link);
}

// Under the cut by planes, a packet crosses once on its way between two racks of a pod, and twice between
// pods. Each crossing gains its share of the way.
void try_planes(const Layout& layout, Placement& placement) {
  if (!layout.can_be_cut_by_planes() || !keeps_racks_and_planes(layout, placement.owners)) return;
  const Topology& topology = layout.topology();
  const Duration host = layout.whole_tors() ? Duration{} : lookahead_of(layout, 0);
  const Duration rack = lookahead_of(layout, topology.links_of(topology.tor(0)).back());
  const Duration core = lookahead_of(layout, LinkId(topology.links().size() - 1));
  const Duration least = std::min(rack, core);
  const Duration stride =
      std::min({2 * (host + rack), host + rack + core, causal_bound(topology, least) / 2});
  if (stride <= placement.stride) return;
  placement.lookahead = least;
  placement.stride = stride;
  placement.cut = Cut::kPlanes;
}

// Under causal sync, a packet's whole way through a partition is gained in one exchange: six links if only
// pods are apart, and two if racks are. Whole ToRs make that four and one. Whole switches feed each other
// both ways, as do a host and its switch, and gain nothing.
Placement judge(const Layout& layout, uint32_t partitions, Owners owners, SyncMode sync) {
  const Topology& topology = layout.topology();
  Duration least = settle_time(topology);
  bool whole_pods = true, whole_racks = true;
  for (ElementId element = 0; element < owners.size(); ++element) {
    for (const Input& input : layout.inputs_of(element)) {
      if (owners[input.from] == owners[element]) continue;
      least = std::min(least, lookahead_of(layout, input.link));
      whole_pods &= layout.element(element).stage == Stage::kCoreDown;
      whole_racks &= std::min(element, input.from) >= topology.hosts();
    }
  }
  Placement placement{partitions, std::move(owners), least, sync, least};
  if (sync == SyncMode::kStrict || layout.whole_switches() || !whole_racks) return placement;
  if (!layout.whole_tors()) placement.stride = 2 * least;
  if (!whole_pods) return try_planes(layout, placement), placement;
  // The stages lie a stride apart, and each gains another within the bound.
  placement.stride = std::max(least, std::min(way_through_pod(layout), causal_bound(topology, least) / 2));
  return placement;
}

Owners divide_by_pods(const Layout& layout, std::span<const double> capacities,
                      std::span<const double> loads) {
  std::vector<double> pod_loads(layout.pods());
  for (ElementId id = 0; id < loads.size(); ++id) pod_loads[layout.element(id).pod] += loads[id];
  const std::vector<PartitionId> dealt = deal(pod_loads, capacities);
  Owners owners;
  for (const Element& element : layout.elements()) owners.push_back(dealt[element.pod]);
  return owners;
}

// One pod on each of the fastest machines, and nothing on the others.
Owners whole_pods_on_fewer(const Layout& layout, std::span<const double> capacities,
                           std::span<const double> loads) {
  std::vector<PartitionId> chosen(capacities.size());
  std::iota(chosen.begin(), chosen.end(), 0);
  std::ranges::stable_sort(chosen, std::greater(), [&](PartitionId id) { return capacities[id]; });
  chosen.resize(layout.pods());
  Owners owners = divide_by_pods(layout, std::vector<double>(chosen.size(), 1), loads);
  for (PartitionId& owner : owners) owner = chosen[owner];
  return owners;
}

// Whole pods, but none on a machine for which even one would be far more than its share.
Owners whole_pods_on_the_able(const Layout& layout, std::span<const double> capacities,
                              std::span<const double> loads) {
  const double least = kAbleShareMin * std::reduce(capacities.begin(), capacities.end()) / layout.pods();
  std::vector<PartitionId> chosen;
  std::vector<double> able;
  for (PartitionId id = 0; id < capacities.size(); ++id) {
    if (capacities[id] < least) continue;
    chosen.push_back(id);
    able.push_back(capacities[id]);
  }
  Owners owners = divide_by_pods(layout, able, loads);
  for (PartitionId& owner : owners) owner = chosen[owner];
  return owners;
}

const Placement& best_of(std::span<const Placement> candidates, std::span<const double> capacities,
                         std::span<const double> loads, Duration round_cost = {}) {
  const Duration widest = std::ranges::max_element(candidates, {}, &Placement::stride)->stride;
  const auto cost = [&](const Placement& placement) {
    const double exchange = placement.sync == SyncMode::kStrict ? kExchangeCost : kCausalExchangeCost;
    const double round_ps = std::max<double>(exchange * to_ps(widest), to_ps(round_cost));
    return placement.imbalance(capacities, loads) + round_ps / to_ps(placement.stride);
  };
  const Placement* best = &candidates.front();
  for (const Placement& candidate : candidates) {
    if (cost(candidate) * kFinerCost < cost(*best)) best = &candidate;
  }
  return *best;
}

// Adds to `candidates` the ways to shed that keep the window and the cut.
std::vector<Placement> shed_alike(const Layout& layout, const Placement& placement,
                                  std::span<const double> capacities, std::span<const double> loads,
                                  std::vector<Placement> candidates) {
  for (Owners& owners : divide_by_shedding(layout, placement, capacities, loads)) {
    Placement candidate = judge(layout, capacities.size(), std::move(owners), placement.sync);
    if (candidate.stride >= placement.stride && candidate.lookahead == placement.lookahead &&
        candidate.cut == placement.cut)
      candidates.push_back(std::move(candidate));
  }
  return candidates;
}

// The coarsest first.
std::vector<Placement> ways_to_cut(const Layout& layout, std::span<const double> capacities,
                                   std::span<const double> loads, SyncMode sync, Duration round_cost,
                                   const std::optional<Placement>& by_planes) {
  const auto partitions = static_cast<uint32_t>(capacities.size());
  std::vector<Placement> candidates;
  if (sync == SyncMode::kCausal && layout.pods() > 1 && partitions < 2 * layout.pods()) {
    const auto divide = partitions <= layout.pods() ? divide_by_pods : whole_pods_on_fewer;
    candidates.push_back(judge(layout, partitions, divide(layout, capacities, loads), sync));
    if (partitions <= layout.pods() && round_cost > Duration::zero())
      candidates.push_back(
          judge(layout, partitions, whole_pods_on_the_able(layout, capacities, loads), sync));
  }
  if (by_planes) candidates.push_back(*by_planes);
  for (Owners& owners :
       (layout.topology().fat_tree() ? divide_fat_tree : divide_graph)(layout, capacities, loads))
    candidates.push_back(judge(layout, partitions, std::move(owners), sync));
  return candidates;
}

std::optional<Placement> cut_by_planes(const Layout& layout, std::span<const double> capacities,
                                       std::span<const double> loads, SyncMode sync, bool is_moving) {
  if (sync != SyncMode::kCausal || !layout.can_be_cut_by_planes()) return std::nullopt;
  return judge(layout, capacities.size(), divide_by_planes(layout, capacities, loads, is_moving), sync);
}

}  // namespace

std::vector<ElementId> Placement::elements_of(PartitionId partition) const {
  std::vector<ElementId> elements;
  for (ElementId id = 0; id < owners.size(); ++id) {
    if (owners[id] == partition) elements.push_back(id);
  }
  return elements;
}

std::vector<HostId> Placement::hosts_of(PartitionId partition, uint32_t hosts) const {
  std::vector<HostId> mine;
  for (HostId host = 0; host < hosts; ++host) {
    if (owners[element_of(host)] == partition) mine.push_back(host);
  }
  return mine;
}

std::vector<PartitionId> Placement::team() const {
  std::vector<uint8_t> plays(partitions);
  for (const PartitionId owner : owners) plays[owner] = 1;
  for (uint32_t id = 0; id < partitions && std::ranges::count(plays, 1) < 2; ++id) plays[id] = 1;
  std::vector<PartitionId> members;
  for (PartitionId id = 0; id < partitions; ++id) {
    if (plays[id] != 0) members.push_back(id);
  }
  return members;
}

Placement Placement::among_team() const {
  const std::vector<PartitionId> members = team();
  std::vector<PartitionId> places(partitions);
  for (PartitionId place = 0; place < members.size(); ++place) places[members[place]] = place;
  return among_all(places, members.size());
}

Placement Placement::among_all(std::span<const PartitionId> team, uint32_t all) const {
  Placement renumbered = *this;
  renumbered.partitions = all;
  for (PartitionId& owner : renumbered.owners) owner = team[owner];
  return renumbered;
}

std::vector<double> Placement::times(std::span<const double> capacities,
                                     std::span<const double> loads) const {
  std::vector<double> times(partitions);
  for (ElementId id = 0; id < owners.size(); ++id) times[owners[id]] += loads[id] / capacities[owners[id]];
  return times;
}

double Placement::imbalance(std::span<const double> capacities, std::span<const double> loads) const {
  return std::ranges::max(times(capacities, loads)) * std::reduce(capacities.begin(), capacities.end()) /
         std::reduce(loads.begin(), loads.end());
}

Placement place(const Layout& layout, std::span<const double> capacities, std::span<const double> loads,
                SyncMode sync, bool is_moving, Duration round_cost) {
  CHECK(loads.size() == layout.elements().size() && std::ranges::min(capacities) > 0);
  const auto partitions = static_cast<uint32_t>(capacities.size());
  if (partitions == 1)
    return {.owners = Owners(loads.size()), .sync = sync, .stride = settle_time(layout.topology())};

  const auto by_planes = cut_by_planes(layout, capacities, loads, sync, is_moving);
  const auto candidates = ways_to_cut(layout, capacities, loads, sync, round_cost, by_planes);
  const Placement& best = best_of(candidates, capacities, loads, round_cost);
  if (!is_moving || !by_planes || best.stride <= by_planes->stride) return best;
  const bool is_worth_dealing =
      layout.whole_tors() && partitions >= kDealtFrom && layout.topology().fat_tree()->racks_per_pod > 1 &&
      best.stride <= 2 * by_planes->stride &&
      by_planes->imbalance(capacities, loads) <= kDealtImbalanceMax * best.imbalance(capacities, loads);
  return is_worth_dealing ? *by_planes : best;
}

std::optional<Placement> place_if(const Layout& layout, std::span<const double> capacities,
                                  std::span<const double> loads, SyncMode sync, Aim aim,
                                  const std::function<bool(const Placement&)>& suit) {
  std::vector<Placement> candidates;
  if (capacities.size() == 1) {
    candidates = {place(layout, capacities, loads, sync)};
  } else {
    candidates = ways_to_cut(layout, capacities, loads, sync, {},
                             cut_by_planes(layout, capacities, loads, sync, false));
    if (!layout.topology().fat_tree())
      candidates.push_back(
          judge(layout, capacities.size(), divide_by_hosts(layout, capacities, loads), sync));
  }
  std::erase_if(candidates, std::not_fn(suit));
  if (candidates.empty()) return std::nullopt;
  if (aim == Aim::kEvenness) {
    constexpr double kRounding = 1 + 1e-9;
    double least = INFINITY;
    for (const Placement& each : candidates) least = std::min(least, each.imbalance(capacities, loads));
    std::erase_if(candidates, [&](const Placement& each) {
      return each.imbalance(capacities, loads) > kRounding * least;
    });
  }
  return best_of(candidates, capacities, loads);
}

Placement place_apart(const Layout& layout, std::span<const double> capacities,
                      std::span<const double> weights, std::span<const double> hosts_max, SyncMode sync) {
  Owners owners = place(layout, capacities, weights, sync).owners;
  std::vector<ElementId> hosts(layout.topology().hosts());
  std::iota(hosts.begin(), hosts.end(), 0);
  std::ranges::stable_sort(hosts, std::greater(), [&](ElementId id) { return weights[id]; });
  std::vector<PartitionId> all(capacities.size());
  std::iota(all.begin(), all.end(), 0);
  std::vector<double> taken(all.size()), counts(all.size());
  for (const ElementId host : hosts) {
    const PartitionId owner = owners[host] = std::ranges::min(all, {}, [&](PartitionId id) {
      return std::pair(counts[id] >= hosts_max[id], (taken[id] + weights[host]) / capacities[id]);
    });
    taken[owner] += weights[host];
    ++counts[owner];
  }
  return judge(layout, all.size(), std::move(owners), sync);
}

std::optional<Placement> regroup(const Layout& layout, const Placement& placement,
                                 std::span<const double> capacities, std::span<const double> loads) {
  // The new team is numbered first, and then those of the old that nobody takes over from.
  const std::vector<PartitionId> old = placement.team();
  std::vector<PartitionId> team, places(placement.partitions), vacant;
  std::vector<double> own;
  for (PartitionId id = 0; id < placement.partitions; ++id) {
    if (capacities[id] == 0) continue;
    places[id] = PartitionId(team.size());
    if (!std::ranges::binary_search(old, id)) vacant.push_back(places[id]);
    team.push_back(id);
    own.push_back(capacities[id]);
  }
  uint32_t count = team.size();
  for (const PartitionId id : old) {
    if (capacities[id] > 0) continue;
    places[id] = vacant.empty() ? PartitionId{count++} : vacant.back();
    if (!vacant.empty()) vacant.pop_back();
  }
  const Placement swapped = placement.among_all(places, count);
  std::vector<Placement> candidates;
  if (count == team.size()) candidates.push_back(swapped);
  candidates = shed_alike(layout, swapped, own, loads, std::move(candidates));
  if (candidates.empty()) return std::nullopt;
  return best_of(candidates, own, loads).among_all(team, placement.partitions);
}

std::optional<Placement> deal_afresh(const Layout& layout, const Placement& placement,
                                     std::span<const double> capacities, std::span<const double> loads) {
  std::vector<PartitionId> team;
  std::vector<double> own;
  for (PartitionId id = 0; id < placement.partitions; ++id) {
    if (capacities[id] == 0) continue;
    team.push_back(id);
    own.push_back(capacities[id]);
  }
  const Placement dealt =
      judge(layout, team.size(), divide_by_planes(layout, own, loads, /*dealt=*/true), placement.sync);
  if (dealt.cut != placement.cut || dealt.lookahead != placement.lookahead) return std::nullopt;
  return dealt.among_all(team, placement.partitions);
}

uint32_t grid_row(const Topology& topology, uint32_t partitions) {
  return topology.fat_tree() ? partitions / topology.fat_tree()->pods : 0;
}

Duration settle_time(const Topology& topology) {
  return std::max(kSettleMin,
                  kLinksInRoundTrip * std::ranges::max(topology.links(), {}, &Link::latency).latency);
}

Duration skew_bound(const Experiment& experiment, const Topology& topology, const Placement& placement) {
  const Duration window = placement.lookahead.value_or(Duration::zero());
  if (experiment.sync == SyncMode::kStrict || !placement.lookahead) return window;
  return causal_bound(topology, window);
}

}  // namespace slowlight::placement
