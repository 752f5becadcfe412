// The promise against a whole switch that is given the worst that its inputs can do.
#include "fabric/promiser.hpp"

#include <gmock/gmock.h>

#include "engine/scenario.hpp"
#include "fabric/switch_element.hpp"

namespace slowlight {
namespace {

constexpr uint32_t kPromisedMtu = 1500;

// The switch whose promise is tried.
NodeId tight_switch(const Topology& topology, Cut cut) {
  return cut == Cut::kPods ? topology.links().back().from : topology.find("agg0.0").value();
}

// Its first port is paused, and all packets go there.
class BlockedSwitch {
 public:
  BlockedSwitch(const Scenario& scenario, Cut cut)
      : layout_(scenario.experiment, scenario.topology, cut),
        network_(scenario.experiment, layout_),
        id_(layout_.joined().sender(scenario.topology.node(tight_switch(scenario.topology, cut)).first_link)),
        inputs_(layout_.joined().element(id_).input_count),
        positions_(layout_.elements().size()),
        element_(make_switch_element(network_, id_)) {
    workspace_.outbox.set_groups(positions_, 1, stock_);
    arrivals_.push_back({.to = Inlet::of(id_, 0), .tos = UINT8_MAX, .flags = Packet::kPause});
  }

  // Has every input send as much as it can begin at `from`, and have handled before `until`.
  bool refuses_flood(VirtualTime from, VirtualTime until, uint16_t first_bytes) {
    const Link& link = network_.topology.links().back();
    VirtualTime time = from + link.latency + layout_.latency_at(link.from);
    const auto send = [&](uint16_t bytes) {
      if (time + link.rate.serialization(bytes) >= until) return false;
      time += link.rate.serialization(bytes);
      for (uint32_t input = 0; input < inputs_; ++input) add(time, input, bytes);
      return true;
    };
    send(first_bytes);
    for (uint16_t bytes = kPromisedMtu; bytes >= sizeof(contract::IpHeader);) bytes -= !send(bytes);
    element_->run(arrivals_, until, workspace_);
    for (Bundle* bundle : workspace_.outbox.close()) workspace_.outbox.recycle(bundle);
    return element_->pauses_anybody() || !workspace_.records.drops.empty();
  }

  // Queues so many packets from each input.
  Census fill(uint32_t packets) {
    for (uint32_t i = 0; i < packets * inputs_; ++i) add(kTimeZero + 1ns * (i + 1), i % inputs_, 1000);
    element_->run(arrivals_, kTimeZero + 1us, workspace_);
    arrivals_.clear();
    Census census;
    census.reached.fill(kTimeZero);
    const uint8_t lossless = lossless_everywhere(network_.experiment.switches, network_.topology);
    std::vector<uint64_t> held(inputs_);
    Stock stock = element_->take_stock(lossless, held);
    stock.held_of_input_max += std::ranges::max(held);
    census.stocks.emplace_back(layout_.element(id_).node, stock);
    return census;
  }

 private:
  void add(VirtualTime time, uint32_t input, uint16_t bytes) {
    arrivals_.push_back(
        {.time = time, .to = Inlet::of(id_, input), .bytes = bytes, .sequence = sequence_++, .ttl = 64});
  }

