// GOAL schedules, and through them how any trace's dependencies become waits.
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
  EXPECT_THAT(after_both("0", "requires"), ElementsAre("0>1 9 @120"));
  EXPECT_THAT(after_both("1", "requires"), ElementsAre("0>1 9 @50"));
  EXPECT_THAT(after_both("0", "irequires"), ElementsAre("0>1 9 @70"));
}

TEST_F(Goal, only_a_long_send_waits_for_its_receiver) {
  const auto second_after = [&](int bytes) {
    return flows(pair(fmt::format(
                          "a: send {}b to 1\nb: calc 5\nc: send 9b to 1 tag 1\nb requires a\nc requires b",
                          bytes),
                      "a: calc 700\nb: recv 1b from 0\nb requires a\nrecv 9b from 0 tag 1"))
        .back();
  };
  EXPECT_EQ(second_after(65535), "0>1 9 @5");
  EXPECT_EQ(second_after(65536), "0>1 9 @705");
}

TEST_F(Goal, reads_a_file_however_it_was_saved) {
  for (const std::string_view saved :
       {"num_ranks 2\nrank 0 {\nl1: send 9b to 1 tag 0\n}\nrank 1 {\nl1: recv 9b from 0 tag 0\n}",
        "\ufeff/* a\r\nb */\r\nnum_ranks\t2 \r\nrank 1\r\n{\r\n recv 9 b from 0 // c\r\n}\r\nrank 0{x:send "
        "9b to 1}\r\n\r\n"})
    EXPECT_THAT(flows(text(saved, {"traffic.ranks.hosts=[5, 2]"})), ElementsAre("5>2 9 @0"));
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
  EXPECT_EQ(traffic.listed.size(), 2 * kRounds);
  EXPECT_LT(waits_in(traffic), 10 * kRounds);
}

// A random schedule whose messages take random times, and its plain meaning. A message's size is its name.
struct RandomSchedule {
  static constexpr uint32_t kRanks = 4, kNone = UINT32_MAX;

  struct Step {
    uint32_t rank = 0, cpu = kNone;
    Duration time{};
    uint32_t send = kNone;  // of a receive
    uint64_t bytes = 0;
    std::vector<std::pair<uint32_t, bool>> awaited;  // each with whether its beginning will do
    std::optional<Duration> begin, end;
  };

  // Only steps that are ready together depend on rules for ties, so here sends and first steps have no
  // rivals.
  RandomSchedule(uint32_t seed, Duration unit, uint64_t length) : random(seed) {
    const auto drawn = [&](Duration most) { return 1ns * (1 + random() % to_ns(most)); };
    for (uint64_t bytes = 2; bytes < length; ++bytes) {
      const uint32_t rank = random() % kRanks, peer = (rank + 1 + random() % (kRanks - 1)) % kRanks;
      if (random() % 2 == 0) {
        const Step lead{.rank = rank, .time = drawn(10ms)};
        add(lead, fmt::format("calc {} cpu {}", to_ns(lead.time), 3 + bytes), true);
        const Step calc{.rank = rank,
                        .cpu = static_cast<uint32_t>(random() % 2),
                        .time = drawn(unit),
                        .awaited = {{steps.size() - 1, false}}};
        add(calc, fmt::format("calc {} cpu {}", to_ns(calc.time), calc.cpu), false);
        continue;
      }
      add({.rank = rank, .bytes = bytes}, fmt::format("send {0}b to {1} tag {0} cpu 2", bytes, peer), true);
      times[bytes] = drawn(20ms);
      add({.rank = peer, .send = static_cast<uint32_t>(steps.size() - 1)},
          fmt::format("recv {0}b from {1} tag {0}", bytes, rank), true);
    }
    while (begin_first_ready()) continue;
  }

  void add(Step step, const std::string& operation, bool draws_waits) {
    std::vector<uint32_t>& own = by_rank[step.rank];
    for (size_t count = own.empty() || !draws_waits ? 0 : random() % 4; count > 0; --count)
      step.awaited.emplace_back(own[own.size() - 1 - random() % std::min<size_t>(own.size(), 6)],
                                random() % 5 == 0);
    texts[step.rank] += fmt::format("l{}: {}\n", steps.size(), operation);
    for (const auto& [other, begun] : step.awaited)
      texts[step.rank] += fmt::format("l{} {}requires l{}\n", steps.size(), begun ? "i" : "", other);
    own.push_back(steps.size());
    steps.push_back(std::move(step));
  }

