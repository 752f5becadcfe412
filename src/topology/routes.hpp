// Shortest-path multipath routes of any network.
//
// The table has an entry for each switch and rack, not for each pair of hosts, and entries share their sets
// of links. All of a large graph's would take minutes, and a run needs few. So a rack's breadth-first search
// is made, and an entry filled, when it is first asked for. Any thread may ask.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <unordered_set>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"

namespace slowlight {

class Topology;

class Routes {
 public:
  explicit Routes(uint32_t racks) : by_rack_(racks) {}

  // The links out of a switch on paths of fewest hops to the rack's ToR, ascending. Empty if there is no
  // path, and at that ToR itself. Hosts' links play no part. `at` counts from the first switch.
  std::span<const LinkId> toward_rack(const Topology& topology, uint32_t at, uint32_t rack) {
    const Column* column = by_rack_[rack].load(std::memory_order_acquire);
    Set set = column ? column->sets[at].load(std::memory_order_acquire) : nullptr;
    if (!set) [[unlikely]]
      set = fill(topology, at, rack);
    return {set + 1, *set};
  }

 private:
  using Set = const LinkId*;  // its size, followed by its links

  // By switch.
  struct Column {
    std::vector<std::atomic<Set>> sets;  // null until filled
    std::vector<uint16_t> hops;          // from the ToR
  };

  struct Hash {
    size_t operator()(const std::vector<LinkId>& set) const {
      return std::hash<ByteView>()({reinterpret_cast<const char*>(set.data()), set.size() * sizeof(LinkId)});
    }
  };

  Column& column_of(const Topology& topology, uint32_t rack);
  Set fill(const Topology& topology, uint32_t at, uint32_t rack);

  std::vector<std::atomic<Column*>> by_rack_;  // null until the search

  std::mutex mutex_;  // guards the rest, and writes to by_rack_
  std::vector<std::unique_ptr<Column>> columns_;
  std::unordered_set<std::vector<LinkId>, Hash> sets_;
};

}  // namespace slowlight