  Layout layout_;
  Network network_;
  ElementId id_;
  uint32_t inputs_;
  std::vector<Position> positions_;
  BundleStock stock_;
  Workspace workspace_;
  std::unique_ptr<SwitchElement> element_;
  std::vector<Packet> arrivals_;
  uint32_t sequence_ = 0;
};

Scenario with_one_tight_tier(Random& random, Cut cut) {
  const auto among = [&](std::initializer_list<const char*> options) {
    return options.begin()[random.below(options.size())];
  };
  std::string yaml = "sync: causal\ntopology:\n  mtu: 1500\n";
  yaml += fmt::format("  fat_tree: {{pods: {}, racks_per_pod: 1, hosts_per_rack: 1}}\n", 2 + random.below(5));
  yaml += fmt::format("  rate: {}\n", among({"25Gbps", "56Gbps", "100Gbps", "400Gbps"}));
  yaml += fmt::format("  latency: {}\n", among({"1us", "2us", "30ns"}));
  yaml += fmt::format("switch:\n  shared_buffer: {{size: 1GB}}\n  latency: {}\n", among({"0ns", "300ns"}));
  Scenario scenario(yaml + among({"", "  pfc: {priorities: all}\n"}));
  SwitchSettings& switches = scenario.experiment.switches;
  const double alpha = random.below(4) == 0 ? 0.125 * (1 << random.below(6)) : 1.0 / 1024;
  const NodeId node = tight_switch(scenario.topology, cut);
  switches.tiers[static_cast<size_t>(scenario.topology.node(node).tier)].shared_buffer = {
      switches.headroom_total(scenario.topology, node) +
          static_cast<uint64_t>(static_cast<double>(100'000 + random.below(200'000)) * (1 + 1 / alpha)),
      alpha};
  return scenario;
}

void expect_exact_promises(Cut cut) {
  constexpr VirtualTime kFloor = kTimeZero + 5us;
  uint32_t tight = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    Random random(seed);
    const Scenario scenario = with_one_tight_tier(random, cut);
    SCOPED_TRACE(scenario.text);
    const uint32_t queued = random.below(2) * 8;
    const Layout layout(scenario.experiment, scenario.topology, cut);
    Promiser promiser(scenario.experiment.switches, layout);
    Census census = BlockedSwitch(scenario, cut).fill(queued);
    // A lossy flood either waits in the queues below, or has yet to leave the hosts.
    VirtualTime from = kFloor;
    if (random.below(2) == 0 || cut == Cut::kPlanes) {
      census.unrouted_lossy_bytes += 1 << 30;
    } else if (!scenario.experiment.switches.of(Tier::kCore).pfc) {
      from += layout.delay(0) + layout.delay(scenario.link("tor0", "agg0.0"));
    }
    promiser.consider(census, kFloor);
    const VirtualTime promised = promiser.promise(kFloor + 1s);

    const auto refuses_before = [&](VirtualTime until, uint16_t first_bytes = kPromisedMtu) {
      BlockedSwitch blocked(scenario, cut);
      blocked.fill(queued);
      return blocked.refuses_flood(from, until, first_bytes);
    };
    EXPECT_FALSE(refuses_before(promised));
    // Full packets may leave a rest that is too short for another. After a shorter one, that rest is used.
    EXPECT_FALSE(refuses_before(promised, kPromisedMtu - 100));
    tight += refuses_before(promised + Duration{1});
    EXPECT_NO_THROW(promiser.verify(promised));
    EXPECT_THROW(promiser.verify(promised + Duration{1}), BrokenSwitchPromise);
  }
  EXPECT_GE(tight, 100);
}

TEST(Promiser, no_flood_is_refused_before_the_promised_time_and_many_are_in_that_picosecond) {
  expect_exact_promises(Cut::kPods);
}

TEST(Promiser, so_it_is_at_an_aggregation_switch_under_the_cut_by_planes) {
  expect_exact_promises(Cut::kPlanes);
}

// A switch with any stock is worked out in full, and without PFC what an input holds changes no promise.
TEST(Promiser, skipping_idle_switches_changes_no_promise) {
  constexpr VirtualTime kFloor = kTimeZero + 5us, kLatest = kFloor + 1ms;
  uint32_t limited = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    Scenario scenario = random_scenario(seed, Features::kPromising);
    for (TierSettings& tier : scenario.experiment.switches.tiers) tier.pfc.reset();
    const Layout layout(scenario.experiment, scenario.topology);
    if (!layout.has_two_forms()) continue;
    Census census;
    for (VirtualTime& reached : census.reached) reached = kFloor + 1ns * random.below(3000);
    census.unrouted_lossy_bytes = random.below(2) << 20;
    const uint32_t hosts = scenario.topology.hosts(), nodes = scenario.topology.nodes().size();
    census.stocks.emplace_back(NodeId(hosts + random.below(nodes - hosts)),
                               Stock{.bytes = random.below(9000)});
    Promiser promiser(scenario.experiment.switches, layout);
    promiser.consider(census, kFloor);
    const VirtualTime promised = promiser.promise(kLatest);
    for (NodeId node{hosts}; node < nodes; ++node)
      census.stocks.emplace_back(node, Stock{.held_of_input_max = 1});
    promiser.consider(census, kFloor);
    ASSERT_EQ(promised, promiser.promise(kLatest)) << scenario.text;
    limited += promised > kFloor && promised < kLatest;
  }
  EXPECT_GE(limited, 50);
}

}  // namespace
}  // namespace slowlight
