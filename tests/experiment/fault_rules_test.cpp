#include <set>

#include "experiment/fixture.hpp"

namespace slowlight {
namespace {

// The small experiment has eight cables of each kind.
class FaultRules : public ExperimentFolder {
 protected:
  std::vector<Fault> faults_of(const std::string& rule, int seed = 1) const {
    return load_with({"faults={" + rule + "}", "seed=" + std::to_string(seed)}).faults;
  }
};

TEST_F(FaultRules, a_share_follows_the_seed_and_holds_the_smaller_ones) {
  const Topology topology(load_with({}).topology);
  std::set<LinkId> ever;
  for (int seed = 1; seed <= 30; ++seed) {
    const auto few = faults_of("links: core, share: 25%, down: true", seed).at(0).links;
    const auto many = faults_of("links: core, share: 50%, down: true", seed).at(0).links;
    EXPECT_EQ(std::set(few.begin(), few.end()).size(), 4);
    EXPECT_EQ(std::set(many.begin(), many.end()).size(), 8);
    EXPECT_THAT(few, testing::IsSubsetOf(many));
    ever.insert(few.begin(), few.end());
  }
  EXPECT_EQ(ever.size(), 16);
  for (const LinkId link : ever) EXPECT_THAT(topology.link_name(link), Says("core"));
  EXPECT_TRUE(faults_of("links: all, share: 0, down: true").empty());
  EXPECT_EQ(faults_of("links: fabric, share: 1, loss: 1%").at(0).links.size(), 32);
  EXPECT_EQ(faults_of("links: all, share: 1, rate: 1Gbps").at(0).links.size(), 48);
}

TEST_F(FaultRules, flapping_keeps_its_period_and_ends_at_until) {
  const auto faults = faults_of("switch: core0, down: true, at: 1ms, until: 7001us, every: 3us, for: 2us");
  ASSERT_EQ(faults.size(), 2001);
  for (int i = 0; i <= 2000; ++i) {
    EXPECT_EQ(faults[i].from, kTimeZero + 1ms + i * 3us);
    EXPECT_EQ(faults[i].until - faults[i].from, i < 2000 ? 2us : 1us);
  }
}

TEST_F(FaultRules, each_link_has_its_own_random_bursts) {
  std::map<LinkId, int> bursts;
  std::set<VirtualTime> starts;
  for (const Fault& fault :
       faults_of("links: core, share: 1, loss: 1, every: 10us, for: 2us, timing: random")) {
    ++bursts[fault.links.at(0)];
    starts.insert(fault.from);
  }
  EXPECT_EQ(bursts.size(), 8);
  for (const auto& [link, count] : bursts) EXPECT_NEAR(count, 1000, 100);
  EXPECT_GT(starts.size(), 7500);
}

TEST_F(FaultRules, only_redraw_moves_the_fault) {
  for (const std::string redraw : {"true", "false"}) {
    std::set<std::vector<LinkId>> places;
    for (const Fault& fault :
         faults_of("links: core, share: 12%, down: true, every: 100us, for: 1us, redraw: " + redraw))
      places.insert(fault.links);
    EXPECT_EQ(places.size(), redraw == "true" ? 8 : 1);
  }
}

TEST_F(FaultRules, refuses_what_cannot_be_meant) {
  const auto refused = [&](const std::string& keys) {
    return refusal_with({"faults={down: true, " + keys + "}"});
  };
  EXPECT_THAT(refused("links: core, share: 1%"), Says("rounds to none"));
  EXPECT_THAT(refused("links: core"), Says("share is missing"));
  EXPECT_THAT(refused("switch: core0, share: 1"), Says("needs `links`"));
  EXPECT_THAT(refused("switch: core0, for: 1us"), Says("needs `every`"));
  EXPECT_THAT(refused("switch: core0, for: 2us, every: 1us"), Says("longer than `every`"));
  EXPECT_THAT(refused("switch: core0, for: 1ps, every: 2ps"), Says("limit of 10000."));
}

}  // namespace
}  // namespace slowlight
