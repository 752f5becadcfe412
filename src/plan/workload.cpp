#include "plan/workload.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "experiment/ideal_time.hpp"
#include "placement/placement.hpp"
#include "results/jobs.hpp"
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

// Whether no one time stands for the whole run, as the middle of a load or the start of a lone burst does.
bool is_uneven(const TrafficSettings& traffic) {
  std::set<VirtualTime> starts;
  if (!traffic.listed.empty()) starts = {traffic.listed.front().start, traffic.listed.back().start};
  for (const CollectiveSettings& collective : traffic.collectives) starts.insert(collective.start);
  if (traffic.incast && traffic.incast->load == 0) starts.insert(traffic.start);
  return traffic.has_waits() || starts.size() > (traffic.duration > 0s ? 0 : 1);
}

// Each NIC's link serves its flows in turn, each way.
struct LinkQueues {
  LinkQueues(const TrafficSettings& traffic, const Topology& topology)
      : topology(topology),
        rate(bytes_per_ps(traffic) * kLinkEfficiency),
        free_ps(size_t{2} * topology.nics()) {}

  // Returns when it is done.
  double serve(const Flow& flow) {
    if (flow.is_inside())
      return to_ps(flow.start + topology.transfer_time_min(flow.src, flow.dst, flow.bytes));
    double done_ps = 0;
    for (const size_t way : {2 * topology.link_of(flow.src), 2 * topology.link_of(flow.dst) + 1}) {
      free_ps[way] = std::max<double>(free_ps[way], to_ps(flow.start)) + flow.bytes / rate;
      done_ps = std::max(done_ps, free_ps[way]);
    }
    return done_ps;
  }

  const Topology& topology;
  double rate;
  std::vector<double> free_ps;
};

// Calls `visit(flow, done)` for each flow that begins before the stop. One that waits is given as a flow that
// does not, and starts when it would begin on an empty network. `done` is when it would then end. All that
// belongs to a job is also added to `jobs`, as unfinished.
void for_each_unwaited_flow(const Experiment& experiment, const auto& visit, Jobs* jobs = nullptr) {
  const TrafficSettings& traffic = experiment.traffic.value();
  if (!traffic.has_waits() && jobs == nullptr)
    return for_each_flow(traffic, [&](const Flow& flow) { visit(flow, flow.start); });
  const Topology topology(experiment.topology);
  IdealTimes ideals(experiment, topology);
  for_each_flow(traffic, [&](Flow flow) {
    const IdealFlow ideal = ideals.next(flow, traffic.waits_of(flow));
    if (jobs != nullptr && flow.is_in_job()) jobs->add(flow, kNever, ideal, ideals.latency(flow));
    if (ideal.begins >= experiment.stop) return;
    const VirtualTime done = flow.start + std::min(ideal.time, experiment.stop - flow.start);
    flow.start = std::chrono::floor<std::chrono::nanoseconds>(ideal.begins);
    flow.after = kNoFlow;
    visit(flow, done);
  });
  if (jobs == nullptr) return;
  for (const IdealEnd& end : ideals.trace_ends())
    jobs->add_end(traffic.listed.front().kind, kNever, end.time);
}

// On an empty network. kNever if the stop cuts one.
VirtualTime end_of(Jobs& jobs) {
  VirtualTime end;
  for (const JobSummary& job : jobs.summaries([](FlowClass) { return Chain{}; }))
    end = std::max(end, job.ideal ? job.start + *job.ideal : kNever);
  return end;
}

// From `middle` on, moved to the traffic's start.
std::vector<Flow> flows_under_way(Experiment experiment, VirtualTime middle, Duration length) {
  TrafficSettings& traffic = experiment.traffic.value();
  double load = traffic.background ? traffic.background->load : 0;
  for (const BackgroundSettings& named : traffic.named_backgrounds)
    load += named.load * static_cast<double>(named.senders.size()) / traffic.hosts;
  const double service = bytes_per_ps(traffic) * std::max(kFlowShareMin, 1 - load);
  if (!traffic.has_waits()) {  // which name flows by ids that depend on all the others
    traffic.cool_down = {};
    traffic.duration = std::min(traffic.duration, middle - traffic.start + length);
  }
  std::vector<Flow> flows;
  for_each_unwaited_flow(experiment, [&](const Flow& flow, VirtualTime done) {
    const double served = std::max(0.0, to_ps(middle - flow.start) * service);
    if (served >= flow.bytes || (flow.is_inside() && done < middle) || flow.start >= middle + length ||
        flow.after != kNoFlow)
      return;
    flows.push_back({.id = static_cast<FlowId>(flows.size()),
                     .src = flow.src,
                     .dst = flow.dst,
                     .kind = flow.kind,
                     .bytes = flow.bytes - static_cast<uint64_t>(served),
                     .start = traffic.start + std::max(Duration::zero(), flow.start - middle)});
  });
  return flows;
}

}  // namespace

