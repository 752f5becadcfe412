#include "topology/topology.hpp"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/random.hpp"
#include "topology/detour.hpp"

namespace slowlight {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::IsEmpty;

constexpr Medium kMedium{Rate{100'000'000'000}, 2us};

FatTree tree(uint32_t pods, uint32_t racks, uint32_t hosts, uint32_t rack_uplinks, uint32_t pod_uplinks) {
  return {pods, racks, hosts, rack_uplinks, pod_uplinks, kMedium, kMedium, kMedium};
}

std::vector<LinkId> list(std::span<const LinkId> links) { return {links.begin(), links.end()}; }

NodeId node_called(const Topology& topology, std::string_view name) {
  return topology.find(name).value_or(NodeId{kNowhere});
}

std::vector<std::string> path(const Topology& topology, NicId source, NicId destination) {
  std::vector<std::string> names;
  topology.walk(node_of(host_of(source)), destination,
                [&](const Link& link) { names.push_back(topology.name(link.to)); });
  return names;
}

TEST(Topology, paths_have_2_4_or_6_links) {
  const Topology topology({.fat_tree = tree(3, 5, 10, 2, 4)});
  EXPECT_THAT(path(topology, 0, 9), ElementsAre("tor0", "h9"));
  EXPECT_THAT(path(topology, 0, 49), ElementsAre("tor0", "agg0.0", "tor4", "h49"));
  EXPECT_THAT(path(topology, 149, 50), ElementsAre("tor14", "agg2.0", "core0", "agg1.0", "tor5", "h50"));
}

TEST(Topology, names_and_places_follow_the_tree) {
  const Topology topology({.fat_tree = tree(3, 5, 10, 2, 4)});
  for (NodeId id = 0; id < topology.nodes().size(); ++id) EXPECT_EQ(topology.find(topology.name(id)), id);
  for (std::string_view name : {"h150", "h", "h1x", "tor15", "agg0.2", "core4", ""})
    EXPECT_FALSE(topology.find(name)) << name;
  EXPECT_EQ(topology.node(73).rack, 7);
  EXPECT_EQ(topology.node(73).pod, 1);
  EXPECT_EQ(topology.node(node_called(topology, "core2")).plane, 1);
  EXPECT_EQ(topology.node(node_called(topology, "core2")).tier, Tier::kCore);
  EXPECT_EQ(topology.links_between(node_called(topology, "agg2.1"), node_called(topology, "core2")).size(),
            1);
  EXPECT_THAT(topology.links_between(node_called(topology, "agg2.0"), node_called(topology, "core2")),
              IsEmpty());
}

TEST(Topology, arithmetic_routes_equal_a_search_on_any_shape) {
  Random random(1);
  const auto up_to = [&](uint32_t max) { return static_cast<uint32_t>(1 + random.below(max)); };
  for (int round = 0; round < 100; ++round) {
    FatTree shape = tree(up_to(4), up_to(4), up_to(3), up_to(3), 0);
    if (shape.pods > 1) shape.pod_uplinks = shape.rack_uplinks * up_to(3);
    shape.host_nics = up_to(3);
    shape.wiring = static_cast<Wiring>(round % 3);
    const Topology computed({.fat_tree = shape});
    const Topology searched({.graph = graph_of(shape)});
    for (LinkId id = 0; id < computed.links().size(); ++id) {
      ASSERT_EQ(computed.link(computed.link(id).reverse).to, computed.link(id).from);
    }
    for (NodeId at = 0; at < computed.nodes().size(); ++at) {
      for (LinkId link = 0; link < computed.nics(); ++link) {
        if (const NicId nic = computed.nic_on(link); at != node_of(host_of(nic))) {
          ASSERT_THAT(list(computed.next_links(at, nic)),
                      ElementsAreArray(list(searched.next_links(at, nic))));
        }
      }
    }
  }
}

// h0 - a = b - h1, with two cables between a and b, and a longer way round through c.
Graph triangle() {
  const Medium quick{kMedium.rate, 100ns};
  return {2,
          {"a", "b", "c"},
          {{0, 2, kMedium}, {1, 3, kMedium}, {2, 3, kMedium}, {2, 3, kMedium}, {2, 4, quick}, {4, 3, quick}}};
}

TEST(Topology, parallel_links_are_all_routes) {
  const Topology topology({.graph = triangle()});
  std::vector<std::string> names;
  for (LinkId id : topology.next_links(2, 1)) names.push_back(topology.link_name(id));
  EXPECT_THAT(names, ElementsAre("a>b", "a>b#2"));
}

TEST(Topology, transfer_time_min_holds_for_a_quicker_detour) {
  const Topology topology({.graph = triangle()});
  EXPECT_EQ(topology.transfer_time_min(0, 1, 1000), 2us + 100ns + 2us + 80ns);
  EXPECT_EQ(Topology({.fat_tree = tree(2, 1, 1, 1, 1)}).transfer_time_min(0, 1, 1'000'000'000'000),
            12us + 80s);
}

TEST(Detour, goes_round_links_that_are_down_in_that_direction_only) {
  const Topology topology({.graph = triangle()});
  std::vector<LinkId> down = topology.links_between(2, 3), room;
  EXPECT_THAT(list(Detour(topology, down, 1).next_links(2, room)),
              ElementsAreArray(topology.links_between(2, 4)));
  EXPECT_THAT(list(Detour(topology, down, 0).next_links(3, room)),
              ElementsAreArray(topology.links_between(3, 2)));
  down.push_back(topology.links_between(4, 3)[0]);
  EXPECT_THAT(list(Detour(topology, down, 1).next_links(2, room)), IsEmpty());
}

// By relaxing every link until nothing changes. Far above any distance if there is no path.
std::vector<uint32_t> hops_to(const Topology& topology, const std::vector<LinkId>& down, NicId host) {
  std::vector<uint32_t> hops(topology.nodes().size(), 1000);
  hops[topology.uplink(host).to] = 0;
  for (std::vector<uint32_t> before; before != hops;) {
    before = hops;
    for (LinkId id{topology.hosts()}; id < topology.links().size(); ++id) {
      const Link& link = topology.link(id);
      if (!std::ranges::binary_search(down, id))
        hops[link.from] = std::min(hops[link.from], hops[link.to] + 1);
    }
  }
  return hops;
}

TEST(Detour, equals_a_search_of_what_is_left_however_much_is_down) {
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    const Graph graph = graph_of(tree(3, 3, 1, 2, 4));
    const Topology topology =
        round % 2 == 0 ? Topology({.fat_tree = tree(3, 3, 1, 2, 4)}) : Topology({.graph = graph});
    std::vector<LinkId> down, room;
    for (LinkId id{topology.hosts()}; id < topology.links().size(); ++id) {
      if (random.below(400) < uint64_t(round)) down.push_back(id);
    }
    const NicId host(random.below(topology.hosts()));
    const std::vector<uint32_t> hops = hops_to(topology, down, host);
    Detour detour(topology, down, host);
    for (NodeId at{topology.hosts()}; at < hops.size(); ++at) {
      if (hops[at] == 0) continue;
      std::vector<LinkId> expected;
      std::ranges::copy_if(topology.links_of(at), std::back_inserter(expected), [&](LinkId id) {
        return !std::ranges::binary_search(down, id) && hops[topology.link(id).to] + 1 == hops[at];
      });
      ASSERT_EQ(list(detour.next_links(at, room)), expected) << "round " << round;
    }
  }
}

TEST(Detour, keeps_only_the_switches_that_a_failure_moves_away) {
  const Topology topology({.fat_tree = tree(16, 16, 1, 16, 256)});
  const std::vector<LinkId> down = topology.links_between(*topology.find("agg0.0"), *topology.find("tor0"));
  EXPECT_EQ(Detour(topology, down, 1).size(), 0);
  EXPECT_EQ(Detour(topology, down, 0).size(), 16 + 16);  // that plane's aggregation switches and cores
}

}  // namespace
}  // namespace slowlight
