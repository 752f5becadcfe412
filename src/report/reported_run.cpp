#include "report/reported_run.hpp"

#include <fmt/ranges.h>

#include <future>
#include <set>

#include "base/error.hpp"
#include "cluster/inputs/run_inputs.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "report/run_figures.hpp"
#include "report/snapshot.hpp"
#include "verify/record.hpp"

namespace slowlight {
namespace {

std::vector<Path> run_folders(const Path& folder) {
  if (exists(folder / "summary.json")) return {folder};
  std::vector<Path> runs;
  if (is_directory(folder)) {
    for (const auto& entry : std::filesystem::directory_iterator(folder)) {
      if (entry.is_directory() && exists(entry.path() / "summary.json")) runs.push_back(entry.path());
    }
  }
  if (runs.empty())
    throw InputError("{} holds no run. Give the output folder of a run or a sweep.", folder.string());
  std::ranges::sort(runs);
  return runs;
}

void identify(ReportedRun& run) {
  const YAML::Node description = YAML::Load(read_file(run.folder / "experiment.yaml"));
  run.settings = settings_in(description);
  run.settings["model"] = std::to_string(run.summary.value("model", 1));
  run.settings[kStatusKey] = run.is_partial() ? "partial" : "ended";
  // Of a run that model 1 made, and that has lost its committed/, nothing more is known than its settings.
  const std::string known =
      run.summary.contains("identity") ? run.folder.string() : fmt::format("{}", run.settings);
  run.identity = Identity::of_folder(run.folder)
                     .value_or(Identity{.seed = description["seed"].as<uint64_t>(1), .settings = known});
}

RunNetwork network_of(const Path& folder) try {
  if (!is_directory(folder / kLedgerFolder)) return {};
  LocalDisk ledger(folder / kLedgerFolder);
  const std::optional<RunRecord> run = load_run(ledger);
  if (!run) return {};
  const Experiment experiment = decode_inputs(run->inputs).experiment;
  RunNetwork network{std::make_unique<Topology>(experiment.topology)};
  std::vector<bool> is_drawn(network.topology->links().size());
  for (const Fault& fault : experiment.faults) {
    if (!fault.drawn_by) continue;
    network.episodes_ns[*fault.drawn_by].emplace(to_ns(fault.from), to_ns(fault.until));
    for (const LinkId link : fault.links) is_drawn[link] = true;
  }
  for (const LinkId port : experiment.measure.ports) {
    network.measured_ports.push_back(network.topology->link_name(port));
    if (is_drawn[port]) network.drawn_ports.insert(network.measured_ports.back());
  }
  network.measured_receivers.insert(experiment.measure.goodput_hosts.begin(),
                                    experiment.measure.goodput_hosts.end());
  return network;
} catch (const Error&) {
  return {};  // the tables can be drawn without a record that is closed to this user, or of a later release
}

}  // namespace

ReportedRun read_run(const Path& folder, std::optional<int64_t> flow) {
  ReportedRun run{folder, nlohmann::json::parse(read_file(folder / "summary.json"), nullptr, false)};
  std::optional<Snapshot> snapshot;
  if (run.summary.contains("packets") && run.summary["status"] == "running") {
    snapshot.emplace(folder);
  } else {
    verify::read_summary(folder);  // refuses a damaged one
  }
  const Path& tables = snapshot ? snapshot->folder() : folder;
  auto figures = std::async(std::launch::async,
                            [&] { return run_figures(tables, run.summary, network_of(folder), flow); });
  identify(run);
  if (!run.is_aborted()) run.flows = read_flow_samples(tables, run.summary);
  run.figures = figures.get();
  run.figures["folder"] = folder.string();
  return run;
}

std::vector<ReportedRun> read_runs(const std::vector<Path>& folders, std::optional<int64_t> flow) {
  std::vector<Path> found;
  std::set<Path> seen;
  for (const Path& given : folders) {
    for (const Path& folder : run_folders(given)) {
      if (seen.insert(canonical(folder)).second) found.push_back(folder);
    }
  }
  std::vector<ReportedRun> runs;
  std::ranges::transform(found, std::back_inserter(runs),
                         [&](const Path& folder) { return read_run(folder, flow); });
  if (flow &&
      std::ranges::all_of(runs, [](const ReportedRun& run) { return run.figures.at("story").is_null(); }))
    throw InputError("--flow: no complete run has flow {}. Give a number from the first column of flows.csv.",
                     *flow);
  return runs;
}

}  // namespace slowlight