  bool begin_first_ready() {
    Step* first = nullptr;
    Duration first_ready = Duration::max();
    for (Step& step : steps) {
      if (step.begin && !step.end && steps[step.send].begin)
        step.end = std::max(*step.begin, *steps[step.send].begin + times[steps[step.send].bytes]);
      Duration ready = step.begin ? Duration::max() : 0ns;
      for (const auto& [other, begun] : step.awaited)
        ready = std::max(ready, (begun ? steps[other].begin : steps[other].end).value_or(Duration::max()));
      if (ready < first_ready) std::tie(first, first_ready) = std::pair(&step, ready);
    }
    if (first == nullptr) return false;
    first->begin = first->cpu == kNone ? first_ready : std::max(first_ready, free[first->rank][first->cpu]);
    if (first->send == kNone) first->end = *first->begin + first->time;
    if (first->cpu != kNone) free[first->rank][first->cpu] = *first->end;
    return true;
  }

  std::string whole() const {
    std::string all = fmt::format("num_ranks {}\n", kRanks);
    for (uint32_t rank = 0; rank < kRanks; ++rank)
      all += fmt::format("rank {} {{\n{}}}\n", rank, texts[rank]);
    return all;
  }

  std::mt19937 random;
  std::vector<Step> steps;
  std::array<std::vector<uint32_t>, kRanks> by_rank;
  std::array<std::string, kRanks> texts;
  std::array<std::array<Duration, 2>, kRanks> free{};
  std::map<uint64_t, Duration> times;
};

TEST_F(Goal, seeded_traces_have_only_their_messages_and_mean_what_they_say) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    const RandomSchedule schedule(seed, std::array<Duration, 3>{50ns, 1ms, 30ms}[seed % 3],
                                  seed < 95 ? 150 : 1500);
    const TrafficSettings traffic = traffic_of(text(schedule.whole()));
    expect_playable(traffic);
    const IdealTrace trace = played(traffic, [&](const Flow& flow) { return schedule.times.at(flow.bytes); });
    std::map<uint64_t, Duration> begins, meant;
    Duration end{}, meant_end{};
    for (const Flow& flow : all_flows(traffic)) {
      begins[flow.bytes] = trace.begins[flow.id] - kTimeZero;
      end = std::max(end, begins[flow.bytes] + schedule.times.at(flow.bytes));
    }
    for (const IdealEnd& last : trace.ends) end = std::max(end, last.time - kTimeZero);
    for (const RandomSchedule::Step& step : schedule.steps) {
      if (step.bytes != 0) meant[step.bytes] = step.begin.value();
      meant_end = std::max(meant_end, step.end.value());
    }
    ASSERT_TRUE(begins == meant) << "seed " << seed;
    ASSERT_EQ(end, meant_end) << "seed " << seed;
  }
}

TEST_F(Goal, a_rank_without_messages_makes_the_trace_last) {
  const TrafficSettings traffic =
      traffic_of(text("num_ranks 3\nrank 0 {\nsend 9b to 1\n}\nrank 1 {\nrecv 9b from 0\n}\nrank 2 {\ncalc "
                      "70\ncalc 50\n}\n"));
  EXPECT_THAT(played(traffic).ends,
              ElementsAre(testing::FieldsAre(testing::_, 0, time_from_ns(120),
                                             ElementsAre(testing::Pair(2, time_from_ns(120))))));
}

TEST_F(Goal, computations_between_receives_have_few_waits) {
  constexpr int kMessages = 20'000;
  std::string sends, receives = "c0: calc 0\n";
  for (int i = 1; i <= kMessages; ++i) {
    sends += "send 8b to 1\n";
    receives +=
        fmt::format("r{0}: recv 8b from 0\nr{0} requires c{1}\nc{0}: calc 1\nc{0} requires r{0}\n", i, i - 1);
  }
  const TrafficSettings traffic = traffic_of(pair(sends, receives));
  EXPECT_EQ(traffic.listed.size(), kMessages);
  EXPECT_EQ(waits_in(traffic), 2 * kMessages);
  EXPECT_EQ(played(traffic).ends.at(0).time, time_from_ns(kMessages));
}

TEST_F(Goal, tags_differ_beyond_32_bits) {
  EXPECT_THAT(flows(pair("send 9b to 1 tag 4294967297", "recv 9b from 0 tag 4294967297")),
              ElementsAre("0>1 9 @0"));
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
