// Which workers a run waits for, leaves out and tries again, against scripted workers.
#include <gmock/gmock.h>

#include "cluster/scripted_workers.hpp"

namespace slowlight::fitness_test {
namespace {

using namespace message;
using Phase = Coordinator::Phase;
using testing::ElementsAre;

class Fitness : public testing::Test, protected ScriptedWorkers {};

TEST_F(Fitness, a_worker_that_keeps_coming_and_going_does_not_prolong_the_roll_call) {
  start({.workers = 3}, 3);
  lose(1);
  lose(2);
  bool has_gone_on = false;
  for (int time = 0; time < 20; ++time) {
    join(1);
    pass(200ms);
    has_gone_on |= coordinator_->phase() != Phase::kGathering;
    lose(1);
    pass(200ms);
  }
  EXPECT_TRUE(has_gone_on);
}

TEST_F(Fitness, a_run_that_needs_all_its_machines_waits_for_the_one_that_restarts) {
  start({.workers = 16}, 16);
  fewest_ = 16;
  lose(15);
  pass(60s);
  ASSERT_EQ(coordinator_->phase(), Phase::kGathering);
  join(15);
  pass(2s);
  EXPECT_EQ(at_work().size(), 16);
}

TEST_F(Fitness, it_goes_on_without_one_that_sits_out_and_waits_for_it_at_the_next_start) {
  start({.workers = 16}, 16);
  fewest_ = 16;
  lose(3);
  const size_t committed = coordinator_->history().epochs.size();
  pass(60s);
  ASSERT_EQ(coordinator_->phase(), Phase::kRunning) << log_;
  EXPECT_GT(coordinator_->history().epochs.size(), committed + 10);
  lose(15);
  join(15);
  pass(60s);
  ASSERT_EQ(coordinator_->phase(), Phase::kGathering) << log_;
  join(3);
  pass(2s);
  EXPECT_EQ(at_work().size(), 16) << log_;
}

TEST_F(Fitness, it_waits_no_longer_than_some_join_timeouts) {
  start({.policy = {.join_timeout = 30s}, .workers = 2}, 2);
  fewest_ = 2;
  lose(1);
  pass(40s);
  EXPECT_EQ(coordinator_->phase(), Phase::kEnded);
}

TEST_F(Fitness, a_worker_that_was_left_out_neither_ends_the_wait_for_another_nor_stays_out) {
  start({.policy = {.failure_timeout = 1s}, .workers = 2}, 2);
  say(1, Trouble{Trouble::Kind::kUnfit});
  pass(3s);
  say(0, Notice{});
  pass(5s);
  ASSERT_THAT(dismissed_, ElementsAre(std::pair(0, true)));
  EXPECT_EQ(coordinator_->phase(), Phase::kGathering);
  pass(5s);
  EXPECT_THAT(at_work(), ElementsAre(1));
}

TEST_F(Fitness, a_move_to_a_spare_that_cannot_work_is_no_failure) {
  start({.policy = {.recover = false}, .workers = 2}, 5);
  troubles_ = {{2, {Trouble::Kind::kUnfit}}, {3, {Trouble::Kind::kUnreachable, "cut", "1"}}};
  say(0, Notice{});
  pass(5s);
  EXPECT_THAT(at_work(), ElementsAre(1, 4));
  EXPECT_EQ(coordinator_->recoveries(), 0);
}

TEST_F(Fitness, a_spare_that_met_a_cut_in_a_move_takes_over_when_nobody_else_is_left) {
  start({.workers = 2}, 3);
  troubles_ = {{2, {Trouble::Kind::kUnreachable, "cut", "1"}}};
  say(0, Notice{});
  pass(5s);
  ASSERT_THAT(at_work(), ElementsAre(1));
  troubles_.clear();
  lose(1);
  pass(5s);
  EXPECT_THAT(at_work(), ElementsAre(2));
}

TEST_F(Fitness, a_spare_that_cannot_reach_the_last_leaver_does_not_keep_it_from_leaving) {
  start({.workers = 1}, 2);
  troubles_ = {{1, {Trouble::Kind::kUnreachable, "cut", "0"}}};
  say(0, Notice{});
  pass(5s);
  EXPECT_THAT(dismissed_, ElementsAre(std::pair(0, true)));
}

TEST_F(Fitness, a_spare_that_could_not_copy_or_whose_disk_hangs_is_passed_over) {
  start({.workers = 2}, 5);
  uncopied_ = {2};
  hung_ = {3};
  say(0, Notice{});
  pass(3s);
  EXPECT_THAT(at_work(), ElementsAre(1, 4));
}

TEST_F(Fitness, a_recovery_stays_on_the_side_of_a_cut_that_has_the_checkpoint) {
  uncopied_ = {2, 3, 4, 5};
  start({.policy = {.checkpoint_interval = 1s}, .workers = 2}, 6);
  pass(3s);
  for (const uint32_t machine : uncopied_) troubles_[machine] = {Trouble::Kind::kUnreachable, "cut", "1"};
  lose(0);
  pass(8s);
  EXPECT_THAT(at_work(), ElementsAre(1)) << log_;
  EXPECT_THAT(log_, testing::HasSubstr("only the last team has the checkpoint"));
  EXPECT_THAT(log_, testing::Not(testing::HasSubstr("time zero")));
}

TEST_F(Fitness, a_worker_that_returns_takes_its_share_though_the_run_does_not_rebalance) {
  start({.policy = {.rebalance = false}, .workers = 2}, 2);
  lose(1);
  pass(3s);
  ASSERT_THAT(at_work(), ElementsAre(0));
  join(1);
  pass(60s);
  EXPECT_THAT(at_work(), ElementsAre(0, 1));
}

TEST_F(Fitness, it_does_so_once_the_move_would_have_paid_though_no_checkpoint_is_due) {
  start({.policy = {.checkpoint_interval = 1000h}, .workers = 2}, 2);
  lose(1);
  pass(5s);
  join(1);
  pass(5s);
  EXPECT_THAT(at_work(), ElementsAre(0, 1));
}

TEST_F(Fitness, a_drain_that_met_a_full_disk_goes_on_once_there_is_room) {
  start({.policy = {.checkpoint_interval = 1000h}, .workers = 2}, 2);
  full_ = {1};
  say(0, Notice{});
  pass(3s);
  ASSERT_THAT(dismissed_, ElementsAre());
  full_.clear();
  pass(3s);
  EXPECT_THAT(dismissed_, ElementsAre(std::pair(0, true)));
}

TEST_F(Fitness, a_spare_that_is_slow_to_take_a_third_copy_does_not_stop_the_checkpoints) {
  choked_ = {2};
  start({.policy = {.checkpoint_interval = 1s}, .workers = 2}, 3);
  pass(10s);
  const Epochs& epochs = coordinator_->history().epochs;
  EXPECT_GT(std::ranges::count_if(epochs, [](const Manifest& epoch) { return !epoch.checkpoints.empty(); }),
            10);
}

TEST_F(Fitness, a_run_that_chooses_its_size_does_without_a_machine_that_its_share_would_overfill) {
  held_bytes_ = 300;
  start({.workers = 2, .likely_left = [](VirtualTime) -> Duration { return 0s; }}, 2);
  pass(5s);
  EXPECT_THAT(at_work(), ElementsAre(1));
}

TEST_F(Fitness, a_failure_that_a_smaller_share_may_mend_is_a_recovery_like_any_other) {
  start({.workers = 1, .likely_left = [](VirtualTime) -> Duration { return 0s; }}, 2);
  say(0, Trouble{Trouble::Kind::kMachine});
  pass(3s);
  EXPECT_THAT(at_work(), ElementsAre(0, 1));
  EXPECT_EQ(coordinator_->recoveries(), 1);
}

TEST_F(Fitness, every_recovery_has_the_copies_checked) {
  start({.workers = 1}, 1);
  for (int time = 0; time < 2; ++time) {
    say(0, Trouble{Trouble::Kind::kLinkBroken});
    pass(5s);
  }
  EXPECT_THAT(checks_, ElementsAre(true, true));
}

TEST_F(Fitness, the_last_worker_leaves_without_success_if_the_output_folder_lacks_a_commit) {
  start({.workers = 1}, 1);
  for (const std::string& name : ledger_.list("")) {
    if (name.starts_with("000000")) ledger_.remove(name);
  }
  say(0, Notice{});
  pass(5s);
  EXPECT_THAT(dismissed_, ElementsAre(std::pair(0, false)));
}

// The second of three machines sits out, and keeps the commits.
class IdleKeeper : public Fitness {
 protected:
  void note_costs(EpochNumber, VirtualTime, VirtualTime, std::span<const EpochCosts> costs) override {
    const std::vector<float>& awaited_s = costs[0].awaited_s;
    if (awaited_s.size() > 1 && awaited_s[1] > 0) stalls_s_.push_back(awaited_s[1]);
  }
  void stall(WallDuration time) {
    late_keepers_ = {1};
    pass(time);
    late_keepers_ = {};
  }

  void on_tick() override { now_ += 100ms; }
  WallDuration now() const override { return now_; }

  WallDuration now_{};
  std::vector<float> stalls_s_;  // of the epochs that had any
};

TEST_F(IdleKeeper, each_wait_for_it_counts_in_one_epoch) {
  start({.workers = 3}, 3);
  for (size_t stalls = 1; stalls < 4; ++stalls) {
    stall(2s);
    pass(2s);
    EXPECT_THAT(stalls_s_, testing::AllOf(testing::SizeIs(stalls), testing::Each(testing::Gt(1))));
  }
}

TEST_F(IdleKeeper, a_recovery_does_not_wait_for_its_slow_link) {
  start({.policy = {.checkpoint_interval = 1s}, .workers = 3}, 3);
  pass(3s);
  unfetched_ = {1};
  lose(2);
  pass(30s);
  EXPECT_THAT(at_work(), ElementsAre(0)) << log_;
}

}  // namespace
}  // namespace slowlight::fitness_test
