#include "topology/max_flow.hpp"

#include <algorithm>
#include <queue>
#include <tuple>
#include <utility>

namespace slowlight {
namespace {

constexpr uint32_t kSource = 0, kSink = 2;

// Going deep finds a path soonest, but only shortest paths are sure to be few.
constexpr uint32_t kDeepSearches = 1000;

}  // namespace

uint32_t MaxFlow::vertex_of(NodeId node) {
  uint32_t& vertex = vertex_by_switch_[node - topology_.hosts()];
  if (vertex >= vertices_.size() || vertices_[vertex].node != node) {
    vertex = vertices_.size();
    const Duration left = estimate_ ? estimate_(node) : Duration{};
    vertices_.push_back({.node = node, .is_explored = false, .least_left = left});
    vertices_.push_back({.node = node, .least_left = left});
  }
  return vertex;
}

void MaxFlow::add_arc(uint32_t from, uint32_t to, uint64_t capacity, const Link* link) {
  arcs_.push_back({to, std::exchange(vertices_[from].last_arc, arcs_.size()), capacity, link});
  arcs_.push_back({from, std::exchange(vertices_[to].last_arc, arcs_.size()), 0, link});
}

void MaxFlow::explore(uint32_t vertex, const ExitsOf& exits_of) {
  if (std::exchange(vertices_[vertex].is_explored, true)) return;
  const Exits exits = exits_of(vertices_[vertex].node);
  add_arc(vertex, vertex + 1, exits.rate_max);
  for (const LinkId id : exits.links) {
    const Link& link = topology_.link(id);
    add_arc(vertex + 1, vertex_of(link.to), link.rate.bits_per_second, &link);
  }
}

bool MaxFlow::find_path(uint32_t search, const ExitsOf& exits_of) {
  waiting_.assign(1, kSource);
  vertices_[kSource].search = search;
  for (size_t next = 0; next < waiting_.size() && vertices_[kSink].search != search;) {
    uint32_t vertex = waiting_.back();
    if (search <= kDeepSearches) {
      waiting_.pop_back();
    } else {
      vertex = waiting_[next++];
    }
    explore(vertex, exits_of);
    for (uint32_t arc = vertices_[vertex].last_arc; arc != kNowhere; arc = arcs_[arc].previous) {
      Vertex& far = vertices_[arcs_[arc].to];
      if (arcs_[arc].room == 0 || std::exchange(far.search, search) == search) continue;
      far.reached_by = arc;
      waiting_.push_back(arcs_[arc].to);
    }
  }
  return vertices_[kSink].search == search;
}

// By A*. Undoing a link's flow gains its latency, so each search raises `least_left` to what it has learnt.
// Then no arc gains on that, and a vertex is settled when it is first taken.
std::optional<Duration> MaxFlow::find_quickest_path(uint32_t search, const ExitsOf& exits_of,
                                                    const LatencyOf& latency_of) {
  using Entry = std::tuple<Duration, Duration, uint32_t>;  // the least in all, of that what is left, a vertex
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> open;
  const auto reach = [&](uint32_t vertex, Duration time, uint32_t arc) {
    Vertex& own = vertices_[vertex];
    if (std::exchange(own.search, search) == search && own.reached <= time) return;
    std::tie(own.reached, own.reached_by) = std::pair(time, arc);
    open.emplace(time + own.least_left, own.least_left, vertex);
  };
  waiting_.clear();  // those that are settled
  for (reach(kSource, {}, kNowhere); !open.empty();) {
    const auto [in_all, left, vertex] = open.top();
    open.pop();
    const Duration time = vertices_[vertex].reached;
    if (in_all - left > time) continue;
    if (vertex == kSink) {
      for (const uint32_t each : waiting_) vertices_[each].least_left = time - vertices_[each].reached;
      return time;
    }
    waiting_.push_back(vertex);
    explore(vertex, exits_of);
    for (uint32_t id = vertices_[vertex].last_arc; id != kNowhere; id = arcs_[id].previous) {
      const Arc& arc = arcs_[id];
      if (arc.room != 0)
        reach(arc.to, time + (arc.link ? latency_of(*arc.link) * (id % 2 ? -1 : 1) : 0ns), id);
    }
  }
  return {};
}

void MaxFlow::begin(NodeId from, NodeId to, Estimate estimate) {
  estimate_ = std::move(estimate);
  vertex_by_switch_.resize(topology_.nodes().size() - topology_.hosts());
  vertices_.clear();
  arcs_.clear();
  vertex_of(from);
  vertex_of(to);
}

// Of the path that was last found. Returns how much it has taken.
uint64_t MaxFlow::fill_path(uint64_t most) {
  const auto along_path = [&](const auto& visit) {
    for (uint32_t at = kSink; at != kSource; at = arcs_[vertices_[at].reached_by ^ 1].to)
      visit(vertices_[at].reached_by);
  };
  along_path([&](uint32_t arc) { most = std::min(most, arcs_[arc].room); });
  along_path([&](uint32_t arc) { arcs_[arc].room -= most, arcs_[arc ^ 1].room += most; });
  return most;
}

Rate MaxFlow::between(NodeId from, NodeId to, Rate enough, const ExitsOf& exits_of) {
  begin(from, to);
  Rate total{0};
  for (uint32_t search = 1; total < enough && find_path(search, exits_of); ++search)
    total.bits_per_second += fill_path(enough.bits_per_second - total.bits_per_second);
  return total;
}

std::vector<MaxFlow::Step> MaxFlow::by_latency(NodeId from, NodeId to, Rate enough, const ExitsOf& exits_of,
                                               const LatencyOf& latency_of, Estimate estimate) {
  begin(from, to, std::move(estimate));
  uint32_t search = 0;
  std::vector<Step> steps;
  for (uint64_t left = enough.bits_per_second; left != 0;) {
    const std::optional<Duration> latency = find_quickest_path(++search, exits_of, latency_of);
    if (!latency) break;
    if (steps.empty() || steps.back().latency != *latency) steps.push_back({*latency, Rate{0}});
    const uint64_t more = fill_path(left);
    steps.back().rate.bits_per_second += more;
    left -= more;
  }
  return steps;
}

}  // namespace slowlight
