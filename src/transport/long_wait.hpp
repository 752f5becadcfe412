// What a wait for other partitions does about lost frames, and when. It performs no I/O and reads no clock.
//
// Most long waits are for a slow machine, and questions from all its peers make that one slower still. So at
// first it asks for repairs only where losses have been seen, and everywhere only when the wait is far longer
// than usual. It asks ever more rarely, and then lets the streams take over. Its readers go on sending for as
// long as it lasts, and what they send may be lost too. So from then on it does the two in turn.
#pragma once

#include "transport/dual_path.hpp"

namespace slowlight::transport {

class LongWait {
 public:
  static constexpr WallClock::duration kFirstMin = std::chrono::milliseconds(1);
  static constexpr WallClock::duration kTurn = std::chrono::milliseconds(100);

  // `usual` is how long a wait lasts if nothing is lost.
  explicit LongWait(WallClock::duration usual)
      : due_(std::min(kFirstMin + 2 * usual, kTurn)), unusual_(std::min(kFirstMin + 8 * usual, 8 * kTurn)) {}

  // How long the wait will have lasted when tend() has something to do, and when it suspects every path.
  WallClock::duration due() const { return due_; }
  WallClock::duration unusual() const { return unusual_; }

  // Says which streams should be probed too. None should once TCP's own timer has fired.
  std::optional<Suspects> tend(WallClock::duration waited, DualPath& paths) {
    if (waited < due_) return std::nullopt;
    const Suspects suspects = waited < unusual_ ? Suspects::kLossy : Suspects::kAll;
    const bool is_early = due_ < 2 * kTurn;
    due_ = waited + std::min(waited / 2, kTurn);
    falls_back_ = due_ >= 2 * std::max(kTurn, unusual_) && !falls_back_;
    falls_back_ ? paths.fall_back() : paths.repair(suspects);
    return is_early ? std::optional(suspects) : std::nullopt;
  }

 private:
  WallClock::duration due_, unusual_;
  bool falls_back_ = false;
};

}  // namespace slowlight::transport
