#include "sync/window/gait.hpp"

#include <gtest/gtest.h>

#include <random>

namespace slowlight::window {
namespace {

class GaitTest : public testing::TestWithParam<unsigned> {
 protected:
  // Windows that waver, and whose gain follows a change late. Returns the milliseconds for each link.
  double run(double exchange_ms, double hosts_ms_a_link, Duration head_start_gains = 3us) {
    const VirtualTime start = floor_;
    double total_ms = 0;
    for (int i = 0; i < 20'000; ++i) {
      EXPECT_EQ(first_.holds_hosts(), other_.holds_hosts());
      const Duration gain = first_.holds_hosts() ? 2us : head_start_gains;
      const double hosts_ms = hosts_ms_a_link * (gain / 1.0us);
      const double ms = first_.holds_hosts() ? std::max(exchange_ms, hosts_ms) : exchange_ms + hosts_ms;
      const Window window{floor_, floor_ + 7us};
      Share total{.next = floor_ += std::exchange(gains_[i % 2], gain)};
      first_.tell(total);
      other_.tell(total);
      const auto took = std::chrono::ceil<WallDuration>(ms * noise_(random_) * 1.0ms);
      for (Gait* gait : {&first_, &other_}) gait->on_window(window, total, took);
      total_ms += ms;
    }
    return total_ms / ((floor_ - start) / 1.0us);
  }

 private:
  Gait first_{true}, other_{false};
  VirtualTime floor_;
  std::array<Duration, 2> gains_{2us, 2us};
  std::mt19937 random_{GetParam()};
  std::gamma_distribution<> noise_{6, 1. / 6};
};

TEST_P(GaitTest, it_follows_the_load_and_tors_that_get_no_head_start) {
  EXPECT_LT(run(6, 0.2), 1.06 * (6. / 3 + 0.2));
  EXPECT_LT(run(6, 3), 1.06 * 3);
  EXPECT_LT(run(6, 0.2), 1.15 * (6. / 3 + 0.2));
  EXPECT_LT(run(6, 0.8, 2us), 1.1 * 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GaitTest, testing::Range(0U, 5U));

}  // namespace
}  // namespace slowlight::window
