// An experiment with toy hosts, and everything that can be seen of a run of it.
#pragma once

#include <string>
#include <vector>

#include "engine/toy_host.hpp"
#include "experiment/experiment.hpp"
#include "results/switch_tables.hpp"

namespace slowlight {

struct Scenario {
  // `yaml` lacks `stop` and `programs`.
  explicit Scenario(const std::string& yaml, Duration length = 10ms);

  std::vector<ToyHost> make_hosts() const;
  LinkId link(std::string_view from, std::string_view to) const;

  std::string text;
  Experiment experiment;
  Topology topology;
  std::vector<std::vector<ToySend>> scripts;  // by host
};

// kRoomy is kPlain with buffers and thresholds that most queues stay within. kWide is that on many small
// racks. kPromising is kAll on a Clos under causal sync, with buffers that are tight only now and then, links
// that flap, and waves of traffic.
enum class Features : uint8_t { kPlain, kRoomy, kWide, kAll, kPromising };

// A small network and a burst of traffic that congests it, traced in full.
Scenario random_scenario(uint64_t seed, Features features);

struct Captured {
  VirtualTime time;
  LinkId port = 0;
  bool inbound = false;
  Bytes bytes;
};

struct NodeTotals {
  uint64_t marks = 0, trims = 0, pauses = 0, paused_ps = 0;
  QueuePeaks::ByPriority peaks{};

  bool operator==(const NodeTotals&) const = default;
};

struct Observed {
  std::vector<std::vector<ToyArrival>> arrivals;  // by host
  std::vector<TraceEvent> trace;
  std::vector<Drop> drops;
  std::vector<PortSample> port_samples;
  std::vector<Captured> captures;
  std::vector<NodeTotals> totals;  // by node
  std::vector<Stall> stalls;       // at the end; the naive simulator leaves this out
  std::vector<SwitchRow> log;

  size_t delivered() const;
};

// Fails the test at the first record that differs.
void expect_same(Observed expected, Observed actual);

}  // namespace slowlight
