#include "experiment/path_survey.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "experiment/ideal_time.hpp"
#include "experiment/plain_survey.hpp"

namespace slowlight {
namespace {

// Layers of switches, so that pairs have many paths, with few or many kinds of link.
TopologySettings random_graph(Random& random) {
  const uint64_t rates = 1 + random.below(4), latencies = 1 + random.below(3),
                 host_factor = 1 + random.below(5);
  const auto medium = [&](uint64_t factor) {
    return Medium{Rate{factor * (7'000'000'000 + 3'000'000'001 * random.below(rates))},
                  1us + 100ns * static_cast<int64_t>(random.below(latencies))};
  };
  const uint32_t hosts = 10, width = 1 + random.below(4), switches = width * (2 + random.below(5));
  Graph graph{.hosts = hosts};
  for (NodeId host = 0; host < hosts; ++host)
    graph.cables.push_back({host, NodeId(hosts + random.below(switches)), medium(host_factor)});
  for (uint32_t i = 0; i < switches; ++i) {
    graph.switches.push_back("s" + std::to_string(i));
    for (uint64_t cables = i == 0 ? 0 : 1 + random.below(4); cables > 0; --cables) {
      const uint32_t other = i < width ? i - 1 : (i / width - 1) * width + random.below(width);
      graph.cables.push_back({NodeId(hosts + i), NodeId(hosts + other), medium(1)});
    }
  }
  return {.graph = graph};
}

struct Seen {
  int capped = 0, limiting = 0, detours = 0;
};

void compare(const PathSurvey& quick, const PlainSurvey& plain, Rate host_rate, Seen& seen) {
  ASSERT_TRUE(std::ranges::equal(quick.quickest, plain.quickest));
  ASSERT_EQ(quick.spread_rate.has_value(), plain.spread_rate.has_value());
  seen.capped += quick.spread_rate < plain.spread_rate;
  seen.limiting += quick.spread_rate.value_or(host_rate) < host_rate;
  for (const uint64_t bytes : {0, 1, 1472, 1473, 2944, 5000, 123'456, 1'000'000'007}) {
    for (const uint32_t packet_bytes : {100, 1500}) {
      ASSERT_EQ(time_between_switches(quick, bytes, packet_bytes, host_rate),
                time_between_switches({plain.quickest, plain.spread_rate}, bytes, packet_bytes, host_rate));
    }
  }
}

TEST(PathSurveyor, gives_the_times_of_a_plain_survey_of_each_pair) {
  Seen seen;
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const Topology topology(random_graph(random));
    SwitchSettings switches;
    for (TierSettings& tier : switches.tiers) {
      tier.routing = random.below(3) == 0 ? Routing::kEcmp : Routing::kSpray;
      tier.latency = 100ns * static_cast<int64_t>(random.below(2));
    }
    std::vector<std::vector<LinkId>> outages(2);
    for (LinkId link = 0; link < topology.links().size(); ++link) {
      if (const size_t outage = random.below(5); outage < outages.size()) outages[outage].push_back(link);
    }
    PathSurveyor surveyor(topology, switches, outages,
                          [&](NodeId at) { return switches.of(topology, at).routing != Routing::kEcmp; });
    for (int pair = 0; pair < 60; ++pair) {
      const NicId from(random.below(topology.nics())), to(random.below(topology.nics()));
      if (from == to) continue;
      const Rate host_rate = std::min(topology.uplink(from).rate, topology.uplink(to).rate);
      compare(surveyor.survey(from, to), survey_plainly(topology, switches, from, to), host_rate, seen);
      for (size_t outage = 0; outage < outages.size(); ++outage) {
        const auto quick = surveyor.survey_detours(from, to, outage);
        const auto plain = survey_detours_plainly(topology, switches, from, to, outages[outage]);
        ASSERT_EQ(quick.has_value(), plain.has_value());
        if (quick && plain) compare(*quick, *plain, host_rate, seen);
        seen.detours += quick.has_value();
      }
    }
  }
  EXPECT_GT(std::min({seen.capped, seen.limiting, seen.detours}), 100);
}

}  // namespace
}  // namespace slowlight
