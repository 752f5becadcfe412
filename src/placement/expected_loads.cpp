// What the experiment says about the work of each element.
#include <algorithm>
#include <numeric>

#include "placement/placement.hpp"
#include "traffic/generator.hpp"

namespace slowlight::placement {
namespace {

// In units of a busy host.
constexpr double kIdleHostLoad = 0.01;
constexpr double kPortLoad = 0.03;

// The bytes that each host sends and receives, or nothing if the traffic treats all hosts alike.
std::vector<double> bytes_by_host(const TrafficSettings& traffic) {
  const bool fixed_hot_spots = traffic.background && traffic.background->zipf &&
                               traffic.background->zipf->move_every == Duration::zero();
  if (!fixed_hot_spots && (traffic.background || traffic.request_reply)) return {};
  std::vector<double> bytes(traffic.hosts);
  for_each_flow(traffic, [&](const Flow& flow) {
    bytes[host_of(flow.src)] += flow.bytes;
    bytes[host_of(flow.dst)] += flow.bytes;
  });
  return bytes;
}

}  // namespace

std::vector<double> expected_loads(const Experiment& experiment, const Layout& layout) {
  const uint32_t hosts = layout.topology().hosts();
  std::vector<double> loads(layout.elements().size(), kIdleHostLoad);
  // However much is offered, a link's rate keeps a host from working many times harder than a busy one.
  constexpr double kHostLoadMax = 2;
  const std::vector<double> bytes =
      experiment.traffic ? bytes_by_host(*experiment.traffic) : std::vector<double>();
  const double active = std::ranges::count_if(bytes, [](double sum) { return sum > 0; });
  const double total = std::reduce(bytes.begin(), bytes.end());
  for (const ProgramSettings& program : experiment.programs) {
    for (const HostId host : program.hosts) {
      loads[host] = kIdleHostLoad + (total > 0 ? std::min(kHostLoadMax, bytes[host] * active / total) : 1);
    }
  }
  const double mean = std::reduce(loads.begin(), loads.begin() + hosts) / hosts;
  for (ElementId id{hosts}; id < loads.size(); ++id)
    loads[id] = mean * kPortLoad * layout.element(id).port_count;
  return loads;
}

bool has_moving_load(const Experiment& experiment) {
  if (getenv("SLOWLIGHT_LAB_NODEAL")) return false;
  const auto passes_on = [](const CollectivePhase& phase) {
    return phase.first_sender != phase.first_receiver;
  };
  return experiment.traffic && std::ranges::any_of(experiment.traffic->collectives, [&](const auto& job) {
           return std::ranges::any_of(job.phases, passes_on);
         });
}

}  // namespace slowlight::placement
