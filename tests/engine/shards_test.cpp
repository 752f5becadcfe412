// What only shards do. That they give the naive simulator's results is in equivalence_test.cpp.
#include <gmock/gmock.h>

#include "engine/engine.hpp"
#include "engine/grouping.hpp"
#include "engine/scenario.hpp"
#include "engine/toy_pool.hpp"

namespace slowlight {
namespace {

class ShardsTest : public testing::Test {
 protected:
  static constexpr unsigned kThreads = 4;

  // The first pod, whose core ports the second feeds.
  Engine make_engine() {
    Owners owners;
    for (const Element& element : layout.elements()) owners.emplace_back(element.pod);
    return Engine(scenario.experiment, layout, pool, bodies,
                  {.owners = owners, .threads = kThreads, .pin = false, .window_max = 2us});
  }

  std::vector<size_t> sizes_of_host_groups(std::span<const uint64_t> recent_ns) const {
    const Grouping grouping(layout, std::vector<bool>(recent_ns.size(), true), kThreads, {.by_work = ~0U},
                            recent_ns, Coupling::kNone);
    std::vector<size_t> sizes;
    for (GroupId id = 0; grouping[id].stage == Stage::kHost; ++id)
      sizes.push_back(grouping[id].elements.size());
    return sizes;
  }

  Scenario scenario{
      "topology: {fat_tree: {pods: 2, racks_per_pod: 4, hosts_per_rack: 16}, rate: 100Gbps, latency: 2us}\n"};
  Layout layout{scenario.experiment, scenario.topology};
  std::vector<ToyHost> hosts = scenario.make_hosts();
  ToyPool pool{hosts};
  ToyBodies bodies;
};

TEST_F(ShardsTest, each_part_of_the_imports_is_taken_once_though_nothing_is_due) {
  Engine engine = make_engine();
  std::vector<int> calls(50);
  engine.advance(kTimeZero + 2us, kTimeZero, {calls.size(), [&](unsigned, size_t part) { ++calls[part]; }});
  EXPECT_THAT(calls, testing::Each(1));
  EXPECT_EQ(engine.next(), kNever);
  EXPECT_EQ(pool.activations(), 0U);
}

TEST_F(ShardsTest, an_import_that_fails_leaves_no_thread_waiting_for_it) {
  for (size_t failing = 0; failing < 8; ++failing) {
    Engine engine = make_engine();
    const auto accept = [&](unsigned, size_t part) {
      if (part == failing) throw Error("malformed");
    };
    EXPECT_THROW(engine.advance(kTimeZero + 2us, kTimeZero, {8, accept}), Error);
  }
}

TEST_F(ShardsTest, the_hosts_of_a_process_stay_in_one_group_unless_they_are_too_much_for_a_thread) {
  std::vector<uint64_t> recent_ns(layout.elements().size(), 100);
  std::fill_n(recent_ns.begin(), 16, 200);
  for (const size_t size : sizes_of_host_groups(recent_ns)) EXPECT_EQ(size % 16, 0U);

  std::fill_n(recent_ns.begin(), 16, 10'000);
  EXPECT_LE(sizes_of_host_groups(recent_ns).front(), 4U);
}

}  // namespace
}  // namespace slowlight
