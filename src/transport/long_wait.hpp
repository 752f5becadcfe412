// What a wait for other partitions does about lost frames, and when. It performs no I/O and reads no clock.
//
// It asks for repairs ever more rarely, and then lets the streams take over. Its readers go on sending for as
// long as it lasts, and what they send may be lost too. So from then on it does the two in turn.
#pragma once

#include "transport/dual_path.hpp"

namespace slowlight::transport {

class LongWait {
 public:
  static constexpr WallClock::duration kFirstMin = std::chrono::milliseconds(1);
  static constexpr WallClock::duration kTurn = std::chrono::milliseconds(100);

  // `usual` is how long a wait lasts if nothing is lost.
  explicit LongWait(WallClock::duration usual) : due_(std::min(kFirstMin + 2 * usual, kTurn)) {}

  // How long the wait will have lasted when tend() has something to do.
  WallClock::duration due() const { return due_; }

  // Returns whether the streams should be probed too, which is until TCP's own timer has fired.
  bool tend(WallClock::duration waited, DualPath& paths) {
    if (waited < due_) return false;
    const bool is_early = due_ < 2 * kTurn;
    due_ = waited + std::min(waited / 2, kTurn);
    falls_back_ = due_ >= 2 * kTurn && !falls_back_;
    falls_back_ ? paths.fall_back() : paths.repair();
    return is_early;
  }

 private:
  WallClock::duration due_;
  bool falls_back_ = false;
};

}  // namespace slowlight::transport
