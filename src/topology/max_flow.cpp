#include "topology/max_flow.hpp"

#include <algorithm>
#include <deque>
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
    vertices_.push_back({.node = node, .is_explored = false});
    vertices_.push_back({.node = node});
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

// Undoing a link's flow gains its latency, so a vertex may have to be visited again.
std::optional<Duration> MaxFlow::find_quickest_path(const LatencyOf& latency_of) {
  std::vector reached(vertices_.size(), Duration::max());
  std::vector<bool> is_waiting(vertices_.size());
  reached[kSource] = {};
  for (std::deque waiting{kSource}; !waiting.empty(); waiting.pop_front()) {
    const uint32_t vertex = waiting.front();
    is_waiting[vertex] = false;
    for (uint32_t id = vertices_[vertex].last_arc; id != kNowhere; id = arcs_[id].previous) {
      const Arc& arc = arcs_[id];
      if (arc.room == 0) continue;
      const Duration time = reached[vertex] + (arc.link ? latency_of(*arc.link) * (id % 2 ? -1 : 1) : 0ns);
      if (time >= reached[arc.to]) continue;
      reached[arc.to] = time;
      vertices_[arc.to].reached_by = id;
      if (!is_waiting[arc.to]) waiting.push_back(arc.to);
      is_waiting[arc.to] = true;
    }
  }
  return reached[kSink] == Duration::max() ? std::nullopt : std::optional(reached[kSink]);
}

void MaxFlow::begin(NodeId from, NodeId to) {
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
                                               const LatencyOf& latency_of) {
  begin(from, to);
  for (uint32_t vertex = 0; vertex < vertices_.size(); vertex += 2) {
    if (vertex != kSink) explore(vertex, exits_of);
  }
  std::vector<Step> steps;
  for (uint64_t left = enough.bits_per_second; left != 0;) {
    const std::optional<Duration> latency = find_quickest_path(latency_of);
    if (!latency) break;
    if (steps.empty() || steps.back().latency != *latency) steps.push_back({*latency, Rate{0}});
    const uint64_t more = fill_path(left);
    steps.back().rate.bits_per_second += more;
    left -= more;
  }
  return steps;
}

}  // namespace slowlight
