// Tells which packets a split switch could not forward while routing avoids some links.
//
// A packet that still has one of its shortest paths goes up and then down, as it would without faults, and
// one that has no path is dropped. Any other is a stray. journal/promises-of-switches.md has the argument.
#pragma once

#include <optional>

#include "fabric/fault_plan.hpp"
#include "topology/detour.hpp"

namespace slowlight {

class Strays {
 public:
  // For one of the plan's periods. `topology` outlives it.
  Strays(const Topology& topology, const FaultPlan& faults, uint32_t period);
  Strays(const Strays&) = delete;

  uint32_t period() const { return period_; }

  // Whether a packet that a host has yet to send can be one.
  bool can_begin() const { return can_begin_; }

  // For a packet that is on this link, or queued for it.
  bool includes(LinkId link, NicId destination);

 private:
  bool takes_longer_path(NodeId node, Detour& detour);

  const Topology& topology_;
  uint32_t period_;
  std::vector<LinkId> avoided_;
  std::vector<std::optional<Detour>> detours_;  // by rack
  std::vector<LinkId> room_;
  bool can_begin_ = false;
};

}  // namespace slowlight
