#include "report/audit.hpp"

#include "base/error.hpp"
#include "cluster/inputs/run_inputs.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "earlier/verify.hpp"

namespace slowlight {

using nlohmann::json;

std::optional<Experiment> recorded_experiment(const Path& folder) try {
  if (!is_directory(folder / kLedgerFolder)) return {};
  EpochDisk ledger(folder / kLedgerFolder);
  const std::optional<RunRecord> run = load_run(ledger);
  if (!run) return {};
  return decode_inputs(run->inputs).experiment;
} catch (const Error&) {
  return {};
}

verify::JobSizes job_sizes(const std::optional<Experiment>& experiment) {
  if (!experiment || !experiment->traffic || experiment->traffic->listed.empty()) return {};
  const TrafficSettings& traffic = *experiment->traffic;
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

json audit_of(const Path& folder, const verify::JobSizes& jobs) {
  json rows = json::array();
  for (const verify::Finding& finding : earlier::verify_any_folder(folder, jobs)) {
    rows.push_back(
        {{"promise", finding.promise}, {"verdict", name_of(finding.verdict)}, {"detail", finding.detail}});
  }
  return rows;
}

}  // namespace slowlight
