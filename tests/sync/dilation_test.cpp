#include "sync/pacing/dilation.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"

namespace slowlight {
namespace {

pacing::Diagnosis diagnose_two(const EpochCosts& first, const EpochCosts& second) {
  return pacing::diagnose(std::array{first, second});
}

TEST(Diagnosis, names_a_disk_that_held_the_workers_up_for_longer_than_they_worked) {
  const std::array<EpochCosts, 2> costs{{{.compute_s = 0.9, .critical_s = 0.9}, {.compute_s = 0.8}}};
  EXPECT_EQ(pacing::diagnose(costs, {{{pacing::Holdup::kWorkerDisk, 1}, 0.2}}).limited_by, "compute");
  const pacing::Diagnosis slow =
      pacing::diagnose(costs, {{{pacing::Holdup::kWorkerDisk, 1}, 2}, {{pacing::Holdup::kResults}, 1}});
  EXPECT_EQ(slow.limited_by, "worker disk");
  EXPECT_EQ(slow.slowest, 1U);
  EXPECT_EQ(pacing::diagnose(costs, {{{pacing::Holdup::kOutputDisk}, 2}}).limited_by, "output disk");
}

TEST(Diagnosis, names_each_cause_and_its_partition) {
  const EpochCosts working{.compute_s = 0.9, .critical_s = 0.9, .exchange_s = 0.1};
  EXPECT_EQ(diagnose_two(working, working).limited_by, "compute");

  const EpochCosts idle{.compute_s = 0.01, .critical_s = 0.9, .exchange_s = 0.99};
  const pacing::Diagnosis uneven = pacing::diagnose(std::array{idle, idle, working});
  EXPECT_EQ(uneven.limited_by, "imbalance");
  EXPECT_EQ(uneven.slowest, 2U);

  const EpochCosts waiting{
      .compute_s = 0.1, .critical_s = 0.1, .exchange_s = 0.9, .latency_s = 0.001, .windows = 100};
  EXPECT_EQ(diagnose_two(waiting, waiting).limited_by, "exchange latency");

  EpochCosts flooded = waiting;
  flooded.bytes_received = 100'000'000;
  EXPECT_EQ(diagnose_two(waiting, flooded).limited_by, "bandwidth");
  EXPECT_EQ(diagnose_two(waiting, flooded).slowest, 1U);

  const EpochCosts paced{.compute_s = 0.2, .pacing_s = 0.1, .on_pace = true};
  EXPECT_EQ(diagnose_two(paced, paced).limited_by, "pacing");
  EXPECT_NE(diagnose_two(paced, working).limited_by, "pacing");
}

int advice_in_twenty_epochs(double compute_s) {
  const std::vector<EpochCosts> costs(
      16, {.wall_s = 1, .compute_s = compute_s, .critical_s = compute_s, .exchange_s = 1 - compute_s});
  pacing::SizeAdvisor advisor;
  int count = 0;
  for (int epoch = 0; epoch < 20; ++epoch) count += advisor.observe(costs).has_value();
  return count;
}

TEST(SizeAdvisor, speaks_once_and_only_if_exchanges_cost_more_than_they_save) {
  EXPECT_EQ(advice_in_twenty_epochs(0.02), 1);
  EXPECT_EQ(advice_in_twenty_epochs(0.3), 0);
}

TEST(SizeAdvisor, speaks_in_a_paced_run_only_if_its_factor_had_to_be_raised) {
  for (const bool is_raised : {false, true}) {
    const std::vector<EpochCosts> costs(16, {.wall_s = 1,
                                             .compute_s = 0.02,
                                             .critical_s = 0.02,
                                             .exchange_s = 0.9,
                                             .pacing_s = 0.08,
                                             .is_raised = is_raised});
    pacing::SizeAdvisor advisor;
    int count = 0;
    for (int epoch = 0; epoch < 20; ++epoch) count += advisor.observe(costs).has_value();
    EXPECT_EQ(count, is_raised ? 1 : 0);
  }
}

std::vector<std::string> causal_advice(double compute_s, double strides) {
  const std::vector<EpochCosts> costs(
      16, {.wall_s = 1, .compute_s = compute_s, .critical_s = compute_s, .exchange_s = 1 - compute_s});
  pacing::CausalAdvisor advisor;
  std::vector<std::string> said;
  for (int epoch = 0; epoch < 20; ++epoch) {
    if (const auto advice = advisor.observe(costs, strides)) said.push_back(*advice);
  }
  return said;
}

TEST(CausalAdvisor, says_once_what_fewer_exchanges_would_gain) {
  EXPECT_THAT(causal_advice(0.4, 6), testing::ElementsAre(testing::HasSubstr("about 2.0 times as fast")));
  EXPECT_THAT(causal_advice(0.9, 6), testing::IsEmpty());
  EXPECT_THAT(causal_advice(0.1, 1), testing::IsEmpty());
}

TEST(SizeAdvisor, one_stalled_epoch_is_no_evidence) {
  EXPECT_FALSE(pacing::SizeAdvisor().observe(
      std::vector<EpochCosts>(8, {.wall_s = 9, .compute_s = 0.1, .exchange_s = 8.9})));
}

// Runs an epoch on machines that need `need` at least, and returns the next target.
double after_epoch(pacing::DilationController& controller, double need) {
  const double factor = std::max(need, controller.target());
  controller.observe(1ms, std::array{EpochCosts{.wall_s = factor / 1000,
                                                .compute_s = need / 1000,
                                                .pacing_s = (factor - need) / 1000,
                                                .on_pace = factor <= 1.02 * controller.target()}});
  return controller.target();
}

TEST(DilationController, an_unpaced_run_stays_unpaced) {
  pacing::DilationController controller(std::nullopt);
  EXPECT_EQ(after_epoch(controller, 500), 0);
}

TEST(DilationController, rises_at_once_under_a_burst_and_comes_back) {
  pacing::DilationController controller(100);
  EXPECT_EQ(after_epoch(controller, 95), 100);
  EXPECT_GE(after_epoch(controller, 950), 950);
  EXPECT_GE(after_epoch(controller, 60), 950);
  after_epoch(controller, 60);
  EXPECT_EQ(after_epoch(controller, 60), 100);
}

TEST(DilationController, a_delay_between_epochs_is_no_overload) {
  pacing::DilationController controller(100);
  controller.observe(1ms, std::array{EpochCosts{.wall_s = 2, .compute_s = 0.01}});
  EXPECT_EQ(controller.target(), 100);
}

// An epoch that needs 50, but for one window in which a machine stands still.
double after_stall(pacing::DilationController& controller, double stall_s) {
  controller.observe(1ms,
                     std::array{EpochCosts{.compute_s = 0.05, .exchange_s = stall_s, .longest_s = stall_s}});
  return controller.target();
}

TEST(DilationController, a_pause_that_is_ridden_out_is_no_overload) {
  pacing::DilationController controller(100);
  for (int pause = 0; pause < 5; ++pause) {
    EXPECT_EQ(after_stall(controller, 2), 100);
    EXPECT_EQ(after_stall(controller, 0.4), 100);  // as when TCP is slow to notice that a cut has healed
    for (int epoch = 0; epoch < 3; ++epoch) EXPECT_EQ(after_epoch(controller, 50), 100);
  }
}

TEST(DilationController, stalls_in_most_epochs_are_overload) {
  pacing::DilationController controller(100);
  after_stall(controller, 0.5);
  after_stall(controller, 0.5);
  after_epoch(controller, 50);
  for (int epoch = 0; epoch < 10; ++epoch) EXPECT_GE(after_stall(controller, 0.5), 550);
}

TEST(DilationController, a_pause_among_stalls_raises_the_factor_no_more_than_they_do) {
  pacing::DilationController controller(100);
  after_stall(controller, 0.5);
  after_stall(controller, 0.5);
  EXPECT_DOUBLE_EQ(after_stall(controller, 10), 550 * 1.25);
}

TEST(DilationController, a_load_that_wavers_does_not_make_it_oscillate) {
  pacing::DilationController controller(100);
  Random random(1);
  int changes = 0;
  for (int epoch = 0; epoch < 1000; ++epoch) {
    const double before = controller.target();
    changes += after_epoch(controller, 850.0 + random.below(300)) != before;
  }
  EXPECT_LE(changes, 4);
}

}  // namespace
}  // namespace slowlight
