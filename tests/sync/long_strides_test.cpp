// Whole simulated partitions whose rounds gain several links.
#include "sync/partition_simulation.hpp"

namespace slowlight::simulated {
namespace {

// Every host floods two others through tight buffers, pauses, and sends again.
Scenario busy_tree() {
  Scenario scenario(R"(
topology: {fat_tree: {pods: 4, racks_per_pod: 2, hosts_per_rack: 2}, rate: 10Gbps, latency: 1us}
switch: {port_buffer: 6kB, routing: spray}
trace: {packets: all}
)",
                    150us);
  for (uint32_t host = 0; host < scenario.scripts.size(); ++host) {
    for (uint32_t i = 0; i < 40; ++i) {
      scenario.scripts[host].push_back({.time = kTimeZero + (i < 30 ? 0us : 110us),
                                        .destination = HostId((host / 4 * 4 + 5 + i % 2 * 4) % 16),
                                        .bytes = 1500});
    }
  }
  return scenario;
}

TEST(LongStrides, change_no_result_and_keep_the_skew_under_any_schedule) {
  std::set<std::string> seen = expect_promises_kept(busy_tree(), 20, seeds_or(12), Strides::kLong);
  EXPECT_THAT(seen, testing::IsSupersetOf({"restore", "shift", "pause", "lost datagrams", "late datagrams"}));
  for (uint64_t seed = 0; seed < seeds_or(10) && !HasFailure(); ++seed)
    expect_promises_kept(random_scenario(seed, Features::kAll), seed, 1, Strides::kLong);
}

}  // namespace
}  // namespace slowlight::simulated
