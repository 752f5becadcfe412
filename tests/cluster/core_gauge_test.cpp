#include "cluster/monitor/core_gauge.hpp"

#include <gtest/gtest.h>

namespace slowlight {
namespace {

double after(CoreGauge::Forecast& forecast, double seconds, CoreGauge::Counts each_second) {
  each_second.wall = 1;
  for (int second = 0; second < seconds; ++second) forecast.add(each_second);
  return forecast.get().robbed;
}

TEST(CoreGauge, stolen_time_a_crowded_core_and_stops_all_count_but_a_little_queueing_does_not) {
  const auto robbed = [](CoreGauge::Counts counts) {
    CoreGauge::Forecast forecast;
    return after(forecast, 3, counts);
  };
  EXPECT_NEAR(robbed({.stolen = 1.5, .busy = 2.5, .ran = 2}), 0.6, 1e-9);
  EXPECT_NEAR(robbed({.busy = 1, .queued = 0.75, .ran = 0.25}), 2.75, 1e-9);
  EXPECT_NEAR(robbed({.busy = 0.25, .ran = 0.25, .stopped = 0.75}), 3, 1e-9);
  EXPECT_EQ(robbed({.busy = 4, .queued = 0.5, .ran = 3.5}), 0);
}

TEST(CoreGauge, stops_are_told_from_a_crowd_however_little_the_threads_get_to_run) {
  CoreGauge::Forecast stopped, starved;
  after(stopped, 1, {.ran = 0.001, .stopped = 0.6});
  EXPECT_NEAR(stopped.get().stopped, 1.5, 1e-9);
  EXPECT_NEAR(stopped.get().robbed, 1.5, 1e-9);
  EXPECT_NEAR(after(starved, 3, {.queued = 0.009, .ran = 0.004}), 2, 1e-9);
  EXPECT_EQ(starved.get().stopped, 0);
}

TEST(CoreGauge, a_loss_shows_within_a_second_outlasts_idleness_and_is_forgotten_in_a_minute) {
  CoreGauge::Forecast forecast;
  const CoreGauge::Counts calm{.busy = 1, .ran = 1}, robbed{.stolen = 0.75, .busy = 0.25, .ran = 0.25};
  after(forecast, 30, calm);
  EXPECT_GT(after(forecast, 1, robbed), 0.7);
  const double known = after(forecast, 10, robbed);
  EXPECT_EQ(after(forecast, 100, {}), known);
  EXPECT_LT(after(forecast, 60, calm), 0.05);
}

}  // namespace
}  // namespace slowlight
