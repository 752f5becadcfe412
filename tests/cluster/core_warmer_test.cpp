#include "cluster/monitor/core_warmer.hpp"

#include <gtest/gtest.h>
#include <sched.h>

#include <filesystem>
#include <fstream>

#include "cluster/monitor/machine_facts.hpp"

namespace slowlight::core_warmer_test {
namespace {

// The state of each: R if it runs or wants to.
std::string idle_threads() {
  std::string states;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    if (sched_getscheduler(std::stoi(task.path().filename())) != SCHED_IDLE) continue;
    std::string stat;
    std::getline(std::ifstream(task.path() / "stat"), stat);
    states += stat.substr(stat.rfind(')') + 2, 1);
  }
  return states;
}

void keep_to_one_core() {
  cpu_set_t one{};
  CPU_SET(sched_getcpu(), &one);
  sched_setaffinity(0, sizeof one, &one);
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

// The share of 100 s for which it rests, if another has the core for so many of each ten milliseconds.
double given_way(int lost_ms) {
  GivingWay rule;
  WallDuration now{}, rested{};
  for (int ms = 0; now < 100s; ++ms) {
    const WallDuration rest = rule.observe(1ms, ms % 10 < lost_ms);
    rested += rest;
    now += 1ms + rest;
  }
  return 1.0 * rested / now;
}

TEST(GivingWay, a_rival_gets_the_core_but_a_tunnel_does_not) {
  EXPECT_GT(given_way(5), 0.95);
  EXPECT_EQ(given_way(3), 0);
}

TEST(IdleClock, it_runs_only_while_all_that_work_sleep) {
  IdleClock clock;
  const auto runs = [&] {
    const WallDuration before = clock.read();
    std::this_thread::sleep_for(1ms);
    return clock.read() > before;
  };
  EXPECT_TRUE(runs());
  const IdleClock::Work work(&clock);
  EXPECT_FALSE(runs());
  const IdleClock::Sleep sleep(&clock);
  EXPECT_TRUE(runs());
  const IdleClock::Work other(&clock);
  EXPECT_FALSE(runs());
}

TEST(CoreWarmer, it_suits_no_worker_that_leaves_cores_to_others_or_has_too_few) {
  EXPECT_FALSE(CoreWarmer::suits(usable_cores() - 1));
  EXPECT_FALSE(CoreWarmer::suits(usable_cores() + 1));
}

TEST(CoreWarmer, it_has_no_thread_until_it_is_needed_and_then_one_of_the_idle_class_for_each_core) {
  std::jthread([] {
    keep_to_one_core();
    CoreWarmer forbidden(false), warmer(true);
    forbidden.keep_for(1h);
    warmer.keep_for(0s);
    EXPECT_EQ(idle_threads(), "");
    warmer.keep_for(1h);
    while (idle_threads().empty()) std::this_thread::sleep_for(1ms);
    warmer.keep_for(1h);
    EXPECT_EQ(idle_threads().size(), 1U);
  }).join();
}

TEST(CoreWarmer, it_falls_asleep_beside_a_busy_thread_that_is_not_the_workers) {
  std::jthread([] {
    keep_to_one_core();
    CoreWarmer warmer(true);
    warmer.keep_for(1h);
    while (idle_threads().empty()) std::this_thread::sleep_for(1ms);
    const auto limit = std::chrono::steady_clock::now() + 10min;
    while (idle_threads() != "S") ASSERT_LT(std::chrono::steady_clock::now(), limit);
  }).join();
}

}  // namespace
}  // namespace slowlight::core_warmer_test
