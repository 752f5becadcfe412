#include "experiment/experiment.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "contract/ipv6.hpp"
#include "experiment/document.hpp"
#include "experiment/executable.hpp"
#include "experiment/host_refusals.hpp"
#include "experiment/ideal_time.hpp"
#include "experiment/includes.hpp"
#include "experiment/limits.hpp"
#include "experiment/own_switch.hpp"
#include "experiment/program_classes.hpp"
#include "experiment/rdma_defaults.hpp"
#include "experiment/round_trips.hpp"
#include "experiment/taken_defaults.hpp"
#include "experiment/text.hpp"
#include "experiment/topology_section.hpp"
#include "experiment/traffic_files.hpp"
#include "experiment/traffic_section.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

// Lays the chosen variant or scenario, as `kind` says, over the file. The resolved experiment keeps only its
// name.
void apply_chosen(Document& document, const std::string& kind) {
  const Setting root(document);
  const std::string plural = kind + 's';
  std::vector<std::string_view> names;
  for (const Setting& choice : root[plural].entries()) {
    for (const Setting& change : choice.entries()) {
      if (change.key().starts_with("scenario") || (kind == "scenario" && change.key().starts_with("variant")))
        change.fail("cannot be given inside a {}.\nMove it to the top of the file.", kind);
    }
    names.push_back(choice.key());
  }
  Document& choices = document.entry(plural);
  if (!root[kind]) {
    choices = {.key = plural};
    return;
  }
  if (names.empty())
    root[kind].fail("is {0}, but the file has no {1}.\nAdd it under {1}.", quoted_text(root[kind].text()),
                    plural);
  const std::string name(names[root[kind].index_among(names)]);
  Document changes = choices.entry(name);
  choices.children = {Document{.kind = Document::Kind::kMap, .key = name, .is_read = true}};
  changes.children.remove_if(
      [&](const Document& change) { return kind == "scenario" && change.key == "vary"; });
  overlay(document, changes);
}

// Whether any text in here has the placeholder. Without quotes, YAML reads {name} as a map.
bool mentions(const Document& document, const std::string& name) {
  const bool is_unquoted = document.key != "env" && document.children.size() == 1 &&
                           document.children.front().key == name &&
                           document.children.front().kind == Document::Kind::kAbsent;
  return is_unquoted || uses_placeholder(ProgramSettings{.argv = {document.text}}, name) ||
         std::ranges::any_of(document.children, [&](const Document& part) { return mentions(part, name); });
}

// Whether the programs of some variant do, be they its own or the file's.
bool any_variant_mentions(const Document& variants, const Document& programs, const std::string& name) {
  return std::ranges::any_of(variants.children, [&](const Document& variant) {
    const auto own = std::ranges::find(variant.children, "programs", &Document::key);
    return mentions(own != variant.children.end() ? *own : programs, name);
  });
}

// A resolved file has its variant and scenario laid over it already, and only their names are left.
void refuse_other_choice(const Document& resolved, const std::string& assignment) {
  for (const std::string kind : {"variant", "scenario"}) {
    if (kind == "variant" && trim(assignment).starts_with("scenario")) continue;  // which comes on top
    Document before = resolved, after = resolved;
    const std::string name = before.entry(kind).text;
    if (name.empty() || !before.entry(kind + 's').entry(name).children.empty()) continue;
    apply_override(after, assignment);
    if (emit_document(after) == emit_document(resolved)) continue;
    throw InputError(
        "--set {}: this resolved file has the {} {} laid over it already.\nGive that to the first file, or "
        "set "
        "the keys themselves.",
        assignment, kind, quoted_text(name));
  }
}

