#include "cluster/run/progress.hpp"

#include <gtest/gtest.h>

namespace slowlight {
namespace {

Experiment with_job() {
  Experiment experiment;
  experiment.stop = kTimeZero + 10s;
  experiment.traffic.emplace().collectives.emplace_back();
  return experiment;
}

TEST(TimeLeft, of_a_job_follows_its_bytes_and_not_the_last_epochs) {
  for (const double dilation : {100.0, 9000.0}) {
    EXPECT_EQ(describe_time_left(with_job(), kTimeZero + 20ms, dilation, {0.25, 100}),
              "25% of the traffic is through, about 5 min left");
  }
}

TEST(TimeLeft, is_not_guessed_from_the_start_of_the_hosts) {
  EXPECT_EQ(describe_time_left(with_job(), kTimeZero + 1ms, 9000, {0.0001, 5}),
            "0% of the traffic is through");
}

TEST(TimeLeft, is_not_guessed_from_the_start_of_programs) {
  Experiment experiment = with_job();
  experiment.traffic.reset();
  EXPECT_EQ(describe_time_left(experiment, kTimeZero + 1ms, 1e6, {}), "until the programs exit or 10.000 s");
  EXPECT_EQ(describe_time_left(experiment, kTimeZero + 1s, 100, {}), "at most 15 min left");
}

TEST(TimeLeft, ends_at_stop) {
  Experiment experiment = with_job();
  experiment.stop = kTimeZero + 25ms;
  EXPECT_EQ(describe_time_left(experiment, kTimeZero + 20ms, 1900, {0.25, 100}),
            "25% of the traffic is through, at most 10 s left");
}

}  // namespace
}  // namespace slowlight
