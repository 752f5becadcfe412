// A packed graph in the host's resolver, against the rule as a plain simulation.
#include "traffic/wait_graph.hpp"

#include <gmock/gmock.h>

#include <map>

#include "base/random.hpp"
#include "contract/wait_resolver.hpp"

namespace slowlight {
namespace {

using contract::Release;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Role = WaitGraph::Role;
using Term = WaitGraph::Term;
using Times = std::map<uint32_t, int64_t>;

class ResolvingHost final : contract::WaitResolver::Client {
 public:
  explicit ResolvingHost(const WaitGraph& graph) : file_(graph.pack()) {
    resolver_.begin();
    wake_ns_ = resolver_.advance(0);
  }

  void wait_until(int64_t ns) {
    while (wake_ns_ <= ns) wake_ns_ = resolver_.advance(now_ns_ = wake_ns_);
    now_ns_ = ns;
  }

  void report(uint32_t flow, int64_t done_ns, int64_t late_ns = 0) {
    wait_until(done_ns + late_ns - 1);
    now_ns_ = done_ns + late_ns;
    resolver_.report(flow, done_ns);
    wake_ns_ = resolver_.advance(now_ns_);
  }

  size_t memory_bytes() const { return arena_.high_water_bytes(); }

  Times starts, told_at;
  std::map<uint32_t, Release> releases;
  std::map<uint32_t, std::vector<uint32_t>> programs;

 private:
  void read_graph(void* to, uint64_t bytes, uint64_t offset) override {
    ASSERT_EQ(file_.copy(static_cast<char*>(to), bytes, offset), bytes);
  }

  void on_release(const Release& release, uint32_t audience) override {
    EXPECT_TRUE(starts.emplace(release.id, release.time_ns).second);
    told_at[release.id] = now_ns_;
    releases[release.id] = release;
    if (release.role == Role::kFlow)
      resolver_.for_each_program(audience,
                                 [&](uint32_t program) { programs[release.id].push_back(program); });
  }

  struct alignas(64) Line {
    char bytes[64];
  };

