// `slowlight clean`.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>
#include <set>

#include "base/terminal.hpp"
#include "cli/command.hpp"
#include "cli/options.hpp"
#include "cluster/cluster.hpp"
#include "cluster/net/stop_signals.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/worker/state_place.hpp"
#include "files/policy.hpp"

namespace slowlight::clean_command {
namespace {

struct Options {
  ClusterOptions cluster;
  bool yes = false;
};

struct Leftover {
  std::set<std::string> outputs;
  uint64_t bytes = 0;
  std::vector<std::string> places;
  bool is_in_use = false;
};

std::map<RunId, Leftover> by_run(const Cluster::States& states) {
  std::map<RunId, Leftover> runs;
  for (const auto& [machine, state] : states) {
    if (!state.problem.empty()) print_remark("slowlight: {}: {}\n", machine, state.problem);
    for (const auto& [run, outputs, bytes] : state.left) {
      Leftover& leftover = runs[run];
      leftover.outputs.insert(outputs.begin(), outputs.end());
      leftover.bytes += bytes;
      leftover.places.push_back(machine.empty() ? state.folder
                                                : fmt::format("{} on {}", state.folder, machine));
      leftover.is_in_use |= state.is_in_use;
    }
  }
  return runs;
}

bool is_locked(const Path& folder) {
  return access(folder.c_str(), R_OK | X_OK) == 0 && LocalDisk(folder).is_locked();
}

// A run that waits in a sweep has no lock of its own.
bool has_coordinator(const Path& output) {
  std::error_code error;
  return !output.empty() &&
         ((is_directory(output / kLedgerFolder, error) && is_locked(output / kLedgerFolder)) ||
          (exists(output.parent_path() / kSweepTable, error) && is_locked(output.parent_path())));
}

bool is_confirmed() {
  fmt::print("  Remove it? [y/N] ");
  std::fflush(stdout);
  if (std::cin) StopSignals::await_input(STDIN_FILENO);  // Ctrl-D declines all the rest.
  std::string answer;
  return std::getline(std::cin, answer) && (answer == "y" || answer == "yes");
}

int clean(Options& options) {
  ClusterOptions& placement = options.cluster;
  if (placement.machines.empty() && placement.listen.empty() && placement.state.empty())
    placement.state = default_state();
  Cluster cluster(placement, {});
  const auto found = by_run(cluster.tidy({}));
  const bool asks = !options.yes && isatty(STDIN_FILENO) == 1;
  std::vector<RunId> chosen;
  for (const auto& [run, leftover] : found) {
    const bool is_alive = leftover.is_in_use || std::ranges::any_of(leftover.outputs, has_coordinator);
    print_text("{}: {:.1f} MB, for {}{}\n", RunFolder(run).root(), leftover.bytes / 1e6,
               leftover.outputs.empty() ? "an unknown output folder"
                                        : fmt::to_string(fmt::join(leftover.outputs, " or ")),
               is_alive ? "; in use, and kept" : "");
    for (const std::string& place : leftover.places) print_text("  in {}\n", place);
    if (!is_alive && (options.yes || (asks && is_confirmed()))) chosen.push_back(run);
  }
  std::erase_if(chosen,
                [&](RunId run) { return std::ranges::any_of(found.at(run).outputs, has_coordinator); });
  const auto left = by_run(cluster.tidy(chosen));
  const size_t removed = std::ranges::count_if(chosen, [&](RunId run) { return !left.contains(run); });
  fmt::print("Removed the state of {} of {} runs.{}\n", removed, found.size(),
             options.yes || asks || found.empty() ? "" : " With --yes, all that are not in use are removed.");
  return removed == chosen.size() ? kExitComplete : kExitFailed;
}

Action define(CLI::App& parser) {
  auto options = std::make_shared<Options>();
  parser.add_flag("-y,--yes", options->yes, "Remove all that is not in use, without asking");
  add_placement_options(parser, options->cluster);
  return [options] { return clean(*options); };
}

const Subcommand command({.name = "clean",
                          .summary = "List the state that runs left on some machines, and remove it",
                          .examples = "slowlight clean --machines machines.txt\n"
                                      "slowlight clean --state /scratch/slowlight --yes",
                          .define = define});

}  // namespace
}  // namespace slowlight::clean_command
