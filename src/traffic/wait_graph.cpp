#include "traffic/wait_graph.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <numeric>

#include "base/check.hpp"

namespace slowlight {
namespace {

namespace waits = contract::waits;

// `items` may have a last entry beyond `count`.
template <class Item>
waits::Table<Item> append_table(Bytes& file, const std::vector<Item>& items, size_t count) {
  const waits::Table<Item> table{file.size(), count};
  file.append(reinterpret_cast<const char*>(items.data()), items.size() * sizeof(Item));
  return table;
}

// Stable, and several times as quick as comparing, for the millions of edges of an all-to-all.
template <class Item>
void sort_by_digits(std::vector<Item>& items, const auto& key_of) {
  constexpr uint64_t kDigits = 256;
  uint64_t varying = 0;
  for (const Item& item : items) varying |= key_of(item) ^ key_of(items[0]);
  std::vector<Item> sorted(items.size());
  for (; varying != 0; items.swap(sorted)) {
    const int shift = std::countr_zero(varying);
    varying &= ~((kDigits - 1) << shift);
    std::array<size_t, kDigits> places{};
    for (const Item& item : items) ++places[(key_of(item) >> shift) % kDigits];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), size_t{0});
    for (const Item& item : items) sorted[places[(key_of(item) >> shift) % kDigits]++] = item;
  }
}

}  // namespace

WaitGraph::NodeId WaitGraph::add(const Node& node, std::span<const Term> awaited) {
  CHECK(node.enough <= awaited.size());
  const NodeId id = nodes_.size();
  nodes_.push_back(node);
  for (const Term& term : awaited) edges_.push_back({term, id});
  return id;
}

void WaitGraph::add_player(uint32_t program, std::vector<bool> left_out) {
  players_.emplace_back(program, std::move(left_out));
}

uint32_t WaitGraph::add_audience(FlowClass kind, std::vector<uint32_t>& audiences) const {
  const size_t place = audiences.size(), index = static_cast<size_t>(kind);
  audiences.push_back(0);
  for (const auto& [program, left_out] : players_) {
    if (index >= left_out.size() || !left_out[index]) audiences.push_back(program);
  }
  audiences[place] = audiences.size() - place - 1;
  return place;
}

// A term's own delay becomes a step between its two ends.
std::vector<WaitGraph::Edge> WaitGraph::plain_edges(std::vector<waits::Shape>& shapes) const {
  std::vector<Edge> edges = edges_;
  for (size_t place = 0; place < edges_.size(); ++place) {
    const auto [from, to] = edges_[place];
    CHECK(from.kind == Term::Kind::kFlowDone || (from.id < nodes_.size() && nodes_[to].enough == 0));
    ++shapes[to].terms;
    if (from.kind == Term::Kind::kNodeBegun) shapes[from.id].is_begin_awaited = 1;
    if (from.delay_ns == 0) continue;
    const NodeId step = edges[place].to = shapes.size();
    shapes.push_back({.delay_ns = from.delay_ns, .processor = kNoProcessor, .terms = 1});
    edges.push_back({{Term::Kind::kNodeOver, step}, to});
  }
  const auto source = [](const Edge& edge) {
    return uint64_t{edge.from.kind != Term::Kind::kFlowDone} << 32 | edge.from.id;
  };
  const auto order = [&](const Edge& edge) { return std::tuple(source(edge), edge.to, edge.from.kind); };
  sort_by_digits(edges, source);  // which keeps them in the order of their ends, as most are
  if (!std::ranges::is_sorted(edges, {}, order)) std::ranges::sort(edges, {}, order);
  return edges;
}

std::vector<waits::Shape> WaitGraph::shapes_of_nodes(std::vector<uint32_t>& audiences) const {
  std::map<FlowClass, uint32_t> audience_of;
  std::map<uint32_t, uint32_t> processors;
  std::vector<waits::Shape> shapes;
  shapes.reserve(nodes_.size());
  for (const Node& node : nodes_) {
    waits::Shape& shape = shapes.emplace_back(
        waits::Shape{node.earliest_ns, node.delay_ns, node.role, node.processor, 0, node.enough});
    if (node.processor != kNoProcessor)
      shape.processor = processors.try_emplace(node.processor, processors.size()).first->second;
    if (node.role != Role::kFlow) continue;
    if (!audience_of.contains(node.kind)) audience_of[node.kind] = add_audience(node.kind, audiences);
    shape.audience = audience_of[node.kind];
  }
  return shapes;
}

Bytes WaitGraph::pack() const {
  std::vector<uint32_t> audiences, roots;
  std::vector<waits::Shape> by_node = shapes_of_nodes(audiences);
  const std::vector<Edge> sorted = plain_edges(by_node);
  CHECK(by_node.size() <= INT32_MAX && sorted.size() <= UINT32_MAX);

  std::vector<waits::Edge> edges;
  std::vector<waits::Source> flows;
  const auto take_edges = [&](bool of_flow, uint32_t id) {
    const auto first = static_cast<uint32_t>(edges.size());
    while (edges.size() < sorted.size()) {
      const auto& [from, to] = sorted[edges.size()];
      if ((from.kind == Term::Kind::kFlowDone) != of_flow || from.id != id) break;
      edges.push_back({to, from.kind == Term::Kind::kNodeBegun});
    }
    return first;
  };
  while (edges.size() < sorted.size() && sorted[edges.size()].from.kind == Term::Kind::kFlowDone) {
    const FlowId flow = sorted[edges.size()].from.id;
    flows.push_back({flow, take_edges(true, flow)});
  }
  flows.push_back({kNoFlow, static_cast<uint32_t>(edges.size())});

  std::vector<waits::Node> nodes;
  std::vector<waits::Shape> shapes;
  std::map<waits::Shape, uint32_t> numbers;
  for (NodeId node = 0; node < by_node.size(); ++node) {
    waits::Shape& shape = by_node[node];
    if (shape.needed == 0) shape.needed = shape.terms;
    if (shape.terms == 0) roots.push_back(node);
    const auto [numbered, is_new] = numbers.try_emplace(shape, shapes.size());
    if (is_new) shapes.push_back(shape);
    nodes.push_back(
        {{node < nodes_.size() ? nodes_[node].id : 0, take_edges(false, node)}, numbered->second});
  }
  nodes.push_back({{0, static_cast<uint32_t>(edges.size())}, 0});

  Bytes file(sizeof(waits::Header), '\0');
  const waits::Header header{
      append_table(file, audiences, audiences.size()), append_table(file, roots, roots.size()),
      append_table(file, shapes, shapes.size()),       append_table(file, flows, flows.size() - 1),
      append_table(file, nodes, nodes.size() - 1),     append_table(file, edges, edges.size())};
  return file.replace(0, sizeof header, reinterpret_cast<const char*>(&header), sizeof header);
}

}  // namespace slowlight
