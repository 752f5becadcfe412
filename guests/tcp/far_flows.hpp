// A host may stand still at any time. So it also opens connections for some flows beyond those that start
// soon, however far off they are. That must not be the congestion of earlier flows, so its lead grows slowly.
#pragma once

#include <algorithm>
#include <random>

#include "common/flow_list.hpp"

namespace guest {

class FarFlows {
 public:
  explicit FarFlows(const Settings& settings) : settings_(settings), random_(settings.index + 1) {}

  // Even if all hosts open theirs to one, the handshakes take about a hundredth of its link. The greatest
  // index that this host knows stands for their number.
  void begin(const FlowList& list) {
    constexpr double kHandshakeBytes = 200, kShare = 0.01;
    uint32_t greatest = settings_.index;
    for (FlowList::Cursor flows = list.begin(); const std::optional<Flow> flow = flows.next();)
      greatest = std::max({greatest, flow->src, flow->dst});
    gap_ = static_cast<Nanos>((greatest + 1) * kHandshakeBytes * settings_.ns_per_byte / kShare);
    random_.discard(2);  // the first numbers follow the seed
    rest_ = list.begin();
  }

  bool has_room() const { return rest_ && lead_ < kLeadMax; }

  // When the lead may next grow by a connection.
  Nanos next_at() const { return has_room() ? next_at_ : kNever; }
  void draw_next(Nanos now) {
    next_at_ = now + std::uniform_int_distribution<Nanos>(1, 2 * gap_ + 1)(random_);
  }

  std::optional<Flow> take() {
    const std::optional<Flow> flow = rest_ ? rest_->next_from(settings_.index) : std::nullopt;
    flow ? void(++lead_) : rest_.reset();
    return flow;
  }

  // The next flow starts soon. Returns whether it had been taken, and so makes room for another.
  bool pass() {
    const bool was_taken = lead_ != 0;
    if (was_taken || take()) --lead_;
    return was_taken;
  }

 private:
  static constexpr uint32_t kLeadMax = 64;  // in flows

  const Settings& settings_;
  std::minstd_rand random_;
  std::optional<FlowList::Cursor> rest_;
  uint32_t lead_ = 0;
  Nanos gap_ = 0, next_at_ = 0;
};

}  // namespace guest
