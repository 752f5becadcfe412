// Shared buffers that have room for most batches, so that a switch's ports run by themselves until a burst
// nears a threshold, and together from then on. Both must agree with the naive simulator.
#include <gtest/gtest.h>

#include <algorithm>

#include "engine/naive_simulator.hpp"
#include "engine/toy_run.hpp"

namespace slowlight {
namespace {

void share_roomy_buffers(Scenario& scenario, uint64_t seed) {
  Random random(seed);
  SwitchSettings& switches = scenario.experiment.switches;
  const uint64_t room = 60'000 << random.below(4);
  const double alpha = std::array{0.25, 1.0, 8.0}[random.below(3)];
  const uint8_t lossless = std::array<uint8_t, 3>{0, 0x11, 0x7f}[random.below(3)];
  for (TierSettings& tier : switches.tiers) {
    tier.pfc.reset();
    if (lossless != 0) tier.pfc = PfcSettings{.priorities = lossless, .resume_offset_bytes = 3000};
    tier.shared_buffer = {.bytes = 0, .alpha = alpha};
  }
  for (NodeId node{scenario.topology.hosts()}; node < scenario.topology.nodes().size(); ++node) {
    auto& buffer = switches.tiers[static_cast<size_t>(scenario.topology.node(node).tier)].shared_buffer;
    if (buffer)
      buffer->bytes = std::max(buffer->bytes, switches.headroom_total(scenario.topology, node) + room);
  }
}

void compare(Features features, uint64_t first_seed) {
  constexpr uint64_t kSeeds = 40;
  uint64_t with_drops = 0;
  for (uint64_t seed = first_seed; seed < first_seed + kSeeds && !testing::Test::HasFailure(); ++seed) {
    Scenario scenario = random_scenario(seed, features);
    share_roomy_buffers(scenario, seed);
    SCOPED_TRACE(scenario.text);
    Observed expected = simulate_naively(scenario);
    with_drops += std::ranges::count(expected.drops, DropReason::kQueueFull, &Drop::reason) != 0;
    expect_same(std::move(expected),
                run_on_engines(scenario, {.seed = seed, .jitter = seed % 2 == 0, .restores = seed % 5 == 0}));
  }
  EXPECT_GT(with_drops, 0U);
  EXPECT_LT(with_drops, kSeeds);
}

TEST(SharedBuffer, plain_ports_give_the_same_whether_or_not_a_threshold_is_near) {
  compare(Features::kRoomy, 10'000'000);
}

TEST(SharedBuffer, so_do_ports_with_every_feature) { compare(Features::kAll, 11'000'000); }

// Room for a few packets of the largest size, or for a few hundred: a bound on the batch, or its sums by
// input, or neither will do, and the senders are paused and released in between.
TEST(SharedBuffer, so_do_switches_that_pause_on_any_placement) {
  uint64_t with_pauses = 0;
  for (uint64_t seed = 15'000'000; seed < 15'000'024 && !HasFailure(); ++seed) {
    Scenario scenario = random_scenario(seed, Features::kRoomy);
    share_roomy_buffers(scenario, seed);
    scenario.experiment.measure.busiest = seed % 2;
    scenario.experiment.measure.interval = 3us;
    for (TierSettings& tier : scenario.experiment.switches.tiers)
      tier.shared_buffer.value().alpha = std::array{0.03, 0.1, 0.5}[seed % 3];
    SCOPED_TRACE(scenario.text);
    Observed expected = simulate_naively(scenario);
    with_pauses += std::ranges::any_of(expected.port_samples,
                                       [](const PortSample& sample) { return sample.paused != Duration{}; });
    expect_same(std::move(expected),
                run_on_engines(scenario, {.seed = seed,
                                          .partitions = static_cast<uint32_t>(1 + seed / 2 % 3),
                                          .threads = static_cast<unsigned>(1 + seed / 3 % 4),
                                          .causal = seed % 4 < 2,
                                          .jitter = seed % 5 < 2,
                                          .restores = seed % 7 < 2}));
  }
  EXPECT_GT(with_pauses, 0U);
}

}  // namespace
}  // namespace slowlight
