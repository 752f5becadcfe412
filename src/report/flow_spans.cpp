#include "report/flow_spans.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "results/flow_summary.hpp"
#include "verify/result_list.hpp"

namespace slowlight {
namespace {

struct FlowWait {
  int64_t id, after, due_ns;
};

// Of the jobs' flows, by id.
std::vector<FlowWait> waits_in(const Path& folder) {
  std::vector<FlowWait> waits;
  if (!verify::has_result(folder, kJobFlowsName)) return waits;
  for (TableReader row(folder / kJobFlowsName, "flow,after,delay_ns,due_ns"); row.next();) {
    waits.push_back({row.integer(0), row.text(1).empty() ? -1 : row.integer(1),
                     row.text(3).empty() ? INT64_MAX : row.integer(3)});
  }
  return waits;
}

// No table says which request a reply waits for. It is the earlier flow the other way that has the same
// start.
class OpenRequests {
 public:
  void add(const FlowSpan& request) {
    if (!open_.empty() && std::get<0>(open_.begin()->first) != request.start_ns) open_.clear();
    open_.emplace(std::tuple(request.start_ns, request.source, request.destination), request);
  }

  void answer(FlowSpan& reply) {
    const std::tuple key(reply.start_ns, reply.destination, reply.source);
    if (!open_.contains(key)) return;
    const FlowSpan request = open_.extract(open_.lower_bound(key)).mapped();
    reply.after = request.id;
    reply.from_ns =
        request.is_finished || reply.is_finished ? std::min(request.to_ns, reply.to_ns) : INT64_MAX;
  }

 private:
  std::multimap<std::tuple<int64_t, int64_t, int64_t>, FlowSpan> open_;
};

}  // namespace

void for_each_flow(const Path& folder, const nlohmann::json& summary,
                   const std::function<void(const FlowSpan&, const TableReader&)>& visit) {
  const MeasuredFlows measured = measured_flows_of(summary);
  const int64_t end_ns = summary.at("virtual_ns");
  TableReader row(folder / "flows.csv", "flow,src,dst,bytes,class,start_ns,fct_ns,ideal_ns,slowdown");
  const std::vector<FlowWait> waits = waits_in(folder);
  OpenRequests requests;
  while (row.next()) {
    FlowSpan flow{row.integer(0), row.integer(1), row.integer(2), row.integer(3), row.integer(5)};
    flow.from_ns = flow.start_ns;
    if (const auto wait = std::ranges::lower_bound(waits, flow.id, {}, &FlowWait::id);
        wait != waits.end() && wait->id == flow.id) {
      flow.from_ns = wait->due_ns;
      flow.after = wait->after;
      flow.is_in_job = flow.bytes != 0;
    }
    flow.is_finished = !row.text(6).empty();
    flow.to_ns = flow.is_finished ? flow.start_ns + row.integer(6) : end_ns;
    flow.slowdown = flow.is_finished ? row.real(6) / row.real(7) : INFINITY;
    const VirtualTime due = flow.from_ns == INT64_MAX ? kNever : time_from_ns(flow.from_ns);
    flow.is_measured = flow.bytes != 0 && measured.starts.covers(time_from_ns(flow.start_ns)) &&
                       measured.was_due(due, flow.is_finished);
    if (!flow.is_in_job && class_in(row) == "request") requests.add(flow);
    if (!flow.is_in_job && class_in(row) == "reply") requests.answer(flow);
    visit(flow, row);
  }
}

}  // namespace slowlight
