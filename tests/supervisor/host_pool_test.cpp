#include <csignal>
#include <fstream>
#include <future>

#include "supervisor/rigged.hpp"

namespace slowlight::supervisor {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

class Pool : public Rigged {
 protected:
  std::unique_ptr<Rig> run_on_h2(std::string_view words, const std::vector<std::string>& overrides = {}) {
    auto running =
        rig(fmt::format("[{{hosts: [1, 3], run: [./misbehave, doze]}}, {{hosts: 2, run: [./misbehave, {}]}}]",
                        words),
            overrides);
    running->run();
    return running;
  }

  // Of this test's own children, by the name that it shows.
  static pid_t process_named(std::string_view wanted) {
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      pid_t pid = 0;
      pid_t parent = 0;
      std::string name;
      char state = 0;
      std::ifstream(entry.path() / "stat") >> pid >> name >> state >> parent;
      if (parent == getpid() && name == fmt::format("({})", wanted)) return pid;
    }
    return 0;
  }
};

TEST_F(Pool, a_crash_names_host_signal_time_and_callers_and_keeps_the_output) {
  const auto crashed = run_on_h2("crash");
  EXPECT_THAT(failure_of(*crashed), AllOf(StartsWith("h2: ./misbehave was killed by SIGSEGV"),
                                          testing::ContainsRegex("store_to.*misbehave.c.*crash.*main")));
  EXPECT_THAT(to_ns(crashed->pool().failure()->time), AllOf(testing::Ge(50'000), testing::Lt(52'000)));
  EXPECT_EQ(crashed->text(2), "about to\n");
}

TEST_F(Pool, an_abort_is_traced_through_libc) {
  EXPECT_THAT(failure_of(*run_on_h2("abort")),
              AllOf(HasSubstr("SIGABRT"), testing::ContainsRegex("abort.*main")));
}

TEST_F(Pool, a_loop_without_calls_is_stopped_and_shown) {
  EXPECT_THAT(failure_of(*run_on_h2("spin", {"host.watchdog=200ms"})),
              AllOf(StartsWith("h2 used 200ms of CPU time"), HasSubstr("host.watchdog"), HasSubstr("spin")));
}

TEST_F(Pool, a_slower_machine_has_longer_for_what_another_has_passed) {
  go_without("patience");
  const auto running =
      rig("[{hosts: 2, run: [./misbehave, spin_slowly], start: 1ms}]", {"host.watchdog=5ms"});
  running->run_until(kTimeZero + 500us);
  running->move_hosts(/*passed_until=*/kTimeZero + 2ms);
  const auto start = std::chrono::steady_clock::now();
  try {
    running->run();  // on a machine that is quick enough, the count runs out first
    EXPECT_THAT(failure_of(*running), HasSubstr("host.watchdog"));
  } catch (const Error& error) {
    EXPECT_THAT(error.what(), HasSubstr("times host.watchdog"));
    EXPECT_GE(std::chrono::steady_clock::now() - start, 1900ms);
  }
}

TEST_F(Pool, a_loop_that_only_prints_is_stopped) {
  EXPECT_THAT(failure_of(*run_on_h2("babble", {"host.watchdog=200ms"})), StartsWith("h2 "));
}

TEST_F(Pool, a_stopped_guest_is_waited_for) {
  const auto running = rig("[{hosts: all, run: [./misbehave, doze]}]", {"host.watchdog=1s"});
  running->run_until(kTimeZero + 10us);
  const pid_t guest = process_named("slowlight-0");
  ASSERT_NE(guest, 0);
  kill(guest, SIGSTOP);
  auto finished = std::async(std::launch::async, [&] { running->run(); });
  EXPECT_EQ(finished.wait_for(3s), std::future_status::timeout);
  kill(guest, SIGCONT);
  finished.get();
  EXPECT_EQ(failure_of(*running), "");
  EXPECT_EQ(running->text(1), "awake\n");
}

