#include "results/jobs.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/side_by_side.hpp"
#include "results/slowdown.hpp"

namespace slowlight {
namespace {

constexpr size_t kFlowsBookedTogether = 1 << 17;

std::string microseconds(Duration time) {
  return fmt::format("{:.1f}", static_cast<double>(to_ns(time)) / 1000);
}

std::string format_path_table(std::span<const JobSummary> jobs, size_t width) {
  constexpr auto kRow = "{:<{}} {:>12}{:>14}{:>14}{:>14}\n";
  width = std::max<size_t>(width, 13);
  std::string rows;
  for (const JobSummary& job : jobs) {
    if (!job.completion) continue;
    rows += fmt::format(kRow, job.kind, width, microseconds(job.path.waiting), microseconds(job.path.compute),
                        microseconds(job.path.queueing), microseconds(job.path.transfer));
  }
  if (rows.empty()) return rows;
  return '\n' +
         fmt::format(kRow, "Critical path", width, "waiting, us", "compute, us", "queueing, us",
                     "transfer, us") +
         rows;
}

}  // namespace

Jobs::Jobs(const Experiment& experiment, const Topology& topology)
    : traffic_(experiment.traffic.value()),
      topology_(topology),
      bus_delays_(experiment.host.rdma ? 2 * experiment.host.rdma->pcie_delay : 0ns) {
  for (const Flow& flow : traffic_.listed) {
    if (flow.is_endless()) continue;
    Job& job = jobs_[flow.kind];
    ++job.flows;
    job.listed_start = std::min(job.listed_start, flow.start);
  }
  for (const CollectiveSettings& collective : traffic_.collectives) {
    jobs_[collective.kind].flows += collective.flows();
    jobs_[collective.kind].reach = collective.wait_reach();
  }
}

Duration Jobs::acknowledgement_trip(Duration latency) const {
  const int ways = traffic_.completion == CompletionRule::kSender ? 2 : 1;
  return std::max<int64_t>(to_ns(latency) - to_ns(bus_delays_), 0) / ways * 1ns;
}

// A report may come after the next flow is done, so only the whole chain has a real time.
CriticalPath Chain::parts(VirtualTime start, VirtualTime done) const {
  const Duration flowing = std::max(done - from - compute, Duration{}), transfer = std::min(ideal, flowing);
  return {done - start - compute - flowing, compute, flowing - transfer, transfer};
}

Duration time_alone(const Flow& flow, const IdealFlow& ideal, VirtualTime done) {
  if (done == kNever) return {};
  return (to_ns(flow.start) + std::max<int64_t>(to_ns(ideal.time), 1) - to_ns(ideal.begins)) * 1ns;
}

bool Jobs::add(const Flow& flow, VirtualTime done, const IdealFlow& ideal, Duration latency) {
  Job& job = jobs_.at(flow.kind);
  job.start = std::min(job.start, flow.start);
  ++job.started;
  job.finished += done != kNever ? 1 : 0;
  const VirtualTime earliest = time_from_ns(to_ns(ideal.begins));
  job.stretch_begins = std::min(job.stretch_begins, earliest);
  if (job.reach != 0 && (flow.position + 1) % job.reach == 0)
    job.settled = std::exchange(job.stretch_begins, kNever);
  for (const uint32_t way : {2U * flow.src.number, 2U * flow.dst.number + 1}) {
    if (flow.is_inside()) break;
    shares_[way % shares_.size()].unbooked.push_back(
        {{flow.kind, way}, {earliest, ideal.wire_bytes}, to_ns(latency) * 1ns, job.settled});
  }
  if (++flows_added_ % kFlowsBookedTogether == 0) for_each_share([this](LinkShare& share) { book(share); });
  return add_end(flow.kind, done, flow.start + std::max<Duration>(ideal.time, 1ns));
}

void Jobs::for_each_share(const std::function<void(LinkShare&)>& work) {
  side_by_side(
      shares_.size(), [&](size_t index) { work(shares_[index]); },
      flows_added_ < kFlowsBookedTogether ? 1 : busy_threads());
}

void Jobs::book(LinkShare& share) const {
  for (const LinkShare::Use& use : share.unbooked) {
    const auto [kind, way] = use.link;
    SharedLink& link =
        share.links[kind].try_emplace(way, SharedLink{topology_.uplink(NicId(way / 2)).rate}).first->second;
    link.add(use.flow, use.latency, use.settled);
    note_added(link);
  }
  share.unbooked.clear();
}

bool Jobs::add_end(FlowClass kind, VirtualTime end, VirtualTime earliest) {
  Job& job = jobs_.at(kind);
  job.ideal_done = std::max(job.ideal_done, earliest);
  return std::exchange(job.done, std::max(job.done, end)) < end;
}

std::vector<JobSummary> Jobs::summaries(const std::function<Chain(FlowClass)>& path_of) {
  for_each_share([this](LinkShare& share) {
    book(share);
    for (const auto& [kind, links] : std::exchange(share.links, {})) {
      VirtualTime& done = share.all_done[kind];
      for (const auto& [way, link] : links) done = std::max(done, link.all_done());
    }
  });
  for (const LinkShare& share : shares_) {
    for (const auto& [kind, done] : share.all_done)
      jobs_.at(kind).ideal_done = std::max(jobs_.at(kind).ideal_done, done);
  }
  std::vector<JobSummary> summaries;
  for (const auto& [kind, job] : jobs_) {
    if (job.start == kNever) {
      if (job.listed_start != kNever && job.listed_start >= traffic_.stop)
        summaries.push_back({.kind = std::string(traffic_.classes.name_of(kind)),
                             .start = job.listed_start,
                             .flows = job.flows});
      continue;
    }
    const bool is_done = job.finished == job.flows && job.done != kNever;
    summaries.push_back({std::string(traffic_.classes.name_of(kind)), job.start,
                         is_done ? std::optional(job.done - job.start) : std::nullopt,
                         job.ideal_done - job.start, job.flows, job.finished});
    if (is_beyond_reckoning(job.ideal_done)) summaries.back().ideal.reset();
    if (job.started != job.flows) mark_cut(summaries.back());
    if (is_done) summaries.back().path = path_of(kind).parts(job.start, job.done);
  }
  std::ranges::stable_sort(summaries, {}, &JobSummary::start);
  return summaries;
}

nlohmann::ordered_json jobs_json(std::span<const JobSummary> jobs, bool with_paths) {
  using Json = nlohmann::ordered_json;
  Json rows = Json::array();
  for (const JobSummary& job : jobs) {
    rows.push_back({{"class", job.kind},
                    {"start_ns", to_ns(job.start)},
                    {"completion_ns", job.completion ? Json(to_ns(*job.completion)) : Json()},
                    {"ideal_ns", job.ideal ? Json(to_ns(*job.ideal)) : Json()},
                    {"flows", job.flows},
                    {"finished", job.finished}});
    if (!with_paths) continue;
    const auto part = [&](Duration time) { return job.completion ? Json(to_ns(time)) : Json(); };
    rows.back().update({{"waiting_ns", part(job.path.waiting)},
                        {"compute_ns", part(job.path.compute)},
                        {"queueing_ns", part(job.path.queueing)},
                        {"transfer_ns", part(job.path.transfer)}});
  }
  return rows;
}

std::string format_job_table(std::span<const JobSummary> jobs, bool with_paths) {
  const std::string rest = cut_for_terminal(jobs);
  size_t width = 11;
  for (const JobSummary& job : jobs) width = std::max(width, job.kind.size());
  constexpr auto kRow = "{:<{}} {:>12}{:>9}{:>12}{:>16}{:>12}{:>12}\n";
  std::string table = fmt::format(kRow, "Job", width, "start, us", "flows", "finished", "completion, us",
                                  "ideal, us", "over ideal");
  for (const JobSummary& job : jobs) {
    const double ratio =
        job.completion && job.ideal ? std::chrono::duration<double>(*job.completion) / *job.ideal : INFINITY;
    table += fmt::format(kRow, job.kind, width, microseconds(job.start - kTimeZero), job.flows, job.finished,
                         job.completion ? microseconds(*job.completion) : "unfinished",
                         job.ideal ? microseconds(*job.ideal) : "", fmt::format("{:.2f}", ratio));
  }
  return table + rest + (with_paths ? format_path_table(jobs, width) : "");
}

}  // namespace slowlight
