#include "earlier/model_1_flows.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

namespace slowlight::earlier {
namespace {

double ratio(Duration part, Duration whole) {
  return static_cast<double>(to_ps(part)) / static_cast<double>(to_ps(whole));
}

}  // namespace

Model1Flows::Model1Flows(const OutputContext& todays)
    : Flows(todays, 1, {}),
      period_{
          std::max(traffic.start, traffic.measure_from),
          std::min(traffic.measure_to, traffic.duration > 0ns ? traffic.start + traffic.duration : kNever)} {}

// On the first of its paths, in full UDP datagrams.
Duration Model1Flows::one_way(NicId source, NicId destination, uint64_t bytes) const {
  constexpr uint32_t kHeaderBytes = 28;
  const Topology& topology = context.topology;
  const uint32_t payload_max = topology.mtu() - kHeaderBytes;
  const auto first = static_cast<uint32_t>(std::min<uint64_t>(bytes, payload_max));
  const auto last = static_cast<uint32_t>((bytes - first) % payload_max);
  const uint64_t further_bytes = (bytes - first) / payload_max * wire_bytes(topology.mtu()) +
                                 (last == 0 ? 0 : wire_bytes(last + kHeaderBytes));
  Duration time = experiment.host.net.tx_delay + experiment.host.net.rx_delay;
  Rate slowest{UINT64_MAX};
  topology.walk(node_of(host_of(source)), destination, [&](const Link& link) {
    time += link.rate.serialization(first + kHeaderBytes) + link.latency;
    if (link.to != node_of(host_of(destination)))
      time += experiment.switches.latency_of(topology.node(link.to).tier);
    slowest = std::min(slowest, link.rate);
  });
  return std::min(transfer_time(slowest, further_bytes), kNever - kTimeZero - time) + time;
}

// Every flow was due, and none was in a job. A finished one counted as carried evenly from its start to its
// end.
void Model1Flows::count(ExpectedFlow& expected, VirtualTime done) {
  const Flow& flow = expected.flow;
  const auto bytes = static_cast<double>(flow.bytes);
  last_done_ = std::max(last_done_, done);
  if (period_.within({.to = run_end_}).covers(flow.start)) offered_bytes_ += bytes;
  const Duration overlap = std::min(done, period_.to) - std::max(flow.start, period_.from);
  if (done != kNever && overlap > 0ns) carried_bytes_ += bytes * ratio(overlap, done - flow.start);
  add_row(flow, {}, done, next_ideal_time(flow));
  add_outcome(flow, done);
}

void Model1Flows::finish(VirtualTime end) {
  run_end_ = time_from_ns(to_ns(end));
  Flows::finish(end);
  run_end_ = end;
  for (SlowdownRow& row : figures().slowdown) row.outlived.reset();
  figures().offered = load_of(offered_bytes_);
  figures().carried = load_of(carried_bytes_);
}

// It knew no periods and no jobs.
void Model1Flows::describe(nlohmann::ordered_json& summary) const {
  FlowResults::describe(summary);
  for (const char* key : {"load_from_ns", "offered_to_ns", "carried_to_ns", "load_end_ns"})
    summary["flows"].erase(key);
  summary.erase("jobs");
}

Duration Model1Flows::next_ideal_time(const Flow& flow) {
  if (std::exchange(start_, flow.start) != flow.start) arrivals_.clear();
  const Duration wait = flow.after == kNoFlow ? 0ns : arrivals_.at(arrivals_.size() - (flow.id - flow.after));
  const Duration time = arrivals_.emplace_back(
      std::min(one_way(flow.src, flow.dst, flow.bytes), kNever - kTimeZero - wait) + wait);
  return traffic.completion == CompletionRule::kSender ? time + one_way(flow.dst, flow.src, 0) : time;
}

Load Model1Flows::load_of(double bytes) const {
  const Period period{period_.from,
                      std::min({period_.to, run_end_, traffic.duration > 0ns ? kNever : last_done_})};
  if (period.is_empty()) return {period, 0};
  return {period, bytes / (static_cast<double>(traffic.host_rate.bits_per_second) / 8 * traffic.hosts *
                           ratio(period.length(), 1s))};
}

}  // namespace slowlight::earlier
