#include "engine/thread_pool.hpp"

#include <gtest/gtest.h>
#include <sched.h>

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
  void attract(unsigned /*helper*/) override {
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

// The trades in a minute, if a task is overdue every millisecond and so many in ten are only slow.
int trades_made(TradeRule& rule, TradeRule::Clock::time_point& now, int in_vain_of_ten) {
  int trades = 0;
  for (const auto end = now + 60s; now < end; now += 1ms) {
    if (rule.allows(now)) rule.on_trade(now, trades++ * 7 % 10 < in_vain_of_ten);
  }
  return trades;
}

TEST(TradeRule, trades_die_down_while_a_hypervisor_takes_the_cores_and_come_back_for_a_competitor) {
  TradeRule rule;
  TradeRule::Clock::time_point now;
  EXPECT_LT(trades_made(rule, now, 10), 50);
  EXPECT_LT(trades_made(rule, now, 9), 100);
  EXPECT_GT(trades_made(rule, now, 3), 30'000);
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
