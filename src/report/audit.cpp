#include "report/audit.hpp"

#include "base/error.hpp"
#include "cluster/inputs/run_inputs.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "earlier/verify.hpp"
#include "results/flow_feed.hpp"

namespace slowlight {
namespace {

using nlohmann::json;

// None unless there is a flow file or a trace, since the tables have all flows of other jobs.
verify::JobSizes job_sizes(const TrafficSettings& traffic) {
  if (traffic.listed.empty()) return {};
  verify::JobSizes sizes;
  const auto size_of = [&](const auto& member) -> int64_t& {
    return sizes[std::string(traffic.classes.name_of(member.kind))];
  };
  for (const Flow& flow : traffic.listed) {
    if (!flow.is_endless()) ++size_of(flow);
  }
  for (const CollectiveSettings& collective : traffic.collectives)
    size_of(collective) += static_cast<int64_t>(collective.flows());
  return sizes;
}

class DrawnFlows final : public verify::PlannedFlows {
 public:
  explicit DrawnFlows(const Experiment& experiment)
      : topology_(experiment.topology),
        has_computations_(!experiment.traffic.value().computations.all.empty()),
        ideals_(experiment, topology_),
        feed_(experiment.traffic.value(), &ideals_) {}

  const verify::PlannedFlow* find(int64_t id) override {
    while (feed_.has_more() && feed_.front().flow.id < id) feed_.pop();
    if (!feed_.has_more()) return nullptr;
    const auto& [flow, waits, ideal, latency] = feed_.front();
    if (flow.id != id || !flow.is_in_job()) return nullptr;
    found_ = {.earliest_ns = to_ns(ideal.begins),
              .latency_ns = to_ns(latency),
              .delay_ns = to_ns(waits.delay),
              .slower = waits.slower,
              .slower_delay_ns = to_ns(waits.delay_after(waits.slower)),
              .entry = waits.entry};
    if (flow.origin != FlowOrigin::kFile || !has_computations_) found_.after = waits.after;
    return &found_;
  }

 private:
  const Topology topology_;
  const bool has_computations_;
  IdealTimes ideals_;
  FlowFeed feed_;
  verify::PlannedFlow found_;
};

}  // namespace

std::optional<Experiment> recorded_experiment(const Path& folder) try {
  if (!is_directory(folder / kLedgerFolder)) return {};
  EpochDisk ledger(folder / kLedgerFolder);
  const std::optional<RunRecord> run = load_run(ledger);
  if (!run) return {};
  return decode_inputs(run->inputs).experiment;
} catch (const Error&) {
  return {};
}

verify::Plan plan_of(const std::optional<Experiment>& experiment) {
  if (!experiment || !experiment->traffic) return {};
  return {job_sizes(*experiment->traffic),
          [&experiment] { return std::make_unique<DrawnFlows>(*experiment); }};
}

json audit_of(const Path& folder, const verify::Plan& plan) {
  json rows = json::array();
  for (const verify::Finding& finding : earlier::verify_any_folder(folder, plan)) {
    rows.push_back(
        {{"promise", finding.promise}, {"verdict", name_of(finding.verdict)}, {"detail", finding.detail}});
  }
  return rows;
}

}  // namespace slowlight
