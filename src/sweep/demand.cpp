#include "sweep/demand.hpp"

#include "base/seconds.hpp"
#include "plan/workload.hpp"

namespace slowlight {
namespace {

// Roughly what a fully loaded host costs one core, in wall seconds for each virtual one.
constexpr double kLoadedHostDilation = 20;

struct LoadedTime {
  Duration length;
  double load;
};

// A job or a burst ends when its flows do, which is mostly long before the stop.
LoadedTime loaded_time(const Experiment& experiment) {
  if (!experiment.traffic) return {experiment.stop - kTimeZero, 0};
  const TrafficSettings& traffic = *experiment.traffic;
  if (traffic.duration > 0ns) {
    return {std::min(traffic.last_start(), experiment.stop) - kTimeZero,
            traffic.background ? traffic.background->load : 1};
  }
  const Workload workload = estimate_workload(experiment);
  const Duration length = std::max<Duration>(workload.length, 1us);
  const double capacity_bytes = to_seconds(length) * traffic.hosts * traffic.host_rate.bits_per_second / 8;
  return {length, workload.flow_bytes / capacity_bytes};
}

}  // namespace

// A paced run takes as long as its dilation says, unless it has more work than that.
Demand demand_of(const Experiment& experiment) {
  const uint64_t hosts = experiment.topology.hosts();
  const auto [length, load] = loaded_time(experiment);
  return {.hosts = hosts,
          .length_s = to_seconds(length),
          .weight = std::max(hosts * load * kLoadedHostDilation, experiment.dilation.value_or(hosts))};
}

}  // namespace slowlight
