#include "report/job_timelines.hpp"

#include <algorithm>
#include <map>

#include "report/flow_spans.hpp"
#include "results/jobs.hpp"
#include "verify/result_list.hpp"

namespace slowlight {
namespace {

using nlohmann::json;

constexpr size_t kTimelinesMax = 6, kLanesMax = 32, kPathFlowsMax = 300;
constexpr int64_t kGapsMax = 300;  // a shorter gap than this part of the job would be under two pixels

struct JobFlow {
  int64_t id, after, host, from_ns, to_ns;
};

// Of evenly spaced senders. Each stretch is [host, from_ns, to_ns].
void add_lanes(const std::vector<JobFlow>& flows, int64_t gap_ns_min, json& timeline) {
  std::map<int64_t, std::vector<const JobFlow*>> by_host;
  for (const JobFlow& flow : flows) by_host[flow.host].push_back(&flow);
  const size_t stride = (by_host.size() - 1) / kLanesMax + 1;
  std::vector<std::array<int64_t, 3>> stretches;
  for (size_t lane = 0; auto& [host, own] : by_host) {
    if (lane++ % stride != 0) continue;
    std::ranges::sort(own, {}, &JobFlow::from_ns);
    for (const JobFlow* flow : own) {
      if (flow == own.front() || flow->from_ns > stretches.back()[2] + gap_ns_min)
        stretches.push_back({host, flow->from_ns, flow->to_ns});
      stretches.back()[2] = std::max(stretches.back()[2], flow->to_ns);
    }
  }
  timeline.update({{"senders", by_host.size()}, {"sending", stretches}});
}

constexpr int64_t kComputation = -1;  // in place of a flow's id

// The job's last flow, or the computation with which a trace ends after that.
JobFlow last_step(const Path& folder, std::string_view job, const std::vector<JobFlow>& flows) {
  JobFlow last = std::ranges::max(flows, {}, &JobFlow::to_ns);
  if (!verify::has_result(folder, kTraceEndsName)) return last;
  for (TableReader row(folder / kTraceEndsName, "class,host,after,delay_ns,end_ns"); row.next();) {
    if (row.text(0) != job || row.text(4).empty() || row.integer(4) <= last.to_ns) continue;
    last = {kComputation, row.text(2).empty() ? -1 : row.integer(2), row.integer(1),
            row.integer(4) - row.integer(3), row.integer(4)};
  }
  return last;
}

// It ends where it leaves the job.
void add_path(const std::vector<JobFlow>& flows, const JobFlow& last, json& timeline) {
  std::vector<JobFlow> path{last};
  while (path.size() < flows.size() + (last.id == kComputation ? 1 : 0)) {
    const auto before = std::ranges::lower_bound(flows, path.back().after, {}, &JobFlow::id);
    if (before == flows.end() || before->id != path.back().after) break;
    path.push_back(*before);
  }
  timeline["path_flows"] = path.size();
  for (size_t i = 0; i < path.size(); i += (path.size() - 1) / kPathFlowsMax + 1)
    timeline["path"].push_back({path[i].host, path[i].from_ns, path[i].to_ns});
}

}  // namespace

json job_timelines(const Path& folder, const json& summary) {
  std::map<std::string, std::vector<JobFlow>, std::less<>> jobs;
  for (const json& job : summary.value("jobs", json::array())) {
    if (job.at("flows") > 1 && jobs.size() < kTimelinesMax) jobs.try_emplace(job.at("class"));
  }
  json timelines = json::array();
  if (jobs.empty()) return timelines;
  for_each_flow(folder, summary, [&](const FlowSpan& flow, const TableReader& row) {
    if (const auto job = jobs.find(class_in(row));
        job != jobs.end() && flow.is_in_job && flow.from_ns <= flow.to_ns)
      job->second.push_back({flow.id, flow.after, flow.source, flow.from_ns, flow.to_ns});
  });
  for (const auto& [name, flows] : jobs) {
    if (flows.empty()) continue;
    const JobFlow last = last_step(folder, name, flows);
    json& timeline = timelines.emplace_back(json{{"name", name}});
    add_lanes(flows, (last.to_ns - std::ranges::min(flows, {}, &JobFlow::from_ns).from_ns) / kGapsMax,
              timeline);
    add_path(flows, last, timeline);
  }
  return timelines;
}

}  // namespace slowlight
