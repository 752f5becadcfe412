#include "topology/routes.hpp"

#include "base/check.hpp"
#include "topology/topology.hpp"

namespace slowlight {

// Threads that ask at once each search, and one's result is kept.
Routes::Column& Routes::column_of(const Topology& topology, uint32_t rack) {
  if (Column* known = by_rack_[rack].load(std::memory_order_acquire)) return *known;
  const size_t switches = topology.nodes().size() - topology.hosts();
  CHECK(switches <= UINT16_MAX);
  auto column = std::make_unique<Column>(
      Column{std::vector<std::atomic<Set>>(switches), std::vector<uint16_t>(switches, UINT16_MAX)});
  for (const auto& [node, hops] : topology.switches_around(topology.tor(rack)))
    column->hops[node - topology.hosts()] = hops;
  const std::lock_guard lock(mutex_);
  if (!by_rack_[rack].load()) by_rack_[rack] = columns_.emplace_back(std::move(column)).get();
  return *by_rack_[rack];
}

Routes::Set Routes::fill(const Topology& topology, uint32_t at, uint32_t rack) {
  Column& column = column_of(topology, rack);
  std::vector<LinkId> set(1);
  for (const LinkId id : topology.links_of(NodeId{topology.hosts() + at})) {
    const NodeId next = topology.link(id).to;
    if (next >= topology.hosts() && column.hops[next - topology.hosts()] + 1 == column.hops[at])
      set.push_back(id);
  }
  set[0] = LinkId(set.size() - 1);
  const std::lock_guard lock(mutex_);
  return column.sets[at] = sets_.insert(std::move(set)).first->data();
}

}  // namespace slowlight
