#include "sync/partition_simulation.hpp"

namespace slowlight::simulated {
namespace {

// Bodies on a long way, so that they gather, and in every state that they can have.
Scenario flood() {
  Scenario scenario(R"(
topology:
  mtu: 9000
  graph:
    hosts: 6
    switches: [far, near]
    links:
      - {between: [far, near], rate: 1600Gbps, latency: 12us}
      - {between: [h0, far], rate: 1600Gbps, latency: 2us}
      - {between: [h1, far], rate: 10Gbps, latency: 2us}
      - {between: [h2, far], rate: 10Gbps, latency: 2us}
      - {between: [h3, near], rate: 1600Gbps, latency: 2us}
      - {between: [h4, near], rate: 10Gbps, latency: 2us}
      - {between: [h5, near], rate: 10Gbps, latency: 2us}
switch: {port_buffer: 20kB}
trace: {packets: all}
)",
                    200us);
  // These fill frames and connections, and are parked.
  scenario.scripts[0].assign(150, {.destination = 3, .bytes = 9000});
  // These meet lasting drops, and are held back.
  for (const HostId host : {1, 2}) scenario.scripts[host].assign(130, {.destination = 4, .bytes = 1500});
  // These come sooner than any before them, and so may be needed before they are due.
  scenario.scripts[5].assign(5, {.time = kTimeZero + 160us, .destination = 3, .bytes = 1500});
  scenario.scripts[5].push_back({.destination = 0});
  return scenario;
}

TEST(PartitionRun, every_schedule_of_a_random_network_keeps_the_promises) {
  std::set<std::string> seen;
  for (uint64_t seed = 0; seed < seeds_or(10); ++seed)
    seen.merge(expect_promises_kept(random_scenario(seed, Features::kAll), seed, 1));
  EXPECT_THAT(seen, testing::IsSupersetOf({"alone", "one step", "several steps", "another shape", "restore",
                                           "loss", "reordering", "pause", "lost datagrams", "shift",
                                           "another team", "late order", "prompt order"}));
}

TEST(PartitionRun, every_schedule_of_a_flood_keeps_the_promises) {
  EXPECT_THAT(expect_promises_kept(flood(), 0, seeds_or(20)),
              testing::IsSupersetOf({"parking", "no parking", "restore", "full connection", "shift"}));
}

TEST(PartitionRun, so_does_every_schedule_of_repeated_payloads_that_take_turns_in_their_places) {
  Scenario scenario = flood();
  scenario.scripts[0].clear();
  for (uint32_t i = 0; i < 90; ++i) {
    scenario.scripts[3].push_back({.time = kTimeZero + i * 1us,
                                   .destination = HostId(i % 2),
                                   .bytes = 700 - i % 3 * 100,
                                   .payload = static_cast<uint8_t>(1 + i / 10 % 4)});
  }
  EXPECT_THAT(expect_promises_kept(scenario, 0, seeds_or(6)), testing::Contains("restore"));
}

TEST(PartitionRun, a_seed_gives_the_same_frames_at_the_same_times) {
  const Scenario scenario = flood();
  const auto transcript = [&](uint64_t seed) {
    return Simulation(scenario, seed, Bug::kNone).run().transcript;
  };
  const uint64_t first = transcript(1);
  EXPECT_EQ(transcript(1), first);
  EXPECT_NE(transcript(2), first);
}

// What the first of a few schedules to fail says.
std::string failure_with(Bug bug) {
  const Scenario scenario = flood();
  for (uint64_t seed = 0; seed < 20; ++seed) {
    try {
      Simulation(scenario, seed, bug).run();
    } catch (const std::exception& error) {
      return error.what();
    }
  }
  return "";
}

TEST(PartitionRun, the_simulation_catches_a_round_that_ends_with_its_message_unsent) {
  EXPECT_EQ(failure_with(Bug::kRoundEndsWithItsMessageUnsent), "deadlock");
}

TEST(PartitionRun, the_simulation_catches_a_partition_that_rests_while_a_datagram_may_be_lost) {
  EXPECT_EQ(failure_with(Bug::kRestsWithDatagramsUnacknowledged), "deadlock");
}

TEST(PartitionRun, one_that_has_reported_still_takes_what_a_peer_is_waiting_to_send) {
  const Scenario scenario = flood();
  EXPECT_NO_THROW(Simulation(scenario, 1, Bug::kNone).with_late_frames().run());
  EXPECT_THROW(Simulation(scenario, 1, Bug::kRestsWithoutReading).with_late_frames().run(), BrokenPromise);
}

TEST(PartitionRun, the_simulation_catches_frames_that_overtake) {
  EXPECT_NE(failure_with(Bug::kFramesOvertake), "");
}

}  // namespace
}  // namespace slowlight::simulated
