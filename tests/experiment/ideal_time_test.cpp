#include "experiment/ideal_time.hpp"

#include "experiment/fixture.hpp"
#include "traffic/generator.hpp"

namespace slowlight {
namespace {

class IdealTime : public ExperimentFolder {
 protected:
  // At 8 Gb/s a byte takes a nanosecond. A full packet carries 972 bytes, and is 1,038 on the wire.
  Experiment slow(Overrides more = {}) const {
    more.insert(more.begin(), {"topology.rate=8Gbps", "topology.mtu=1000"});
    return load_with(more);
  }

  static Duration one_way(const Experiment& experiment, NicId destination, uint64_t bytes) {
    const Topology topology(experiment.topology);
    return EmptyNetwork(experiment, topology).one_way(0, destination, bytes);
  }
};

TEST_F(IdealTime, one_packet_is_stored_and_forwarded_on_each_link) {
  EXPECT_EQ(one_way(slow(), 1, 1), 2 * (2us + 84ns));
  EXPECT_EQ(one_way(slow(), 2, 100), 4 * (2us + 166ns));
  EXPECT_EQ(one_way(slow({"switch.latency=300ns", "host.tx_delay=1us", "host.rx_delay=10ns"}), 4, 972),
            6 * (2us + 1038ns) + 5 * 300ns + 1010ns);
}

TEST_F(IdealTime, further_packets_follow_at_the_slowest_rate) {
  EXPECT_EQ(one_way(slow(), 1, 3 * 972 + 100), 2 * (2us + 1038ns) + 2 * 1038ns + 166ns);
  const Experiment thin =
      slow({"topology.rate={host: 8Gbps, aggregation: 4Gbps}", "topology.fat_tree.rack_uplinks=1"});
  EXPECT_EQ(one_way(thin, 2, 3 * 972), 8us + 6 * 1038ns + 4 * 1038ns);
}

TEST_F(IdealTime, all_shortest_paths_carry_a_flow_together_under_any_routing) {
  for (const std::string routing : {"ecmp", "spray", "flowlet", "adaptive"}) {
    const Experiment two = slow({"topology.rate={host: 8Gbps, aggregation: 4Gbps}",
                                 "topology.fat_tree.rack_uplinks=2", "switch.routing=" + routing});
    EXPECT_EQ(one_way(two, 2, 3 * 972), 8us + 6 * 1038ns + 2 * 1038ns) << routing;
  }
}

// Of three groups of two, the switches form a ring. From h0 to h1 it has one link, or five the other way.
TEST_F(IdealTime, a_dragonfly_s_longer_paths_count) {
  const Experiment thin = load_with(
      {"topology={dragonfly: {switches_per_group: 2, hosts_per_switch: 1}, mtu: 1000, latency: 2us, "
       "rate: {host: 8Gbps, local: 4Gbps, global: 4Gbps}}"});
  EXPECT_EQ(one_way(thin, 1, 972), 6us + 4 * 1038ns);
  EXPECT_EQ(one_way(thin, 1, 1001 * 972), 2 * (2us + 1038ns) + (2us + 10us) / 2 + 1000 * 1038ns);
}

// Each of these has a dragonfly's links. From h0 to h1, one link has half the NICs' rate.
TEST_F(IdealTime, a_graph_is_a_dragonfly_only_if_its_switches_are_named_as_one) {
  const auto ideal = [this](const std::string& graph) {
    const std::string rest = "}, mtu: 1000, latency: 2us, rate: 8Gbps}";
    return one_way(load_with({"topology={graph: {" + graph + rest}), 1, 1000 * 972);
  };
  const Duration direct = 6us + 2 * 1038ns + 1000 * 2076ns;
  const std::string thin = "links: [[0, a], [1, b], [2, c], {between: [a, b], rate: 4Gbps}, [b, c], ";
  EXPECT_EQ(ideal("hosts: 3, switches: [a, b, c], " + thin + "[c, a]]"), direct);
  const std::string four = "hosts: 4, switches: [a, b, c, d], " + thin + "[3, d], [c, d], [d, a]";
  EXPECT_EQ(ideal(four + "]"), direct);
  EXPECT_EQ(ideal(four + ", [a, c], [b, d]]"), direct);
  EXPECT_EQ(ideal("hosts: 6, switches: [a, b, c, d, e, f], " + thin +
                  "[3, d], [4, e], [5, f], [c, d], [d, e], [e, f], [f, a]]"),
            direct);
  EXPECT_LT(ideal("hosts: 3, switches: [sw0.0, sw1.0, sw2.0], links: [[0, sw0.0], [1, sw1.0], [2, sw2.0], "
                  "{between: [sw0.0, sw1.0], rate: 4Gbps}, [sw1.0, sw2.0], [sw2.0, sw0.0]]"),
            direct * 6 / 10);
}

TEST_F(IdealTime, a_chain_adds_up_and_the_sender_waits_for_a_reply) {
  const Experiment ring = slow({"traffic={ring_all_reduce: {hosts: 0-1, size: 200B}, completion: sender}"});
  const Duration step = 2 * (2us + 166ns), reply = 2 * (2us + 84ns);
  const Topology topology(ring.topology);
  IdealTimes ideal(ring, topology);
  std::vector<Duration> times;
  const TrafficSettings traffic = ring.traffic.value_or(TrafficSettings{});
  for_each_flow(traffic,
                [&](const Flow& flow) { times.push_back(ideal.next(flow, traffic.waits_of(flow)).time); });
  EXPECT_THAT(times, testing::ElementsAre(step + reply, step + reply, 2 * step + reply, 2 * step + reply));
}

}  // namespace
}  // namespace slowlight
