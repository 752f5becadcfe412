// Results that follow from the model by arithmetic. docs/fidelity.md lists them.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "engine/toy_run.hpp"

namespace slowlight {
namespace {

// 1,212 bytes and the framing take 100 ns at 100 Gb/s.
constexpr uint32_t kPacketBytes = 1212;
constexpr Duration kSerialization = 100ns;
constexpr Duration kLatency = 2us;

Scenario one_rack(uint32_t hosts, const std::string& rest, Duration length = 10ms) {
  return Scenario(
      fmt::format("topology: {{fat_tree: {{racks_per_pod: 1, hosts_per_rack: {}}}, rate: 100Gbps, "
                  "latency: 2us, mtu: 1500}}\n{}\n",
                  hosts, rest),
      length);
}

Scenario tree(const std::string& rest, uint32_t side = 2) {
  return Scenario(
      fmt::format("topology: {{fat_tree: {{pods: {0}, racks_per_pod: {0}, hosts_per_rack: {0}}}, "
                  "rate: 100Gbps, latency: 2us, mtu: 1500}}\n{1}\n",
                  side, rest));
}

void add_burst(Scenario& scenario, HostId source, HostId destination, uint32_t packets, uint8_t tos = 0) {
  std::vector<ToySend>& script = scenario.scripts[source];
  script.insert(script.end(), packets, {.destination = destination, .bytes = kPacketBytes, .tos = tos});
}

size_t count_with_tos(std::span<const ToyArrival> arrivals, uint8_t mask, uint8_t value) {
  return std::ranges::count_if(arrivals,
                               [&](const ToyArrival& got) { return (got.packet[1] & mask) == value; });
}

TEST(ClosedForm, latency_over_2_4_and_6_links) {
  for (const auto& [destination, links] : {std::pair(1, 2), {2, 4}, {4, 6}}) {
    Scenario scenario = tree("switch: {latency: 300ns}");
    add_burst(scenario, 0, destination, 1);
    EXPECT_EQ(run_on_engines(scenario).arrivals[destination].at(0).time,
              kTimeZero + links * (kSerialization + kLatency) + (links - 1) * 300ns);
  }
}

// The port sends one packet in each slot in which N arrive, so of N x K it takes K, and a buffer's worth.
TEST(ClosedForm, drain_time_and_drop_count_of_an_incast) {
  constexpr int kSenders = 64, kEach = 50;
  for (const int buffer_packets : {10, 400, 5000}) {
    Scenario scenario =
        one_rack(kSenders + 1, fmt::format("switch: {{port_buffer: {}B}}", buffer_packets * kPacketBytes));
    for (HostId source = 1; source <= kSenders; ++source) add_burst(scenario, source, 0, kEach);
    const ToyResult result = run_on_engines(scenario);
    const int delivered = std::min(kSenders * kEach, kEach + buffer_packets);
    EXPECT_EQ(result.drops.size(), kSenders * kEach - delivered);
    EXPECT_EQ(result.arrivals[0].back().time, kTimeZero + (1 + delivered) * kSerialization + 2 * kLatency);
  }
}

TEST(ClosedForm, no_input_wins_every_tie) {
  Scenario scenario = one_rack(5, "switch: {port_buffer: 1500B}");
  for (HostId source = 1; source <= 4; ++source) add_burst(scenario, source, 0, 4000);
  std::map<HostId, int> drops;
  for (const Drop& drop : run_on_engines(scenario).drops) ++drops[host_of(drop.source)];
  for (HostId source = 1; source <= 4; ++source) EXPECT_NEAR(drops[source], 3000, 120);
}

TEST(ClosedForm, each_of_n_congested_ports_holds_its_dynamic_threshold_share) {
  constexpr double kBuffer = 1e6;
  for (const double alpha : {0.125, 1.0, 4.0}) {
    for (const uint32_t congested : {1, 3, 8}) {
      Scenario scenario = one_rack(24, fmt::format("switch: {{shared_buffer: {{size: 1MB, alpha: {}}}}}\n"
                                                   "measure: {{ports: tor0, from: 150us, to: 160us}}",
                                                   alpha));
      for (HostId source = 8; source < 8 + 2 * congested; ++source)
        add_burst(scenario, source, HostId{source / 2 - 4}, 2000);
      const std::vector<PortSample> samples = run_on_engines(scenario).port_samples;
      ASSERT_EQ(samples.size(), congested);
      const double share = alpha * kBuffer / (1 + alpha * congested);
      double total = 0;
      for (const PortSample& sample : samples) {
        // Each packet that comes or goes moves the threshold by alpha packets.
        EXPECT_NEAR(sample.queue_byte_ns / 1e4, share, std::max(alpha, 1.0) * kPacketBytes);
        total += sample.queue_byte_ns / 1e4;
      }
      EXPECT_NEAR(total / congested, share, kPacketBytes);
    }
  }
}

TEST(ClosedForm, an_incast_of_1000_flows_loses_nothing_under_pfc_and_keeps_the_port_busy) {
  constexpr int kFlows = 1000, kEach = 60;
  const auto run = [](const std::string& pfc) {
    Scenario scenario = tree("switch: {shared_buffer: {size: 3MB}, " + pfc + "}", 11);
    for (HostId source = 121; source < 121 + kFlows; ++source) add_burst(scenario, source, 0, kEach);
    return run_on_engines(scenario, {.threads = 2});
  };
  const ToyResult lossless = run("pfc: {priorities: 0}");
  EXPECT_EQ(lossless.drops.size(), 0);
  ASSERT_EQ(lossless.arrivals[0].size(), kFlows * kEach);
  EXPECT_EQ(lossless.arrivals[0].back().time,
            kTimeZero + (5 + kFlows * kEach) * kSerialization + 6 * kLatency);
  EXPECT_GT(run("pfc: off").drops.size(), kFlows * kEach / 2);
}

// The headroom has to hold when the port that should drain it does not move at all.
TEST(ClosedForm, computed_headroom_suffices_and_is_nearly_all_needed) {
  for (const int percent : {100, 90}) {
    Scenario scenario =
        one_rack(4,
                 "switch: {shared_buffer: {size: 300kB}, pfc: {priorities: 0}, latency: 500ns}\n"
                 "faults: [{link: 'tor0>h0', rate: 10Mbps}]");
    scenario.scripts[1].assign(500, {.destination = 0, .bytes = 1500});
    scenario.scripts[2].assign(500,
                               {.destination = 1, .bytes = 1500, .tos = 0xe0});  // delays the pause frame
    SwitchSettings& switches = scenario.experiment.switches;
    switches.tiers[1].pfc = {
        .priorities = 1, .headroom_bytes = switches.headroom_needed(scenario.topology, 1) * percent / 100};
    EXPECT_EQ(run_on_engines(scenario).drops.empty(), percent == 100);
  }
}

TEST(ClosedForm, an_ecn_ramp_marks_in_proportion_to_the_queue) {
  Scenario scenario = one_rack(3, "switch: {ecn: {min: 60600B, max: 181800B, probability: 0.4}}");
  add_burst(scenario, 1, 0, 20'000, contract::kEcnCapable);
  add_burst(scenario, 2, 0, 101);  // leaves a standing queue of 100 packets, half way up
  const ToyResult result = run_on_engines(scenario);
  EXPECT_NEAR(count_with_tos(result.arrivals[0], contract::kEcnMask, contract::kEcnCongested), 20'000 * 0.2,
              200);
  EXPECT_EQ(count_with_tos(result.arrivals[0], contract::kEcnMask, 0), 101);
}

TEST(ClosedForm, weights_share_what_strict_priorities_leave) {
  Scenario scenario = one_rack(4, "switch: {port_buffer: 9MB, weights: [1, 3, 1, 1, 1, 1, 1, strict]}");
  add_burst(scenario, 1, 0, 1000, 0x00);
  add_burst(scenario, 2, 0, 1000, 0x20);
  add_burst(scenario, 3, 0, 200, 0xe0);
  const ToyResult result = run_on_engines(scenario);
  const std::span<const ToyArrival> arrivals = result.arrivals[0];
  EXPECT_EQ(count_with_tos(arrivals.first(201), 0xe0, 0xe0), 200);
  EXPECT_EQ(count_with_tos(arrivals.subspan(300, 400), 0xe0, 0x20), 300);
}

TEST(ClosedForm, trimming_announces_every_packet_that_it_cannot_carry) {
  Scenario scenario = one_rack(9, "switch: {port_buffer: 9696B, trim: {}}");
  for (HostId source = 1; source <= 8; ++source) add_burst(scenario, source, 0, 100, 0x04);
  const ToyResult result = run_on_engines(scenario);
  EXPECT_EQ(result.drops.size(), 0);
  EXPECT_EQ(result.arrivals[0].size(), 800);
  for (const auto& [time, packet] : result.arrivals[0])
    EXPECT_EQ(packet.size(), packet[1] == 0x04 ? kPacketBytes : 64);
  EXPECT_GT(count_with_tos(result.arrivals[0], 0xff, 0xec), 700);
}

// Packets are lost from the failure until those that were routed before the reroute have reached it.
TEST(ClosedForm, a_failed_link_loses_what_is_sent_until_routing_notices) {
  Scenario scenario(
      "topology: {graph: {hosts: 2, switches: [a, b, c], links: [[h0, a], [h1, b], [a, b], [a, c], [c, b]]}, "
      "rate: 100Gbps, latency: 2us}\n"
      "faults: [{link: 'a<>b', down: true, at: 50us, until: 120us, reroute: 10us}]\n");
  add_burst(scenario, 0, 1, 2000);
  const ToyResult result = run_on_engines(scenario);
  EXPECT_EQ(result.drops.size(), (10us + kSerialization + kLatency) / kSerialization);
  EXPECT_EQ(result.drops.at(0).reason, DropReason::kLinkDown);
  const auto detours =
      std::ranges::count(result.arrivals[1], 61, [](const ToyArrival& got) { return got.packet[8]; });
  EXPECT_EQ(detours, 70us / kSerialization);
}

}  // namespace
}  // namespace slowlight
