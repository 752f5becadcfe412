// How a host's clocks differ from virtual time. All of them follow one oscillator. Usable without libc.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace slowlight {

struct HostClock {
  static constexpr int64_t kBillion = 1'000'000'000;
  static constexpr Duration kOffsetMax = 24h;
  static constexpr int64_t kDriftPpbMax = kBillion / 10;

  Duration offset{};      // how far ahead it is at time zero; whole nanoseconds
  int64_t drift_ppb = 0;  // how much faster it runs

  // How far it has moved from time zero until `time`. It never falls.
  Duration elapsed_at(VirtualTime time) const {
    if (drift_ppb != 0) [[unlikely]]
      return drifted(to_ps(time));
    return time.time_since_epoch();
  }

  // The first time at which it has moved so far. `elapsed` is not negative.
  VirtualTime time_after(Duration elapsed) const {
    if (drift_ppb != 0) [[unlikely]]
      return undrifted(elapsed);
    return kTimeZero + elapsed;
  }

  // When it has moved on by `length` since `start`.
  VirtualTime time_after(VirtualTime start, Duration length) const {
    if (drift_ppb != 0) [[unlikely]]
      return undrifted(start, length);
    return start + length;
  }

  // A reading in whole `grain`s, of which `fraction` was rounded away, goes on without a slip for so long.
  Duration time_to_slip(Duration fraction, Duration grain) const {
    if (drift_ppb == 0) return kNever.time_since_epoch();
    return drift_ppb > 0 ? (grain - Duration{1} - fraction) * kBillion / drift_ppb
                         : fraction * kBillion / -drift_ppb;
  }

  bool operator==(const HostClock&) const = default;
  void serialize(auto& archive) { archive(offset, drift_ppb); }

 private:
  [[gnu::noinline]] Duration drifted(int64_t ps) const {
    return Duration{ps + ps / kBillion * drift_ppb + ps % kBillion * drift_ppb / kBillion};
  }

  [[gnu::noinline]] VirtualTime undrifted(Duration elapsed) const {
    if (kTimeZero + elapsed >= kNever) return kNever;
    auto ps = static_cast<int64_t>(__int128{to_ps(elapsed)} * kBillion / (kBillion + drift_ppb));
    while (drifted(ps) < elapsed) ++ps;
    while (ps > 0 && drifted(ps - 1) >= elapsed) --ps;
    return time_from_ps(ps);
  }

  [[gnu::noinline]] VirtualTime undrifted(VirtualTime start, Duration length) const {
    return std::max(start, undrifted(drifted(to_ps(start)) + length));
  }
};

}  // namespace slowlight
