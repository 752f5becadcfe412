// `slowlight run`, `slowlight resume` and `slowlight standby`.
#include <set>

#include "base/terminal.hpp"
#include "cli/command.hpp"
#include "cli/options.hpp"
#include "cluster/cluster.hpp"
#include "cluster/launch/scratch_state.hpp"
#include "cluster/monitor/launch_watch.hpp"
#include "cluster/net/event_loop.hpp"
#include "cluster/standby_process.hpp"
#include "cluster/store/ledger.hpp"
#include "experiment/text.hpp"
#include "sweep/local_state.hpp"
#include "sweep/same_run.hpp"

namespace slowlight::run_command {
namespace {

// What the failed host's programs last said is usually the cause.
void print_last_errors(const Path& crash, std::string_view reason) {
  const Path host = crash / reason.substr(0, reason.find_first_not_of("h0123456789"));
  constexpr size_t kShownBytesMax = 600;
  std::set<Path> files;
  walk_tree(crash, [&](const Path& file, fs::file_type) { files.insert(file); });
  for (const Path& file : files) {
    if (file.stem() != "stderr" || file.parent_path() != host || !is_regular_file(file)) continue;
    const Bytes all = read_file(file);
    ByteView tail = ByteView(all).substr(all.size() - std::min(all.size(), kShownBytesMax));
    if (tail.size() < all.size()) tail.remove_prefix(tail.substr(0, tail.size() - 1).find('\n') + 1);
    print_remark("{} ends with:\n", file.lexically_relative(crash).string());
    for (const std::string_view line : split(tail, "\r\n")) print_remark("  {}\n", line);
  }
}

int report_outcome(const Outcome& outcome, const Path& output) {
  using Status = Outcome::Status;
  if (outcome.status == Status::kRefused) throw InputError("{}", outcome.reason);
  if (outcome.status == Status::kComplete) {
    print_text("Complete: {}. The results are in {}\n", outcome.reason, output.string());
    return kExitComplete;
  }
  print_remark("slowlight: {}\n", outcome.describe());
  if (outcome.status != Status::kFailed) {
    print_remark("What was committed is kept. To go on: slowlight resume {}\n", output.string());
  } else if (exists(output / "crash/report.txt")) {
    print_last_errors(output / "crash", outcome.reason);
    print_remark("That host's output and the details are in {}\n", (output / "crash").string());
  }
  return kExitFailed;
}

int run_job(ClusterOptions options, Job job) {
  const Path output = job.output;
  std::optional<ScratchState> left;  // by local workers that began a run which others may now complete
  {
    // The Cluster looks these up on the thread that handles its signals, so a mount that hangs is met here.
    const LaunchWatch watch(options.policy.failure_timeout);
    hidden_paths(options);
    if (job.resumes && options.state.empty() && options.machines.empty() && options.listen.empty())
      options.state = state_in_sweep_of(output);
    if (std::error_code unseen; job.resumes && exists(output / kLocalStateFolder, unseen))
      left.emplace(output / kLocalStateFolder).note_launch();
  }
  const Outcome outcome = Cluster(options, output / kLocalStateFolder).run(std::move(job));
  if (left && outcome.status == Outcome::Status::kComplete) left->remove_if_unneeded();
  return report_outcome(outcome, output);
}

void add_standby_option(CLI::App& parser, ClusterOptions& options) {
  parser
      .add_option("--standby", options.standby,
                  "Start a standby there, which finishes the run if this machine is lost")
      ->type_name("MACHINE:DIR")
      ->group(parser.get_option("--failure-timeout")->get_group())
      ->needs("--machines");
}

// Throws InputError if it holds another.
bool holds_same_run(const Path& output, const ExperimentOptions& experiment, ClusterOptions options) {
  const LaunchWatch watch(options.policy.failure_timeout);
  if (!exists(output / kLedgerFolder / kRunFile)) return false;
  options.hidden.push_back(output);
  require_same_run(output, ExperimentSource(experiment.file), experiment.overrides, hidden_paths(options));
  return true;
}

Action define_run(CLI::App& parser) {
  struct Options {
    ExperimentOptions experiment;
    Path output;
    ClusterOptions cluster;
    bool may_resume = false;
  };
  auto options = std::make_shared<Options>();
  add_experiment_options(parser, options->experiment);
  parser.add_option("-o,--output", options->output, "A new folder for the results (EXPERIMENT.out)")
      ->type_name("DIR");
  parser
      .add_flag("--or-resume", options->may_resume,
                "If that folder holds a run of the same inputs, resume it")
      ->needs("--output");
  add_placement_options(parser, options->cluster);
  add_standby_option(parser, options->cluster);
  return [options] {
    if (options->may_resume && holds_same_run(options->output, options->experiment, options->cluster))
      return run_job(options->cluster, {.output = options->output, .resumes = true});
    Job job{.output = options->output, .launched = wall_now()};
    LoadedExperiment loaded = [&] {
      const LaunchWatch watch(options->cluster.policy.failure_timeout);
      return ExperimentSource(options->experiment.file).load(options->experiment.overrides);
    }();
    if (loaded.stored)
      print_remark("Using the programs and files that are stored in {}\n",
                   loaded.stored->blob_folder.parent_path().string());
    job.load = [&loaded] { return std::move(loaded); };
    const std::string stem = options->experiment.file.stem();
    for (int attempt = 1; job.output.empty(); ++attempt) {
      const Path name = attempt == 1 ? stem + ".out" : fmt::format("{}-{}.out", stem, attempt);
      if (!exists(name)) job.output = name;
    }
    return run_job(options->cluster, std::move(job));
  };
}

Action define_resume(CLI::App& parser) {
  auto output = std::make_shared<Path>();
  auto cluster = std::make_shared<ClusterOptions>();
  parser.add_option("DIR", *output, "The run's output folder")->required()->type_name("DIR");
  auto name = std::make_shared<std::string>();
  parser
      .add_option("--run", *name, "Which of the workers' runs to rebuild in DIR, if its own folder is lost")
      ->type_name("NAME")
      ->check([](const std::string& text) -> std::string {
        return RunFolder::named(text) ? ""
                                      : "give a name that `resume` has listed, such as run-0123456789abcdef";
      });
  add_placement_options(parser, *cluster);
  add_standby_option(parser, *cluster);
  return [output, name, cluster] {
    return run_job(*cluster, {.output = *output, .resumes = true, .named_run = RunFolder::named(*name)});
  };
}

Action define_standby(CLI::App& parser) {
  auto options = std::make_shared<StandbyOptions>();
  const auto add = [&](const char* name, auto& value, const char* type, const char* description) {
    return parser.add_option(name, value, description)->type_name(type);
  };
  add("--join", options->join, "ADDR:PORT", "Where the coordinator listens")->required();
  add("--listen", options->listen, "ADDR:PORT", "Where the workers join after a takeover")->required();
  add("-o,--output", options->output, "DIR", "A folder of its own for the run")->required();
  add("--advertise", options->advertise, "NAME",
      "The name, or NAME:PORT, by which workers reach this machine");
  add_token_option(parser, options->token_file);
  add_wall_option(parser, "--join-timeout", options->join_timeout, 1s,
                  "How long to wait without a coordinator or a majority (the coordinator's)");
  parser.add_flag("--launched", options->launched)->group("");
  parser.add_option("--shipped", options->shipped)->group("");
  for (const char* as_for_a_worker : {"--name", "--family"}) parser.add_option(as_for_a_worker)->group("");
  return [options] { return report_outcome(run_standby(*options), options->output); };
}

const Subcommand standby(
    {.name = "standby",
     .summary = "Follow a coordinator, and finish its run if it is lost",
     .examples = "slowlight standby --join head:7000 --listen 0.0.0.0:7000 -o results --token-file token",
     .define = define_standby});

const Subcommand run(
    {.name = "run",
     .summary = "Run an experiment",
     .examples = "slowlight run examples/first.yaml\n"
                 "slowlight run experiment.yaml --set traffic.duration=5ms --local 4\n"
                 "slowlight run experiment.yaml --machines machines.txt\n"
                 "SLOWLIGHT_TOKEN=... slowlight run experiment.yaml --listen 0.0.0.0:7000 --workers 16",
     .define = define_run});

const Subcommand resume({.name = "resume",
                         .summary = "Go on with a run that was interrupted, on any number of workers",
                         .examples = "slowlight resume results\n"
                                     "slowlight resume results --machines machines.txt",
                         .define = define_resume});

}  // namespace
}  // namespace slowlight::run_command
