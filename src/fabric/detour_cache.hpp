// The detours that one thread's switches have needed lately. Each follows from the faults alone, so what is
// kept changes no result, and memory does not follow the number of faults.
#pragma once

#include <map>
#include <unordered_map>

#include "fabric/fault_plan.hpp"
#include "topology/detour.hpp"

namespace slowlight {

class DetourCache {
 public:
  // As Topology::next_links, in one of the plan's periods. The links last until the next call.
  std::span<const LinkId> next_links(const Topology& topology, const FaultPlan& faults, uint32_t period,
                                     NodeId at, NicId destination);

  // Otherwise they are the topology's, and last as long as that.
  bool has_made(std::span<const LinkId> links) const { return links.data() == room_.data(); }

 private:
  struct Outage {
    std::vector<LinkId> avoided, to_hosts;
    std::unordered_map<uint32_t, Detour> by_rack;
    size_t size = 0;  // of them all, in entries
  };

  std::map<uint32_t, Outage> outages_;  // by period
  size_t size_ = 0;
  std::vector<LinkId> room_;
};

}  // namespace slowlight
