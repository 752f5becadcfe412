#include "report/reported_run.hpp"

#include <fmt/ranges.h>

#include <future>
#include <set>

#include "base/error.hpp"
#include "base/guest_paths.hpp"
#include "base/percent_escape.hpp"
#include "base/terminal.hpp"
#include "experiment/document.hpp"
#include "experiment/ideal_time.hpp"
#include "experiment/rdma_defaults.hpp"
#include "experiment/switch_groups.hpp"
#include "experiment/taken_defaults.hpp"
#include "experiment/units.hpp"
#include "report/audit.hpp"
#include "report/run_figures.hpp"
#include "report/snapshot.hpp"
#include "traffic/generator.hpp"
#include "verify/record.hpp"
#include "verify/verify.hpp"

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

// The identity knows a program that was found by its name only by its place among the programs. What a
// look-up found is a version of its own, since a file that is missing, or only tested for, has no content.
void note_versions(ReportedRun& run, const YAML::Node& description) {
  const std::string own = std::string(kWorkingFolder) + '/';
  for (const auto& [question, hash] : run.identity.read) {
    const bool is_look_up = question.starts_with("entry ");
    if (!is_look_up && !question.starts_with("content ")) continue;
    std::string name = percent_unescaped(question.substr(question.find(' ') + 1));
    if (name.starts_with("programs.") && name.find('/') == name.npos)
      name = setting_at(description, fmt::format("{}.run.0", name));
    if (name == kWorkingFolder) name = "the list of files";
    if (is_look_up) name += " found";
    run.versions[name.starts_with(own) ? "./" + name.substr(own.size()) : name] = hash;
  }
}

void identify(ReportedRun& run) {
  YAML::Node description = YAML::Load(read_file(run.folder / "experiment.yaml"));
  description.remove(kRdmaDefaultsKey);
  description.remove(kTakenDefaultsKey);
  run.settings = settings_in(description);
  run.pieces = pieces_in(description);
  run.settings["model"] = std::to_string(run.summary.value("model", 1));
  run.settings[kStatusKey] = run.is_partial() ? "partial" : "ended";
  // Of a run that model 1 made, and that has lost its committed/, nothing more is known than its settings.
  const std::string known =
      run.summary.contains("identity") ? run.folder.string() : fmt::format("{}", run.settings);
  run.identity = Identity::of_folder(run.folder)
                     .value_or(Identity{.seed = description["seed"].as<uint64_t>(1), .settings = known});
  note_versions(run, description);
}

void note_switch_codes(ReportedRun& run, const Experiment& experiment) {
  if (experiment.switches.codes.empty()) return;
  Document document = parse_document(read_file(run.folder / "experiment.yaml"), "experiment.yaml");
  const Setting resolved(document);
  for (const SwitchGroup& group : switch_groups(resolved["switch"], Topology(experiment.topology), true)) {
    if (const auto& own = experiment.switches.tiers.at(group.place).own)
      run.versions[group.keys["own"]["code"].text()] = experiment.switches.codes.at(own->file).hash;
  }
}

// One without load is written down, but not stored, so their places may differ.
std::string key_of_background(const RunSettings& settings, std::string_view name) {
  for (const auto& [key, value] : settings) {
    if (key.starts_with("traffic.backgrounds.") && key.ends_with(".name") && value == name)
      return key.substr(0, key.rfind('.'));
  }
  return "";
}

// The files that settings name are part of the identity's settings, and so are known only by what they gave.
void note_data_files(ReportedRun& run, Experiment experiment) {
  const auto note = [&](const std::string& key, const auto& content) {
    if (const auto file = run.settings.find(key); file != run.settings.end() && file->second != kFeatureOn)
      run.versions[file->second] = blob_id(encode(content)).name().data();
  };
  const auto note_sizes = [&](const std::string& key, const SizeDistribution& sizes) {
    const auto unit = run.settings.find(key + ".unit");
    const auto unit_bytes =
        static_cast<double>(unit == run.settings.end() ? 1 : parse_bytes(unit->second).value_or(1));
    std::string points;  // as the file has them
    for (const auto& [bytes, share] : sizes.points)
      points += fmt::format("{:.12g} {}\n", bytes / unit_bytes, share);
    note(key, points);
    note(key + ".cdf", points);
  };
  note("topology.file", encode(experiment.topology.graph) + encode(experiment.topology.fat_tree));
  if (const auto& rdma = experiment.host.rdma; rdma && rdma->code)
    note("host.rdma.transport", rdma->code->hash);
  note_switch_codes(run, experiment);
  if (!experiment.traffic) return;
  TrafficSettings& traffic = *experiment.traffic;
  if (traffic.background) note_sizes("traffic.sizes", traffic.background->sizes);
  for (const BackgroundSettings& background : traffic.named_backgrounds)
    note_sizes(key_of_background(run.settings, traffic.classes.name_of(background.kind)) + ".sizes",
               background.sizes);
  if (traffic.request_reply) {
    note_sizes("traffic.request_reply.request", traffic.request_reply->request);
    note_sizes("traffic.request_reply.reply", traffic.request_reply->reply);
  }
  number_waits_by_position(traffic);
  note("traffic.file", encode(traffic.listed) + encode(traffic.listed_waits) + encode(traffic.computations) +
                           traffic.retired_timing);
}

