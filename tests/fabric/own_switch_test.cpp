// A switch's own code: the examples against arithmetic, and any code against placements.
#include <gtest/gtest.h>

#include <set>

#include "engine/naive_simulator.hpp"
#include "engine/toy_run.hpp"
#include "experiment/transport_builder.hpp"
#include "fabric/wire_form.hpp"

namespace slowlight {
namespace {

// With its framing, a packet takes 100 ns.
constexpr uint32_t kOwnBytes = 1212, kOwnWireBytes = 1250;

Scenario rack_with_example(const char* file, const std::string& parameters, const std::string& keys) {
  return Scenario(fmt::format(
      "topology: {{fat_tree: {{racks_per_pod: 1, hosts_per_rack: 12}}, rate: 100Gbps, mtu: 1500}}\n"
      "measure: {{ports: tor0, interval: 100us}}\n"
      "switch: {{own: {{code: '" SOURCE_FOLDER "/examples/switches/{}', parameters: {{{}}}}}, {}}}\n",
      file, parameters, keys));
}

void send_steadily(Scenario& scenario, int source, int destination, uint8_t tos, uint32_t packets = 10'000) {
  scenario.scripts[source].assign(packets, {.destination = destination, .bytes = kOwnBytes, .tos = tos});
}

double settled_queue(const Scenario& scenario, const ToyResult& result, int host) {
  const LinkId port = scenario.link("tor0", fmt::format("h{}", host));
  for (const PortSample& sample : result.port_samples) {
    if (sample.link == port && sample.start == kTimeZero + 800us)
      return static_cast<double>(sample.queue_byte_ns) / 100'000;
  }
  return 0;
}

// q = alpha (B - n q) / n, so together they hold what one would. Dynamic thresholds give four 2/3 of B.
TEST(OwnSwitch, abm_gives_a_priority_the_same_room_however_many_queues_it_has) {
  for (const int queues : {1, 2, 4}) {
    Scenario scenario = rack_with_example("abm.c", "alpha: 0.5", "shared_buffer: {size: 3MB}");
    for (int sender = 0; sender < 2 * queues; ++sender) send_steadily(scenario, 4 + sender, sender / 2, 0);
    const ToyResult result = run_on_engines(scenario);
    for (int host = 0; host < queues; ++host)
      EXPECT_NEAR(settled_queue(scenario, result, host), 1e6 / queues, 2 * kOwnBytes) << queues;
  }
}

// Shares of 3/4 and 1/4 add up to one queue's alpha. Without them the port would hold half of B.
TEST(OwnSwitch, abm_scales_each_queue_by_its_share_of_the_port) {
  Scenario scenario = rack_with_example("abm.c", "alpha: 0.5",
                                        "shared_buffer: {size: 3MB}, weights: [3, 1, 1, 1, 1, 1, 1, 1]");
  for (const int priority : {0, 1}) send_steadily(scenario, 4 + priority, 0, priority << 5);
  EXPECT_NEAR(settled_queue(scenario, run_on_engines(scenario), 0), 1e6, 4 * kOwnBytes);
}

// At the link's rate, packet k finds k (1 - drain) packets in the phantom queue, and none in the real one.
TEST(OwnSwitch, a_phantom_queue_marks_from_the_packet_that_arithmetic_names) {
  for (const double drain : {0.5, 0.9, 0.95}) {
    Scenario scenario =
        rack_with_example("phantom.c", fmt::format("drain: {}, threshold: 10010B", drain), "");
    send_steadily(scenario, 1, 0, contract::kEcnCapable, 500);
    send_steadily(scenario, 3, 2, 0, 500);
    const ToyResult result = run_on_engines(scenario);
    const auto unmarked = static_cast<size_t>(10'010 / (kOwnWireBytes * (1 - drain))) + 1;
    for (size_t k = 0; k < 500; ++k) {
      ASSERT_EQ(result.arrivals[0].at(k).packet[1] == contract::kEcnCongested, k >= unmarked) << k;
      ASSERT_EQ(result.arrivals[2].at(k).packet[1], 0);
    }
    EXPECT_EQ(result.totals.at(12).marks, 500 - unmarked);
  }
}

// With packets of 1,500 and 300 bytes, equal weights in packets would give five to one.
TEST(DeficitRobin, shares_a_port_by_bytes_whatever_the_packets_sizes) {
  Scenario scenario(
      "topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 3}, mtu: 1500}\n"
      "switch: {port_buffer: 10MB, weights: [1kB, 2kB, 1kB, 1kB, 1kB, 1kB, 1kB, 1kB]}\n");
  scenario.scripts[1].assign(2000, {.destination = 0, .bytes = 1500});
  scenario.scripts[2].assign(10'000, {.destination = 0, .bytes = 300, .tos = 1 << 5});
  const ToyResult result = run_on_engines(scenario);
  std::array<double, 2> bytes{};
  for (const ToyArrival& arrival : std::span(result.arrivals[0]).first(8000))
    bytes[arrival.packet[1] >> 5] += static_cast<double>(arrival.packet.size());
  EXPECT_NEAR(bytes[1] / bytes[0], 2, 0.01);
}

// The phase would give all of a full queue's free places to one of two senders in lockstep.
TEST(OwnSwitch, a_queue_that_the_code_calls_full_favours_no_phase) {
  Scenario scenario = rack_with_example("abm.c", "alpha: 0.01", "shared_buffer: {size: 3MB}");
  for (const int sender : {1, 2}) send_steadily(scenario, sender, 0, 0);
  for (ToySend& send : scenario.scripts[2]) send.time += 30ns;
  const ToyResult result = run_on_engines(scenario);
  const auto of_first = std::ranges::count(result.drops, nic_of(1), &Drop::source);
  EXPECT_NEAR(static_cast<double>(of_first) / static_cast<double>(result.drops.size()), 0.5, 0.05);
}

enum class Fickle : uint8_t { kPassing, kInRacks, kEverywhere, kRoaming };

// Its verdicts follow a hash of all that it has ever been shown.
void add_fickle_code(Scenario& scenario, Fickle kind) {
  static const rdma::OwnCode code =
                                 build_own_code(SOURCE_FOLDER "/tests/fabric/fickle_switch.c", kSwitchCode),
                             roaming =
                                 build_own_code(SOURCE_FOLDER "/tests/fabric/roaming_switch.c", kSwitchCode);
  SwitchSettings& switches = scenario.experiment.switches;
  switches.codes["fickle"] = kind == Fickle::kRoaming ? roaming : code;
  for (NodeId node{scenario.topology.hosts()}; node < scenario.topology.nodes().size(); ++node) {
    auto& tier = const_cast<TierSettings&>(switches.of(scenario.topology, node));
    const bool is_tor = scenario.topology.node(node).tier == Tier::kTor;
    if (kind == Fickle::kInRacks && !is_tor) continue;
    const auto trims = [](const PortSettings& port) { return port.trim.has_value(); };
    tier.own = {.file = "fickle",
                .parameters = {{"acts", kind != Fickle::kPassing},
                               {"everywhere", kind != Fickle::kInRacks},
                               {"trims", std::ranges::all_of(tier.ports, trims)},
                               {"shares_all",
                                tier.shared_buffer && !tier.pfc && std::ranges::none_of(tier.ports, trims)}},
                .is_in_racks = is_tor,
                .tags = true,
                .reads_head = true,
                .sends = true,
                .any_port = kind == Fickle::kRoaming,
                .receives = true};
    if (kind == Fickle::kPassing) continue;
    tier.routing = Routing::kOwn;
    tier.flowlet_gap = {};
  }
}

ToyPlacement scattered(uint64_t seed) {
  return {.seed = seed,
          .partitions = 3,
          .threads = 2,
          .causal = seed % 2 == 0,
          .jitter = true,
          .restores = true,
          .cut = seed % 4 == 0 ? Cut::kPlanes : Cut::kPods};
}

TEST(OwnSwitch, one_that_passes_all_is_the_naive_simulators_switch) {
  for (uint64_t seed = 1; seed <= 24 && !HasFailure(); ++seed) {
    Scenario scenario = random_scenario(seed, seed % 4 == 0 ? Features::kPromising : Features::kAll);
    SCOPED_TRACE(scenario.text);
    Observed expected = simulate_naively(scenario);
    add_fickle_code(scenario, Fickle::kPassing);
    expect_same(std::move(expected), run_on_engines(scenario, scattered(seed)));
  }
}

// Holds what the fickle switch has logged against the trace and the drops.
class DeedChecker {
 public:
  DeedChecker(const Topology& topology, const Observed& result) : topology_(topology) {
    for (const TraceEvent& event : result.trace) {
      const Link& link = topology.link(event.link);
      const uint64_t id = packet_id(event.source, event.sequence);
      if (event.kind == TraceEvent::Kind::kTransmit) sent_[{link.from, id}][event.time] = event;
      if (event.kind == TraceEvent::Kind::kArrive && link.to == host_of(event.destination).number)
        taken_.emplace(link.to, id);
    }
    for (const Drop& drop : result.drops)
      dropped_[{drop.node, packet_id(drop.source, drop.sequence)}] = drop.time;
  }

  void check(const SwitchRow& row) {
    const auto value = static_cast<uint64_t>(std::bit_cast<double>(row.value_bits));
    const Visit visit{row.node, value >> 8};
    const LinkId link = topology_.node(NodeId(row.node)).first_link + static_cast<uint32_t>(value & 0xff);
    const std::string deed = row.name.data();
    const bool is_dropped = dropped_.contains(visit) && dropped_[visit] == row.time;
    const auto next = sent_[visit].lower_bound(row.time);
    const TraceEvent* sent = next != sent_[visit].end() ? &next->second : nullptr;
    SCOPED_TRACE(
        fmt::format("{} of {:x} at {} ps in node {}", deed, visit.second, to_ps(row.time), row.node));
    ++counts[deed];
    if (deed == "route") {
      routed_[visit] = {row.time, link};
    } else if (deed == "receive") {
      EXPECT_TRUE(taken_.contains(visit) && !sent);
    } else if (deed.starts_with("depart")) {
      const auto [admitted, port] = admitted_.extract(visit).mapped();
      ASSERT_TRUE(sent && sent->time == row.time && sent->link == link && port == link);
      EXPECT_TRUE((admitted != "mark" && deed == "depart") || sent->tos % 4 % 3 == 0);
    } else if (deed == "pass" || deed == "mark") {
      EXPECT_TRUE(routed_[visit].first != row.time || routed_[visit].second == link);
      EXPECT_TRUE(admitted_.try_emplace(visit, deed, link).second);
    } else {
      EXPECT_EQ(admitted_.erase(visit), deed == "lost");
      // A header may wait, or be lost later.
      EXPECT_TRUE(is_dropped || (deed != "drop" && (!sent || sent->tos & kTosTrimmed)));
    }
  }

  std::map<std::string, uint64_t> counts;  // by deed

 private:
  using Visit = std::pair<uint64_t, uint64_t>;  // a node and a packet

  const Topology& topology_;
  std::map<Visit, std::map<VirtualTime, TraceEvent>> sent_;
  std::set<Visit> taken_;
  std::map<Visit, VirtualTime> dropped_;
  std::map<Visit, std::pair<VirtualTime, LinkId>> routed_;
  std::map<Visit, std::pair<std::string, LinkId>> admitted_;
};

TEST(OwnSwitch, drawn_verdicts_are_obeyed_and_are_the_same_on_any_placement_and_after_restores) {
  std::map<std::string, uint64_t> deeds;
  uint64_t changes_of_form = 0;
  for (uint64_t seed = 101; seed <= 124 && !HasFailure(); ++seed) {
    Scenario scenario = random_scenario(seed, seed % 2 == 0 ? Features::kPromising : Features::kAll);
    SCOPED_TRACE(scenario.text);
    add_fickle_code(scenario, std::array{Fickle::kInRacks, Fickle::kEverywhere, Fickle::kRoaming}[seed % 3]);
    ToyResult alone = run_on_engines(scenario, {.epochs = false}),
              apart = run_on_engines(scenario, scattered(seed));
    DeedChecker checker(scenario.topology, alone);
    for (const SwitchRow& row : alone.log) {
      if (!HasFailure()) checker.check(row);
    }
    for (const auto& [deed, count] : checker.counts) deeds[deed] += count;
    changes_of_form += apart.changes_of_form;
    expect_same(std::move(alone), std::move(apart));
  }
  for (const char* deed : {"route", "pass", "mark", "trim", "drop", "lost", "depart marked", "receive"})
    EXPECT_GT(deeds[deed], 100) << deed;
  EXPECT_GT(changes_of_form, 0) << "code in the racks has cost the upper switches their promises";
}

}  // namespace
}  // namespace slowlight