// The file, then its variant, its scenario and each --set. Returns the vars that one of those gave a value,
// but for those that another variant or scenario, or a program that a --set replaced, may need.
std::vector<std::string> apply_changes(Document& document, const std::vector<std::string>& overrides) {
  for (const std::string& assignment : overrides) {
    if (!is_about_choices(assignment)) continue;
    if (std::ranges::count(document.children, "program_hashes", &Document::key) > 0)
      refuse_other_choice(document, assignment);
    apply_override(document, assignment);
  }
  const Document variants = document.entry("variants");
  const Document scenarios = document.entry("scenarios");
  const Document original = document;
  const Document programs = Document(document).entry("programs");
  auto declared = read_vars(Setting(document)["vars"]);
  apply_chosen(document, "variant");
  apply_chosen(document, "scenario");
  for (const auto& [name, value] : read_vars(Setting(document)["vars"])) {
    if (mentions(document.entry("programs"), name)) declared[name] = value;
  }
  for (const std::string& assignment : overrides) {
    if (!is_about_choices(assignment)) apply_override(document, assignment);
  }
  refuse_idle_removals(document, original);
  std::vector<std::string> added;
  for (const auto& [name, value] : read_vars(Setting(document)["vars"])) {
    const auto old = declared.find(name);
    if ((old == declared.end() || old->second != value) && !any_variant_mentions(variants, programs, name) &&
        !any_variant_mentions(scenarios, programs, name))
      added.push_back(name);
  }
  return added;
}

void read_run_settings(const Setting& root, const Path& file, Experiment& experiment) {
  experiment.seed = root["seed"].or_default("1").integer(0, UINT64_MAX);
  experiment.stop = kTimeZero + root["stop"].or_default("10s").positive_duration();
  if (const Setting dilation = root["dilation"].or_default("auto"); dilation.text() != "auto") {
    if (!parse_number(dilation.text()))
      dilation.fail("is {}.\nWrite auto, or the factor to hold, such as 1000.", quoted_text(dilation.text()));
    experiment.dilation = dilation.number(1e-6, 1e12);
  }
  experiment.sync = root["sync"].or_default("strict").choice<SyncMode>({"strict", "causal"});
  const Setting folder = root["folder"].or_default(".");
  experiment.folder = folder.file(std::filesystem::absolute(file).parent_path());
  if (!folder.files().is_folder(folder.rewrite(experiment.folder).file("/")))
    folder.fail("is a file.\nName a folder.");
  for (const Setting& shown : root["show"].items()) {
    const auto within = after_working_folder(shown.text());
    experiment.show.push_back(
        (within ? shown.rewrite(fmt::format(".{}", *within)) : shown).file(experiment.folder));
  }
  for (const Setting& hidden : root["hide"].items()) {
    if (hidden.text().empty()) hidden.fail("is empty.\nName a file or a folder.");
    if (hidden.text().find_first_of("*{") != std::string::npos || hidden.text().starts_with("~/"))
      hidden.fail(
          "takes no wildcard, variable or ~.\nName each file or folder, from the experiment's folder.");
    const auto within = after_working_folder(hidden.text());
    const Path path =
        within ? Path(experiment.folder).concat(*within) : Path(experiment.folder) / hidden.text();
    experiment.hide.push_back((path / "").lexically_normal().parent_path());
  }
}

// Cables that lose the same share of packets make one fault.
void add_cable_losses(const Topology& topology, Experiment& experiment) {
  std::map<double, std::vector<LinkId>> links_by_loss;
  const std::vector<Cable>& cables = experiment.topology.graph.cables;
  for (size_t i = 0; i < cables.size(); ++i) {
    if (cables[i].loss == 0) continue;
    const LinkId link = topology.link_of_cable(i);
    links_by_loss[cables[i].loss].push_back(link);
    links_by_loss[cables[i].loss].push_back(topology.link(link).reverse);
  }
  for (const auto& [loss, links] : links_by_loss)
    experiment.faults.push_back({.kind = Fault::Kind::kLoss, .links = links, .loss = loss});
}

