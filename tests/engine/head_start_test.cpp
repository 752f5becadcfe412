// ToRs whose up ports run ahead, against the naive simulator. forms_test.cpp adds faults and tight upper
// switches.
#include <gmock/gmock.h>

#include "base/random.hpp"
#include "engine/naive_simulator.hpp"
#include "engine/toy_run.hpp"

namespace slowlight {
namespace {

constexpr uint32_t kRackHosts = 4, kHosts = 4 * kRackHosts;

constexpr ToyPlacement kWithHeadStarts{.partitions = 4,
                                       .causal = true,
                                       .epochs = false,
                                       .cut = Cut::kPlanes,
                                       .whole_planes = true,
                                       .head_starts = 1};

Scenario four_racks(uint32_t uplinks, const std::string& switches, Duration length) {
  return Scenario(fmt::format(R"(
sync: causal
topology: {{fat_tree: {{pods: 2, racks_per_pod: 2, hosts_per_rack: 4, rack_uplinks: {}}},
           rate: 100Gbps, latency: 1us, mtu: 1500}}
switch: {{shared_buffer: {{size: 100MB}}, {}}}
trace: {{packets: all}}
measure: {{busiest: 2, interval: 10us}}
)",
                              uplinks, switches),
                  length);
}

// In each wave most hosts flood one from the same moment on, while some of its rack send out. Only the ToRs
// are tight: a few microseconds of that fill them.
Scenario floods_at_tight_tors(uint64_t seed) {
  Random random(seed);
  const auto among = [&](std::initializer_list<const char*> options) {
    return options.begin()[random.below(options.size())];
  };
  std::string switches = among({"", "pfc: {priorities: all}, ", "pfc: {priorities: [0]}, "});
  if (switches.empty()) switches = among({"", "trim: {}, ", "buffer_scope: priority, "});
  switches += among({"", "ecn: {min: 5kB, max: 40kB, probability: 0.5}, "});
  switches += among({"routing: spray", "routing: spray", "routing: adaptive", "routing: ecmp"});
  Scenario scenario = four_racks(random.below(2) == 0 ? 4 : 1, switches, 300us);
  SwitchSettings& settings = scenario.experiment.switches;
  const double alpha = 1.0 / (1 << random.below(4) * 2);
  const double threshold = 30'000 + random.below(400'000);
  settings.tiers[static_cast<size_t>(Tier::kTor)].shared_buffer = {
      settings.headroom_total(scenario.topology, scenario.topology.tor(0)) + 150'000 +
          static_cast<uint64_t>(threshold / alpha),
      alpha};
  for (VirtualTime wave = kTimeZero + 10us; wave < kTimeZero + 250us; wave += 80us) {
    const HostId victim(random.below(kHosts));
    const VirtualTime start = wave + 1ns * random.below(6000);
    const uint8_t flood_tos = random.below(2) * 0xe0, outward_tos = (random.below(4) == 0) * 0xe0;
    const uint32_t outward_hosts = random.below(3) * kRackHosts / 2;
    for (HostId host = 0; host < kHosts; ++host) {
      const bool sends_out =
          host == victim || (host / kRackHosts == victim / kRackHosts && host % kRackHosts < outward_hosts);
      const HostId destination = sends_out ? HostId{(host + kRackHosts * (1 + host % 3)) % kHosts} : victim;
      const uint8_t tos = sends_out ? outward_tos : flood_tos;
      std::vector<ToySend>& script = scenario.scripts[host];
      script.insert(script.end(), 10 + random.below(sends_out ? 150 : 90),
                    {.time = start, .destination = destination, .bytes = 1500, .tos = tos});
    }
  }
  return scenario;
}

TEST(HeadStart, floods_that_fill_a_tor_change_no_result) {
  const char* more = std::getenv("SLOWLIGHT_SEEDS");
  uint32_t refusing = 0, pausing = 0;  // of the runs that gained by head starts
  for (uint64_t seed = 0; seed < (more != nullptr ? std::stoull(more) : 40) && !HasFailure(); ++seed) {
    const Scenario scenario = floods_at_tight_tors(seed);
    SCOPED_TRACE(fmt::format("seed {} of\n{}", seed, scenario.text));
    ToyPlacement placement = kWithHeadStarts, without = kWithHeadStarts;
    without.head_starts = 0;
    placement.seed = seed;
    placement.threads = 1 + seed % 2;
    placement.jitter = seed % 3 == 0;
    placement.epochs = placement.restores = seed % 5 == 0;
    ToyResult result = run_on_engines(scenario, placement);
    Observed expected = simulate_naively(scenario);
    if (result.advances < run_on_engines(scenario, without).advances) {
      refusing += !expected.drops.empty();
      pausing += expected.totals[scenario.topology.find("agg0.0").value()].pauses != 0;
    }
    expect_same(std::move(expected), std::move(result));
  }
  EXPECT_GE(refusing, 3);
  EXPECT_GE(pausing, 3);
}

// The shortest packets, each a link's delay after the last, come exactly when a promise lets them.
TEST(HeadStart, its_promise_holds_and_one_picosecond_more_does_not) {
  Scenario scenario = four_racks(4, "pfc: {priorities: all}", 100us);
  const Duration delay = Layout(scenario.experiment, scenario.topology).delay(0);
  for (HostId host = 0; host < kHosts; ++host) {
    for (VirtualTime time; time < scenario.experiment.stop; time += delay)
      scenario.scripts[host].push_back(
          {.time = time, .destination = HostId{(host + 8) % kHosts}, .bytes = 28});
  }
  ToyResult result = run_on_engines(scenario, kWithHeadStarts);
  EXPECT_LT(result.advances, 100 / 2.8);
  expect_same(simulate_naively(scenario), std::move(result));
  ToyPlacement liar = kWithHeadStarts;
  liar.tors_overpromise = Duration{1};
  EXPECT_THAT([&] { run_on_engines(scenario, liar); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("came from another partition 1 ps late")));
}

}  // namespace
}  // namespace slowlight
