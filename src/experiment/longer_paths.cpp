#include "experiment/longer_paths.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <queue>
#include <set>

namespace slowlight {
namespace {

bool has_groups_of(const Topology& topology, uint32_t size) {
  const uint32_t groups = topology.racks() / size;
  for (uint32_t group = 0; group < groups; ++group) {
    std::set<uint32_t> reached{group};
    for (uint32_t rack = group * size; rack < (group + 1) * size; ++rack) {
      if (topology.name(topology.tor(rack)) != fmt::format("sw{}.{}", group, rack % size)) return false;
      std::set<uint32_t> members{rack};
      for (const LinkId id : topology.links_of(topology.tor(rack))) {
        if (topology.link(id).to < topology.hosts()) continue;
        const uint32_t other = topology.node(topology.link(id).to).rack;
        other / size == group ? members.insert(other) : reached.insert(other / size);
      }
      if (members.size() != size) return false;
    }
    if (reached.size() != groups) return false;
  }
  return true;
}

}  // namespace

bool is_dragonfly(const Topology& topology) {
  if (topology.fat_tree() || topology.hosts() + topology.racks() != topology.nodes().size()) return false;
  for (uint32_t size = 1; size < topology.racks(); ++size) {
    if (topology.racks() % size == 0 && has_groups_of(topology, size)) return true;
  }
  return false;
}

LongerPaths::LongerPaths(const Topology& topology, const SwitchSettings& switches, uint32_t ip_bytes_min)
    : topology_(topology),
      switches_(switches),
      ip_bytes_{ip_bytes_min, topology.mtu()},
      exits_(topology.racks()),
      toward_(topology.racks()),
      max_flow_(topology) {
  const Link* first = nullptr;
  for (LinkId id = 0; id < topology.links().size(); ++id) {
    const Link& link = topology.link(id);
    if (link.from < topology.hosts()) {
      fastest_nic_ = std::max(fastest_nic_, link.rate);
    } else if (link.to >= topology.hosts()) {
      exits_[rack_of(link.from)].push_back(id);
      if (first == nullptr) first = &link;
      are_links_alike_ &= link.rate == first->rate && link.latency == first->latency;
    }
  }
}

Duration LongerPaths::latency_of(const Link& link) const {
  return link.latency + switches_.latency_of(Tier::kTor);
}

// Dijkstra's. Both directions of a cable take the same time.
LongerPaths::Search LongerPaths::search(NodeId to, const auto& time_on) const {
  Search found{std::vector<LinkId>(topology_.racks()), std::vector(topology_.racks(), Duration::max())};
  using Entry = std::pair<Duration, uint32_t>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> waiting;
  waiting.emplace(found.times[rack_of(to)] = {}, rack_of(to));
  while (!waiting.empty()) {
    const auto [time, rack] = waiting.top();
    waiting.pop();
    if (time > found.times[rack]) continue;
    for (const LinkId id : exits_[rack]) {
      const Link& link = topology_.link(id);
      const uint32_t other = rack_of(link.to);
      if (found.times[other] <= time || found.times[other] <= time + time_on(link)) continue;
      waiting.emplace(found.times[other] = time + time_on(link), other);
      found.first_links[other] = link.reverse;
    }
  }
  return found;
}

PathKinds::Branch LongerPaths::branch_along(const std::vector<LinkId>& first_links, NodeId from, NodeId to) {
  const Link& link = topology_.link(first_links[rack_of(from)]);
  return {link.rate, latency_of(link),
          link.to == to ? PathKinds::kArrived : kinds_.join({branch_along(first_links, link.to, to)}, false)};
}

std::span<const PathCost> LongerPaths::quickest(NodeId from, NodeId to) {
  std::vector<PathKinds::Branch> branches;
  for (size_t size = 0; size < ip_bytes_.size(); ++size) {
    std::vector<LinkId>& first_links = toward_[rack_of(to)].first_links[size];
    const auto time_on = [&](const Link& link) {
      return link_crossing(topology_, switches_, link, ip_bytes_[size]);
    };
    if (first_links.empty()) first_links = search(to, time_on).first_links;
    branches.push_back(branch_along(first_links, from, to));
  }
  return kinds_[kinds_.join(branches, false)].quickest;
}

std::vector<MaxFlow::Step> LongerPaths::steps(NodeId from, NodeId to) {
  const auto latency = [this](const Link& link) { return latency_of(link); };
  std::vector<Duration>& latencies = toward_[rack_of(to)].latencies;
  if (latencies.empty()) latencies = search(to, latency).times;
  Rate inward{0};  // to ask for more would search the whole network in vain
  for (const LinkId id : exits_of(to)) inward.bits_per_second += topology_.link(id).rate.bits_per_second;
  return max_flow_.by_latency(
      from, to, std::min(fastest_nic_, inward),
      [this](NodeId at) {
        return MaxFlow::Exits{exits_of(at), Paths::kAnyRate};
      },
      latency, [&](NodeId at) { return latencies[rack_of(at)]; });
}

void LongerPaths::add_surveys(NodeId from, NodeId to, std::vector<PathSurvey>& surveys) {
  if (from == to) return;
  const std::span<const PathCost> paths = are_links_alike_ ? surveys.front().quickest : quickest(from, to);
  for (size_t path = 0; path < paths.size() && !are_links_alike_; ++path)
    surveys.push_back({paths.subspan(path, 1)});
  const Rate thinnest = std::ranges::min_element(paths, {}, &PathCost::slowest)->slowest;
  if (thinnest >= fastest_nic_) return;
  PathSurvey all{paths, Rate{0}, steps(from, to)};
  Rate together{0};
  for (const MaxFlow::Step& step : all.steps) together.bits_per_second += step.rate.bits_per_second;
  all.spread_rate = together;
  if (together > thinnest) surveys.push_back(std::move(all));
}

}  // namespace slowlight