TEST_F(Pool, a_guest_killed_from_outside_is_the_machines_failure) {
  const auto running = rig("[{hosts: all, run: [./misbehave, doze]}]");
  running->run_until(kTimeZero + 10us);
  const pid_t guest = process_named("slowlight-0");
  ASSERT_NE(guest, 0);
  kill(guest, SIGKILL);
  EXPECT_THAT([&] { running->run(); },
              testing::ThrowsMessage<Error>(HasSubstr("h0 was killed from outside")));
  EXPECT_EQ(failure_of(*running), "");
}

TEST_F(Pool, an_idle_host_takes_well_under_a_megabyte) {
  const auto running = rig("[{hosts: all, run: [./misbehave_static, doze]}]");
  running->run_until(kTimeZero + 10us);
  EXPECT_THAT(running->pool().memory_bytes() / 4, AllOf(testing::Gt(100'000), testing::Lt(700'000)));
}

TEST_F(Pool, the_buffers_of_a_past_burst_are_given_back) {
  const auto running = rig("[{hosts: 0, run: [./misbehave, burst]}]", {"host.nic_queue=4MB"});
  running->run_until(kTimeZero + 500us);
  const uint64_t after_burst = running->pool().memory_bytes();
  running->run_until(kTimeZero + 4ms);
  EXPECT_LT(running->pool().memory_bytes(), after_burst - 2'000'000);
  EXPECT_GT(running->records().drops.size(), 3000);  // it is still sending
}

TEST_F(Pool, neither_a_removed_file_nor_a_hole_takes_memory) {
  for (const char* name : {"write_and_remove", "map_sparse_file"}) {
    const auto running = rig(fmt::format("[{{hosts: 0, run: [./long_lives, {}]}}]", name));
    running->run_until(kTimeZero + 1ms);
    EXPECT_EQ(failure_of(*running), "");
    EXPECT_LT(running->pool().memory_bytes(), 20'000'000) << name;
  }
}

TEST_F(Pool, no_process_outlives_it) {
  auto running = rig("[{hosts: all, run: [./stateful, '{index}', '{hosts}']}]");
  running->run_until(kTimeZero + 50us);
  ASSERT_NE(process_named("slowlight-3"), 0);
  running.reset();
  EXPECT_EQ(process_named("slowlight-3"), 0);
}

TEST_F(Pool, a_scribbling_guest_fails_by_name_or_does_no_harm) {
  unsigned detected = 0;
  for (int seed = 0; seed < 60; ++seed) {
    const auto scribbled = run_on_h2(fmt::format("scribble, {}", seed), {"host.watchdog=200ms"});
    const std::string failure = failure_of(*scribbled);
    detected += !failure.empty();
    if (failure.empty()) {
      EXPECT_EQ(scribbled->text(1) + scribbled->text(3), "awake\nawake\n") << seed;
    } else {
      EXPECT_THAT(failure, StartsWith("h2")) << seed;
    }
  }
  EXPECT_GT(detected, 20);
}

TEST_F(Pool, unstable_instructions_follow_the_seed) {
  const std::string first = run_on_h2("unstable")->text(2);
  EXPECT_THAT(first, HasSubstr("rdrand"));
  go_without("dispatch");
  EXPECT_EQ(run_on_h2("unstable")->text(2), first);
  EXPECT_NE(run_on_h2("unstable", {"seed=2"})->text(2), first);
}

TEST_F(Pool, fxsave_does_not_tell_the_real_cpu) {
  std::string expected;
  for (int form = 0; form < 5; ++form) expected += "mask ffff ip 0 xmm9 5eed\n";
  EXPECT_EQ(run_on_h2("saved_vectors")->text(2), expected);
}

TEST_F(Pool, a_burst_longer_than_the_ports_lists_arrives_whole_and_in_order) {
  const auto running =
      rig("[{hosts: 0, run: [./misbehave, flood], start: 10us}, {hosts: 1, run: [./misbehave, count]}]");
  running->run();
  EXPECT_EQ(failure_of(*running), "");
  EXPECT_EQ(running->text(1), "5000 in order\n");
  EXPECT_EQ(running->records().hosts[1].delivered, 5000);
  EXPECT_EQ(running->records().drops.size(), 1000);  // to a closed port
}

}  // namespace
}  // namespace slowlight::supervisor
