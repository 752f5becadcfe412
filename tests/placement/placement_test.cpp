#include "placement/placement.hpp"

#include <gmock/gmock.h>

#include <set>

#include "base/random.hpp"
#include "placement/network.hpp"

namespace slowlight::placement {
namespace {

using testbed::kReference;
using testbed::kSmall;
using testbed::Network;

TEST(Placement, the_reference_is_spread_evenly_over_any_number_of_machines) {
  const Network network(kReference);
  for (const size_t count : {2, 3, 5, 7, 16, 17, 61, 64, 100, 256, 800, 1000}) {
    const Placement placement = network.on(count);
    EXPECT_LE(placement.imbalance(std::vector<double>(count, 1), network.loads), count <= 256 ? 1.13 : 1.3)
        << count;
    EXPECT_EQ(placement.lookahead, 2us);
    for (PartitionId id = 0; id < count; ++id) ASSERT_FALSE(placement.hosts_of(id, 4096).empty());
  }
}

TEST(Placement, racks_lie_on_a_grid) {
  const Network network(kReference);
  EXPECT_EQ(network.neighbours_max(network.on(64)), 3U + 15);
  EXPECT_EQ(network.neighbours_max(network.on(256)), 15U + 15);
}

TEST(Placement, long_links_are_cut_before_short_ones) {
  const Network long_core(kSmall, "{host: 250ns, aggregation: 1.3us, core: 4.001us}");
  EXPECT_EQ(long_core.on(3).lookahead, 4001ns);
  EXPECT_EQ(long_core.on(7).lookahead, 1300ns);
  EXPECT_EQ(long_core.on(20).lookahead, 250ns);
  EXPECT_EQ(Network(kSmall, "{host: 1us, aggregation: 5us, core: 100ns}").on(4).lookahead, 5us);
}

TEST(Placement, a_faster_machine_gets_more) {
  const Network network(kReference);
  const Placement placement = place(network.layout, std::array{1.0, 2.0, 1.0}, network.loads);
  EXPECT_EQ(placement.hosts_of(1, 4096).size(), 2048U);
}

TEST(Placement, causal_sync_keeps_pods_whole_on_uneven_machines) {
  const Network network(kReference);
  std::vector<double> capacities(16, 1.5);
  capacities[3] = 1;
  EXPECT_LT(place(network.layout, capacities, network.loads, SyncMode::kStrict).hosts_of(3, 4096).size(),
            200U);
  EXPECT_EQ(place(network.layout, capacities, network.loads, SyncMode::kCausal).stride, 12us);
}

TEST(Placement, where_rounds_are_dear_pods_stay_whole_although_the_shares_are_uneven) {
  const Network network(kReference);
  std::vector<double> capacities(14, 1);
  capacities[3] = 0.24;
  const auto stride = [&](Duration round_cost) {
    return place(network.layout, capacities, network.loads, SyncMode::kCausal, false, round_cost).stride;
  };
  EXPECT_LT(stride({}), 12us);
  EXPECT_EQ(stride(36us), 12us);
  capacities[7] = 0.05;
  EXPECT_EQ(stride(36us), 12us);
}

TEST(Placement, causal_sync_rather_leaves_the_slowest_machine_idle_than_divide_pods) {
  const Network network(kReference);
  std::vector<double> capacities(17, 1);
  capacities[5] = 0.9;
  const Placement placement = place(network.layout, capacities, network.loads, SyncMode::kCausal);
  EXPECT_EQ(placement.stride, 12us);
  for (PartitionId id = 0; id < 17; ++id) EXPECT_EQ(placement.hosts_of(id, 4096).size(), id == 5 ? 0U : 256U);
}

TEST(Placement, causal_sync_keeps_racks_whole_on_uneven_machines) {
  const Network network(kReference);
  std::vector<double> capacities(64, 1);
  for (size_t i = 0; i < 64; i += 3) capacities[i] = 0.55 + 0.015 * i;
  const Placement placement = place(network.layout, capacities, network.loads, SyncMode::kCausal);
  for (HostId host = 0; host < 4096; ++host)
    ASSERT_EQ(placement.owners[element_of(host)], placement.owners[element_of(HostId{host - host % 16})]);
  EXPECT_EQ(placement.stride, 4us);
}

// The reference under causal sync, with these further settings.
struct CausalNetwork {
  explicit CausalNetwork(std::string_view more = "")
      : experiment(parse_experiment(fmt::format("stop: 1s\nsync: causal\nprograms: [{{run: [/bin/true]}}]\n"
                                                "topology: {{{}, rate: 100Gbps, latency: 2us}}\n{}",
                                                kReference, more),
                                    "/test.yaml")) {}

  Placement on(size_t partitions) const {
    return place(layout, std::vector<double>(partitions, 1), loads, SyncMode::kCausal,
                 has_moving_load(experiment));
  }

