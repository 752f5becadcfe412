#include "cluster/monitor/core_warmer.hpp"

#include <gtest/gtest.h>
#include <sched.h>

#include <filesystem>

#include "cluster/monitor/machine_facts.hpp"

namespace slowlight::core_warmer_test {
namespace {

int idle_threads() {
  int count = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task"))
    count += sched_getscheduler(std::stoi(task.path().filename())) == SCHED_IDLE ? 1 : 0;
  return count;
}

// The share of 100 s for which it cools, if so much of a core is stolen either way.
double cooled(double warm_loss, double cool_loss) {
  CoolingRule rule;
  int ticks = 0;
  for (int tick = 0; tick < 2000; ++tick) {
    rule.observe(0.05 * (rule.cools() ? cool_loss : warm_loss), 0.05);
    ticks += rule.cools() ? 1 : 0;
  }
  return ticks / 2000.0;
}

TEST(CoolingRule, cores_cool_only_where_a_quota_takes_more_than_waking_them) {
  EXPECT_GT(cooled(0.25, 0.05), 0.98);
  EXPECT_LT(cooled(0.25, 0.8), 0.01);
  EXPECT_EQ(cooled(0.02, 0), 0);
}

TEST(CoreWarmer, it_suits_no_worker_that_leaves_cores_to_others_or_has_too_few) {
  EXPECT_FALSE(CoreWarmer::suits(usable_cores() - 1));
  EXPECT_FALSE(CoreWarmer::suits(usable_cores() + 1));
}

TEST(CoreWarmer, it_has_no_thread_until_it_is_needed_and_then_one_of_the_idle_class_for_each_core) {
  std::jthread([] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    sched_setaffinity(0, sizeof one, &one);
    CoreWarmer forbidden(false), warmer(true);
    forbidden.keep_for(1h);
    warmer.keep_for(0s);
    EXPECT_EQ(idle_threads(), 0);
    warmer.keep_for(1h);
    while (idle_threads() == 0) std::this_thread::sleep_for(1ms);
    warmer.keep_for(1h);
    EXPECT_EQ(idle_threads(), 1);
  }).join();
}

}  // namespace
}  // namespace slowlight::core_warmer_test
