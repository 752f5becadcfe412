// What a sweep's scheduler makes of lost machines and of cuts, and its workers of each other's claims.
#include <gmock/gmock.h>
#include <unistd.h>

#include "base/scratch_folder.hpp"
#include "cluster/monitor/machine_facts.hpp"
#include "cluster/schedule/scheduler.hpp"
#include "cluster/worker/claim.hpp"

namespace slowlight {
namespace {

// Machines of one worker each, which grant every claim.
class SchedulerFaults : public testing::Test, Scheduler::Orders {
 protected:
  void start(uint32_t machines, uint32_t each, size_t runs) {
    scheduler_.emplace(
        Scheduler::Settings{
            .machines = machines, .machines_max = machines, .each = each, .join_timeout = 600s},
        std::vector(runs, Demand{16, 1}), static_cast<Orders&>(*this));
    for (MachineId id = 0; id < machines; ++id) join(id);
  }

  void join(MachineId id) {
    scheduler_->on_machine(id, {std::to_string(id), {1, uint64_t{4} << 30, 10'000}});
    scheduler_->on_worker(id, id);
  }

  // The workers of the run that starts next.
  std::vector<WorkerId> next_crew() {
    for (int step = 0; step < 4; ++step) {
      scheduler_->tick(1s);
      for (const auto& [worker, number] : std::exchange(claims_, {}))
        scheduler_->on_claimed(worker, {number, 1});
    }
    return std::exchange(crew_, {});
  }

  std::optional<Scheduler> scheduler_;
  JobId job_ = 0;

 private:
  void claim(WorkerId worker, uint64_t number, JobId, Room, bool) override { claims_[worker] = number; }
  void release(WorkerId) override {}
  void start(JobId job, uint32_t) override { job_ = job; }
  void lend(JobId, WorkerId worker, uint32_t) override { crew_.push_back(worker); }
  void recall(JobId, WorkerId) override {}
  void evict(JobId, const std::string&) override {}
  void add_worker(MachineId) override {}
  void report_end(JobId, const Outcome&) override {}
  void notify(const std::string&) override {}

  std::map<WorkerId, uint64_t> claims_;
  std::vector<WorkerId> crew_;
};

TEST_F(SchedulerFaults, a_machine_under_notice_gets_no_run_and_its_own_is_found_another) {
  start(3, 1, 1);
  ASSERT_THAT(next_crew(), testing::ElementsAre(0));
  scheduler_->on_notice(0);
  scheduler_->on_notice(1);
  EXPECT_THAT(next_crew(), testing::ElementsAre(2));
}

TEST_F(SchedulerFaults, a_run_that_loses_its_machine_is_given_up_only_if_it_does_not_advance) {
  start(1, 1, 1);
  for (int loss = 0; loss < 12; ++loss) {
    ASSERT_THAT(next_crew(), testing::ElementsAre(0));
    if (loss < 10) scheduler_->on_commit(job_);
    scheduler_->on_lost(0);
    ASSERT_EQ(scheduler_->on_end(job_, {Outcome::Status::kAborted}), loss < 11);
    join(0);
  }
}

TEST_F(SchedulerFaults, a_run_that_aborts_at_a_loss_gets_all_machines_though_it_had_been_lent_another) {
  start(3, 0, 1);
  ASSERT_THAT(next_crew(), testing::ElementsAre(0));
  scheduler_->on_lost(0);
  ASSERT_THAT(next_crew(), testing::SizeIs(1));
  ASSERT_TRUE(scheduler_->on_end(job_, {Outcome::Status::kAborted}));
  EXPECT_THAT(next_crew(), testing::SizeIs(2));
  join(0);
  EXPECT_THAT(next_crew(), testing::ElementsAre(0));
  scheduler_->on_lost(0);
  EXPECT_FALSE(scheduler_->on_end(job_, {Outcome::Status::kAborted}));
}

TEST_F(SchedulerFaults, a_run_counts_as_waiting_while_it_has_no_machine) {
  start(1, 1, 1);
  next_crew();
  scheduler_->on_lost(0);
  EXPECT_EQ(scheduler_->progress().running, 0);
  EXPECT_EQ(scheduler_->progress().waiting, 1);
  join(0);
  next_crew();
  EXPECT_EQ(scheduler_->progress().running, 1);
}

TEST_F(SchedulerFaults, no_run_is_put_across_a_known_cut) {
  start(3, 2, 10);
  int cut_runs = 0;
  for (int run = 0; run < 10; ++run) {
    const std::vector<WorkerId> crew = next_crew();
    ASSERT_EQ(crew.size(), 2);
    if (std::ranges::count(crew, 0) > 0) {
      ++cut_runs;
      scheduler_->on_cut(crew[0], crew[1]);
    }
    scheduler_->on_end(job_, {Outcome::Status::kComplete});
  }
  EXPECT_THAT(cut_runs, testing::AnyOf(1, 2));
}

TEST(MachineClaim, a_worker_that_comes_late_does_not_count_a_claim_as_free_memory) {
  constexpr uint64_t kMiB = 1 << 20;
  const uint64_t sweep = getpid();
  MachineClaim early, late;
  const uint64_t limit = early.limit_memory(64 * kMiB);
  if (early.take({1, sweep, 0, 1, limit}).cores == 0) GTEST_SKIP() << "a sweep has this machine";
  late.limit_memory(64 * kMiB);  // none of it is in use yet
  EXPECT_EQ(late.take({2, sweep, 1, 1, 32 * kMiB}).cores, 0);
}

TEST(MachineClaim, sweeps_compete_for_the_limits_of_one_control_group_and_for_the_machine_s_memory) {
  const ScratchFolder one, two;
  const auto in = [](const ScratchFolder& group) {
    return CgroupLimits{1, 1 << 20, group.path(), group.path()};
  };
  const auto cores = static_cast<uint32_t>(usable_cores());
  if (cores == 1) GTEST_SKIP() << "a quota of one core confines nothing here";
  const uint64_t half = installed_memory_bytes() / 2;
  MachineClaim first(in(one)), same(in(one)), other(in(two)), greedy(in(two));
  if (first.take({1, 1, 0, cores, half}).cores == 0) GTEST_SKIP() << "a sweep has this machine";
  EXPECT_EQ(same.take({2, 2, 0, cores, 0}).cores, 0);
  EXPECT_EQ(greedy.take({3, 3, 0, cores, half}).cores, 0);
  EXPECT_EQ(other.take({4, 4, 0, cores, 0}).cores, cores);
}

}  // namespace
}  // namespace slowlight
