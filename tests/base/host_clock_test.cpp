#include "base/host_clock.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace slowlight {
namespace {

// Drifts and times of every size, up to the longest run.
void for_drawn_clocks(const auto& check) {
  Random random(1);
  for (int trial = 0; trial < 20'000; ++trial) {
    const auto ppb = static_cast<int64_t>(random.below(HostClock::kDriftPpbMax + 1) >> random.below(28));
    const auto ps = static_cast<int64_t>(random.below(to_ps(720h)) >> random.below(62));
    check(HostClock{.drift_ppb = trial % 2 == 0 ? ppb : -ppb}, time_from_ps(ps));
  }
}

TEST(HostClock, elapsed_at_is_the_wide_product) {
  for_drawn_clocks([](HostClock clock, VirtualTime time) {
    const auto gained = static_cast<int64_t>(__int128{to_ps(time)} * clock.drift_ppb / 1'000'000'000);
    ASSERT_EQ(to_ps(clock.elapsed_at(time)), to_ps(time) + gained);
  });
}

TEST(HostClock, time_after_is_the_first_that_shows_so_much) {
  for_drawn_clocks([](HostClock clock, VirtualTime time) {
    const Duration elapsed = time.time_since_epoch();
    const VirtualTime found = clock.time_after(elapsed);
    ASSERT_GE(clock.elapsed_at(found), elapsed);
    ASSERT_LT(clock.elapsed_at(found - Duration{1}), elapsed);
    ASSERT_GE(clock.time_after(kNever.time_since_epoch() + elapsed), kNever);
  });
}

TEST(HostClock, a_reading_keeps_its_slope_until_it_slips) {
  for_drawn_clocks([](HostClock clock, VirtualTime time) {
    for (const Duration grain : {Duration{400}, Duration{1ns}, Duration{1us}}) {
      const Duration shown = clock.elapsed_at(time);
      const int64_t grains = clock.time_to_slip(shown % grain, grain) / grain;
      ASSERT_EQ(clock.elapsed_at(time + grains * grain) / grain, shown / grain + grains);
    }
  });
}

}  // namespace
}  // namespace slowlight
