#include "plan/workload.hpp"

#include <algorithm>
#include <array>

#include "placement/placement.hpp"
#include "traffic/generator.hpp"

namespace slowlight {
namespace {

// A flow needs its sender and its receiver free at once, so links drain a backlog at about this share of
// their rate.
constexpr double kLinkEfficiency = 0.8;

// Links that are shared fairly serve each flow at the rate that the load leaves, but never slower than this.
constexpr double kFlowShareMin = 0.2;

double bytes_per_ps(const TrafficSettings& traffic) {
  return traffic.host_rate.bits_per_second / 8e12 / traffic.nics.host_nics();
}

std::vector<Flow> flows_under_way(const TrafficSettings& traffic, Duration length) {
  const double load = traffic.background ? traffic.background->load : 0;
  const double service = bytes_per_ps(traffic) * std::max(kFlowShareMin, 1 - load);
  const VirtualTime middle = traffic.start + std::chrono::floor<std::chrono::nanoseconds>(
                                                 std::min<Duration>(traffic.duration / 2, 20ms));
  TrafficSettings prefix = traffic;
  prefix.cool_down = {};
  prefix.duration = std::min(traffic.duration, middle - traffic.start + length);
  std::vector<Flow> flows;
  for_each_flow(prefix, [&](Flow flow) {
    const double served = std::max(0.0, to_ps(middle - flow.start) * service);
    if (served >= flow.bytes || flow.start >= middle + length || flow.after != kNoFlow) return;
    flow.id = flows.size();
    flow.bytes -= static_cast<uint64_t>(served);
    flow.start = traffic.start + std::max(Duration::zero(), flow.start - middle);
    flows.push_back(flow);
  });
  return flows;
}

}  // namespace

Workload estimate_workload(const Experiment& experiment) {
  Workload workload{experiment.stop - kTimeZero};
  if (!experiment.traffic) return workload;
  const TrafficSettings& traffic = *experiment.traffic;
  const Topology topology(experiment.topology);
  const double rate = bytes_per_ps(traffic) * kLinkEfficiency;
  std::vector<double> free_ps(size_t{2} * topology.nics());  // when each NIC's link is next free, each way
  double awaited_ps = to_ps(traffic.last_start());  // a cool-down ends once the measured flows are done
  for_each_flow(traffic, [&](const Flow& flow) {
    if (to_ps(flow.start) > awaited_ps || flow.is_inside()) return;
    workload.flow_bytes += flow.bytes;
    for (const size_t way : {2 * topology.link_of(flow.src), 2 * topology.link_of(flow.dst) + 1}) {
      free_ps[way] = std::max<double>(free_ps[way], to_ps(flow.start)) + flow.bytes / rate;
      if (traffic.awaits(flow)) awaited_ps = std::max(awaited_ps, free_ps[way]);
    }
  });
  // What either end still has queued when the run ends is never sent.
  const double end_ps = std::min<double>(awaited_ps, to_ps(experiment.stop));
  std::array<double, 2> unsent{};
  for (size_t way = 0; way < free_ps.size(); ++way)
    unsent[way % 2] += std::max(0.0, free_ps[way] - end_ps) * rate;
  workload.flow_bytes -= std::ranges::max(unsent);
  workload.length = Duration{static_cast<int64_t>(std::min(end_ps, std::ranges::max(free_ps)))};
  return workload;
}

Duration sample_length(const Experiment& experiment, const Workload& workload) {
  constexpr Duration kLengthMin = 600us;
  constexpr double kPackets = 50'000;
  if (workload.flow_bytes <= 0) return kLengthMin;
  const double share = std::min(1.0, kPackets * Topology(experiment.topology).mtu() / workload.flow_bytes);
  return std::max<Duration>(kLengthMin,
                            std::chrono::ceil<std::chrono::microseconds>(workload.length * share));
}

Experiment sample_of(Experiment experiment, Duration length) {
  VirtualTime start = std::ranges::max(experiment.programs, {}, &ProgramSettings::latest_start).latest_start;
  if (auto& traffic = experiment.traffic) {
    start = std::max(
        start, traffic->listed.empty() ? traffic->first_pattern_start() : traffic->listed.front().start);
    if (traffic->background && traffic->wait_columns() == WaitColumns::kNone) {
      TrafficSettings primed{.seed = traffic->seed,
                             .hosts = traffic->hosts,
                             .host_rate = traffic->host_rate,
                             .nics = traffic->nics,
                             .uptime = traffic->uptime,
                             .start = traffic->start,
                             .completion = traffic->completion,
                             .payload = traffic->payload,
                             .classes = traffic->classes};
      primed.listed = flows_under_way(*traffic, length);
      traffic = std::move(primed);
    }
  }
  experiment.stop = std::min(experiment.stop, start + length);
  experiment.dilation.reset();
  experiment.trace = {};
  return experiment;
}

}  // namespace slowlight
