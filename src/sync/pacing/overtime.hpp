// Lets an unpaced epoch run on where exchanges are slow, since the end of one breaks a window.
//
// But only an epoch's end can relieve a machine that has become slow. So the partitions take the overtime
// only while they keep near the usual pace of the last few epochs (pacer.hpp).
#pragma once

#include <algorithm>
#include <deque>

#include "base/median.hpp"
#include "base/seconds.hpp"
#include "sync/pacing/dilation.hpp"

namespace slowlight::pacing {

class Overtime {
 public:
  explicit Overtime(WallDuration most) : most_s_(to_seconds(most)) {}

  void observe(Duration length, std::span<const EpochCosts> costs) {
    if (length <= Duration::zero()) return;
    wanted_s_ = kExchangesPerEpoch * median_latency(costs);
    dilations_.push_back((costs.front().compute_s + costs.front().exchange_s) / to_seconds(length));
    if (dilations_.size() > kRecentEpochs) dilations_.pop_front();
  }

  // The order has its budget, and may not last longer than `epoch_s_max`.
  void grant(EpochOrder& order, double epoch_s_max) const {
    if (order.dilation > 0 || dilations_.empty()) return;
    order.overtime_s = std::clamp(std::min(wanted_s_, epoch_s_max) - order.wall_budget_s, 0.0, most_s_);
    order.usual_dilation = median(std::vector(dilations_.begin(), dilations_.end()));
  }

 private:
  static constexpr double kExchangesPerEpoch = 900;
  static constexpr size_t kRecentEpochs = 3;

  double most_s_, wanted_s_ = 0;
  std::deque<double> dilations_;  // in windows alone
};

}  // namespace slowlight::pacing
