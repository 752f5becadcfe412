#include "experiment/plain_survey.hpp"

#include <algorithm>
#include <functional>
#include <unordered_map>

namespace slowlight {
namespace {

// A network with capacities, for the most that can flow through it: Edmonds and Karp's method.
class FlowNetwork {
 public:
  explicit FlowNetwork(size_t nodes) : arcs_of_(nodes) {}

  void add(size_t from, size_t to, uint64_t capacity) {
    arcs_of_[from].push_back(arcs_.size());
    arcs_.push_back({to, capacity});
    arcs_of_[to].push_back(arcs_.size());
    arcs_.push_back({from, 0});
  }

  uint64_t max_flow(size_t source, size_t sink, uint64_t enough) {
    uint64_t total = 0;
    for (std::vector<size_t> path; total < enough && !(path = path_with_room(source, sink)).empty();) {
      uint64_t more = enough - total;
      for (const size_t arc : path) more = std::min(more, arcs_[arc].room);
      for (const size_t arc : path) arcs_[arc].room -= more, arcs_[arc ^ 1].room += more;
      total += more;
    }
    return total;
  }

 private:
  struct Arc {
    size_t to;
    uint64_t room;
  };

  std::vector<size_t> path_with_room(size_t source, size_t sink) const {
    std::vector<size_t> reached_by(arcs_of_.size(), SIZE_MAX), queue{source}, path;
    for (size_t i = 0; i < queue.size() && reached_by[sink] == SIZE_MAX; ++i) {
      for (const size_t arc : arcs_of_[queue[i]]) {
        const auto [to, room] = arcs_[arc];
        if (room == 0 || to == source || reached_by[to] != SIZE_MAX) continue;
        reached_by[to] = arc;
        queue.push_back(to);
      }
    }
    for (size_t at = sink; reached_by[at] != SIZE_MAX; at = arcs_[path.back() ^ 1].to)
      path.push_back(reached_by[at]);
    return path;
  }

  std::vector<Arc> arcs_;  // each is followed by its reverse
  std::vector<std::vector<size_t>> arcs_of_;
};

// Of paths with the same slowest link, keeps those that no other beats at every size of packet.
void keep_quickest(std::vector<PathCost>& paths, PathCost path) {
  const auto beats = [](const PathCost& a, const PathCost& b) {
    return a.slowest == b.slowest && a.latency <= b.latency && a.seconds_per_bit <= b.seconds_per_bit;
  };
  if (std::ranges::any_of(paths, [&](const PathCost& other) { return beats(other, path); })) return;
  std::erase_if(paths, [&](const PathCost& other) { return beats(path, other); });
  paths.push_back(std::move(path));
}

// The switches that a flow may cross from one to another, by their distance from the first.
class Surveyor {
 public:
  // Each link that it gives must lead one hop nearer to `to`.
  using NextLinks = std::function<std::vector<LinkId>(NodeId)>;

  Surveyor(const Topology& topology, const SwitchSettings& switches, NodeId from, NodeId to,
           const NextLinks& next_links)
      : topology_(topology), switches_(switches), stops_{{from}}, place_{{from, 0}} {
    for (size_t i = 0; i < stops_.size() && stops_[i].node != to; ++i) {
      const std::vector<LinkId> links = next_links(stops_[i].node);
      for (const LinkId link : links) {
        const NodeId next = topology.link(link).to;
        if (place_.emplace(next, stops_.size()).second) stops_.push_back({next});
      }
      stops_[i].links = links;
    }
  }

  bool reaches(NodeId node) const { return place_.contains(node); }

  PlainSurvey survey() && {
    stops_.back().onward.quickest.emplace_back();
    stops_.back().rate_max = kEnough;
    for (size_t i = stops_.size() - 1; i-- > 0;) look_onward(stops_[i]);
    if (std::ranges::any_of(stops_, [&](const Stop& stop) { return spreads(stop); }))
      stops_.front().onward.spread_rate = spread_rate();
    return std::move(stops_.front().onward);
  }

 private:
  static constexpr uint64_t kEnough = uint64_t{1} << 62;

  struct Stop {
    NodeId node;
    std::vector<LinkId> links;
    PlainSurvey onward;
    uint64_t rate_max = 0;  // from here on, counting a link twice if two paths share it
  };

