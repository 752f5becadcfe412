// How much virtual time a window may gain. An epoch can end only between two windows, so none may take long,
// however much the links' latencies would allow. No I/O: partitions that tell it the same times agree on it.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace slowlight::pacing {

class Stride {
 public:
  static constexpr WallDuration kWindowWall = 250ms;  // about the longest that a window should take

  explicit Stride(Duration skew_bound) : bound_(skew_bound), stride_(std::min(skew_bound, kFirst)) {}

  Duration get() const { return stride_; }
  bool is_longest() const { return stride_ >= std::min(bound_, kUnpacedMax); }

  void on_window(WallDuration took, bool is_paced) {
    const Duration wanted = took > kWindowWall ? stride_ / (took / kWindowWall + 1) : stride_ * 2;
    stride_ = std::min(std::max(wanted, kFirst / 16), is_paced ? bound_ : std::min(bound_, kUnpacedMax));
  }

 private:
  static constexpr Duration kFirst = 100us;
  // A load may set in within a window. In a paced epoch, the Pacer sees to that.
  static constexpr Duration kUnpacedMax = 1ms;

  Duration bound_;
  Duration stride_;
};

}  // namespace slowlight::pacing
