#include "engine/thread_pool.hpp"

#include <gtest/gtest.h>

#include <sched.h>
#include <latch>

#include "base/time.hpp"

namespace slowlight {
namespace {

// One task, which is overdue at once and lasts until another thread has come to its help.
class StuckJob final : public ThreadPool::Job {
 public:
  explicit StuckJob(ThreadPool& pool) : pool_(pool) {}

  bool take(unsigned thread) override {
    if (std::exchange(taken_, true)) return false;
    pool_.wake(1 - thread);
    return true;
  }
  void perform(unsigned /*thread*/) override {
    helped_.wait(false);
    const std::scoped_lock lock(mutex_);
    ended_on = sched_getcpu();
  }
  void finish(unsigned /*thread*/) override {}
  bool has_tasks() const override { return !taken_; }
  std::optional<ThreadPool::Clock::duration> expected(unsigned /*thread*/) const override { return 0s; }
  void attract(unsigned /*stalled*/) override {
    {
      const std::scoped_lock lock(mutex_);
      if (ended_on < 0) offered.push_back(sched_getcpu());
    }
    helped_ = true;
    helped_.notify_all();
  }

  std::vector<int> offered;  // the helper's core at each trade
  int ended_on = -1;

 private:
  ThreadPool& pool_;
  bool taken_ = false;
  std::atomic<bool> helped_ = false;
  std::mutex mutex_;
};

TEST(ThreadPool, an_overdue_task_gets_the_core_of_a_free_thread) {
  ThreadPool pool(2, true);
  for (int trial = 0; trial < 100; ++trial) {
    StuckJob job(pool);
    pool.run(job);
    ASSERT_FALSE(job.offered.empty());
    if (job.offered.size() == 1 && job.ended_on == job.offered.front()) return;
  }
  FAIL() << "the task never ended on the core that it was given";
}

// Its first task ends only once another thread has taken the second, and it wakes none.
class UnannouncedJob final : public ThreadPool::Job {
 public:
  bool take(unsigned /*thread*/) override { return has_tasks() && ++taken_ != 0; }
  void perform(unsigned /*thread*/) override { both_.arrive_and_wait(); }
  void finish(unsigned /*thread*/) override {}
  bool has_tasks() const override { return taken_ < 2; }

 private:
  int taken_ = 0;
  std::latch both_{2};
};

TEST(ThreadPool, a_thread_that_nobody_wakes_comes_for_tasks_that_are_left) {
  ThreadPool pool(3, false);
  for (int trial = 0; trial < 5; ++trial) {
    UnannouncedJob job;
    pool.run(job);
  }
}

// The trades in a minute, if a task is overdue 1 ms after each, and all are in vain and last so long.
int trades_made(unsigned threads, TradeRule::Clock::duration length) {
  TradeRule rule(threads);
  int trades = 0;
  for (TradeRule::Clock::time_point now; now.time_since_epoch() < 60s; now += 1ms) {
    if (!rule.allows(now)) continue;
    rule.on_trade_in_vain(now, now + length);
    now += length;
    ++trades;
  }
  return trades;
}

TEST(TradeRule, helpers_are_stuck_on_stolen_cores_for_a_hundredth_of_the_time) {
  for (const unsigned threads : {2, 4, 32}) EXPECT_LT(trades_made(threads, 10ms) * 10ms, threads * 600ms);
  EXPECT_GE(trades_made(2, 1s), 20);  // a competitor that comes later is still found
}

// As when programs are loaded. The coordinator takes cores soon after.
TEST(TradeRule, tasks_that_are_only_slow_do_not_stop_trades) { EXPECT_GT(trades_made(32, 100us), 50'000); }

// One task, whose helpers stay in attract() as on a stolen core, until another thread has looked for work
// long after the task was overdue again.
class StolenJob final : public ThreadPool::Job {
 public:
  explicit StolenJob(ThreadPool& pool) : pool_(pool) {}

  bool take(unsigned /*thread*/) override {
    if (std::exchange(is_taken_, true)) {
      if (helpers == 0) unhelped_at_ = pool_.now();
      if (pool_.now() > unhelped_at_ + 20ms) is_back_ = true;
      return false;
    }
    unhelped_at_ = pool_.now();
    for (unsigned other = 1; other < pool_.size(); ++other) pool_.wake(other);
    return true;
  }
  void perform(unsigned /*thread*/) override { await_core(); }
  void finish(unsigned /*thread*/) override {}
  bool has_tasks() const override { return !is_taken_; }
  std::optional<ThreadPool::Clock::duration> expected(unsigned /*thread*/) const override { return 0s; }
  void attract(unsigned /*stalled*/) override {
    if (!is_back_ && ++helpers > 1) is_back_ = true;
    await_core();
  }

  std::atomic<int> helpers = 0;

 private:
  void await_core() const {
    while (!is_back_) std::this_thread::sleep_for(1ms);
  }

  ThreadPool& pool_;
  bool is_taken_ = false;
  ThreadPool::Clock::time_point unhelped_at_;
  std::atomic<bool> is_back_ = false;
};

TEST(ThreadPool, a_stalled_task_holds_up_one_helper_at_most) {
  ThreadPool pool(4, true);
  StolenJob job(pool);
  pool.run(job);
  EXPECT_EQ(job.helpers, 1);
}

TEST(ThreadPool, the_others_begin_while_the_caller_is_occupied_and_end_before_its_failure_comes_out) {
  ThreadPool pool(3, false);
  std::atomic<int> begun = 0, ended = 0;
  const auto task = [&](unsigned, size_t) {
    ++begun;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    ++ended;
  };
  const auto await_one = [&] {
    while (begun == 0) std::this_thread::yield();
  };
  pool.parallel_for(20, task, await_one);
  EXPECT_EQ(ended, 20);
  begun = ended = 0;
  EXPECT_THROW(pool.parallel_for(20, task,
                                 [&] {
                                   await_one();
                                   throw std::range_error("lost");
                                 }),
               std::range_error);
  EXPECT_EQ(begun, ended);
}

}  // namespace
}  // namespace slowlight
