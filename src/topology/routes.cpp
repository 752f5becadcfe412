#include "topology/routes.hpp"

#include <algorithm>

#include "topology/topology.hpp"

namespace slowlight {

const Routes::Set* Routes::search(const Topology& topology, uint32_t rack) {
  const size_t nodes = topology.nodes().size();
  std::vector<uint32_t> hops(nodes, kNowhere);
  for (const auto& [node, distance] : topology.switches_around(topology.tor(rack))) hops[node] = distance;
  std::vector<LinkId> found;  // each switch's set
  for (NodeId at{topology.hosts()}; at < nodes; ++at) {
    const size_t size_at = found.size();
    found.emplace_back(0);
    for (const LinkId id : topology.links_of(at)) {
      const uint32_t onward = hops[topology.link(id).to];
      if (onward < hops[at] && onward + 1 == hops[at]) found.push_back(id);
    }
    found[size_at] = LinkId(found.size() - size_at - 1);
  }

  const std::lock_guard lock(mutex_);
  if (const Set* known = by_rack_[rack].load()) return known;
  Set* sets = std::pmr::polymorphic_allocator<Set>(&arena_).allocate(nodes - topology.hosts());
  for (size_t from = 0, at = 0; from < found.size(); from += 1 + found[from])
    sets[at++] = share(std::span(found).subspan(from, 1 + found[from]));
  by_rack_[rack].store(sets, std::memory_order_release);
  return sets;
}

Routes::Set Routes::share(std::span<const LinkId> set) {
  const auto bytes_at = [&](Set links) {
    return std::string_view(reinterpret_cast<const char*>(links), set.size_bytes());
  };
  if (const auto known = sets_.find(bytes_at(set.data())); known != sets_.end())
    return reinterpret_cast<Set>(known->data());
  LinkId* kept = std::pmr::polymorphic_allocator<LinkId>(&arena_).allocate(set.size());
  std::ranges::copy(set, kept);
  sets_.insert(bytes_at(kept));
  return kept;
}

}  // namespace slowlight
