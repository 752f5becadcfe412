// `slowlight sweep`.
#include "sweep/sweep.hpp"
#include "base/terminal.hpp"

#include <fmt/core.h>

#include "cli/command.hpp"
#include "cli/options.hpp"
#include "cluster/monitor/launch_watch.hpp"
#include "files/paths.hpp"
#include "sweep/stored_sweep.hpp"

namespace slowlight::sweep_command {
namespace {

struct Options {
  ExperimentOptions experiment;
  std::vector<std::string> varied;
  Path output;
  uint32_t workers_each = 0;
  ClusterOptions cluster;
};

void say_end(bool complete, const Path& output) {
  print_text("{} The table is {}\n",
             complete ? "Complete." : "Some runs are not complete; the same command tries them again.",
             (output / "sweep.csv").string());
}

int run_again(const Options& options, std::optional<LaunchWatch>& watch) {
  const Path folder = canonical(options.experiment.file);
  const StoredSweep stored(options.experiment.file);
  if (!options.varied.empty())
    throw InputError("a sweep's folder runs again as it was. For --vary, name an experiment's file.");
  const Path place = is_within(fs::current_path(), folder) ? folder.parent_path() : Path();
  const Path output = options.output.empty() ? place / folder.stem().concat("-again.sweep") : options.output;
  if (is_within(weakly_canonical(absolute(output)), folder))
    throw InputError("-o {} is in the folder that is to run again. Choose another.", output.string());
  const Combinations runs = stored.combinations(options.experiment.overrides);
  const ExperimentSource source(runs.at(0).file);
  watch.reset();
  const bool complete = run_sweep(source, runs, output, options.cluster, options.workers_each);
  const bool is_same = stored.compare_with(output);
  say_end(complete, output);
  return complete && is_same ? kExitComplete : kExitFailed;
}

Action define(CLI::App& parser) {
  auto options = std::make_shared<Options>();
  add_experiment_options(parser, options->experiment);
  parser.get_option("EXPERIMENT")
      ->description("The experiment's YAML file, or a sweep's folder to run again");
  parser
      .add_option("--vary", options->varied,
                  "A setting and its values, or a range such as 1..30; may be repeated. All variants and "
                  "scenarios run, unless one is --set")
      ->type_name("KEY=V1,V2...")
      ->allow_extra_args(false);
  parser
      .add_option("-o,--output", options->output,
                  "The sweep's folder; one from before is continued (EXPERIMENT.sweep)")
      ->type_name("DIR");
  parser
      .add_option("--each", options->workers_each,
                  "Workers for each run (one, unless more would otherwise be idle or are needed)")
      ->type_name("N")
      ->check(CLI::Range(1U, 65536U).description(""));
  add_placement_options(parser, options->cluster);
  parser.get_option("--local")->description("Run on this machine, at most N runs at once (what fits)");
  return [options] {
    const auto& [file, overrides] = options->experiment;
    const Path output = options->output.empty() ? Path(file.stem().concat(".sweep")) : options->output;
    std::optional<LaunchWatch> watch(options->cluster.policy.failure_timeout);
    if (std::error_code unreadable; is_directory(file, unreadable)) return run_again(*options, watch);
    const ExperimentSource source(file);
    const Combinations combinations = combine(source, overrides, options->varied);
    watch.reset();
    const bool complete = run_sweep(source, combinations, output, options->cluster, options->workers_each);
    say_end(complete, output);
    return complete ? kExitComplete : kExitFailed;
  };
}

const Subcommand command(
    {.name = "sweep",
     .summary = "Run every combination of some settings, side by side",
     .examples =
         "slowlight sweep experiment.yaml --vary traffic.load=0.3,0.5,0.7 --vary seed=1,2,3 -o loads\n"
         "slowlight sweep experiment.yaml --vary variant=mine,dctcp --machines machines.txt",
     .define = define});

}  // namespace
}  // namespace slowlight::sweep_command
