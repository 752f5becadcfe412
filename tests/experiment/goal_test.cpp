// GOAL schedules, and through them how any trace's dependencies become waits.
#include "experiment/ideal_time.hpp"
#include "experiment/trace_fixture.hpp"

namespace slowlight {
namespace {

using testing::ElementsAre;

class Goal : public TraceFolder {
 protected:
  Overrides pair(std::string_view first, std::string_view second, Overrides more = {}) const {
    return text(fmt::format("num_ranks 2\nrank 0 {{\n{}\n}}\nrank 1 {{\n{}\n}}\n", first, second),
                std::move(more));
  }
};

TEST_F(Goal, a_processor_computes_one_thing_at_a_time) {
  const auto after_both = [&](std::string_view cpu, std::string_view word) {
    return flows(pair(fmt::format("a: calc 70\nb: calc 50 cpu {}\nc: send 9b to 1 cpu 2\nc {} b", cpu, word),
                      "recv 9b from 0"));
  };
  EXPECT_THAT(after_both("0", "requires"), ElementsAre("0>1 9 @120 +0"));
  EXPECT_THAT(after_both("1", "requires"), ElementsAre("0>1 9 @50 +0"));
  EXPECT_THAT(after_both("0", "irequires"), ElementsAre("0>1 9 @70 +0"));
}

TEST_F(Goal, only_a_long_send_waits_for_its_receiver) {
  const auto second_after = [&](int bytes) {
    return flows(pair(fmt::format(
                          "a: send {}b to 1\nb: calc 5\nc: send 9b to 1 tag 1\nb requires a\nc requires b",
                          bytes),
                      "a: calc 700\nb: recv 1b from 0\nb requires a\nrecv 9b from 0 tag 1"))
        .back();
  };
  EXPECT_EQ(second_after(65535), "0>1 9 @5 +0");
  EXPECT_EQ(second_after(65536), "0>1 9 @705 +5");
}

TEST_F(Goal, reads_a_file_however_it_was_saved) {
  for (const std::string_view saved :
       {"num_ranks 2\nrank 0 {\nl1: send 9b to 1 tag 0\n}\nrank 1 {\nl1: recv 9b from 0 tag 0\n}",
        "\ufeff/* a\r\nb */\r\nnum_ranks\t2 \r\nrank 1\r\n{\r\n recv 9 b from 0 // c\r\n}\r\nrank 0{x:send "
        "9b to 1}\r\n\r\n"})
    EXPECT_THAT(flows(text(saved, {"traffic.ranks.hosts=[5, 2]"})), ElementsAre("5>2 9 @0 +0"));
}

TEST_F(Goal, refuses_by_name) {
  EXPECT_THAT(refusal_with(pair("send 9b to 1", "recv 9b from -1")), Says("trace.txt:6", "wildcard"));
  EXPECT_THAT(refusal_with(pair("send 9b to 1 tag 3", "")),
              Says("trace.txt:3", "never gets to a receive with tag 3"));
  EXPECT_THAT(refusal_with(pair("a: calc 1\nb: calc 1\na requires b\nb requires a", "")), Says("circle"));
  EXPECT_THAT(refusal_with(pair("a: calc 1\na requires b", "")), Says("trace.txt:4", "no step"));
  EXPECT_THAT(refusal_with(pair("put 9b to 1", "")), Says("put", "not supported"));
  EXPECT_THAT(refusal_with(pair("send 64.000b to 1", "")), Says("digits alone"));
  EXPECT_THAT(refusal_with(pair("send 9b to 1 nic 1", "recv 9b from 0")), Says("no such NIC"));
  EXPECT_THAT(refusal_with(pair("calc 2000000000000000\ncalc 2000000000000000", "")), Says("30 days"));
  EXPECT_THAT(refusal_with(text("num_ranks 2\nrank 0 {\n}\n")), Says("without rank 1"));
  EXPECT_THAT(refusal_with(text("num_ranks 9999999\n")), Says("limit"));
}

TEST_F(Goal, a_long_chain_has_few_waits_for_each_flow) {
  constexpr int kRounds = 2000;
  std::string source, relay = "s0: calc 0\n", sink;
  for (int i = 1; i <= kRounds; ++i) {
    source += fmt::format("c{0}: calc 9000\ns{0}: send 9b to 1\ns{0} requires c{0}\n", i);
    if (i > 1) source += fmt::format("c{} requires s{}\n", i, i - 1);
    relay += fmt::format("r{0}: recv 9b from 0\ns{0}: send 9b to 2\ns{0} requires r{0}\nr{0} requires s{1}\n",
                         i, i - 1);
    sink += "recv 9b from 1\n";
  }
  const TrafficSettings traffic = traffic_of(
      text(fmt::format("num_ranks 3\nrank 0 {{{}}}\nrank 1 {{{}}}\nrank 2 {{{}}}", source, relay, sink)));
  EXPECT_LT(traffic.listed.size(), 2.1 * kRounds);
  traffic.listed_waits.for_each([](FlowId, const Waits& waits) { EXPECT_LT(waits.after.size(), 40); });
}

// A random schedule whose messages take random times, and when each is sent by its plain meaning. A message's
// size is its name.
struct RandomSchedule {
  static constexpr uint32_t kRanks = 4;

