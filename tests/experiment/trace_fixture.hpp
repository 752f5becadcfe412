// What the tests of the trace readers share.
#pragma once

#include <random>

#include "experiment/fixture.hpp"
#include "experiment/ideal_trace.hpp"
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

  // With these times for its flows, and none for acknowledgements.
  static IdealTrace played(const TrafficSettings& traffic,
                           const std::function<Duration(const Flow&)>& time_of) {
    std::vector<VirtualTime> done(traffic.listed.size());
    const auto begin = [&](const Flow& flow, VirtualTime time) { done[flow.id] = time + time_of(flow); };
    const auto all_done = [&](NicId /*nic*/, const Waits& waits) {
      return done[std::ranges::max(waits.after, {}, [&](FlowId id) { return done[id]; })];
    };
    return play_ideally(traffic, 0, {begin, all_done});
  }

  static IdealTrace played(const TrafficSettings& traffic) {
    return played(traffic, [](const Flow&) { return 0ns; });
  }

  // "src>dst bytes @begin_ns" of all but the markers, if flows took no time.
  std::vector<std::string> flows(const Overrides& overrides) const {
    const TrafficSettings traffic = traffic_of(overrides);
    const IdealTrace trace = played(traffic);
    std::vector<std::string> rows;
    for (const Flow& flow : all_flows(traffic)) {
      if (flow.bytes == 1) continue;
      rows.push_back(fmt::format("{}>{} {} @{}", host_of(flow.src), host_of(flow.dst), flow.bytes,
                                 to_ns(trace.begins[flow.id])));
    }
    return rows;
  }

  // How many flows and computations are awaited, over all that wait.
  static size_t waits_in(const TrafficSettings& traffic) {
    size_t count = 0;
    for (const WaitTable* table : {&traffic.listed_waits, &traffic.computations.waits})
      table->for_each(
          [&](FlowId, const Waits& waits) { count += waits.after.size() + waits.computations.size(); });
    return count;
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
    const auto expect_known = [&](const Waits& waits, HostId host, FlowId flows, uint32_t computations) {
      EXPECT_GE(waits.delay, 0ns);
      for (const FlowId id : waits.after)
        EXPECT_TRUE(id < flows && (host_of(all[id].src) == host || host_of(all[id].dst) == host));
      for (const ComputationTime time : waits.computations) {
        EXPECT_TRUE(time.number() < computations &&
                    host_of(traffic.computations.all[time.number()].nic) == host);
      }
    };
    for (const Flow& flow : all) {
      EXPECT_TRUE(flow.src != flow.dst && flow.bytes > 0 && flow.start >= kTimeZero);
      expect_known(traffic.waits_of(flow), host_of(flow.src), flow.id, traffic.computations.all.size());
    }
    traffic.computations.waits.for_each([&](uint32_t number, const Waits& waits) {
      expect_known(waits, host_of(traffic.computations.all[number].nic), all.size(), number);
    });
  }
};

}  // namespace slowlight
