#include "results/model_1_figures.hpp"

#include <algorithm>
#include <utility>

#include "experiment/ideal_time.hpp"

namespace slowlight {
namespace {

double ratio(Duration part, Duration whole) {
  return static_cast<double>(to_ps(part)) / static_cast<double>(to_ps(whole));
}

}  // namespace

Model1Figures::Model1Figures(const OutputContext& context)
    : context_(context),
      traffic_(context.experiment.traffic.value()),
      period_{std::max(traffic_.start, traffic_.measure_from),
              std::min(traffic_.measure_to,
                       traffic_.duration > 0ns ? traffic_.start + traffic_.duration : kNever)} {}

Duration Model1Figures::one_way(HostId source, HostId destination, uint64_t bytes) const {
  return time_on_first_path(context_.experiment, context_.topology, source, destination, bytes);
}

// A finished flow counted as carried evenly from its start to its end.
Duration Model1Figures::add(const Flow& flow, VirtualTime done, VirtualTime run_end) {
  const auto bytes = static_cast<double>(flow.bytes);
  last_done_ = std::max(last_done_, done);
  if (period_.within({.to = run_end}).covers(flow.start)) offered_bytes_ += bytes;
  const Duration overlap = std::min(done, period_.to) - std::max(flow.start, period_.from);
  if (done != kNever && overlap > 0ns) carried_bytes_ += bytes * ratio(overlap, done - flow.start);

  if (std::exchange(start_, flow.start) != flow.start) arrivals_.clear();
  const Duration wait = flow.after == kNoFlow ? 0ns : arrivals_.at(arrivals_.size() - (flow.id - flow.after));
  const Duration time = arrivals_.emplace_back(
      std::min(one_way(flow.src, flow.dst, flow.bytes), kNever - kTimeZero - wait) + wait);
  return traffic_.completion == CompletionRule::kSender ? time + one_way(flow.dst, flow.src, 0) : time;
}

Load Model1Figures::load_of(double bytes, VirtualTime run_end) const {
  const Period period{period_.from,
                      std::min({period_.to, run_end, traffic_.duration > 0ns ? kNever : last_done_})};
  if (period.is_empty()) return {period, 0};
  return {period, bytes / (static_cast<double>(traffic_.host_rate.bits_per_second) / 8 * traffic_.hosts *
                           ratio(period.length(), 1s))};
}

}  // namespace slowlight