  RandomSchedule(uint32_t seed, Duration unit, uint64_t length = 150) : random(seed) {
    for (uint64_t bytes = 2; bytes < length; ++bytes) {
      const uint32_t rank = random() % kRanks, peer = (rank + 1 + random() % (kRanks - 1)) % kRanks;
      if (random() % 2 == 0) {
        const Duration time = unit * static_cast<int>(random() % 5);
        add(rank, fmt::format("calc {} cpu {}", to_ns(time), bytes)) += time;
        continue;
      }
      begins[bytes] = add(rank, fmt::format("send {0}b to {1} tag {0}", bytes, peer));
      times[bytes] = 20us * (1 << random() % 8);
      Duration& end = add(peer, fmt::format("recv {0}b from {1} tag {0}", bytes, rank));
      end = std::max(end, begins[bytes] + times[bytes]);
    }
  }

  Duration& add(uint32_t rank, const std::string& operation) {
    const size_t label = ends[rank].size();
    texts[rank] += fmt::format("l{}: {}\n", label, operation);
    Duration ready{};
    for (size_t count = label == 0 ? 0 : 1 + random() % 3; count > 0; --count) {
      const size_t awaited = label - 1 - random() % std::min<size_t>(label, 6);
      texts[rank] += fmt::format("l{} requires l{}\n", label, awaited);
      ready = std::max(ready, ends[rank][awaited]);
    }
    return ends[rank].emplace_back(ready);
  }

  std::string whole() const {
    std::string all = fmt::format("num_ranks {}\n", kRanks);
    for (uint32_t rank = 0; rank < kRanks; ++rank)
      all += fmt::format("rank {} {{\n{}}}\n", rank, texts[rank]);
    return all;
  }

  std::mt19937 random;
  std::array<std::string, kRanks> texts;
  std::array<std::vector<Duration>, kRanks> ends;
  std::map<uint64_t, Duration> begins, times;
};

// Its flows, played by their waits, against that meaning.
struct Lateness {
  Lateness(const RandomSchedule& schedule, const Experiment& experiment, bool is_exact = false) {
    const TrafficSettings traffic = experiment.traffic.value_or(TrafficSettings{});
    const Topology topology(experiment.topology);
    EmptyNetwork network(experiment, topology);
    const auto latency = [&](const Flow& flow) {
      return std::chrono::floor<std::chrono::nanoseconds>(network.acknowledgement(flow.dst, flow.src));
    };
    const std::vector<Flow> all = all_flows(traffic);
    std::vector<Duration> received, acknowledged;
    for (const Flow& flow : all) {
      Duration begin = flow.start - kTimeZero;
      const Waits waits = traffic.waits_of(flow);
      for (size_t place = 0; const FlowId id : waits.after) {
        const Duration done = all[id].src == flow.src ? acknowledged[id] : received[id];
        begin = std::max(begin, done + (is_exact ? waits.delay_after(place++) : waits.delay));
      }
      received.push_back(begin + (flow.bytes == 1 ? latency(flow) : schedule.times.at(flow.bytes)));
      acknowledged.push_back(is_exact && waits.span ? begin + *waits.span : received.back() + latency(flow));
      markers += flow.bytes == 1 ? 1 : 0;
      if (flow.bytes == 1) continue;
      const int64_t late_ns = to_ns(begin) - to_ns(schedule.begins.at(flow.bytes));
      least_ns = std::min(least_ns, late_ns);
      most_ns = std::max(most_ns, late_ns);
    }
    EXPECT_EQ(all.size() - markers, schedule.begins.size());
  }

