// `slowlight status`.
#include "cluster/monitor/status.hpp"
#include "base/terminal.hpp"

#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/command.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "results/flow_summary.hpp"
#include "sweep/listing.hpp"
#include "sweep/table.hpp"

namespace slowlight::status_command {
namespace {

using Json = nlohmann::ordered_json;

void print(const Json& json) { fmt::print("{}\n", json.dump(2, ' ', false, Json::error_handler_t::replace)); }

void print_json(const RunStatus& status, const nlohmann::json& summary) {
  Json partitions = Json::array();
  for (const auto& [id, machine, answer, times] : status.partitions) {
    partitions.push_back({{"id", id},
                          {"pid", machine.pid},
                          {"address", machine.address},
                          {"responsive", answer.has_value()},
                          {"clock_ns", times ? Json(times->clock_ns) : Json()},
                          {"next_ns", times ? Json(times->next_ns) : Json()},
                          {"clock_file", machine.clock_file}});
  }
  const Json json{{"state", status.state},
                  {"reason", status.reason},
                  {"committed_ns", status.may_lack_commits ? Json() : Json(status.committed_ns)},
                  {"recoveries", status.recoveries},
                  {"spares", status.spares},
                  {"lookahead_ns", status.lookahead_ns ? Json(*status.lookahead_ns) : Json()},
                  {"partitions", partitions},
                  {"flows", Json(summary.value("flows", nlohmann::json()))}};
  print(json);
}

void print_table(const RunStatus& status) {
  print_text("{}{}{}\n", status.state, status.reason.empty() ? "" : ": ", status.reason);
  fmt::print("{}; {} recoveries; {} spares\n",
             status.may_lack_commits ? "how far it is committed is not known while workers may bring more"
                                     : fmt::format("committed up to {} ns", status.committed_ns),
             status.recoveries, status.spares);
  if (status.partitions.empty()) return;
  constexpr std::string_view kRow = "{:>9}  {:<22} {:>8}  {:<7} {:>14} {:>14}\n";
  fmt::print(kRow, "partition", "address", "pid", "answers", "clock_ns", "next_ns");
  const auto show = [](int64_t ns) { return ns == to_ns(kNever) ? "idle" : std::to_string(ns); };
  for (const auto& [id, machine, answer, times] : status.partitions) {
    fmt::print(kRow, id, machine.address, machine.pid, answer ? "yes" : "NO",
               times ? show(times->clock_ns) : "?", times ? show(times->next_ns) : "?");
  }
}

// From the folder alone, since a sweep may have thousands of workers.
Json sweep_status(const Path& folder) {
  const bool is_going = LocalDisk(folder).is_locked();
  Json runs = Json::array();
  for (const auto& [name, listed_status, listed_reason, digest, values] : table_of_sweep(folder)) {
    auto summary = summary_at_hand(folder / name);
    // A run that was refused, or given up as it waited, has not said so in its own folder.
    if (listed_status == "aborted" && summary.value("status", "") != "complete")
      summary.update({{"status", listed_status}, {"reason", listed_reason}});
    if (listed_status == kDamagedStatus)
      summary.update({{"status", "aborted"}, {"reason", "the sweep found it damaged: " + listed_reason}});
    std::string state = summary.value("status", "waiting");
    // One that is back in the queue still has the summary of its last attempt.
    if (state == "aborted" && is_going && (listed_status.empty() || listed_status == "running"))
      state = "waiting";
    const Path ledger = folder / name / kLedgerFolder;
    const bool lacks_machine = is_going && listed_status.empty();
    if (state != "complete" && !lacks_machine && is_directory(ledger) && LocalDisk(ledger).is_locked()) {
      state = "running";
    } else if (state == "running") {
      state = "waiting";
    }
    runs.push_back({{"run", name},
                    {"state", state},
                    {"reason", state == "aborted" ? summary.value("reason", "") : ""},
                    {"committed_ns", summary.value("virtual_ns", int64_t{0})}});
  }
  const bool is_complete =
      !runs.empty() && std::ranges::all_of(runs, [](const Json& run) { return run["state"] == "complete"; });
  std::string progress;
  if (is_going) std::getline(std::ifstream(folder / kSweepProgress), progress);
  return {{"state", is_going      ? "running"
                    : is_complete ? "complete"
                                  : "aborted"},
          {"progress", progress},
          {"runs", runs}};
}

void print_sweep(const Json& status) {
  const auto with = [](const std::string& text, const std::string& more) {
    return more.empty() ? text : text + ": " + more;
  };
  print_text("{}\n{:<9} {:>14}  run\n", with(status["state"], status["progress"]), "state", "committed_ns");
  for (const Json& run : status["runs"]) {
    print_text("{:<9} {:>14}  {}\n", run["state"].get<std::string>(), run["committed_ns"].get<int64_t>(),
               with(run["run"], run["reason"]));
  }
}

Action define(CLI::App& parser) {
  auto output = std::make_shared<Path>();
  parser.add_option("DIR", *output, "The output folder of a run or a sweep")->required()->type_name("DIR");
  auto json = std::make_shared<bool>();
  parser.add_flag("--json", *json, "Print JSON");
  return [output, json] {
    if (holds_sweep(*output)) {
      (*json ? print : print_sweep)(sweep_status(*output));
    } else if (*json) {
      print_json(ask_status(*output), summary_at_hand(*output));
    } else {
      print_table(ask_status(*output));
      print_text("{}", format_partial_table(summary_at_hand(*output)));
    }
    return kExitComplete;
  };
}

const Subcommand command({.name = "status",
                          .summary = "Say how far a run or a sweep is",
                          .examples = "slowlight status results\nslowlight status results --json",
                          .define = define});

}  // namespace
}  // namespace slowlight::status_command
