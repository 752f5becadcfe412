#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "engine/scenario.hpp"

namespace slowlight {
namespace {

constexpr Rate k100G{100'000'000'000}, k400G{400'000'000'000};

SwitchSettings read(const std::string& section) {
  const Scenario scenario(
      "topology: {fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 2}, latency: 2us,"
      " rate: {host: 100Gbps, aggregation: 400Gbps}}\nswitch: " +
      section + "\n");
  const Experiment again = parse_experiment(scenario.experiment.resolved_yaml, "/again.yaml");
  EXPECT_EQ(encode(again.switches), encode(scenario.experiment.switches));
  return scenario.experiment.switches;
}

TEST(SwitchSettings, an_override_lies_over_tier_and_rate_for_its_switches_alone) {
  const SwitchSettings switches = read(
      "{tor: {telemetry: true, by_rate: {400Gbps: {port_buffer: 30kB}}}, overrides: [{switches: [tor1, "
      "core0],"
      " port_buffer: 40kB, by_rate: {100Gbps: {port_buffer: 50kB}}}]}");
  ASSERT_EQ(switches.overridden.size(), 2);
  const TierSettings &tor = switches.tiers.at(4), &core = switches.tiers.at(5);
  EXPECT_EQ(switches.of(Tier::kTor).port(k400G).buffer_bytes, 30'000);
  EXPECT_EQ(tor.port(k400G).buffer_bytes, 40'000);
  EXPECT_EQ(tor.port(k100G).buffer_bytes, 50'000);
  EXPECT_TRUE(tor.port(k400G).telemetry);
  EXPECT_FALSE(core.port(k400G).telemetry);
}

TEST(SwitchSettings, refuses_overrides_and_thresholds_by_priority_that_cannot_work) {
  for (const char* section :
       {"{overrides: [{switches: h0}]}", "{overrides: [{switches: tor9}]}", "{overrides: [{trim: {}}]}",
        "{overrides: [{switches: tor0}, {switches: tor0}]}", "{overrides: [{switches: tor0, latency: 1ns}]}",
        "{overrides: [{switches: core0, shared_buffer: {}, pfc: {}}]}",
        "{shared_buffer: {}, overrides: [{switches: tor0, port_buffer: 9kB}]}",
        "{shared_buffer: {}, pfc: {}, overrides: [{switches: tor0, shared_buffer: {size: 1MB}}]}",
        "{ecn: {min: 50kB}, overrides: [{switches: tor0, port_buffer: 9kB}]}", "{ecn: [{min: 1kB}]}",
        "{ecn: [{min: 1kB, priorities: 1}, {min: 2kB, priorities: 1}]}",
        "{ecn: [{min: 1kB, priorities: 1}, {min: 2MB, priorities: 2}]}",
        "{ecn: [{min: 1kB, priorities: 1}, {min: 2kB, priorities: 2, at: dequeue}]}",
        "{ecn: {min: 1kB, priorities: 1}, buffer_scope: port}"})
    EXPECT_THROW(read(section), InputError) << section;
}

TEST(SwitchSettings, the_narrowest_layer_that_has_a_key_gives_it) {
  const SwitchSettings switches = read(
      "{by_rate: {400Gbps: {port_buffer: 30kB}}, tor: {port_buffer: 20kB},"
      " core: {by_rate: {400Gbps: {port_buffer: 40kB}}, ecn: off}, ecn: {min: 5kB}}");
  EXPECT_EQ(switches.of(Tier::kTor).port(k100G).buffer_bytes, 20'000);
  EXPECT_EQ(switches.of(Tier::kTor).port(k400G).buffer_bytes, 30'000);
  EXPECT_EQ(switches.of(Tier::kCore).port(k400G).buffer_bytes, 40'000);
  EXPECT_TRUE(switches.of(Tier::kAggregation).port(k400G).ecn);
  EXPECT_FALSE(switches.of(Tier::kCore).port(k400G).ecn);
}

TEST(SwitchSettings, one_tiers_default_does_not_leak_into_another) {
  const SwitchSettings switches = read(
      "{routing: flowlet, aggregation: {routing: adaptive}, tor: {shared_buffer: {}, pfc: {}, trim: {}}}");
  EXPECT_EQ(switches.of(Tier::kTor).flowlet_gap, 50us);
  EXPECT_EQ(switches.of(Tier::kAggregation).flowlet_gap, 0us);
  EXPECT_EQ(switches.of(Tier::kTor).pfc.value_or(PfcSettings{}).priorities, 0x7f);
  EXPECT_EQ(switches.of(Tier::kCore).port(k400G).buffer_bytes, 500'000);
}

}  // namespace
}  // namespace slowlight