// Unlike the other hints these take a search, so they are made once, and only where they are of use.
void add_telemetry_hint(const Topology& topology, Experiment& experiment) {
  const auto has_telemetry = [](const TierSettings& tier) {
    return std::ranges::any_of(tier.ports, &PortSettings::telemetry);
  };
  if (!experiment.traffic || std::ranges::none_of(experiment.switches.tiers, has_telemetry)) return;
  const std::string switches = std::to_string(most_switches_ever(experiment.faults, topology));
  const std::string usual_switches = std::to_string(most_switches_ever({}, topology));
  const std::string round_trip = std::to_string(to_ns(longest_round_trip_of_flows(experiment, topology)) + 1);
  const std::string slowest = std::to_string(std::ranges::min(slowest_nics(topology)).bits_per_second);
  for (ProgramSettings& program : experiment.programs) {
    program.env.try_emplace("SLOWLIGHT_SWITCHES", switches);
    program.env.try_emplace("SLOWLIGHT_USUAL_SWITCHES", usual_switches);
    program.env.try_emplace("SLOWLIGHT_FLOWS_RTT_NS", round_trip);
    program.env.try_emplace("SLOWLIGHT_SLOWEST_BPS", slowest);
  }
}

void add_fastest_hint(const Topology& topology, Experiment& experiment) {
  Rate fastest{0};
  for (HostId host = 0; host < topology.hosts(); ++host) {
    for (const LinkId link : topology.links_of(node_of(host)))
      fastest = std::max(fastest, topology.link(link).rate);
  }
  for (ProgramSettings& program : experiment.programs)
    program.env.try_emplace("SLOWLIGHT_FASTEST_BPS", std::to_string(fastest.bits_per_second));
}

// The priorities at which switches pause, so that RDMA needs a long timeout. Neither faults nor routing have
// a say: a baseline and its rivals must run the same player.
void add_lossless_hint(Experiment& experiment) {
  if (!experiment.traffic || !experiment.host.rdma) return;
  uint8_t priorities = UINT8_MAX;
  for (const TierSettings& tier : experiment.switches.tiers) {
    if (!tier.ports.empty()) priorities &= tier.pfc ? tier.pfc->priorities : 0;
  }
  if (priorities == 0) return;
  for (ProgramSettings& program : experiment.programs)
    program.env.try_emplace("SLOWLIGHT_LOSSLESS", std::to_string(priorities));
}

void add_players_hint(Experiment& experiment) {
  const auto plays = [](const ProgramSettings& program) { return uses_placeholder(program, "flows"); };
  std::vector<uint32_t> players(experiment.topology.hosts());
  for (const ProgramSettings& program : experiment.programs) {
    if (!plays(program)) continue;
    for (const HostId host : program.hosts) ++players[host];
  }
  const uint32_t most = std::ranges::max(players);
  if (most <= 1) return;
  for (ProgramSettings& program : experiment.programs)
    program.env.try_emplace("SLOWLIGHT_PLAYERS", std::to_string(most));
}

// Only the player knows at which priority it will send.
void add_unmarked_hint(Experiment& experiment) {
  uint8_t unmarked = UINT8_MAX;
  for (const TierSettings& tier : experiment.switches.tiers) {
    for (const PortSettings& port : tier.ports) {
      for (uint32_t priority = 0; priority < kPriorities; ++priority) {
        if (port.ecn_at(priority)) unmarked &= ~(1U << priority);
      }
    }
  }
  if (!experiment.traffic || unmarked == 0 || unmarked == UINT8_MAX) return;
  for (ProgramSettings& program : experiment.programs)
    program.env.try_emplace("SLOWLIGHT_UNMARKED", std::to_string(unmarked));
}

