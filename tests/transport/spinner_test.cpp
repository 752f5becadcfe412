#include "transport/spinner.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

namespace slowlight::transport {
namespace {

// As if a minute from now, so that a rest outlasts the test.
Spinner::Clock::time_point later() { return Spinner::Clock::now() + 60s; }

TEST(Spinner, only_a_wait_between_windows_spins_through_a_slow_round) {
  Spinner spinner(Spinner::round_spin_max({}));
  spinner.allow();
  EXPECT_FALSE(spinner.spin(Spinner::Clock::now() - 3ms));
  spinner.awaits_windows(true);
  EXPECT_FALSE(spinner.spin(Spinner::Clock::now() - 1s));
  EXPECT_TRUE(std::ranges::any_of(std::array{1, 2, 3},
                                  [&](int) { return spinner.spin(Spinner::Clock::now() - 3ms); }));
}

TEST(Spinner, it_does_not_spend_a_cpu_quota_on_a_slow_round) {
  Spinner spinner(Spinner::round_spin_max({.cores = 2, .cores_group = "/sys/fs/cgroup/job"}));
  spinner.allow();
  spinner.awaits_windows(true);
  EXPECT_FALSE(spinner.spin(Spinner::Clock::now() - 3ms));
}

TEST(Spinner, it_rests_for_a_competitor_but_not_for_a_tunnel_or_a_hypervisor) {
  Spinner spinner, contested;
  spinner.allow();
  contested.allow();
  for (int round = 0; round < 10; ++round) {
    spinner.note_yield(later(), 2ms, /*is_lost=*/true);
    spinner.note_yield(later(), 30ms, /*is_lost=*/false);
    contested.note_yield(later(), 2ms, /*is_lost=*/true);
    contested.note_yield(later(), 10us, /*is_lost=*/false);
  }
  EXPECT_TRUE(spinner.spin(later()));
  EXPECT_FALSE(contested.spin(later()));
}

}  // namespace
}  // namespace slowlight::transport
