#include "sync/pacing/pacer.hpp"

#include <gtest/gtest.h>

#include "sync/pacing/dilation.hpp"
#include "sync/pacing/overtime.hpp"

namespace slowlight {
namespace {

struct Load {
  double need = 500;  // the least factor that the machine can hold
  VirtualTime hiccup_at = kNever;
  std::chrono::milliseconds hiccup{};
  std::chrono::milliseconds checkpoint{};
};

struct Paced {
  double dilation, wall_s;
  bool on_pace;
};

// Drives the pacer as a partition does, through one epoch at a factor of 1,000, on an imagined wall clock.
Paced run_epoch(const Load& load) {
  constexpr Duration kWindow = 2us;
  const EpochOrder order{.wall_budget_s = 1,
                         .dilation = 1000,
                         .checkpoint = load.checkpoint > 0s,
                         .checkpoint_s = to_seconds(load.checkpoint)};
  pacing::Pacer::WallTime now;
  const pacing::Pacer pacer(order, kTimeZero, now, now);
  VirtualTime reached;
  for (VirtualTime end = pacer.first_end(); reached < end && !pacer.over_budget(reached, now);) {
    now = std::max(now, pacer.window_start(reached)) +
          std::chrono::ceil<std::chrono::nanoseconds>(kWindow * load.need);
    if (reached == load.hiccup_at) now += load.hiccup;
    reached += kWindow;
    if (reached >= end && pacer.should_go_on(end, kNever, now)) end = pacer.further_end(end);
  }
  now += load.checkpoint;
  const double wall_s = to_seconds(std::max(now, pacer.epoch_finish(reached)).time_since_epoch());
  return {wall_s / to_seconds(reached - kTimeZero), wall_s, pacer.is_on_pace(reached, now)};
}

TEST(Pacer, an_easy_epoch_lasts_its_budget) {
  const Paced outcome = run_epoch({});
  EXPECT_NEAR(outcome.dilation, 1000, 0.01);
  EXPECT_NEAR(outcome.wall_s, 1, 1e-6);
}

TEST(Pacer, the_factor_settles_although_one_exchange_outlasts_the_budget) {
  constexpr auto kExchange = 25ms;
  for (const Duration window : {2us, 1000us}) {
    pacing::DilationController controller(2);
    for (int epoch = 0; epoch < 100; ++epoch) {
      pacing::Pacer::WallTime now;
      const pacing::Pacer pacer(
          {.wall_budget_s = 0.02, .dilation = controller.target(), .exchange_s = controller.exchange_s()},
          kTimeZero, now, now);
      EpochCosts costs;
      costs.latency_s = costs.longest_s = to_seconds(kExchange);
      VirtualTime reached;
      while (reached < pacer.first_end() && !pacer.over_budget(reached, now)) {
        now = std::max(now, pacer.window_start(reached)) + kExchange;
        reached = std::min(pacer.first_end(), reached + std::min(window, pacer.stride()));
        costs.exchange_s += costs.latency_s;
      }
      costs.on_pace = pacer.is_on_pace(reached, now);
      controller.observe(reached - kTimeZero, std::array{costs});
    }
    EXPECT_LT(controller.target(), 2.5 * to_seconds(kExchange) / to_seconds(window));
  }
}

TEST(Pacer, a_hiccup_is_absorbed_wherever_it_falls) {
  for (const Duration at : {0us, 500us, 998us}) {
    EXPECT_NEAR(run_epoch({.need = 750, .hiccup_at = kTimeZero + at, .hiccup = 450ms}).dilation, 1000, 0.01);
  }
}

TEST(Pacer, an_epoch_saves_up_for_a_checkpoint_that_is_longer_than_its_budget) {
  EXPECT_NEAR(run_epoch({.need = 600, .checkpoint = 1500ms}).dilation, 1000, 0.01);
}

TEST(Pacer, an_epoch_lasts_four_budgets_at_most_with_its_checkpoint) {
  for (const double need : {100, 600, 800, 990, 1050}) {
    for (const auto checkpoint : {100ms, 700ms, 1500ms, 2900ms}) {
      const Paced outcome = run_epoch({.need = need, .checkpoint = checkpoint});
      EXPECT_LE(outcome.wall_s, 4.01) << need << " " << checkpoint.count();
      EXPECT_GE(outcome.dilation, 999.99);
    }
  }
}

// The seconds that an unpaced epoch lasts, after one at a dilation of 1,000.
double unpaced_s(double latency_s, double dilation_after_2_s, double epoch_s_max = 100) {
  pacing::Overtime overtime(3s);
  overtime.observe(1ms, std::array{EpochCosts{.compute_s = 0.4, .exchange_s = 0.6, .latency_s = latency_s}});
  EpochOrder order{.wall_budget_s = 1};
  overtime.grant(order, epoch_s_max);
  const pacing::Pacer pacer(order, kTimeZero, {}, {});
  pacing::Pacer::WallTime now;
  for (VirtualTime reached; !pacer.over_budget(reached, now); reached += 1us)
    now += std::chrono::ceil<WallDuration>(1us * (now.time_since_epoch() < 2s ? 1000 : dilation_after_2_s));
  return to_seconds(now.time_since_epoch());
}

TEST(Pacer, an_unpaced_epoch_runs_on_where_exchanges_are_slow_but_only_while_it_keeps_its_pace) {
  EXPECT_NEAR(unpaced_s(0.0002, 1000), 1, 0.01);
  EXPECT_NEAR(unpaced_s(0.003, 1000), 2.7, 0.01);
  EXPECT_NEAR(unpaced_s(0.05, 1000), 4, 0.01);
  EXPECT_NEAR(unpaced_s(0.05, 1500), 4, 0.01);
  EXPECT_NEAR(unpaced_s(0.05, 5000), 3.25, 0.01);
  EXPECT_NEAR(unpaced_s(0.05, 1000, /*epoch_s_max=*/1.5), 1.5, 0.01);
}

TEST(Pacer, one_lucky_epoch_does_not_cut_the_next_ones_short) {
  pacing::Overtime overtime(3s);
  for (const double wall_s : {1.0, 0.5, 1.1})
    overtime.observe(1ms, std::array{EpochCosts{.compute_s = wall_s, .latency_s = 0.05}});
  EpochOrder order{.wall_budget_s = 1};
  overtime.grant(order, 100);
  EXPECT_FALSE(
      pacing::Pacer(order, kTimeZero, {}, {}).over_budget(kTimeZero + 3ms, pacing::Pacer::WallTime(3s)));
}

TEST(Pacer, no_sliver_of_a_last_epoch_is_left) {
  const pacing::Pacer pacer({.wall_budget_s = 1, .dilation = 1000}, kTimeZero, {}, {});
  EXPECT_TRUE(pacer.should_go_on(pacer.first_end(), pacer.first_end() + 20us, {}));
  EXPECT_FALSE(pacer.should_go_on(pacer.first_end(), pacer.first_end() + 600us, {}));
}

TEST(Pacer, an_overloaded_or_paused_epoch_gives_up) {
  const Paced swamped = run_epoch({.need = 5000}), strained = run_epoch({.need = 1050});
  EXPECT_FALSE(swamped.on_pace || strained.on_pace);
  EXPECT_NEAR(swamped.wall_s, 1, 0.02);
  EXPECT_NEAR(strained.wall_s, 4, 0.02);
  EXPECT_NEAR(run_epoch({.hiccup_at = kTimeZero, .hiccup = 5s}).wall_s, 5, 0.02);
}

}  // namespace
}  // namespace slowlight
