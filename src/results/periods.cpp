#include "results/periods.hpp"

#include "traffic/generator.hpp"

namespace slowlight {
namespace {

// A list that asks more than this many times what its senders' links carry is no load, but a burst whose
// starts are staggered. It is the highest `load` that a pattern may have.
constexpr double kListLoadMax = 4;

VirtualTime rounded_up(VirtualTime time) {
  return time >= kNever ? kNever : VirtualTime(std::chrono::ceil<std::chrono::nanoseconds>(time));
}

}  // namespace

Period span_of_list(const TrafficSettings& traffic, const Topology& topology) {
  if (traffic.withheld) return {traffic.withheld->from, traffic.withheld->to};
  if (traffic.has_model_2_figures && traffic.listed.empty()) return {traffic.first_pattern_start(), kNever};
  VirtualTime first = kNever, last = kNever;
  int64_t instants = 0;
  double bits = 0, senders_bps = 0;
  bool has_endless = false;
  std::vector<bool> sends(traffic.hosts);
  for_each_flow(traffic, [&](const Flow& flow) {
    first = std::min(first, flow.start);
    has_endless |= flow.is_endless();
    instants += std::exchange(last, flow.start) != flow.start ? 1 : 0;
    bits += 8 * static_cast<double>(flow.bytes);
    if (!sends[flow.src]) senders_bps += static_cast<double>(topology.uplink(flow.src).rate.bits_per_second);
    sends[flow.src] = true;
  });
  if (has_endless) return {first, rounded_up(traffic.stop)};
  const bool has_waits = traffic.wait_columns() != WaitColumns::kNone && !traffic.has_model_2_figures;
  if (instants < 2 || has_waits) return {first, kNever};
  const Period span{first, rounded_up(last + (last - first) / (instants - 1))};
  const double seconds = std::chrono::duration<double>(span.length()).count();
  return bits > kListLoadMax * senders_bps * seconds ? Period{first, kNever} : span;
}

uint64_t bytes_during(Period part, Period whole, uint64_t bytes) {
  const auto passed_by = [&](VirtualTime time) {
    return static_cast<uint64_t>(__uint128_t{bytes} * to_ps(time - whole.from) / to_ps(whole.length()));
  };
  part = part.within(whole);
  return part.is_empty() ? 0 : passed_by(part.to) - passed_by(part.from);
}

LoadPeriod load_period(const Experiment& experiment, const Topology& topology) {
  const TrafficSettings& traffic = experiment.traffic.value();
  if (traffic.duration == Duration{}) {
    const Period span = span_of_list(traffic, topology);
    return {span.within(measured_starts(traffic)), span.to};
  }
  const VirtualTime end = traffic.start + traffic.duration;
  VirtualTime first = traffic.start;
  if (!traffic.has_model_2_figures) {
    first = std::min(first, traffic.first_pattern_start());
    if (!traffic.listed.empty()) first = std::min(first, traffic.listed.front().start);
    if (traffic.withheld) first = std::min(first, traffic.withheld->from);
  }
  const Period span{first, rounded_up(std::min(end, experiment.stop))};
  return {span.within(measured_starts(traffic)), rounded_up(end + traffic.cool_down)};
}

Period measured_starts(const TrafficSettings& traffic) {
  return {rounded_up(traffic.measure_from), rounded_up(traffic.measure_to)};
}

}  // namespace slowlight
