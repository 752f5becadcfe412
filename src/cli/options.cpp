#include "cli/options.hpp"

#include "base/error.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

constexpr uint32_t kWorkersMax = 65536;
constexpr uint32_t kThreadsMax = 1024;
constexpr const char* kPlacementGroup = "Placement";
constexpr const char* kFailureGroup = "Failures";

void add_policy_options(CLI::App& parser, RunPolicy& policy) {
  const auto add = [&](const char* name, WallDuration& value, WallDuration least, const char* description) {
    return add_wall_option(parser, name, value, least, description)->group(kFailureGroup)->take_last();
  };
  add("--failure-timeout", policy.failure_timeout, 500ms,
      "The longest wait for a silent machine; a fifth of it is always granted (10s)");
  parser
      .add_option_function<std::string>(
          "--on-failure", [&policy](const std::string& word) { policy.recover = word == "resume"; },
          "Go on from the last committed epoch, or abort (resume)")
      ->check(CLI::IsMember({"resume", "abort"}).description(""))
      ->type_name("resume|abort")
      ->group(kFailureGroup);
  add("--join-timeout", policy.join_timeout, 1s, "How long to wait when there are too few workers (600s)");
  add("--epoch", policy.epoch, 1ms, "Wall time between commits (1s, or up to 4s on a slow network)")
      ->each([&policy](const std::string&) { policy.overtime = {}; });
  add("--checkpoint-every", policy.checkpoint_interval, 1ms,
      "Wall time between checkpoints (spaced by their cost, to take under 4% of the run)");
}

}  // namespace

void add_experiment_options(CLI::App& parser, ExperimentOptions& options) {
  parser.add_option("EXPERIMENT", options.file, "The experiment's YAML file")->required()->type_name("FILE");
  parser.add_option("--set", options.overrides, "Change one setting, by its dotted key; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

void add_placement_options(CLI::App& parser, ClusterOptions& options) {
  const auto add = [&](const char* name, auto& value, const char* type, const char* description) {
    return parser.add_option(name, value, description)->type_name(type)->group(kPlacementGroup);
  };
  const auto workers_range = CLI::Range(1U, kWorkersMax).description("");
  auto* local =
      add("--local", options.local, "N", "Start N workers on this machine (1)")->check(workers_range);
  auto* machines =
      add("--machines", options.machines, "FILE", "Start a worker by ssh on each machine in FILE");
  auto* listen =
      add("--listen", options.listen, "ADDR:PORT", "Wait here for workers that were started elsewhere");
  auto* workers =
      add("--workers", options.workers, "N|auto",
          "Run on N workers, or on as many as is fastest; any more are spares (auto, with --machines)")
          ->transform(CLI::Validator(
              [workers_range](std::string& text) {
                if (text != "auto") return workers_range(text);
                text = "0";
                return std::string();
              },
              ""));
  add_threads_option(parser, options.threads)->group(kPlacementGroup);
  add("--state", options.state, "DIR", "Where the workers that this starts keep their state");
  add("--ssh", options.ssh, "COMMAND", "How to reach a machine (ssh)")->needs(machines);
  add_token_option(parser, options.token_file)->group(kPlacementGroup)->needs(listen)->excludes(machines);
  parser
      .add_flag_callback(
          "--no-rebalance", [&options] { options.policy.rebalance = false; },
          "Move no work between workers for the sake of speed")
      ->group(kPlacementGroup);
  local->excludes(machines, listen, workers);
  add_policy_options(parser, options.policy);

  parser.parse_complete_callback([&options, workers] {
    const bool awaits = !options.listen.empty() && options.machines.empty();
    if (awaits && !*workers)
      throw InputError("--listen needs --workers N, the number to wait for, or --workers auto.");
    if (awaits && !options.state.empty())
      throw InputError("with --listen, give --state to each `slowlight worker`.");
    if (*workers && options.listen.empty() && options.machines.empty()) {
      throw InputError("--workers needs --listen or --machines. For workers on this machine, use --local N.");
    }
  });
}

CLI::Option* add_threads_option(CLI::App& parser, uint32_t& threads) {
  return parser.add_option("--threads", threads, "Threads of each worker (its share of the cores)")
      ->type_name("T")
      ->check(CLI::Range(1U, kThreadsMax).description(""));
}

CLI::Option* add_token_option(CLI::App& parser, Path& token_file) {
  return parser
      .add_option("--token-file", token_file, "Holds the shared secret, in place of SLOWLIGHT_TOKEN")
      ->type_name("FILE");
}

CLI::Option* add_wall_option(CLI::App& parser, const std::string& name, WallDuration& value,
                             WallDuration least, const std::string& description) {
  auto parse = [&value, name, least](const std::string& text) {
    const auto duration = parse_duration(text);
    if (!duration || *duration < least) {
      throw InputError("{} is '{}'. Give a time of at least {}, with its unit.", name, text,
                       format_duration(least));
    }
    value = std::chrono::duration_cast<WallDuration>(*duration);
  };
  return parser.add_option_function<std::string>(name, parse, description)->type_name("TIME");
}

}  // namespace slowlight
