// The links by which one switch has lately reached each rack, and each of its own hosts. They follow from the
// topology and the faults alone, so what is kept changes no result.
#pragma once

#include <bit>
#include <set>

#include "fabric/detour_cache.hpp"

namespace slowlight {

class RouteMemo {
 public:
  RouteMemo(const Topology& topology, const FaultPlan& faults, NodeId node)
      : topology_(topology), faults_(faults), node_(node) {}

  // As DetourCache::next_links. `check` is shown each list that is not remembered.
  std::span<const LinkId> next_links(uint32_t period, NicId destination, DetourCache& detours,
                                     const auto& check) {
    const Link& last = topology_.uplink(destination);
    const uint32_t key = last.to == node_ ? own_keys_ + last.reverse : last.to.number;
    const uint64_t tag = uint64_t{period} << 32 | key;
    if (entries_.empty()) [[unlikely]]
      entries_.resize(last_entry_ + 1);
    Entry& entry = entries_[key & last_entry_];
    if (entry.tag != tag) [[unlikely]] {
      const std::span<const LinkId> links = find(period, destination, detours);
      check(links);
      entry = {tag, links};
    }
    return entry.links;
  }

 private:
  static constexpr size_t kEntriesMax = 256;

  struct Entry {
    uint64_t tag = 0;  // no switch has the number 0
    std::span<const LinkId> links;
  };

  [[gnu::noinline]] std::span<const LinkId> find(uint32_t period, NicId destination, DetourCache& detours) {
    if (period == 0) return topology_.next_links(node_, destination);
    if (std::exchange(period_, period) != period) thinned_.clear();
    const std::span<const LinkId> links = detours.next_links(topology_, faults_, period, node_, destination);
    return detours.has_made(links) ? *thinned_.emplace(links.begin(), links.end()).first : links;
  }

  const Topology& topology_;
  const FaultPlan& faults_;
  const NodeId node_;
  // Its own hosts' keys follow the switches' numbers.
  const uint32_t own_keys_ = topology_.nodes().size() - topology_.node(node_).first_link;
  const uint32_t last_entry_ =
      std::bit_ceil(std::min(topology_.nodes().size() - topology_.hosts() + topology_.node(node_).link_count,
                             kEntriesMax)) -
      1;
  uint32_t period_ = 0;  // it only grows
  std::vector<Entry> entries_;
  std::set<std::vector<LinkId>> thinned_;  // this period's lists that the topology does not have
};

}  // namespace slowlight
