// Says when threads may trade cores with an overdue task (thread_pool.hpp). No I/O.
//
// A trade helps only a task that waits behind another program. It is in vain if the kernel takes the task to
// be running: that one is slow, or a hypervisor has taken its core. The helper is then stuck until the core
// is back, and follows the task there. So trades become ever rarer while most are in vain.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace slowlight {

class TradeRule {
 public:
  using Clock = std::chrono::steady_clock;

  bool allows(Clock::time_point now) const { return now >= allows_from_; }

  void on_trade(Clock::time_point ended, bool was_in_vain) {
    pause_ = was_in_vain ? std::min(2 * pause_ + kPauseStep, kPauseMax) : pause_ / kEasing;
    if (was_in_vain) allows_from_ = ended + pause_;
  }

 private:
  static constexpr Clock::duration kPauseStep = 1ms;
  static constexpr Clock::duration kPauseMax = 2s;  // for which a new competitor may go unnoticed
  static constexpr int kEasing = 4;                 // so one trade in three must help

  Clock::duration pause_{};
  Clock::time_point allows_from_;
};

}  // namespace slowlight
