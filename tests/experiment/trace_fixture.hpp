// What the tests of the trace readers share.
#pragma once

#include <random>

#include "experiment/fixture.hpp"
#include "traffic/all_flows.hpp"

namespace slowlight {

class TraceFolder : public ExperimentFolder {
 protected:
  static Overrides playing(const std::string& name, Overrides more = {}) {
    more.insert(more.begin(), {"traffic.file=" + name, "traffic.start=0s", "stop=1000s"});
    return more;
  }

  Overrides text(std::string_view content, Overrides more = {}) const {
    write("trace.txt", content);
    return playing("trace.txt", std::move(more));
  }

  TrafficSettings traffic_of(const Overrides& overrides) const {
    return load_with(overrides).traffic.value_or(TrafficSettings{});
  }

  // "src>dst bytes @start_ns +delay_ns" of all but the markers.
  std::vector<std::string> flows(const Overrides& overrides) const {
    const TrafficSettings traffic = traffic_of(overrides);
    std::vector<std::string> rows;
    for (const Flow& flow : all_flows(traffic)) {
      if (flow.bytes == 1) continue;
      rows.push_back(fmt::format("{}>{} {} @{} +{}", host_of(flow.src), host_of(flow.dst), flow.bytes,
                                 to_ns(flow.start), to_ns(traffic.waits_of(flow).delay)));
    }
    return rows;
  }

  // Each damaged copy must be refused, or give flows that can be played.
  void fuzz(const std::string& name, const Bytes& whole) const {
    std::mt19937 random(1 + GTEST_FLAG_GET(random_seed));
    int accepted = 0, refused = 0;
    for (int round = 0; round < 500; ++round) {
      Bytes bytes = whole;
      for (size_t edits = 1 + random() % 2; edits > 0; --edits) {
        const size_t at = random() % bytes.size(), size = random() % 3, from = random() % whole.size();
        const std::array<Bytes, 5> patches = {"", Bytes(1, static_cast<char>(random())),
                                              std::to_string(random() % 10), Bytes(random() % 20, '9'),
                                              whole.substr(from, random() % 30)};
        bytes.replace(at, size, patches[random() % patches.size()]);
      }
      write(name, bytes);
      try {
        expect_playable(traffic_of(playing(name)));
        ++accepted;
      } catch (const InputError&) {
        ++refused;
      }
    }
    EXPECT_GT(accepted, 0);
    EXPECT_GT(refused, 0);
  }

  static void expect_playable(const TrafficSettings& traffic) {
    const std::vector<Flow> all = all_flows(traffic);
    for (const Flow& flow : all) {
      EXPECT_TRUE(flow.src != flow.dst && flow.bytes > 0 && flow.start >= kTimeZero);
      const Waits waits = traffic.waits_of(flow);
      EXPECT_GE(waits.delay, 0ns);
      for (const FlowId id : waits.after)
        EXPECT_TRUE(id < flow.id && (all[id].src == flow.src || all[id].dst == flow.src));
    }
  }
};

}  // namespace slowlight
