#include "cluster/protocol/checkpoints.hpp"

#include <gtest/gtest.h>

namespace slowlight::checkpoints_test {
namespace {

// One worker, whose checkpoints cost 0.2 s, so that a calm run takes one every 5.25 s.
struct Spacing {
  static constexpr double kEpochSeconds = 0.25;

  explicit Spacing(WallDuration interval = {}) : checkpoints(History{}, interval) { take(false); }

  void take(bool is_extra) {
    const CheckpointId id{++epoch, {1}};
    checkpoints.begin(id, 1, is_extra);
    checkpoints.note_pause(0.2);
    checkpoints.on_stored({id, 0}, false);
    checkpoints.on_valid({id, {0}});
    EXPECT_TRUE(checkpoints.conclude());
  }

  // Returns how many checkpoints it took.
  int work(double seconds) {
    const EpochNumber before = epoch;
    for (int epochs = 0; epochs * kEpochSeconds < seconds; ++epochs) {
      const bool is_due = checkpoints.is_due(), is_prudent = checkpoints.is_prudent(kEpochSeconds, false);
      due += is_due;
      checkpoints.tick(from_seconds(kEpochSeconds));
      checkpoints.add_work(kEpochSeconds, 1ms, {}, {});
      if (is_due || is_prudent) take(!is_due);
    }
    return static_cast<int>(epoch - before);
  }

  void fail() {
    checkpoints.on_failure_at_work();
    checkpoints.start(checkpoints.newest());
  }

  Checkpoints checkpoints;
  EpochNumber epoch = 0;
  int due = 0;
};

TEST(Checkpoints, a_run_that_was_stopped_takes_some_within_as_much_work_however_dear_they_are) {
  for (const bool was_stopped : {false, true}) {
    Checkpoints checkpoints(History{}, {});
    if (was_stopped) checkpoints.expect_stop_after(60);
    checkpoints.add_work(20, 1ms, std::array{EpochCosts{.memory_bytes = 1UL << 40}},
                         std::array{MachineInfo{}});
    EXPECT_EQ(checkpoints.is_due(), was_stopped);
  }
}

TEST(Checkpoints, a_storm_after_calm_hours_brings_them_closer_until_it_is_over) {
  for (const double between_s : {1, 2, 5}) {
    Spacing run;
    EXPECT_NEAR(run.work(10'000), 1905, 30);
    EXPECT_TRUE(std::isinf(run.checkpoints.epoch_s_max()));
    for (int failures = 1; failures < 10; ++failures) {
      run.fail();
      EXPECT_GE(run.work(between_s), failures > 3 ? 1 : 0);
    }
    EXPECT_LT(run.checkpoints.epoch_s_max(), between_s / 2);
    run.work(1000);
    EXPECT_NEAR(run.work(1000), 190, 3);
  }
}

TEST(Checkpoints, a_replay_ends_in_one_unless_it_is_cheaper_to_repeat) {
  Spacing run;
  run.work(10'000);
  run.fail();
  EXPECT_TRUE(run.checkpoints.is_prudent(1, true));
  EXPECT_FALSE(run.checkpoints.is_prudent(1, false));
  EXPECT_FALSE(run.checkpoints.is_prudent(0.1, true));
}

TEST(Checkpoints, the_extra_ones_do_not_put_off_a_move) {
  Spacing run;
  run.fail();
  EXPECT_GT(run.work(6), 3);
  EXPECT_EQ(run.due, 1);
}

TEST(Checkpoints, failures_do_not_change_an_interval_that_the_user_gave) {
  Spacing run(60s);
  run.fail();
  EXPECT_EQ(run.work(50), 0);
  EXPECT_FALSE(run.checkpoints.is_prudent(1, true));
}

TEST(Checkpoints, one_whose_second_copy_failed_is_kept_for_the_move) {
  Checkpoints checkpoints({}, {});
  const CheckpointId id{1, {1}};
  checkpoints.begin(id, 1);
  ASSERT_TRUE(checkpoints.on_stored({id, 0}, true));
  checkpoints.on_stored({.checkpoint = id, .problem = "the disk is full"}, false);
  checkpoints.on_valid({id, {0}});
  EXPECT_EQ(checkpoints.conclude().value().kept, std::vector{id});
  EXPECT_EQ(checkpoints.just_stored(), id);
}

TEST(Checkpoints, a_replay_and_its_recoveries_keep_the_one_that_a_manifest_names) {
  const CheckpointId named{1, {1}};
  Checkpoints checkpoints({.epochs = {{.checkpoints = {{named, {0}}}}}}, {});
  const auto take = [&](CheckpointId id) {
    checkpoints.begin(id, 1);
    checkpoints.on_stored({id, 0}, false);
    checkpoints.on_valid({id, {0}});
    return checkpoints.conclude().value().kept;
  };
  checkpoints.start(named);
  for (EpochNumber epoch = 2; epoch < 9; ++epoch) {
    EXPECT_EQ(take({epoch, {2}}).front(), named);
    if (epoch == 5) checkpoints.start(checkpoints.newest());
  }
  checkpoints.on_recorded({.checkpoints = {{{8, {2}}, {0}}}});
  EXPECT_EQ(take({9, {2}}), (std::vector<CheckpointId>{{8, {2}}, {9, {2}}}));
}

}  // namespace
}  // namespace slowlight::checkpoints_test