Workload estimate_workload(const Experiment& experiment) {
  Workload workload{experiment.stop - kTimeZero};
  if (!experiment.traffic) return workload;
  const TrafficSettings& traffic = *experiment.traffic;
  const Topology topology(experiment.topology);
  LinkQueues queues(traffic, topology);
  double awaited_ps = to_ps(traffic.last_start());  // a cool-down ends once the measured flows are done
  double last_ps = 0;
  VirtualTime all_done;
  const bool has_jobs = traffic.has_waits() || traffic.has_jobs();
  Jobs jobs(experiment, topology);
  const auto serve = [&](const Flow& flow, VirtualTime done) {
    if (traffic.awaits(flow) && !flow.is_endless()) all_done = std::max(all_done, done);
    if (to_ps(flow.start) > awaited_ps && !traffic.awaits(flow)) return;
    if (!flow.is_inside()) workload.flow_bytes += flow.bytes;
    const double done_ps = queues.serve(flow);
    last_ps = std::max(last_ps, done_ps);
    if (traffic.awaits(flow)) awaited_ps = std::max(awaited_ps, done_ps);
  };
  for_each_unwaited_flow(experiment, serve, has_jobs ? &jobs : nullptr);
  const VirtualTime jobs_end = has_jobs ? end_of(jobs) : kTimeZero;
  all_done = std::max(all_done, jobs_end);
  awaited_ps = std::max<double>(awaited_ps, to_ps(jobs_end));
  last_ps = std::max<double>(last_ps, to_ps(jobs_end));
  // What either end still has queued when the run ends is never sent.
  const double end_ps = std::min<double>(awaited_ps, to_ps(experiment.stop));
  std::array<double, 2> unsent{};
  for (size_t way = 0; way < queues.free_ps.size(); ++way)
    unsent[way % 2] += std::max(0.0, queues.free_ps[way] - end_ps) * queues.rate;
  workload.flow_bytes -= std::ranges::max(unsent);
  workload.length = Duration{static_cast<int64_t>(std::min(end_ps, last_ps))};
  if (has_jobs && all_done < experiment.stop) workload.least_length = all_done - kTimeZero;
  return workload;
}

Duration sample_length(const Experiment& experiment, const Workload& workload) {
  constexpr Duration kLengthMin = 600us;
  if (workload.flow_bytes <= 0) return kLengthMin;
  const double share =
      std::min(1.0, kSamplePackets * Topology(experiment.topology).mtu() / workload.flow_bytes);
  return std::max<Duration>(kLengthMin,
                            std::chrono::ceil<std::chrono::microseconds>(workload.length * share));
}

LoadProfile profile_load(const Experiment& experiment, const Workload& workload, Duration length) {
  if (!experiment.traffic) return {.busy = workload.length};
  const TrafficSettings& traffic = *experiment.traffic;
  const auto half =
      std::chrono::floor<std::chrono::nanoseconds>(std::min<Duration>(traffic.duration / 2, 20ms));
  if (!is_uneven(traffic) || workload.flow_bytes <= 0) return {traffic.start + half, workload.length};

  struct Slice {
    VirtualTime first = kNever, last;
    double bytes = 0;
  };
  std::map<int64_t, Slice> slices;  // the flows that begin in each `length`
  const Topology topology(experiment.topology);
  LinkQueues queues(traffic, topology);
  const bool are_ends_known = traffic.has_waits();
  for_each_unwaited_flow(experiment, [&](const Flow& flow, VirtualTime done) {
    if (!are_ends_known)
      done = kTimeZero +
             Duration{static_cast<int64_t>(std::min<double>(queues.serve(flow), to_ps(experiment.stop)))};
    Slice& slice = slices[(flow.start - kTimeZero) / length];
    slice = {std::min(slice.first, flow.start), std::max(slice.last, done),
             slice.bytes + (flow.is_inside() ? 0 : flow.bytes)};
  });
  LoadProfile profile;
  VirtualTime covered;
  for (double bytes = 0; const auto& [number, slice] : slices) {
    if (bytes < workload.flow_bytes / 2) profile.typical = slice.first;
    bytes += slice.bytes;
    const VirtualTime from = std::max(covered, slice.first);
    covered = std::max({covered, slice.last, slice.first + length});
    profile.busy = std::min(workload.length, profile.busy + (covered - from));
  }
  return profile;
}

Experiment sample_of(Experiment experiment, VirtualTime typical, Duration length) {
  VirtualTime start = std::ranges::max(experiment.programs, {}, &ProgramSettings::latest_start).latest_start;
  if (auto& traffic = experiment.traffic) {
    if (traffic->has_backgrounds() || is_uneven(*traffic)) {
      TrafficSettings primed{.seed = traffic->seed,
                             .hosts = traffic->hosts,
                             .host_rate = traffic->host_rate,
                             .nics = traffic->nics,
                             .uptime = traffic->uptime,
                             .start = traffic->start,
                             .completion = traffic->completion,
                             .payload = traffic->payload,
                             .classes = traffic->classes};
      primed.listed = flows_under_way(experiment, typical, length);
      traffic = std::move(primed);
      start = std::max(start, traffic->start);
    } else {
      start = std::max(
          start, traffic->listed.empty() ? traffic->first_pattern_start() : traffic->listed.front().start);
    }
  }
  experiment.stop = std::min(experiment.stop, start + length);
  experiment.dilation.reset();
  experiment.trace = {};
  return experiment;
}

}  // namespace slowlight
