// The sum of written censuses, against the plain sum of the censuses themselves.
#include "sync/census_codec.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "engine/scenario.hpp"
#include "transport/channel.hpp"

namespace slowlight {
namespace {

constexpr char kCensusTree[] = "topology: {fat_tree: {pods: 6, racks_per_pod: 4, hosts_per_rack: 4}}\n";

Census random_census(const Topology& topology, Random& random) {
  Census census;
  for (VirtualTime& reached : census.reached) {
    if (random.below(3) != 0) reached = time_from_ps(random.below(1ULL << 40));
  }
  census.unrouted_lossy_bytes = random.below(100'000);
  census.uncounted = random.below(200) - 100;
  census.needs_joined = random.below(8) == 0;
  const uint64_t one_in = 1 + random.below(20);
  for (NodeId node{topology.hosts()}; node < topology.nodes().size(); ++node) {
    if (random.below(one_in) != 0) continue;
    Stock& stock = census.stocks.emplace_back(node, Stock{}).second;
    for (const auto field : Stock::kFields) {
      if (random.below(2) == 0)
        stock.*field = (1 + random.below(1 << random.below(20))) * kCensusUnitBytes + random.below(3) - 1;
    }
  }
  return census;
}

std::map<NodeId, Stock> rounded_stocks(const Census& census) {
  std::map<NodeId, Stock> stocks;
  for (auto [node, stock] : census.stocks) {
    for (const auto field : Stock::kFields)
      stock.*field = (stock.*field + kCensusUnitBytes - 1) / kCensusUnitBytes * kCensusUnitBytes;
    if (stock != Stock{}) stocks[node].add(stock);
  }
  return stocks;
}

TEST(CensusSum, is_the_sum_of_the_censuses_with_each_stock_rounded_up) {
  const Scenario scenario(kCensusTree);
  CensusSum sum(scenario.topology);
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    Census plain;
    sum.clear();
    for (uint64_t count = 1 + random.below(6); count > 0; --count) {
      const Census census = random_census(scenario.topology, random);
      plain.add(census);
      sum.add(write_census(census));
    }
    const auto figures = [](const Census& of) {
      return std::tuple(of.reached, of.unrouted_lossy_bytes, of.uncounted, of.needs_joined,
                        rounded_stocks(of));
    };
    ASSERT_TRUE(figures(sum.total()) == figures(plain)) << "seed " << seed;
  }
}

TEST(CensusSum, refuses_a_stock_of_what_is_no_switch) {
  const Scenario scenario(kCensusTree);
  for (const size_t node : {size_t{scenario.topology.hosts() - 1}, scenario.topology.nodes().size()}) {
    Census census;
    census.stocks.emplace_back(NodeId(node), Stock{.bytes = 1});
    EXPECT_THROW(CensusSum(scenario.topology).add(write_census(census)), transport::WireError);
  }
}

}  // namespace
}  // namespace slowlight