  // Flowlets count, since a sender that pauses leaves packets queued on one path while it uses the next.
  bool spreads(const Stop& stop) const {
    return stop.links.size() > 1 && switches_.of(topology_.node(stop.node).tier).routing != Routing::kEcmp;
  }

  PathCost after(const Link& link, PathCost path) const {
    path.latency += link.latency + switches_.latency_of(topology_.node(link.to).tier);
    const auto known = std::ranges::find(path.rates, link.rate, &std::pair<Rate, uint32_t>::first);
    ++(known != path.rates.end() ? *known : path.rates.emplace_back(link.rate, 0)).second;
    path.backward.push_back(link.rate);
    path.seconds_per_bit += 1 / static_cast<double>(link.rate.bits_per_second);
    path.slowest = std::min(path.slowest, link.rate);
    return path;
  }

  void look_onward(Stop& stop) const {
    for (const LinkId id : stop.links) {
      const Link& link = topology_.link(id);
      const Stop& next = stops_[place_.at(link.to)];
      for (const PathCost& path : next.onward.quickest)
        keep_quickest(stop.onward.quickest, after(link, path));
      const uint64_t rate = std::min(link.rate.bits_per_second, next.rate_max);
      stop.rate_max = spreads(stop) ? std::min(stop.rate_max + rate, kEnough) : std::max(stop.rate_max, rate);
    }
  }

  // Each switch is two nodes, with what it can pass on between them.
  Rate spread_rate() const {
    FlowNetwork network(2 * stops_.size());
    for (size_t i = 0; i < stops_.size(); ++i) {
      network.add(2 * i, 2 * i + 1, stops_[i].rate_max);
      for (const LinkId id : stops_[i].links)
        network.add(2 * i + 1, 2 * place_.at(topology_.link(id).to), topology_.link(id).rate.bits_per_second);
    }
    return {network.max_flow(0, 2 * stops_.size() - 1, stops_.front().rate_max)};
  }

  const Topology& topology_;
  const SwitchSettings& switches_;
  std::vector<Stop> stops_;
  std::unordered_map<NodeId, size_t> place_;  // in stops_
};

}  // namespace

PlainSurvey survey_plainly(const Topology& topology, const SwitchSettings& switches, NicId source,
                           NicId destination) {
  const auto next_links = [&](NodeId at) {
    const auto links = topology.next_links(at, destination);
    return std::vector(links.begin(), links.end());
  };
  return Surveyor(topology, switches, topology.uplink(source).to, topology.uplink(destination).to, next_links)
      .survey();
}

std::optional<PlainSurvey> survey_detours_plainly(const Topology& topology, const SwitchSettings& switches,
                                                  NicId source, NicId destination,
                                                  std::span<const LinkId> down) {
  bool first_path_is_cut = false;
  topology.walk(node_of(host_of(source)), destination, [&](const Link& link) {
    first_path_is_cut |= std::ranges::binary_search(down, topology.link(link.reverse).reverse);
  });
  if (!first_path_is_cut) return {};
  const NodeId from = topology.uplink(source).to, to = topology.uplink(destination).to;
  const auto up_among = [&](std::span<const LinkId> links) {
    std::vector<LinkId> up;
    std::ranges::set_difference(links, down, std::back_inserter(up));
    return up;
  };
  const auto usual_links = [&](NodeId at) { return up_among(topology.next_links(at, destination)); };
  if (Surveyor(topology, switches, from, to, usual_links).reaches(to)) return {};

  std::vector<uint32_t> hops(topology.nodes().size(), kNowhere);
  hops[to] = 0;
  std::vector<NodeId> queue{to};
  for (size_t i = 0; i < queue.size(); ++i) {
    for (const LinkId id : topology.links_of(queue[i])) {
      const Link& link = topology.link(id);
      if (hops[link.to] != kNowhere || std::ranges::binary_search(down, link.reverse)) continue;
      hops[link.to] = hops[link.from] + 1;
      queue.push_back(link.to);
    }
  }
  if (hops[from] == kNowhere) return {};
  const auto next_links = [&](NodeId at) {
    std::vector<LinkId> links = up_among(topology.links_of(at));
    std::erase_if(links, [&](LinkId id) { return hops[topology.link(id).to] != hops[at] - 1; });
    return links;
  };
  return Surveyor(topology, switches, from, to, next_links).survey();
}

}  // namespace slowlight
