// The coordinator against scripted workers, for what must happen at a certain point of a recovery.
#include "cluster/protocol/coordinator.hpp"

#include <gmock/gmock.h>

#include "cluster/all_services.hpp"
#include "cluster/simulated_disk.hpp"

namespace slowlight::coordinator_test {
namespace {

using namespace message;

// A resumed run with a checkpoint after a long first epoch. Each of two workers holds one of its parts.
class CoordinatorTest : public testing::Test, WorkerNetwork, Executor, NoServices {
 protected:
  static constexpr CheckpointId kCheckpoint{1, {1}};

  CoordinatorTest() { start({.workers = 2, .resumed = true}, 2); }

  // In place of the run that there was.
  void start(const Coordinator::Settings& settings, WorkerId workers) {
    for (const WorkerId id : pool_.ids()) {
      pool_.give_back(id);
      pool_.on_closed(id, "");
    }
    for (WorkerId id = 0; id < workers; ++id) join(id, id);
    History history;
    if (settings.resumed)
      history.epochs = {{.checkpoints = {{kCheckpoint, {0, 1}}}, .timing = {.wall_s = 100}}};
    coordinator_.emplace(settings, history, ledger_, pool_, static_cast<Executor&>(*this), services());
    pass(0s);
  }

  void join(WorkerId id, WorkerId machine) {
    pool_.on_message(id, {.body = Hello{{.address = std::to_string(machine), .disk = machine}}});
  }

  const std::vector<WorkerId>& assigned() const { return coordinator_->workers().assigned(); }

  void say(WorkerId worker, auto body) { pool_.on_message(worker, {coordinator_->incarnation(), body}); }

  // The workers answer roll calls, and probes unless the network is split.
  void pass(WallDuration time) {
    for (WallDuration passed{}; passed <= time; passed += 100ms) {
      coordinator_->tick(100ms);
      for (clock_ += 100ms; !listings_.empty() && listings_.begin()->first <= clock_;
           listings_.erase(listings_.begin()))
        pool_.on_message(1, {listings_.begin()->second, PartsListed{{{kCheckpoint, {0, 1}}}}});
      for (; !sent_.empty(); sent_.pop_front()) {
        const auto& [worker, message] = sent_.front();
        if (std::holds_alternative<RollCall>(message.body) && worker != stuck_)
          say(worker, Idle{{{kCheckpoint, {static_cast<PartitionId>(worker)}}}});
        if (std::holds_alternative<ListParts>(message.body))
          listings_.emplace(clock_ + 2500ms, message.incarnation);
        if (const auto* assign = std::get_if<Assign>(&message.body)) restoring_ = assign->checkpoint;
        if (const auto* probe = std::get_if<Probe>(&message.body); probe && reaches(worker, probe->peer))
          say(worker, Reached{probe->peer});
      }
    }
  }

  bool reaches(WorkerId worker, const std::string& peer) const {
    return !is_split_ && worker < far_from_ && !isolated_.contains(worker) &&
           !isolated_.contains(std::stoul(peer));
  }

  void report_outage() { say(0, Trouble{Trouble::Kind::kUnreachable, "outage", "1"}); }

  void get_ready() {
    for (const WorkerId id : std::vector(assigned())) say(id, Ready{});
  }

  // It answers no roll call either.
  void keep_silent(WorkerId worker, WallDuration time) {
    stuck_ = worker;
    for (WallDuration passed{}; passed < time; passed += 100ms) {
      pool_.tick(100ms);
      for (const WorkerId id : pool_.ids()) {
        if (id != worker) pool_.on_heard(id);
      }
      pass(0s);
    }
  }

  size_t elements_ = 2;
  bool is_split_ = false;
  WorkerId far_from_ = 100;        // these reach nobody
  std::set<WorkerId> isolated_;    // nor do these, and nobody reaches them
  std::optional<WorkerId> stuck_;  // it answers no roll call
  WallDuration clock_{};
  std::multimap<WallDuration, Incarnation> listings_;  // that worker 1 will give, slowly, if it is a depot
  std::optional<CheckpointId> restoring_;
  std::deque<std::pair<WorkerId, Message>> sent_;
  SimulatedDisk ledger_;
  WorkerPool pool_{*this, 10s};
  std::optional<Coordinator> coordinator_;