  int64_t least_ns = 0, most_ns = 0;
  size_t markers = 0;
};

TEST_F(Goal, no_flow_is_early_and_all_are_on_time_if_computations_outlast_a_round_trip) {
  size_t markers = 0;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    const bool is_coarse = seed % 2 == 0;
    const RandomSchedule schedule(seed, is_coarse ? 100us : 1us);
    const Lateness late(schedule, load_with(text(schedule.whole())));
    markers += late.markers;
    ASSERT_EQ(late.least_ns, 0) << "seed " << seed;
    ASSERT_TRUE(!is_coarse || late.most_ns == 0) << "seed " << seed << ": " << late.most_ns;
  }
  EXPECT_GT(markers, 1000);
}

TEST_F(Goal, by_the_exact_list_a_trace_of_any_length_is_on_time) {
  for (uint32_t seed = 0; const uint64_t length : {300, 3000}) {
    for (const Duration unit : std::array<Duration, 4>{50ns, 1us, 5us, 20us}) {
      const RandomSchedule schedule(++seed, unit, length);
      const Lateness late(schedule, load_with(text(schedule.whole())), true);
      EXPECT_EQ(late.least_ns, 0) << "seed " << seed;
      EXPECT_EQ(late.most_ns, 0) << "seed " << seed;
    }
  }
}

TEST_F(Goal, tags_differ_beyond_32_bits) {
  EXPECT_THAT(flows(pair("send 9b to 1 tag 4294967297", "recv 9b from 0 tag 4294967297")),
              ElementsAre("0>1 9 @0 +0"));
  EXPECT_THAT(refusal_with(pair("send 9b to 1 tag 4294967297", "recv 9b from 0 tag 1")),
              Says("never gets to"));
}

TEST_F(Goal, a_long_stream_of_receives_ends_with_all_its_messages) {
  std::string sends, receives = "s: send 7b to 0\ns requires r19999\n";
  for (int i = 0; i < 20'000; ++i) {
    sends += "send 8b to 1\n";
    receives += fmt::format("r{}: recv 8b from 0\n", i);
    if (i > 0) receives += fmt::format("r{} requires r{}\n", i, i - 1);
  }
  const TrafficSettings traffic = traffic_of(pair(sends + "recv 7b from 1", receives));
  EXPECT_EQ(traffic.waits_of(all_flows(traffic).back()).after.size(), 20'000);
}

TEST_F(Goal, survives_damage) {
  fuzz("a.goal",
       "num_ranks 3\nrank 0 {\na: calc 80000\nb: send 70000b to 1 tag 2\nb requires a\nrecv 5b from 1\n}\n/* "
       "x */\n"
       "rank 1 {\n1: recv 70000b from 0 tag 2\n2: recv 8b from 2\n3: calc 9000 cpu 1\n4: send 5b to 0 nic 0\n"
       "3 requires 1\n4 requires 3\n4 requires 2\n2 irequires 1\n}\nrank 2 {\nsend 8b to 1 // y\n}\n");
}

}  // namespace
}  // namespace slowlight
