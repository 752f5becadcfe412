#include <csignal>

#include "experiment/fixture.hpp"

namespace slowlight {
namespace {

using Programs = ExperimentFolder;
using testing::ElementsAre;
using testing::IsSupersetOf;

TEST_F(Programs, placeholders_are_filled_for_each_host) {
  const Experiment experiment =
      load_with({"vars={cwnd: 23}", "traffic={permutation: {size: 1kB}, payload: fresh}",
                 "programs.0.run=[/bin/echo, {index}, '{name}@{address}/{hosts}', '{flows}', '-w{cwnd}']",
                 "programs.0.env={ID: '{index}', HOME: /tmp}"});
  const Launch launch = launch_for(experiment, 5).at(0);
  EXPECT_THAT(launch.argv, ElementsAre("/bin/echo", "5", "h5@198.18.0.6/8", "/slowlight/flows.csv", "-w23"));
  EXPECT_THAT(launch.env, IsSupersetOf({"ID=5", "HOME=/tmp", "SLOWLIGHT_PAYLOAD=fresh",
                                        "SLOWLIGHT_FASTEST_BPS=100000000000", "SLOWLIGHT_MTU=4200",
                                        "SLOWLIGHT_RATE_BPS=100000000000", "SLOWLIGHT_RTT_NS=26074"}));
}

TEST_F(Programs, other_braces_pass_through) {
  const Experiment experiment = load_with(
      {R"(programs.0.run=[/bin/echo, '${index}', '{{index}}', '{"a":{index}}', 'awk {print} {index}', '{}'])"});
  EXPECT_THAT(launch_for(experiment, 1).at(0).argv,
              ElementsAre("/bin/echo", "${index}", "{index}", "{\"a\":1}", "awk {print} 1", "{}"));
  EXPECT_THAT(refusal_with({"programs.0.run=[/bin/echo, '{indx}']"}),
              Says("unknown placeholder {indx}", "{index}"));
  EXPECT_THAT(refusal_with({"programs.0.run=/bin/echo {indx}"}), Says("unknown placeholder {indx}"));
  EXPECT_THAT(refusal_with({"programs.0.run=[/bin/echo, '{flows}']"}), Says("no traffic"));
  EXPECT_THAT(refusal_with({"vars.index=1"}), Says("built-in placeholder"));
}

TEST_F(Programs, a_host_has_its_programs_in_order_or_none) {
  const Experiment experiment =
      load_with({"programs=[{hosts: 0-1, run: sh -e, expect: 3}, {hosts: 1, run: [/bin/true], start: 1ms, "
                 "expect: SIGABRT}]"});
  EXPECT_TRUE(launch_for(experiment, 2).empty());
  const auto launches = launch_for(experiment, 1);
  ASSERT_EQ(launches.size(), 2);
  EXPECT_THAT(launches[0].argv, ElementsAre("sh", "-e"));
  EXPECT_THAT(launches[0].executable, testing::MatchesRegex("/.*/sh"));
  EXPECT_TRUE(launches[0].expect.allows_exit(3));
  EXPECT_FALSE(launches[0].expect.allows_exit(1));
  EXPECT_TRUE(launches[1].expect.allows_signal(SIGABRT));
  EXPECT_FALSE(launches[1].expect.allows_signal(SIGSEGV));
  EXPECT_EQ(launches[1].start, kTimeZero + 1ms);
}

TEST_F(Programs, a_path_starts_from_the_experiments_folder) {
  write("mine", "#!/bin/sh\n");
  EXPECT_THAT(refusal_with({"programs.0.run=[mine]"}), Says("write ./mine"));
  EXPECT_THAT(refusal_with({"programs.0.run=[./mine]"}), Says("not executable", "chmod"));
  std::filesystem::permissions(folder_ / "mine", std::filesystem::perms::owner_all);
  const Launch launch = launch_for(load_with({"vars.which=mine", "programs.0.run=['./{which}']"}), 0).at(0);
  EXPECT_EQ(launch.executable, folder_ / "mine");
  EXPECT_THAT(launch.argv, ElementsAre("./mine"));
  EXPECT_THAT(refusal_with({"programs.0.run=./mine > log"}), Says("only a shell understands"));
}

TEST_F(Programs, a_script_that_could_not_start_is_refused) {
  const auto verdict = [&](ByteView script) {
    write("mine", script);
    std::filesystem::permissions(folder_ / "mine", std::filesystem::perms::owner_all);
    return refusal_with({"programs.0.run=[./mine]"});
  };
  EXPECT_EQ(verdict("#! /usr/bin/env sh\necho\r\n"), "accepted");
  EXPECT_THAT(verdict("#!/usr/bin/env sh\r\necho\r\n"), Says("ends as on Windows"));
  EXPECT_THAT(verdict("#!/usr/bin/python9 -u\n"), Says("interpreter \"/usr/bin/python9\" is not found"));
  for (ByteView script : {"", "#!\n", "print(1)\n"})
    EXPECT_THAT(verdict(script), Says("neither a Linux program nor a script"));
}

TEST_F(Programs, a_key_that_touches_its_value_is_explained) {
  EXPECT_THAT(refusal_with({"programs.0={run:sh}"}), Says("Put a space after the colon"));
}

}  // namespace
}  // namespace slowlight