// Says how many of the switches' ports do the things that transports rely on, at each program's priority.
void add_switch_hints(Experiment& experiment) {
  const auto add = [&](const char* name, const auto& does) {
    std::array<bool, kPriorities> some_do{}, some_do_not{};
    for (const TierSettings& tier : experiment.switches.tiers) {
      for (const PortSettings& port : tier.ports) {
        for (uint32_t priority = 0; priority < kPriorities; ++priority)
          (does(tier, port, priority) ? some_do : some_do_not)[priority] = true;
      }
    }
    for (ProgramSettings& program : experiment.programs) {
      program.env.try_emplace(name, !some_do_not[program.priority] ? "all"
                                    : some_do[program.priority]    ? "some"
                                                                   : "none");
    }
  };
  add("SLOWLIGHT_ECN",
      [](auto&, const PortSettings& port, uint32_t priority) { return port.ecn_at(priority).has_value(); });
  add("SLOWLIGHT_TRIM", [](auto&, const PortSettings& port, auto) { return port.trim.has_value(); });
  add("SLOWLIGHT_SPRAY",
      [](const TierSettings& tier, auto&, auto) { return tier.routing == Routing::kSpray; });
}

// What cuts a packet short must leave it its headers.
void require_room_for_ipv6(const Setting& ipv6, const Experiment& experiment) {
  const auto require = [&](const char* key, uint32_t bytes, uint32_t least) {
    if (bytes < least)
      ipv6.fail("needs a {} of at least {}B, but it is {}B.\nRaise that.", key, least, bytes);
  };
  for (const TierSettings& tier : experiment.switches.tiers) {
    for (const PortSettings& port : tier.ports) {
      if (port.trim)
        require("switch.trim.size", port.trim->bytes,
                sizeof(contract::Ipv6Header) + sizeof(contract::UdpHeader));
    }
  }
  const MeasureSettings& measure = experiment.measure;
  if (!measure.pcap_hosts.empty() || !measure.pcap_ports.empty())
    require("measure.pcap.snap", measure.snap_bytes, sizeof(contract::Ipv6Header));
}

}  // namespace

void require_before_stop(const Setting& setting, VirtualTime time, const Experiment& experiment) {
  if (time < experiment.stop) return;
  setting.fail("begins at {}, but the run stops at {}.\nStart earlier, or raise stop.",
               format_duration(time - kTimeZero), format_duration(experiment.stop - kTimeZero));
}

void forget_drawn_faults(Experiment& experiment) {
  if (experiment.fault_rules.empty()) return;
  for (ProgramSettings& program : experiment.programs) {
    const auto hint = program.env.find("SLOWLIGHT_SWITCHES");
    if (hint != program.env.end() &&
        hint->second == std::to_string(most_switches_ever(experiment.faults, Topology(experiment.topology))))
      program.env.erase(hint);
  }
  std::erase_if(experiment.faults, [](const Fault& fault) { return fault.drawn_by.has_value(); });
}

