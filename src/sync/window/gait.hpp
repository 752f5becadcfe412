// Under the cut by planes and behind whole ToRs, a window can end in two ways. No I/O.
//
// Its hosts' last step can be held until the frames have left. That hides it in an exchange, which gains two
// links. Or that step is made first, and gives the ToRs a head start (engine/head_start.hpp), so that an
// exchange gains three. The second is quicker while hosts take under a sixth of an exchange for each link,
// and no ToR's buffer is nearly full. Both change within a run, so the first partition holds a contest, and
// tells the others.
#pragma once

#include "sync/window/contest.hpp"
#include "sync/window/share.hpp"
#include "sync/window/synchronizer.hpp"

namespace slowlight::window {

class Gait {
 public:
  // `decides` on one partition, and only if both ways are open.
  explicit Gait(bool decides) {
    if (decides) contest_.emplace(2, kHeadStart, kSettlingWindows);
  }

  // In the next window.
  bool holds_hosts() const { return way_ == kHold; }

  void tell(Share& own) const {
    if (contest_ && contest_->wanted() == kHold) own.flags |= Share::kHoldHosts;
  }

  // After a window's round. It has no `time` if something else is being tried, or the ways were the same in
  // it.
  void on_window(const Window& window, const Share& total, std::optional<WallDuration> time) {
    if (contest_ && time)
      contest_->on_window(way_, *time, to_ps(std::min(total.next, window.cap) - window.floor));
    way_ = total.has(Share::kHoldHosts) ? kHold : kHeadStart;
  }

 private:
  static constexpr size_t kHeadStart = 0, kHold = 1;

  // What ToRs send in one window moves the floor only after two more exchanges.
  static constexpr unsigned kSettlingWindows = 2;

  std::optional<Contest> contest_;
  size_t way_ = kHeadStart;
};

}  // namespace slowlight::window
