#include "fabric/clos.hpp"

#include <gtest/gtest.h>

#include <set>

#include "engine/scenario.hpp"

namespace slowlight {
namespace {

// Each pair of letters is a cable. The ToRs are a to d, with a host each.
std::optional<Clos> clos_of(std::string_view pairs) {
  std::string links = "{between: [h0, a]}, {between: [h1, c]}, {between: [h2, b]}, {between: [h3, d]}", names;
  for (size_t i = 0; i < pairs.size(); i += 3)
    links += fmt::format(", {{between: [{}, {}]}}", pairs[i], pairs[i + 1]);
  for (const char name : std::set(pairs.begin(), pairs.end()))
    names += name == ' ' ? "" : fmt::format("{}, ", name);
  return find_clos(
      Scenario(
          fmt::format(
              "topology: {{graph: {{hosts: 4, switches: [{}], links: [{}]}}, rate: 1Gbps, latency: 1us}}\n",
              names, links))
          .topology);
}

TEST(Clos, three_tiers_fall_into_pods_however_the_hosts_are_numbered) {
  const Clos clos = clos_of("pz ap bp qz cq dq").value();
  EXPECT_EQ(clos.top, Tier::kCore);
  EXPECT_EQ(clos.pods, 2);
  EXPECT_EQ(clos.pod_of[NodeId{0}], clos.pod_of[NodeId{2}]);
  EXPECT_NE(clos.pod_of[NodeId{0}], clos.pod_of[NodeId{1}]);
}

TEST(Clos, in_two_tiers_each_rack_is_a_pod) {
  const Clos clos = clos_of("ap bp cp dp aq bq cq dq").value();
  EXPECT_EQ(clos.top, Tier::kAggregation);
  EXPECT_EQ(clos.pods, 4);
}

TEST(Clos, a_network_with_other_shortest_paths_is_none) {
  EXPECT_FALSE(clos_of("ab bc cd"));                 // only ToRs
  EXPECT_FALSE(clos_of("pz ap bp qz cq dq pq"));     // a link within a tier
  EXPECT_FALSE(clos_of("ap bp bq cq dq"));           // a goes to c by way of b
  EXPECT_FALSE(clos_of("ap bp cq dr pz qz qw rw"));  // and here to d by way of c's pod
  EXPECT_FALSE(clos_of("ap bp ar cq dq pz rz qz"));  // r does not serve b
}

}  // namespace
}  // namespace slowlight