RunNetwork network_of(const Experiment& experiment) {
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
}

RunSettings row_of(const std::vector<std::string>& keys, const std::vector<std::string>& values) {
  RunSettings row;
  for (size_t key = 0; key < keys.size(); ++key) {
    if (keys[key] != "seed" && !values.at(key).empty()) row[keys[key]] = values[key];
  }
  return row;
}

}  // namespace

// The figures do not rest on committed/, and the page says what they lack without it.
std::optional<std::string> damage_to_tables(const ReportedRun& run) {
  if (run.is_aborted()) return {};
  for (const nlohmann::json& finding : run.figures.at("audit")) {
    if (finding.at("verdict") == "BROKEN" && finding.at("promise") != verify::kCommittedPromise)
      return finding.at("detail").get<std::string>();
  }
  return {};
}

void MissingRun::take_row(const Path& of_sweep, const std::vector<std::string>& keys,
                          const std::vector<std::string>& values) {
  sweep = of_sweep;
  row = row_of(keys, values);
}

void ReportedRun::take_row(const Path& of_sweep, const std::vector<std::string>& keys,
                           const std::vector<std::string>& values) {
  sweep = of_sweep;
  row = row_of(keys, values);
  for (const auto& [key, value] : row) {
    if (!is_told_whole(key)) settings[key] = value;
  }
}

void ReportedRun::take_keys(const std::set<std::string>& varied) {
  for (const std::string& key : varied) {
    if (key != "seed" && !is_told_whole(key) && !settings.contains(key))
      settings[key] = setting_at(YAML::Load(read_file(folder / "experiment.yaml")), key);
  }
}

ReportedRun read_run(const Path& folder, std::optional<int64_t> flow) try {
  ReportedRun run{folder, nlohmann::json::parse(read_file(folder / "summary.json"), nullptr, false)};
  std::optional<Experiment> experiment = recorded_experiment(folder);
  std::optional<Snapshot> snapshot;
  if (run.summary.contains("packets") && run.summary["status"] == "running") {
    snapshot.emplace(folder, experiment, run.summary.at("virtual_ns").get<int64_t>());
  } else {
    verify::read_summary(folder);  // refuses a damaged one
  }
  const Path& tables = snapshot ? snapshot->folder() : folder;
  const RunNetwork network = experiment ? network_of(*experiment) : RunNetwork();
  auto figures =
      std::async(std::launch::async, [&] { return run_figures(tables, run.summary, network, flow); });
  auto audit = std::async(std::launch::async, [&, plan = plan_of(experiment)] {
    return snapshot ? nlohmann::json::array() : audit_of(folder, plan);
  });
  identify(run);
  if (experiment && experiment->traffic) {
    run.ideal_terms = {fmt::format("{} ns in the hosts", to_ns(least_host_delays(experiment->host))),
                       fmt::format("an MTU of {}", experiment->topology.mtu)};
  }
  run.load = played_load(folder, run.summary);
  if (!run.is_aborted()) run.flows = read_flow_samples(tables, run.summary);
  run.figures = figures.get();
  run.figures["audit"] = audit.get();
  if (experiment) note_data_files(run, std::move(*experiment));
  run.figures["folder"] = folder.string();
  return run;
} catch (const YAML::Exception& error) {
  throw InputError("{} is damaged: {}", (folder / "experiment.yaml").string(), error.what());
}

bool set_damaged_apart(std::vector<ReportedRun>& runs, std::vector<MissingRun>& missing) {
  std::vector<MissingRun> damaged;
  for (const ReportedRun& run : runs) {
    if (const auto damage = damage_to_tables(run)) {
      damaged.push_back({run.folder, "BROKEN", *damage, run.sweep, run.row, run.summary.at("warnings")});
      if (run.figures.at("has_network") == false)
        damaged.back().warnings.emplace_back("committed/ cannot be read.");
      print_remark("{} is damaged: {}\n", run.folder.string(), *damage);
    }
  }
  if (damaged.size() < runs.size()) {
    std::erase_if(runs, [](const ReportedRun& run) { return damage_to_tables(run).has_value(); });
    missing.insert(missing.end(), damaged.begin(), damaged.end());
  }
  return !damaged.empty();
}

std::vector<ReportedRun> read_runs(const std::vector<Path>& folders, std::optional<int64_t> flow,
                                   std::vector<MissingRun>& damaged) {
  std::vector<Path> found;
  std::set<Path> seen;
  for (const Path& given : folders) {
    for (const Path& folder : run_folders(given)) {
      if (seen.insert(canonical(folder)).second) found.push_back(folder);
    }
  }
  std::vector<ReportedRun> runs;
  for (const Path& folder : found) {
    try {
      runs.push_back(read_run(folder, flow));
    } catch (const std::runtime_error& error) {
      if (runs.empty() && &folder == &found.back()) throw;
      damaged.push_back({folder, "BROKEN", error.what()});
    }
  }
  if (flow &&
      std::ranges::all_of(runs, [](const ReportedRun& run) { return run.figures.at("story").is_null(); }))
    throw InputError("--flow: no complete run has flow {}. Give a number from the first column of flows.csv.",
                     *flow);
  return runs;
}

}  // namespace slowlight
