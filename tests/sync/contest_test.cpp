#include "sync/window/contest.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/seconds.hpp"

namespace slowlight::window {
namespace {

// Windows that waver as on separate machines. A wish is granted a round late, as in a run.
class ContestTest : public testing::TestWithParam<unsigned> {
 protected:
  // Returns the time taken, over what the best shape alone would take.
  double run(std::vector<double> means_ms, size_t windows) {
    double total_ms = 0;
    for (size_t i = 0; i < windows; ++i) {
      const size_t shape = std::exchange(next_, contest.wanted());
      const double ms = means_ms[shape] * (i % 2 == 0 ? 1.5 : 0.5) * noise_(random_);
      contest.on_window(shape, std::chrono::ceil<WallDuration>(ms * 1.0ms));
      total_ms += means_ms[shape];
    }
    return total_ms / windows / std::ranges::min(means_ms);
  }

  Contest contest{5, 0};

 private:
  size_t next_ = 0;
  std::mt19937 random_{GetParam()};
  std::gamma_distribution<> noise_{6, 1. / 6};
};

TEST_P(ContestTest, it_finds_the_best_shape_and_then_trying_costs_little) {
  run({45, 300, 30, 40, 90}, 1500);
  EXPECT_EQ(contest.champion(), 2);
  EXPECT_LT(run({45, 300, 30, 40, 90}, 100'000), 1.04);
}

TEST_P(ContestTest, an_inherited_champion_is_left_in_peace_for_a_while) {
  contest.inherit();
  EXPECT_DOUBLE_EQ(run({30, 300, 45, 40, 90}, 1000), 1);
  run({45, 300, 30, 40, 90}, 2000);
  EXPECT_EQ(contest.champion(), 2);
}

TEST_P(ContestTest, it_follows_a_change_of_the_network) {
  run({1, 2, 2, 2, 2}, 100'000);
  EXPECT_EQ(contest.champion(), 0);
  run({60, 50, 50, 20, 50}, 3000);
  EXPECT_EQ(contest.champion(), 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ContestTest, testing::Range(0U, 10U));

}  // namespace
}  // namespace slowlight::window
