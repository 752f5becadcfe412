// The short ways to some hosts' flows, against a pass over all flows.
#include <gtest/gtest.h>

#include <set>

#include "base/codec.hpp"
#include "base/scratch_folder.hpp"
#include "traffic/all_flows.hpp"
#include "traffic/list_text.hpp"
#include "traffic/phases.hpp"
#include "traffic/traffic.hpp"

namespace slowlight {
namespace {

uint32_t from_one_to(uint32_t most, Random& random) { return 1 + random.below(most); }

CollectiveSettings drawn_collective(CollectiveShape shape, FlowClass kind, Random& random) {
  const uint32_t nics = from_one_to(3, random), stages = from_one_to(3, random),
                 replicas = 1 + from_one_to(5, random);
  CollectiveSettings job{.shape = shape,
                         .kind = kind,
                         .bytes = from_one_to(100'000, random),
                         .start = time_from_ns(from_one_to(3, random)),
                         .iterations = from_one_to(3, random),
                         .compute = random.below(2) * 5ns,
                         .window = from_one_to(3, random) - 1};
  job.chunk_bytes = 1 + job.bytes / from_one_to(8, random);
  for (uint32_t rank = 0; rank < stages * replicas * nics; ++rank) {
    job.hosts.emplace_back(rank / nics);
    job.nics.push_back(rank % nics);
  }
  if (shape == CollectiveShape::kPhased) {
    job.phases = training_phases({{nics, 10 * random.below(2)},
                                  {stages, 20},
                                  {replicas, 30},
                                  {replicas, 40 * random.below(2)},
                                  3,
                                  2,
                                  job.iterations,
                                  7ns,
                                  9ns});
  } else if (shape != CollectiveShape::kPermutation && nics > 1 && random.below(2) == 0) {
    job.phases = hierarchical_phases(job, nics);
  } else {
    job.is_shuffled = random.below(2) == 0;
    return job;
  }
  job.shape = CollectiveShape::kPhased;
  job.bytes = job.iterations = 1;
  return job;
}

std::map<FlowId, Waits> drawn_waits(uint32_t flows, Random& random) {
  std::map<FlowId, Waits> all;
  for (FlowId flow = 1; flow < flows; ++flow) {
    Waits waits{.delay = random.below(2) * random.below(1ULL << 40) * 1ns};
    for (FlowId id = random.below(2ULL * flow); id < flow; id += from_one_to(flow, random))
      waits.after.push_back(id);
    if (waits.after.empty()) continue;
    waits.enough = random.below(waits.after.size());
    all[flow] = waits;
  }
  return all;
}

TrafficSettings drawn_traffic(Random& random) {
  using enum CollectiveShape;
  TrafficSettings traffic{.seed = random.next(), .hosts = 18, .incast = IncastSettings{5, 100}};
  if (random.below(2) == 0) {  // several arrivals in each nanosecond, so that patterns tie
    const SizeDistribution sizes{{{1, 0}, {100, 1}}};
    traffic.host_rate = {100'000'000'000};
    traffic.duration = 40ns;
    traffic.background = {sizes, 0.5};
    traffic.incast->load = 0.3;
    traffic.request_reply = {sizes, sizes, 0.2};
  }
  for (const CollectiveShape shape : {kPermutation, kAllToAll, kRingAllReduce, kAllGather, kReduceScatter,
                                      kTreeAllReduce, kHalvingDoubling, kPhased}) {
    const FlowClass kind = traffic.classes.named(fmt::format("job{}", traffic.collectives.size()));
    traffic.collectives.push_back(drawn_collective(shape, kind, random));
  }
  for (int flow = 0; flow < 400; ++flow) {
    traffic.listed.push_back({.src = nic_of(HostId{random.below(18)}, 1),
                              .dst = nic_of(HostId{random.below(3)}),
                              .bytes = from_one_to(UINT32_MAX, random),
                              .start = time_from_ns(flow / 100)});
  }
  if (random.below(4) == 0) traffic.stop = time_from_ns(3);
  for (const auto& [flow, waits] : drawn_waits(400, random)) traffic.listed_waits.add(flow, waits);
  number_waits_by_id(traffic);
  return decode<TrafficSettings>(encode(traffic));
}

TEST(Shares, some_hosts_get_their_flows_of_the_whole_list) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    const TrafficSettings traffic = drawn_traffic(random);
    std::vector<HostId> hosts(from_one_to(8, random));
    for (HostId& host : hosts) host = HostId{random.below(traffic.hosts)};
    std::map<HostId, std::vector<Flow>> made, wanted;
    for_each_flow_of(traffic, hosts, [&](HostId host, const Flow& flow) { made[host].push_back(flow); });
    for (const Flow& flow : all_flows(traffic)) {
      for (const HostId end : std::set{host_of(flow.src), host_of(flow.dst)}) {
        if (std::ranges::count(hosts, end) != 0) wanted[end].push_back(flow);
      }
    }
    ASSERT_TRUE(made == wanted) << seed;
  }
}

TEST(Shares, packed_flows_give_the_same_files) {
  const ScratchFolder folder;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    TrafficSettings whole = drawn_traffic(random);
    for (uint32_t number = 0; number < 90; ++number) {
      whole.computations.all.push_back({nic_of(HostId{number % 5}), number % 4 - 1, number >= 85});
      Waits waits{{static_cast<FlowId>(random.below(100))}, random.below(1000) * 1ns};
      if (number >= 5) waits.computations.push_back({2 * (number - 5) + number % 2});
      whole.computations.waits.add(number, waits);
    }
    TrafficSettings lean = whole;
    lean.withheld = {.has_waits = whole.has_waits(), .has_file = true};
    lean.listed = {};
    lean.listed_waits = {};
    lean.computations = {};
    const std::vector<HostId> hosts{1, 2, 3};
    DiskBytes lists(hosts.size(), folder.path());
    pack_flows_of(whole, hosts, lists);
    lists.seal();
    Traffic fetched(lean, folder.path());
    for (size_t place = 0; place < hosts.size(); ++place) {
      Bytes packed;
      while (packed.size() < lists.size(place))
        lists.copy(place, packed.size(), from_one_to(3000, random), packed);
      fetched.add_packed(hosts[place], packed);
    }
    fetched.seal();
    const Traffic made(whole, hosts, folder.path());
    for (const HostId host : hosts) {
      ASSERT_TRUE(list_text(fetched, host) == list_text(made, host)) << seed;
      ASSERT_TRUE(fetched.wait_graph(host).pack() == made.wait_graph(host).pack()) << seed;
      ASSERT_EQ(fetched.reports_due(host), made.reports_due(host)) << seed;
    }
  }
}

TEST(WaitTable, is_stored_as_a_map_is) {
  Random random(1);
  const std::map<FlowId, Waits> map = drawn_waits(1000, random);
  const auto table = decode<WaitTable>(encode(map));
  EXPECT_TRUE(encode(table) == encode(map));
  Waits waits;
  for (FlowId flow = 0; flow < 1100; ++flow) {
    ASSERT_EQ(table.get(flow, waits), map.contains(flow));
    ASSERT_EQ(waits, map.contains(flow) ? map.at(flow) : Waits{});
  }
}

}  // namespace
}  // namespace slowlight
