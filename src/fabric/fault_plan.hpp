// The modeled faults, as functions of link and time. They are known in advance, so they need no events and no
// state, and every partition agrees on them. Each question is a binary search, however many faults there are.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/drop_reason.hpp"
#include "experiment/fault_settings.hpp"

namespace slowlight {

class FaultPlan {
 public:
  // The arguments outlive the plan.
  FaultPlan(const std::vector<Fault>& faults, const Topology& topology, uint64_t seed);

  bool touches(LinkId link) const { return !by_link_.empty() && by_link_[link] != nullptr; }

  // Why the packet whose last bit arrives at `arrival` is lost, if it is. The first fault listed counts.
  std::optional<DropReason> loses(LinkId link, uint64_t packet_id, VirtualTime arrival) const {
    return touches(link) ? loss_by_history(link, packet_id, arrival) : std::nullopt;
  }

  // Whether the link ever has another rate than its own.
  bool slows(LinkId link) const;

  Rate rate(LinkId link, VirtualTime time) const;

  // The same, and how long that holds.
  RateSpell rate_spell(LinkId link, VirtualTime time) const;

  // Of a packet that begins at `start`. Each bit leaves at the rate of its own time.
  Duration serialization(LinkId link, uint32_t ip_bytes, VirtualTime start) const;

  // A stretch of time in which routing avoids the same links.
  struct Period {
    uint32_t number = 0;  // 0 is the one before any change
    bool avoids_any = false;
    VirtualTime until;
  };
  Period period_at(VirtualTime time) const;

  // The links from switches that are avoided in a period, ascending.
  std::vector<LinkId> avoided_in(uint32_t period, LinkEnd end = LinkEnd::kSwitch) const;

 private:
  // What the faults do to a link, from some time until its next state.
  struct LinkState {
    VirtualTime from;
    uint64_t loss_threshold = 0;  // of the losses that are listed before `down`, which add up
    std::optional<DropReason> down;
    Rate rate_max{UINT64_MAX};
  };
  using History = std::vector<LinkState>;  // from time zero

  static History history_of(const std::vector<const Fault*>& faults);
  std::optional<DropReason> loss_by_history(LinkId link, uint64_t packet_id, VirtualTime arrival) const;
  const LinkState& state_of(LinkId link, VirtualTime time) const;

  const std::vector<Fault>& faults_;
  const Topology& topology_;
  uint64_t seed_;
  std::map<std::vector<const Fault*>, History> histories_;  // links with the same faults share one
  std::vector<const History*> by_link_;                     // empty without faults
  std::vector<VirtualTime> changes_;                        // of routing, ascending
  std::vector<int> rerouted_;                               // by period: the faults that routing avoids
};

}  // namespace slowlight