 private:
  void send(WorkerId worker, const Message& message) override { sent_.emplace_back(worker, message); }
  void close(WorkerId) override {}
  WallDuration now() const override { return {}; }
  void run(JobQueue, std::function<void()>, std::function<void(const JobResult&)>) override {}
  Division divide(std::span<const MachineInfo> machines) override {
    placement::Placement placement{.partitions = static_cast<uint32_t>(machines.size())};
    for (size_t element = 0; element < elements_; ++element)
      placement.owners.emplace_back(
          std::min<size_t>(element * machines.size() / (elements_ - 1), machines.size() - 1));
    return {placement};
  }
};

TEST_F(CoordinatorTest, a_replay_from_zero_goes_back_for_the_checkpoint_when_a_split_heals) {
  is_split_ = true;
  report_outage();
  pass(60s);
  EXPECT_EQ(restoring_, std::nullopt);
  is_split_ = false;
  pass(5s);
  EXPECT_EQ(restoring_, kCheckpoint);
  EXPECT_EQ(coordinator_->workers().assigned().size(), 2);
}

TEST_F(CoordinatorTest, a_link_that_carries_probes_and_nothing_else_is_tried_ever_more_rarely) {
  for (int second = 0; second < 600; ++second) {
    if (coordinator_->workers().assigned().size() == 2) report_outage();
    pass(1s);
  }
  EXPECT_LT(coordinator_->phase(), Coordinator::Phase::kEnding);
  EXPECT_LE(coordinator_->recoveries(), 6);
}

TEST_F(CoordinatorTest, a_depot_s_late_answer_starts_the_recovery_again_only_once) {
  start({.borrows = false, .resumed = true}, 2);
  coordinator_->take(0, 1);
  pass(60s);
  EXPECT_EQ(restoring_, kCheckpoint);
  EXPECT_EQ(coordinator_->incarnation().number, 2);
}

TEST_F(CoordinatorTest, an_error_of_the_model_ends_the_run_without_a_recovery) {
  const auto before = coordinator_->recoveries();
  say(0, Trouble{Trouble::Kind::kModel, "broken switch promise"});
  EXPECT_GE(coordinator_->phase(), Coordinator::Phase::kEnding);
  EXPECT_EQ(coordinator_->recoveries(), before);
}

TEST_F(CoordinatorTest, a_worker_that_answers_no_roll_call_is_named_and_then_left_out) {
  stuck_ = 1;
  say(0, Trouble{Trouble::Kind::kLinkBroken});
  pass(15s);
  EXPECT_THAT(coordinator_->hindrance(), testing::HasSubstr("worker 1"));
  pass(50s);
  EXPECT_EQ(coordinator_->phase(), Coordinator::Phase::kStarting);
  EXPECT_THAT(assigned(), testing::ElementsAre(0));
}

TEST_F(CoordinatorTest, a_spare_gets_ready_for_a_silent_worker_and_a_silent_spare_is_not_waited_for) {
  start({.workers = 2}, 4);
  for (const WorkerId id : {0, 1}) say(id, Ready{});
  const auto hear_only = [this](std::initializer_list<WorkerId> heard) {
    pool_.tick(2s);
    for (const WorkerId id : heard) pool_.on_heard(id);
    pass(0s);
  };
  hear_only({0, 2, 3});
  EXPECT_EQ(coordinator_->workers().understudy(1), 2);
  hear_only({0, 1, 2, 3});
  EXPECT_EQ(coordinator_->workers().understudy(1), std::nullopt);
  stuck_ = 2;
  hear_only({0, 3});
  EXPECT_EQ(coordinator_->recoveries(), 0);
  pool_.on_closed(1, "it was silent");
  pass(0s);
  EXPECT_THAT(assigned(), testing::ElementsAre(0, 3));
}

TEST_F(CoordinatorTest, a_pause_is_ridden_out_and_a_longer_silence_is_not_waited_for_until_the_timeout) {
  for (const WorkerId workers : {2, 3}) {
    stuck_.reset();
    start({.workers = 2}, workers);
    get_ready();
    keep_silent(1, 2s + heartbeat_interval(10s));
    EXPECT_EQ(coordinator_->recoveries(), 0);
    keep_silent(1, 600ms);
    EXPECT_EQ(coordinator_->phase(), Coordinator::Phase::kStarting);
    EXPECT_EQ(assigned(), (workers == 2 ? std::vector<WorkerId>{0} : std::vector<WorkerId>{0, 2}));
    ASSERT_TRUE(pool_.has(1));
    pool_.on_message(1, {{coordinator_->incarnation().number - 1}, Trouble{Trouble::Kind::kModel}});
    say(1, Idle{});
    pass(0s);
    EXPECT_THAT(coordinator_->workers().usable(), testing::Contains(1));
    EXPECT_EQ(coordinator_->phase(), Coordinator::Phase::kStarting);
    EXPECT_EQ(coordinator_->recoveries(), 1);
  }
}

TEST_F(CoordinatorTest, a_silent_worker_gets_the_whole_timeout_if_nothing_is_quicker_or_allowed) {
  for (const auto& settings :
       {Coordinator::Settings{.workers = 1}, {.policy = {.recover = false}, .workers = 2}}) {
    stuck_.reset();
    start(settings, settings.workers);
    get_ready();
    keep_silent(0, 10s);
    EXPECT_EQ(coordinator_->phase(), Coordinator::Phase::kRunning);
  }
}

TEST_F(CoordinatorTest, so_does_one_that_is_heard_again_later_than_others_that_were_silent_with_it) {
  start({.workers = 3}, 3);
  get_ready();
  pool_.tick(5s);
  pass(0s);
  keep_silent(1, 4s);
  EXPECT_EQ(coordinator_->recoveries(), 0);
  pool_.on_heard(1);
  pass(0s);
  keep_silent(1, 4s);
  EXPECT_EQ(coordinator_->recoveries(), 1);
}

TEST_F(CoordinatorTest, so_does_one_that_alone_holds_a_part_of_the_checkpoint) {
  get_ready();
  keep_silent(1, 10s);
  EXPECT_EQ(coordinator_->phase(), Coordinator::Phase::kRunning);
}

TEST_F(CoordinatorTest, so_does_one_whose_work_has_silenced_another) {
  start({.workers = 2}, 4);
  get_ready();
  keep_silent(1, 3s);
  ASSERT_THAT(assigned(), testing::ElementsAre(0, 2));
  keep_silent(2, 10s);
  EXPECT_EQ(coordinator_->recoveries(), 1);
}

TEST_F(CoordinatorTest, a_wave_of_failures_does_not_abort_the_run_in_whatever_order_it_comes) {
  elements_ = 256;
  for (const WorkerId workers : {32, 48}) {
    for (const WorkerId step : {1, 31, 7}) {
      start({.workers = 32}, workers);
      for (WorkerId count = 0; count < 16; ++count) {
        if (coordinator_->phase() == Coordinator::Phase::kStarting) get_ready();
        pool_.on_closed((31 + count * step) % 32, "killed");
        pass(1s);
        ASSERT_LT(coordinator_->phase(), Coordinator::Phase::kEnding) << coordinator_->outcome().reason;
      }
      EXPECT_EQ(assigned().size(), workers - 16);
    }
  }
}

TEST_F(CoordinatorTest, a_fault_that_follows_one_element_to_other_machines_does) {
  elements_ = 256;
  for (const WorkerId workers : {32, 48}) {
    start({.workers = 32}, workers);
    for (int count = 0; count < 4; ++count) {
      ASSERT_EQ(coordinator_->phase(), Coordinator::Phase::kStarting);
      get_ready();
      pool_.on_closed(assigned()[coordinator_->assignment().division().placement.owners[100]], "killed");
      pass(1s);
    }
    EXPECT_THAT(coordinator_->outcome().reason, testing::HasSubstr("again and again"));
  }
}

TEST_F(CoordinatorTest, after_a_cut_only_a_spare_that_reaches_the_others_gets_work) {
  start({.workers = 2}, 6);
  far_from_ = 0;
  report_outage();
  pass(3s);
  EXPECT_THAT(assigned(), testing::ElementsAre(0));
  far_from_ = 100;
  start({.workers = 2}, 3);
  report_outage();
  pass(1500ms);
  EXPECT_THAT(assigned(), testing::ElementsAre(0, 2));
}

TEST_F(CoordinatorTest, after_a_cut_the_run_goes_on_where_it_has_enough_workers) {
  for (const auto& isolated : {std::set<WorkerId>{0}, {1}, {0, 1}}) {
    start({.workers = 2}, 6);
    isolated_ = isolated;
    report_outage();
    for (const bool fails_again : {false, true}) {
      if (fails_again) say(assigned()[0], Trouble{Trouble::Kind::kLinkBroken});
      pass(30s);
      ASSERT_EQ(assigned().size(), 2);
      for (const WorkerId id : assigned()) EXPECT_FALSE(isolated.contains(id));
    }
  }
}

TEST_F(CoordinatorTest, a_worker_from_which_no_copy_can_be_had_is_left_out_only_during_a_cut) {
  start({.workers = 4}, 4);
  const PartStored no_copy{.part = 2, .problem = "no answer", .unreachable = "3"};
  say(2, no_copy);
  pass(3s);
  EXPECT_EQ(coordinator_->recoveries(), 0);
  is_split_ = true;
  report_outage();
  pass(3s);
  say(2, no_copy);
  pass(3s);
  EXPECT_THAT(assigned(), testing::UnorderedElementsAre(0, 2));
}

TEST_F(CoordinatorTest, failures_that_each_show_a_new_cut_do_not_abort_the_run) {
  start({.workers = 20}, 20);
  is_split_ = true;
  while (assigned().size() > 2 && coordinator_->phase() < Coordinator::Phase::kEnding) {
    say(assigned()[0], Trouble{Trouble::Kind::kUnreachable, "outage", std::to_string(assigned()[1])});
    pass(3s);
  }
  EXPECT_EQ(assigned().size(), 2);
}

TEST_F(CoordinatorTest, a_worker_that_drops_out_whenever_it_has_work_is_left_out) {
  for (WorkerId id = 1; assigned().size() == 2 && coordinator_->phase() < Coordinator::Phase::kEnding;
       pass(2s)) {
    pool_.on_closed(id, "it was silent");
    join(++id, 1);
  }
  EXPECT_THAT(assigned(), testing::ElementsAre(0));
}

TEST_F(CoordinatorTest, a_worker_that_is_lost_in_a_roll_call_without_a_failure_is_one) {
  start({.policy = {.recover = false}, .workers = 2}, 2);
  for (const WorkerId id : {0, 1}) say(id, Ready{});
  say(0, Trouble{Trouble::Kind::kBadCheckpoint});
  ASSERT_EQ(coordinator_->phase(), Coordinator::Phase::kGathering);
  pool_.on_closed(1, "killed");
  EXPECT_GE(coordinator_->phase(), Coordinator::Phase::kEnding);
}

TEST_F(CoordinatorTest, a_sweep_s_run_that_loses_a_worker_before_it_starts_goes_on_with_the_rest) {
  start({.workers = 2, .borrows = false}, 2);
  for (const WorkerId id : {0, 1}) coordinator_->take(id, 1);
  stuck_ = 1;
  pool_.on_closed(1, "killed");
  pass(2s);
  EXPECT_THAT(assigned(), testing::ElementsAre(0));
}

TEST_F(CoordinatorTest, a_cut_that_ends_a_second_before_the_timeout_is_no_failure_though_arp_is_late) {
  pool_.tick(heartbeat_interval(10s) + 9s + 1s);
  EXPECT_EQ(pool_.size(), 2);
  pool_.tick(1s);
  EXPECT_EQ(pool_.size(), 0);
}

}  // namespace
}  // namespace slowlight::coordinator_test
