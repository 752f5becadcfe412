// The census skips idle switches and cables, against a plain count of the packets.
#include "engine/census_taker.hpp"

#include <gtest/gtest.h>

#include "engine/partition.hpp"
#include "engine/scenario.hpp"
#include "engine/toy_pool.hpp"

namespace slowlight {
namespace {

std::map<NodeId, Stock> plain_stocks(const Layout& layout, const Parcel& parcel) {
  std::map<NodeId, Stock> stocks;
  std::map<LinkId, uint64_t> sent;
  for (const Packet& packet : parcel.packets) {
    const NodeId node = layout.element(packet.to.element()).node;
    if (layout.topology().node(node).tier <= Tier::kTor) continue;
    Stock& stock = stocks[node];
    stock.bytes += packet.bytes;
    const LinkId cable = layout.topology().node(node).first_link + packet.to.input();
    stock.sent_on_input_max = std::max(stock.sent_on_input_max, sent[cable] += packet.bytes);
  }
  return stocks;
}

TEST(CensusTaker, finds_a_few_packets_on_any_cables_and_forgets_them_afterwards) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    const uint64_t pods = 2 + random.below(20), racks = 1 + random.below(40);
    const Scenario scenario(fmt::format(
        "sync: causal\nswitch: {{shared_buffer: {{size: 1GB}}, pfc: {{priorities: all}}}}\n"
        "topology: {{fat_tree: {{pods: {}, racks_per_pod: {}, hosts_per_rack: 2, pod_uplinks: 4}}}}\n",
        pods, racks));
    const Layout layout(scenario.experiment, scenario.topology);
    std::vector<ToyHost> hosts = scenario.make_hosts();
    ToyPool pool(hosts);
    ToyBodies bodies;
    Partition partition(scenario.experiment, layout, pool, bodies, {.threads = 2});
    ThreadPool threads(2, false);
    CensusTaker taker(partition, threads);
    for (int window = 0; window < 100; ++window) {
      Parcel parcel;
      for (uint64_t count = random.below(1 << random.below(7)); count > 0; --count) {
        const ElementId id(hosts.size() + random.below(layout.elements().size() - hosts.size()));
        parcel.packets.push_back({.to = Inlet::of(id, random.below(layout.inputs_of(id).size())),
                                  .bytes = static_cast<uint16_t>(28 + random.below(1000))});
      }
      taker.note_exports(window % 2, parcel);
      const Census census = taker.take();
      ASSERT_EQ(std::map(census.stocks.begin(), census.stocks.end()), plain_stocks(layout, parcel))
          << scenario.text;
    }
  }
}

// Splits the switches, and puts packets of a lossless and a lossy priority into their queues and inboxes.
void fill_split_switches(Partition& partition, Random& random) {
  const Layout& layout = partition.network.layout;
  const uint32_t hosts = layout.topology().hosts();
  partition.network.form = &layout;
  for (ElementId id{hosts}; id < layout.elements().size(); ++id)
    partition.switches[id] = make_switch_element(partition.network, id);
  GroupCounts counts;
  for (size_t& groups : counts.by_stage) groups = 1 + random.below(16);
  partition.regroup(counts);
  for (int count = 0; count < 20'000; ++count) {
    const ElementId id(hosts + random.below(layout.elements().size() - hosts));
    const Packet packet{.to = Inlet::of(id, random.below(layout.inputs_of(id).size())),
                        .bytes = static_cast<uint16_t>(28 + random.below(1000)),
                        .destination = nic_of(HostId(random.below(hosts))),
                        .flow = static_cast<uint32_t>(random.below(1000)),
                        .tos = static_cast<uint8_t>(random.below(4) == 0 ? 32 : 0)};
    if (random.below(2) == 0) {
      partition.send(packet);
    } else {
      partition.switches[id]->requeue(random.below(layout.element(id).port_count), packet);
    }
  }
  partition.post_sent();
}

TEST(CensusTaker, many_threads_count_what_one_does) {
  const Scenario scenario(
      "sync: causal\nswitch: {shared_buffer: {size: 1GB}, pfc: {priorities: [0]}}\n"
      "topology: {fat_tree: {pods: 8, racks_per_pod: 4, hosts_per_rack: 2, pod_uplinks: 4}}\n");
  const Layout layout(scenario.experiment, scenario.topology);
  ThreadPool one(1, false), many(4, false);
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    std::vector<ToyHost> hosts = scenario.make_hosts();
    ToyPool pool(hosts);
    ToyBodies bodies;
    Partition partition(scenario.experiment, layout, pool, bodies, {.threads = many.size()});
    fill_split_switches(partition, random);
    const Census expected = CensusTaker(partition, one).take(), census = CensusTaker(partition, many).take();
    ASSERT_FALSE(expected.stocks.empty());
    ASSERT_EQ(census.stocks, expected.stocks) << "seed " << seed;
    ASSERT_EQ(census.uncounted, expected.uncounted) << "seed " << seed;
  }
}

}  // namespace
}  // namespace slowlight
