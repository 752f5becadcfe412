#include "results/unchanged_hosts.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "results/segment.hpp"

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

// An epoch in which the hosts, dealt out to these partitions, have these digests.
Segment epoch_of(std::span<UnchangedHosts> partitions, std::span<const uint64_t> digests) {
  std::vector<Segment> parts(partitions.size());
  for (size_t host = 0; host < digests.size(); ++host)
    parts[host % parts.size()].hosts.push_back({.host = host, .digest = digests[host]});
  for (size_t part = 0; part < parts.size(); ++part) {
    partitions[part].remove_from(parts[part]);
    parts[part] = unpack_segment(pack_segment(parts[part]));
  }
  return merge_segments(std::move(parts));
}

TEST(UnchangedHosts, a_replay_on_other_partitions_differs_just_when_some_hosts_totals_do) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    std::vector<UnchangedHosts> first(1 + random.below(4)), second(1 + random.below(4));
    std::vector<uint64_t> truth(12), replay(12);
    const uint64_t restored_at = random.below(5), strays_at = random.below(12);
    for (uint64_t epoch = 0; epoch < 8; ++epoch) {
      const size_t host = random.below(truth.size());
      truth[host] += epoch;
      replay[host] += epoch;
      if (epoch == strays_at) ++(random.below(2) == 0 ? truth : replay)[random.below(truth.size())];
      const Segment committed = epoch_of(first, truth);
      if (epoch < restored_at) continue;
      ASSERT_EQ(first_difference(committed, epoch_of(second, replay)).has_value(), truth != replay) << seed;
    }
  }
}

}  // namespace
}  // namespace slowlight
