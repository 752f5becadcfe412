#include "placement/laggard_watch.hpp"

#include <gtest/gtest.h>

namespace slowlight::placement::laggard_watch_test {
namespace {

struct Story {
  size_t workers = 4;
  double slowness = 4;  // of worker 1
  double load = 1;      // likewise, and unforeseen
  double spare = 1;
  double left_s = 100;
};

// Of a second each, with moves of 1.5 s. Zero for never.
int epochs_until_named(LaggardWatch& watch, const Story& story, int epochs_max = 100) {
  std::vector<EpochCosts> costs(
      story.workers, {.wall_s = 1, .compute_s = 0.9 / story.slowness / story.load, .packets = 1000});
  costs[1].compute_s = 0.9;
  costs[1].packets = static_cast<uint64_t>(1000 * story.load);
  const std::vector<double> ones(story.workers, 1);
  for (int epochs = 1; epochs <= epochs_max; ++epochs) {
    if (const auto laggard = watch.observe(costs, {ones, ones, story.spare}, {1.5, story.left_s})) {
      EXPECT_EQ(*laggard, 1);
      return epochs;
    }
  }
  return 0;
}

TEST(LaggardWatch, names_a_slow_machine_among_few_or_many) {
  for (const size_t workers : {2, 3, 64}) {
    LaggardWatch watch;
    EXPECT_EQ(epochs_until_named(watch, {.workers = workers}), 3);
  }
}

TEST(LaggardWatch, names_none_that_is_only_busy_or_whose_spare_would_gain_nothing) {
  for (const Story& story :
       {Story{.slowness = 1, .load = 4}, Story{.slowness = 1.3}, Story{.spare = 0.25}, Story{.left_s = 2}}) {
    LaggardWatch watch;
    EXPECT_EQ(epochs_until_named(watch, story), 0);
  }
}

TEST(LaggardWatch, forgives_short_stalls) {
  LaggardWatch watch;
  for (int stalls = 0; stalls < 20; ++stalls) {
    EXPECT_EQ(epochs_until_named(watch, {.slowness = 50}, 2), 0);
    EXPECT_EQ(epochs_until_named(watch, {.slowness = 1}, 1), 0);
  }
}

TEST(LaggardWatch, a_share_that_is_slow_anywhere_moves_ever_more_rarely) {
  LaggardWatch watch;
  int moves = 0;
  for (; moves < 10 && epochs_until_named(watch, {}) > 0; ++moves) watch.restart();
  EXPECT_EQ(moves, 3);
}

}  // namespace
}  // namespace slowlight::placement::laggard_watch_test
