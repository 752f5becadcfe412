#include "results/unchanged_hosts.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace slowlight {
namespace {

TEST(UnchangedHosts, segments_list_just_the_changes_and_a_reader_misses_nothing) {
  constexpr uint32_t kHosts = 50;
  Random random(1);
  UnchangedHosts unchanged;
  std::map<uint64_t, std::array<uint64_t, 3>> truth, seen;  // a total, a count and the load
  for (int epoch = 0; epoch < 100; ++epoch) {
    Segment segment;
    size_t changes = 0;
    for (uint32_t host = 0; host < kHosts; ++host) {
      const uint64_t load_before = truth[host][2];
      for (uint64_t& value : truth[host]) {
        const bool grows = random.below(10) == 0;
        value += grows;
        changes += grows || epoch == 0;
      }
      segment.hosts.push_back({.host = host, .digest = truth[host][0]});
      add_measurement(segment, HostCounts{.host = host, .tcp = {truth[host][1]}});
      add_measurement(segment, LoadSample{host, truth[host][2] - load_before});
    }
    unchanged.remove_from(segment);
    const auto counts = measurements_of<HostCounts>(segment);
    const auto loads = measurements_of<LoadSample>(segment);
    for (const HostTotals& totals : segment.hosts) seen[totals.host][0] = totals.digest;
    for (const HostCounts& count : counts) seen[count.host][1] = count.tcp.retransmissions;
    for (const LoadSample& load : loads) seen[load.host][2] += load.bytes;
    ASSERT_EQ(seen, truth);
    ASSERT_EQ(segment.hosts.size() + counts.size() + loads.size(), changes);
  }
}

}  // namespace
}  // namespace slowlight