  const Bytes file_;
  std::vector<Line> memory_{4096};
  Arena arena_{memory_.data(), memory_.size() * sizeof(Line)};
  contract::WaitResolver resolver_{arena_, *this};
  int64_t now_ns_ = 0, wake_ns_ = 0;
};

constexpr Term done(uint32_t flow, int64_t delay_ns = 0) { return {Term::Kind::kFlowDone, flow, delay_ns}; }
constexpr Term over(uint32_t node) { return {Term::Kind::kNodeOver, node}; }
constexpr WaitGraph::Node flow(uint32_t id) { return {.role = Role::kFlow, .id = id}; }
constexpr WaitGraph::Node computation(int64_t ns) { return {.delay_ns = ns, .processor = 7}; }

TEST(WaitGraph, a_start_is_told_at_the_last_report_and_names_the_one_that_decided) {
  WaitGraph graph;
  graph.add({.role = Role::kFlow, .id = 9, .delay_ns = 50}, std::array{done(1, 500), done(2)});
  ResolvingHost host(graph);
  host.report(1, 100);
  host.report(1, 150);
  host.report(3, 160);
  EXPECT_THAT(host.starts, IsEmpty());
  host.report(2, 200);
  EXPECT_THAT(host.starts, ElementsAre(Pair(9, 650)));
  EXPECT_EQ(host.told_at[9], 200);
  EXPECT_EQ(std::pair(host.releases[9].after, host.releases[9].delay_ns), std::pair(1U, int64_t{550}));
}

TEST(WaitGraph, a_late_report_keeps_its_turn_at_a_processor) {
  WaitGraph graph;
  const auto by_clock = graph.add({.earliest_ns = 102, .delay_ns = 1000, .processor = 7}, {});
  const auto by_report = graph.add(computation(30), std::array{done(1)});
  graph.add(flow(5), std::array{over(by_clock)});
  graph.add(flow(6), std::array{over(by_report)});
  ResolvingHost host(graph);
  host.report(1, 100, 5);
  host.wait_until(2000);
  EXPECT_THAT(host.starts, ElementsAre(Pair(5, 1130), Pair(6, 130)));
}

TEST(WaitGraph, what_takes_no_time_goes_first_in_any_order_of_reports_of_one_time) {
  WaitGraph graph;
  graph.add(flow(5), std::array{over(graph.add(computation(70), std::array{done(0)}))});
  graph.add(flow(6), std::array{over(graph.add(computation(1000), std::array{done(1)}))});
  graph.add(flow(7), std::array{over(graph.add(computation(1000), std::array{done(2)}))});
  graph.add(flow(8), std::array{over(graph.add(computation(0), std::array{done(3)}))});
  graph.add(flow(9), std::array{over(graph.add(computation(0), std::array{done(4)}))});
  for (const auto& order : {std::array{3U, 1U, 2U}, std::array{1U, 3U, 2U}, std::array{1U, 2U, 3U}}) {
    ResolvingHost host(graph);
    host.report(0, 50);
    for (const uint32_t id : order) host.report(id, 100);
    host.report(4, 101);
    EXPECT_THAT(host.starts,
                ElementsAre(Pair(5, 120), Pair(6, 1120), Pair(7, 2120), Pair(8, 120), Pair(9, 2120)));
    EXPECT_EQ(host.told_at[6], 100);
  }
}

TEST(WaitGraph, each_player_is_told_of_its_own_classes) {
  WaitGraph graph;
  graph.add({.role = Role::kFlow, .id = 5, .kind = FlowClass::kBackground}, std::array{done(1)});
  graph.add({.role = Role::kFlow, .id = 6, .kind = FlowClass::kIncast}, std::array{done(1)});
  graph.add_player(0, {true, false});
  graph.add_player(2, {false, true});
  graph.add_player(3, {});
  ResolvingHost host(graph);
  host.report(1, 100);
  EXPECT_THAT(host.programs, ElementsAre(Pair(5, ElementsAre(2, 3)), Pair(6, ElementsAre(0, 3))));
}

TEST(WaitGraph, a_long_chain_takes_a_few_words_a_flow_in_the_file_and_a_bit_in_the_host) {
  constexpr uint32_t kFlows = 40'000;
  WaitGraph graph;
  for (uint32_t id = 2; id < kFlows; ++id) graph.add(flow(id), std::array{done(id - 2), done(id - 1)});
  EXPECT_LT(graph.pack().size(), 29 * kFlows);
  ResolvingHost host(graph);
  for (uint32_t id = 0; id < kFlows; ++id) host.report(id, 10 + id);
  EXPECT_EQ(host.starts.size(), kFlows - 2);
  EXPECT_LT(host.memory_bytes(), kFlows / 4);
}

struct DrawnNode {
  WaitGraph::Node node;
  std::vector<Term> terms;
};

// Times are small, so that many are equal.
std::vector<DrawnNode> draw_nodes(Random& random, uint32_t flows) {
  std::vector<DrawnNode> nodes(1 + random.below(60));
  for (uint32_t id = 0; auto& [node, terms] : nodes) {
    node = {
        .role = random.below(2) != 0 ? Role::kFlow : Role::kMark,
        .id = id,
        .earliest_ns = static_cast<int64_t>(random.below(4) == 0 ? random.below(300) : 0),
        .delay_ns = static_cast<int64_t>(random.below(3) != 0 ? random.below(40) : 0),
        .processor = random.below(2) != 0 ? static_cast<uint32_t>(random.below(3)) : WaitGraph::kNoProcessor};
    const bool takes_some = random.below(8) == 0;
    for (uint64_t left = random.below(4); left != 0; --left) {
      const auto kind =
          id == 0 || takes_some ? Term::Kind::kFlowDone : static_cast<Term::Kind>(random.below(3));
      terms.push_back({kind, static_cast<uint32_t>(random.below(kind == Term::Kind::kFlowDone ? flows : id)),
                       static_cast<int64_t>(!takes_some && random.below(5) == 0 ? random.below(30) : 0)});
    }
    if (takes_some && !terms.empty()) node.enough = 1 + random.below(terms.size());
    ++id;
  }
  return nodes;
}

// With all reports in hand, it begins one node after another: those without a processor first.
Times simulate(const std::vector<DrawnNode>& nodes, const Times& reports) {
  Times begun, ended, free;
  while (ended.size() < nodes.size()) {
    std::optional<std::tuple<bool, int64_t, bool, uint32_t>> first;
    for (const auto& [node, terms] : nodes) {
      std::vector<int64_t> times;
      for (const Term& term : terms) {
        const Times& known =
            *std::array<const Times*, 3>{&reports, &ended, &begun}[static_cast<size_t>(term.kind)];
        if (known.contains(term.id)) times.push_back(known.at(term.id) + term.delay_ns);
      }
      if (ended.contains(node.id) || times.size() < terms.size()) continue;
      std::ranges::sort(times);
      const int64_t ready = terms.empty()      ? node.earliest_ns
                            : node.enough != 0 ? times[node.enough - 1]
                                               : times.back();
      const std::tuple turn(node.processor != WaitGraph::kNoProcessor, ready, node.delay_ns != 0, node.id);
      first = std::min(first.value_or(turn), turn);
    }
    const auto [computes, ready, has_delay, id] = first.value();
    const WaitGraph::Node& node = nodes[id].node;
    begun[id] = computes ? std::max(ready, free[node.processor]) : ready;
    free[node.processor] = ended[id] = std::max(begun[id] + node.delay_ns, node.earliest_ns);
  }
  return ended;
}

TEST(WaitGraph, drawn_graphs_start_all_when_a_simulation_does_and_tell_of_none_late) {
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    Random random(seed);
    const auto flows = static_cast<uint32_t>(1 + random.below(20));
    const std::vector<DrawnNode> nodes = draw_nodes(random, flows);
    WaitGraph graph;
    for (const auto& [node, terms] : nodes) graph.add(node, terms);
    ResolvingHost host(graph);
    Times reports;
    for (int64_t ns = 1; reports.size() < flows; ns += 1 + static_cast<int64_t>(random.below(20))) {
      const auto id = static_cast<uint32_t>(random.below(flows));
      if (reports.emplace(id, ns).second) host.report(id, ns);
    }
    host.wait_until(1'000'000);
    ASSERT_EQ(host.starts, simulate(nodes, reports)) << "seed " << seed;
    for (const auto& [id, start_ns] : host.starts) {
      const Release& release = host.releases[id];
      ASSERT_LE(host.told_at[id], start_ns) << "seed " << seed;
      ASSERT_TRUE(release.after == Release::kNone || start_ns - release.delay_ns == reports[release.after]);
    }
  }
}

}  // namespace
}  // namespace slowlight