  Experiment experiment;
  Topology topology{experiment.topology};
  Layout layout{experiment, topology};
  std::vector<double> loads = expected_loads(experiment, layout);
};

constexpr std::string_view kPfc = "switch: {shared_buffer: {size: 32MB}, pfc: {priorities: all}}\n";

TEST(Placement, causal_sync_cuts_by_planes_only_where_pods_cannot_stay_whole) {
  for (const std::string_view switches : {std::string_view(), kPfc}) {
    const CausalNetwork network(switches);
    for (const size_t count : {2, 8, 16, 17}) EXPECT_EQ(network.on(count).cut, Cut::kPods) << count;
    for (const size_t count : {32, 64, 100, 272}) {
      const Placement placement = network.on(count);
      EXPECT_EQ(placement.cut, Cut::kPlanes) << count;
      EXPECT_EQ(placement.stride, switches.empty() ? 6us : 4us);
      EXPECT_LE(placement.imbalance(std::vector<double>(count, 1), network.loads), 1.4) << count;
    }
  }
}

TEST(Placement, a_pipelines_racks_are_dealt_and_an_even_loads_stay_together) {
  const auto pods_on_first = [](const Placement& placement) {
    std::set<uint32_t> pods;
    for (const HostId host : placement.hosts_of(0, 4096)) pods.insert(host / 256);
    return pods.size();
  };
  const std::string step =
      "traffic: {training_step: {forward: 1ms, pipeline: {ranks: 16, size: 1MB}, data: {size: 16MB}}}";
  EXPECT_EQ(CausalNetwork(step).on(16).cut, Cut::kPods);  // nothing can pause
  const CausalNetwork pipeline(std::string(kPfc) + step);
  EXPECT_EQ(pipeline.on(16).cut, Cut::kPlanes);
  EXPECT_EQ(pods_on_first(pipeline.on(16)), 16U);
  EXPECT_EQ(pods_on_first(pipeline.on(64)), 4U);
  EXPECT_EQ(pods_on_first(CausalNetwork().on(64)), 1U);
}

TEST(Placement, relief_keeps_the_cut_by_planes) {
  CausalNetwork network(kPfc);
  const std::vector<double> capacities(32, 1);
  const Placement before = network.on(32);
  for (const ElementId id : before.elements_of(6)) network.loads[id] *= 3;
  const Placement after = regroup(network.layout, before, capacities, network.loads).value();
  EXPECT_EQ(after.cut, Cut::kPlanes);
  EXPECT_LE(after.imbalance(capacities, network.loads), 1.15);
}

TEST(Placement, the_hosts_with_programs_are_shared_out) {
  const Placement placement = Network(kSmall, "2us", "0-15").on(2);
  EXPECT_NE(placement.owners[0], placement.owners[15]);
}

TEST(Placement, machines_may_outnumber_hosts) {
  EXPECT_EQ(Network(kSmall).on(100).hosts_of(63, 64), std::vector<HostId>{63});
}

// Eight racks of four in a ring, whose links are short but for two opposite ones.
constexpr std::string_view kRing = R"(graph: {hosts: 32, switches: [a, b, c, d, e, f, g, i], links: [
    [h0-h3, a], [h4-h7, b], [h8-h11, c], [h12-h15, d], [h16-h19, e], [h20-h23, f], [h24-h27, g], [h28-h31, i],
    [a, b], {between: [b, c], latency: 9us}, [c, d], [d, e], [e, f], {between: [f, g], latency: 9us}, [g, i], [i, a]]})";

TEST(Placement, a_graph_is_cut_evenly_and_at_its_long_links) {
  const Network network(kRing, "1us");
  EXPECT_EQ(network.on(2).lookahead, 9us);
  EXPECT_EQ(network.neighbours_max(network.on(4)), 2U);
  for (const size_t count : {2, 3, 4, 8, 16}) {
    EXPECT_LE(network.on(count).imbalance(std::vector<double>(count, 1), network.loads), 1.2) << count;
  }
  EXPECT_EQ(network.on(50).partitions, 50U);
  const Network even(kRing, "9us");
  EXPECT_EQ(place(even.layout, std::array{1.0, 3.0}, even.loads).hosts_of(0, 32).size(), 8U);
}

TEST(Placement, relief_moves_whole_racks_and_few) {
  Network network(kReference);
  const std::vector<double> capacities(8, 1);
  const Placement before = network.on(8);
  for (const ElementId id : before.elements_of(6)) network.loads[id] *= 2;
  const Placement after = regroup(network.layout, before, capacities, network.loads).value();
  EXPECT_LE(after.imbalance(capacities, network.loads), 1.06);
  int moved = 0;
  for (HostId host = 0; host < 4096; ++host) {
    ASSERT_EQ(after.owners[element_of(host)], after.owners[element_of(HostId{host - host % 16})]);
    moved += after.owners[element_of(host)] != before.owners[element_of(host)];
  }
  EXPECT_LE(moved, 320);
}

TEST(Placement, relief_never_shortens_the_window) {
  for (const auto shape : {kSmall, kRing}) {
    Network network(shape, shape == kRing ? "1us" : "{host: 250ns, aggregation: 1us, core: 4us}");
    const Placement before = network.on(2);
    std::fill_n(network.loads.begin(), 4, 50);
    EXPECT_EQ(regroup(network.layout, before, std::array{1.0, 1.0}, network.loads).value().lookahead,
              before.lookahead);
  }
}

}  // namespace
}  // namespace slowlight::placement