Experiment resolve_experiment(Document& document, const Path& file,
                              const std::vector<std::string>& overrides) {
  // A stored run has passed the checks that need its file's other variants, which it lacks.
  const bool is_stored = std::ranges::any_of(document.children, [](const Document& entry) {
    return entry.key == kTakenDefaultsKey || entry.key == "program_hashes";
  });
  forget_taken_defaults(document);
  merge_includes(document, file);
  const FilesRuns runs = runs_of(document);
  const Setting root(document);
  document.entry(kRdmaDefaultsKey) = {.key = kRdmaDefaultsKey};  // an earlier run's record
  const std::vector<std::string> added_vars = apply_changes(document, overrides);
  root.allow_keys({"seed",           "stop",      "dilation",       "sync",           "topology",
                   "switch",         "host",      "programs",       "vars",           "variants",
                   "variant",        "scenarios", "scenario",       "traffic",        "trace",
                   "faults",         "measure",   "show",           "hide",           "folder",
                   "program_hashes", "include",   kRdmaDefaultsKey, kTakenDefaultsKey});
  if (root["include"])
    root["include"].fail(
        "cannot be given in a variant, a scenario or a --set.\nMove it to the top of the file.");
  if (root[kTakenDefaultsKey])
    root[kTakenDefaultsKey].fail("is a record, and no setting.\nTo hold a default, set its key.");
  if (root[kRdmaDefaultsKey])
    root[kRdmaDefaultsKey].fail("is a record, and no setting.\nGive the number under host.rdma.parameters.");
  document.entry("program_hashes") = {.key = "program_hashes"};  // an earlier run's record

  Experiment experiment;
  read_run_settings(root, file, experiment);
  experiment.topology = read_topology_section(root, experiment.folder);
  const Topology topology(experiment.topology);
  const Setting switches = root["switch"];
  experiment.switches = read_switch_settings(switches, topology);
  read_own_switches(switches, topology, experiment.folder, experiment.seed, experiment.switches);
  const Duration wire_round_trip = EmptyNetwork(experiment, topology).longest_round_trip();
  experiment.host = read_host_settings(root["host"], topology, wire_round_trip, experiment.folder);
  const contract::NetSettings& net = experiment.host.net;
  experiment.base_round_trip = wire_round_trip + 2 * (net.tx_delay + net.rx_delay);
  read_faults(root["faults"], topology, experiment);
  add_cable_losses(topology, experiment);
  const bool nics_need_marks =
      experiment.host.rdma && fit_switches_to_rdma(root["host"]["rdma"], switches, experiment, topology);
  experiment.measure = read_measure_settings(root["measure"], topology, experiment.host);
  if (experiment.host.has_ipv6) require_room_for_ipv6(root["host"]["ipv6"], experiment);
  experiment.trace = read_trace_settings(root["trace"], topology);
  for (const char* section : {"measure", "trace"}) {
    if (const Setting from = root[section]["from"]) require_before_stop(from, from.time(), experiment);
  }
  if (root["traffic"]) experiment.traffic = read_traffic_section(root["traffic"], experiment, topology);
  if (experiment.traffic) experiment.traffic->uptime = experiment.host.uptime;
  experiment.vars = read_vars(root["vars"]);
  experiment.programs = read_programs(root["programs"], experiment);
  read_program_classes(root, experiment);
  if (!is_stored) refuse_unused_paths(root["host"], experiment, runs, overrides);
  refuse_restarts_of_players(root["faults"], experiment);
  require_true_clocks_for_flows(root["host"], experiment);
  add_telemetry_hint(topology, experiment);
  add_lossless_hint(experiment);
  if (experiment.traffic) add_fastest_hint(topology, experiment);
  if (nics_need_marks) add_unmarked_hint(experiment);
  if (experiment.traffic) add_switch_hints(experiment);
  if (experiment.traffic) add_players_hint(experiment);
  for (const std::string& name : added_vars) {
    if (!uses_placeholder(experiment.programs, name))
      root["vars"][name].fail("is set, but no program uses {{{}}}.\nCheck its spelling.", name);
  }
  root.refuse_unread();
  fill_in_kernels(experiment.host, root.files());
  experiment.resolved_yaml = emit_with_taken_defaults(document) + record_rdma_defaults(experiment, topology);
  return experiment;
}

Experiment parse_experiment(std::string_view yaml, const Path& file,
                            const std::vector<std::string>& overrides) {
  Document document = parse_document(yaml, file.string());
  return resolve_experiment(document, file, overrides);
}

Experiment load_experiment(const Path& file, const std::vector<std::string>& overrides) {
  return parse_experiment(read_text(file, kExperimentFileBytesMax), file, overrides);
}

std::string to_yaml(const Experiment& experiment, const std::map<std::string, std::string>& program_hashes) {
  Document record;
  for (const auto& [program, hash] : program_hashes) Setting(record)["program_hashes"][program].rewrite(hash);
  return fmt::format("# Resolved by slowlight {}.\n{}{}", SLOWLIGHT_VERSION, experiment.resolved_yaml,
                     program_hashes.empty() ? "" : emit_document(record));
}

}  // namespace slowlight
