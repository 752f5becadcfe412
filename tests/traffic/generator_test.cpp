#include "traffic/generator.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <set>

#include "traffic/portable_math.hpp"

#include "traffic/all_flows.hpp"

namespace slowlight {
namespace {

SizeDistribution fixed(double bytes) { return {{{bytes, 1}}}; }

TrafficSettings quiet(uint32_t hosts = 128) {
  return {.seed = 1,
          .hosts = hosts,
          .host_rate = {100'000'000'000},
          .start = kTimeZero + 100us,
          .duration = 100ms};
}

TrafficSettings busy() {
  TrafficSettings settings = quiet();
  settings.background = {{builtin_sizes("websearch").value_or(std::vector<CdfPoint>{})}, 0.5};
  settings.incast = {64, 64'000, 0.02};
  return settings;
}

double load_of(const std::vector<Flow>& flows, FlowClass kind) {
  double bits = 0;
  for (const Flow& flow : flows) bits += flow.kind == kind ? 8 * static_cast<double>(flow.bytes) : 0;
  return bits / (100e9 * 128 * 0.1);
}

TEST(PortableMath, agrees_with_the_c_library) {
  Random random(1);
  for (int i = 0; i < 10'000; ++i) {
    const double power = 200 * draw_fraction(random) - 100;
    ASSERT_NEAR(portable_log(std::exp(power)), power, 1e-13);
    ASSERT_NEAR(portable_exp(power) / std::exp(power), 1, 1e-13);
  }
}

TEST(Sizes, draws_average_the_mean_in_both_samplings) {
  for (const auto& [sampling, mean] :
       {std::pair(Sampling::kLinear, 1'711'250), {Sampling::kStep, 2'434'900}}) {
    const SizeDistribution sizes{builtin_sizes("websearch").value_or(std::vector<CdfPoint>{}), sampling};
    EXPECT_NEAR(sizes.mean(), mean, 0.01);
    Random random(1);
    double sum = 0;
    for (int i = 0; i < 1'000'000; ++i) sum += static_cast<double>(sizes.draw(random));
    EXPECT_NEAR(sum / 1e6, mean, mean * 0.01);
  }
}

TEST(Sizes, builtin_means_are_the_published_ones) {
  const std::map<std::string_view, double> means = {
      {"datamining", 12'658'199}, {"hadoop", 120'421}, {"storage", 40'870}, {"websearch", 1'711'250}};
  for (std::string_view name : builtin_size_names()) {
    EXPECT_NEAR(SizeDistribution{builtin_sizes(name).value_or(std::vector<CdfPoint>{})}.mean(),
                means.at(name), 0.5)
        << name;
  }
}

TEST(Generator, offers_the_load_in_order_between_different_hosts) {
  const auto flows = all_flows(busy());
  EXPECT_NEAR(load_of(flows, FlowClass::kBackground), 0.5, 0.015);
  EXPECT_NEAR(load_of(flows, FlowClass::kIncast), 0.02, 0.002);
  EXPECT_NEAR(expected_flows(busy()) / static_cast<double>(flows.size()), 1, 0.05);
  EXPECT_TRUE(std::ranges::is_sorted(flows, {}, &Flow::start));
  EXPECT_GE(flows.front().start, kTimeZero + 100us);
  EXPECT_LT(flows.back().start, kTimeZero + 100'100us);
  std::vector<int> sent(128);
  for (FlowId id = 0; const Flow& flow : flows) {
    ASSERT_EQ(flow.id, id++);
    ASSERT_NE(flow.src, flow.dst);
    ++sent.at(host_of(flow.src));
  }
  EXPECT_LT(std::ranges::max(sent), 1.3 * std::ranges::min(sent));
}

TEST(Generator, gaps_are_exponential) {
  TrafficSettings settings = quiet();
  settings.background = {fixed(800'000), 0.5};  // a flow every microsecond
  const auto flows = all_flows(settings);
  double long_gaps = 0;
  for (size_t i = 1; i < flows.size(); ++i) long_gaps += flows[i].start - flows[i - 1].start > 2us;
  EXPECT_NEAR(long_gaps / static_cast<double>(flows.size()), std::exp(-2), 0.005);
}

TEST(Generator, a_shorter_duration_gives_a_prefix_and_another_seed_other_flows) {
  TrafficSettings settings = busy();
  const auto whole = all_flows(settings);
  settings.duration = 5ms;
  const auto cut = all_flows(settings);
  EXPECT_TRUE(std::equal(cut.begin(), cut.end(), whole.begin()));
  EXPECT_GE(whole[cut.size()].start, settings.start + 5ms);
  settings.seed = 2;
  EXPECT_NE(all_flows(settings).front(), cut.front());
}

TEST(Generator, a_single_incast_has_distinct_senders) {
  TrafficSettings settings = quiet(9);
  settings.incast = {8, 1000, 0, 4};
  std::multiset<int> senders;
  for (const Flow& flow : all_flows(settings)) {
    EXPECT_EQ(std::tuple(flow.dst, flow.bytes, flow.start), std::tuple(4, 1000, settings.start));
    senders.insert(host_of(flow.src));
  }
  EXPECT_THAT(senders, testing::ElementsAre(0, 1, 2, 3, 5, 6, 7, 8));
}

TEST(Generator, zipf_destinations_have_their_shares_and_move) {
  TrafficSettings settings = quiet(4);
  settings.background = {fixed(10'000), 0.5, ZipfSettings{1, 25ms}};
  std::array<std::array<double, 4>, 4> counts{};
  for (const Flow& flow : all_flows(settings))
    ++counts.at((flow.start - settings.start) / 25ms)[host_of(flow.dst)];
  std::set<ptrdiff_t> hottest;
  for (auto& period : counts) {
    hottest.insert(std::ranges::max_element(period) - period.begin());
    std::ranges::sort(period, std::greater{});
    for (int rank = 2; rank <= 4; ++rank) EXPECT_NEAR(period[0] / period[rank - 1], rank, rank * 0.04);
  }
  EXPECT_GT(hottest.size(), 1);
}

TEST(Generator, a_reply_waits_for_its_request) {
  TrafficSettings settings = quiet();
  settings.request_reply = {fixed(1000), fixed(99'000), 0.1};
  const auto flows = all_flows(settings);
  EXPECT_NEAR(load_of(flows, FlowClass::kRequest) + load_of(flows, FlowClass::kReply), 0.1, 0.002);
  for (FlowId id = 0; id < flows.size(); id += 2) {
    const Flow& request = flows[id];
    ASSERT_EQ(flows[id + 1], (Flow{id + 1, id, request.dst, request.src, FlowClass::kReply,
                                   FlowOrigin::kArrival, 0, 99'000, request.start}));
  }
}

TEST(Generator, a_permutation_uses_each_host_once_each_way) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    TrafficSettings settings = quiet();
    settings.seed = seed;
    settings.collectives = {{CollectiveShape::kPermutation, FlowClass::kPermutation, {3, 5, 8, 9}, 1000}};
    std::multiset<int> sources, destinations;
    for (const Flow& flow : all_flows(settings)) {
      ASSERT_NE(flow.src, flow.dst);
      sources.insert(host_of(flow.src));
      destinations.insert(host_of(flow.dst));
    }
    ASSERT_THAT(sources, testing::ElementsAre(3, 5, 8, 9));
    ASSERT_EQ(sources, destinations);
  }
}

TEST(Generator, all_to_all_has_every_pair_once) {
  TrafficSettings settings = quiet();
  settings.collectives = {{CollectiveShape::kAllToAll, FlowClass::kAllToAll, {1, 2, 7}, 1000}};
  std::multiset<int> pairs;
  for (const Flow& flow : all_flows(settings)) pairs.insert(host_of(flow.src) * 10 + host_of(flow.dst));
  EXPECT_THAT(pairs, testing::ElementsAre(12, 17, 21, 27, 71, 72));
}

TEST(Generator, each_step_of_a_ring_waits_for_the_chunk_that_its_sender_got) {
  TrafficSettings settings = quiet();
  settings.collectives = {{CollectiveShape::kRingAllReduce, FlowClass::kAllReduce, {1, 2, 7, 9}, 4001}};
  const auto flows = all_flows(settings);
  ASSERT_EQ(flows.size(), 4 * 6);
  for (const Flow& flow : flows) {
    EXPECT_EQ(flow.bytes, 1001);
    EXPECT_EQ(flow.after == kNoFlow, flow.id < 4);
    EXPECT_TRUE(flow.id < 4 || (flows[flow.after].dst == flow.src && flow.after / 4 == flow.id / 4 - 1));
  }
}

}  // namespace
}  // namespace slowlight
