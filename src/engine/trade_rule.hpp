// Says when threads may trade cores with an overdue task (thread_pool.hpp). No I/O.
//
// A trade helps only a task that waits behind another program. It is in vain if the kernel takes the task to
// be running: that one is slow, or a hypervisor has taken its core. The first costs little, and is usual. In
// the second the helper is stuck until the core is back. So trades pause after one that was in vain, for just
// so long that such trades take a small part of the threads' time. See journal/trading-cores.md.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace slowlight {

class TradeRule {
 public:
  using Clock = std::chrono::steady_clock;

  explicit TradeRule(unsigned threads) : threads_(threads) {}

  bool allows(Clock::time_point now) const { return now >= allows_from_; }

  void on_trade_in_vain(Clock::time_point began, Clock::time_point ended) {
    allows_from_ =
        std::max(allows_from_, ended + std::min((ended - began) * kTimeParts / threads_, kPauseMax));
  }

 private:
  static constexpr int kTimeParts = 100;
  static constexpr Clock::duration kPauseMax = 2s;  // for which a new competitor may go unnoticed

  unsigned threads_;
  Clock::time_point allows_from_;
};

}  // namespace slowlight
