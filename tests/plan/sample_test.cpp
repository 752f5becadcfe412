#include "plan/sample.hpp"

#include <gtest/gtest.h>

namespace slowlight {
namespace {

TEST(Sample, machines_that_sit_out_make_no_window_longer_and_no_exchange_shorter) {
  EpochCosts member;
  member.compute_s = 0.2;
  member.critical_s = 0.3;
  member.exchange_s = 0.5;
  member.latency_s = 1e-3;
  member.windows = 100;
  const std::vector<EpochCosts> costs = {{}, member, member, {}, {}};
  const Sample sample = mean_window(pacing::parse_cost_table(
      std::string(pacing::kCostTableHeader) + pacing::cost_rows(0, kTimeZero, kTimeZero + 1200us, costs)));
  EXPECT_EQ(sample.machines, 5);
  EXPECT_DOUBLE_EQ(sample.stride_s, 12e-6);
  EXPECT_DOUBLE_EQ(sample.compute_s, 2e-3 * 2 / 5);
  EXPECT_DOUBLE_EQ(sample.critical_s, 3e-3);
  EXPECT_DOUBLE_EQ(sample.exchange_s, 4e-3);
  EXPECT_DOUBLE_EQ(sample.latency_s, 1e-3);
}

}  // namespace
}  // namespace slowlight
