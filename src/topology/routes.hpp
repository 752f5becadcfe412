// Shortest-path multipath routes of any network.
//
// The table has an entry for each switch and rack, not for each pair of hosts, and entries share their sets
// of links. A rack's entries take one breadth-first search, which is made when they are first asked for: all
// of a large graph's would take minutes, and most users of a topology need few. Any thread may ask.
#pragma once

#include <atomic>
#include <memory_resource>
#include <mutex>
#include <span>
#include <string_view>
#include <unordered_set>
#include <vector>

#include "base/ids.hpp"

namespace slowlight {

class Topology;

class Routes {
 public:
  explicit Routes(uint32_t racks) : by_rack_(racks) {}

  // The links out of switch `at` on paths of fewest hops to the rack's ToR, ascending. Empty if there is no
  // path, and at that ToR itself. Hosts' links play no part. `at` counts from the first switch.
  std::span<const LinkId> toward_rack(const Topology& topology, uint32_t at, uint32_t rack) {
    const Set* sets = by_rack_[rack].load(std::memory_order_acquire);
    const Set set = (sets != nullptr ? sets : search(topology, rack))[at];
    return {set + 1, *set};
  }

 private:
  using Set = const LinkId*;  // its size, followed by its links

  const Set* search(const Topology& topology, uint32_t rack);
  Set share(std::span<const LinkId> set);

  std::vector<std::atomic<const Set*>> by_rack_;  // and then by switch; null until the search

  std::mutex mutex_;                           // guards the rest, and writes to by_rack_
  std::pmr::monotonic_buffer_resource arena_;  // holds all entries and sets
  std::pmr::unordered_set<std::string_view> sets_{&arena_};
};

}  // namespace slowlight
