// `slowlight plan`.
#include <nlohmann/json.hpp>

#include "base/temporary_folder.hpp"
#include "cli/command.hpp"
#include "cli/options.hpp"
#include "experiment/units.hpp"
#include "plan/planner.hpp"

namespace slowlight::plan_command {
namespace {

constexpr uint32_t kProjectedMachines = 1000;

struct Options {
  ExperimentOptions experiment;
  ClusterOptions cluster;
  PlanOptions plan;
  std::optional<Duration> round_trip, sample;
  std::optional<Rate> nic;
  bool json = false;
};

void print_json(const Plan& plan, bool projected) {
  nlohmann::ordered_json rows;
  for (const Prediction& row : plan.predictions) {
    rows.push_back({{"machines", row.machines},
                    {"wall_s", row.wall_s},
                    {"dilation", row.dilation},
                    {"memory_bytes", static_cast<uint64_t>(row.memory_bytes)},
                    {"fits", row.fits},
                    {"sampled", row.sampled},
                    {"limited_by", row.limited_by}});
  }
  const auto& least = plan.workload.least_length;
  const nlohmann::ordered_json whole = {
      {"format", 1},
      {"projected", projected},
      {"virtual_ns", to_ns(plan.workload.length)},
      {"least_virtual_ns", least ? nlohmann::ordered_json(to_ns(*least)) : nullptr},
      {"network",
       {{"hop_s", plan.network.hop_s},
        {"message_s", plan.network.message_s},
        {"bits_per_s", 8 / plan.network.byte_s}}},
      {"predictions", rows},
      {"recommended", plan.recommended ? nlohmann::ordered_json(*plan.recommended) : nullptr}};
  fmt::print("{}\n", whole.dump(2));
}

void print_table(const Plan& plan, bool projected) {
  const auto& least = plan.workload.least_length;
  fmt::print("{} {:.3g} ms of virtual time{}.\n", least ? "At least" : "About",
             to_ns(least.value_or(plan.workload.length)) / 1e6,
             plan.workload.flow_bytes > 0 ? "" : ", if the programs go on as they began until `stop`");
  if (least)
    fmt::print("Collisions and pauses make a job longer, and a short sample cannot tell how much.\n");
  if (plan.predictions.size() > 1) {
    fmt::print("The network, as {}: {:.3g} ms a hop, {:.3g} ms a message, {:.3g} Gb/s.\n",
               projected ? "described (a projection)" : "measured", plan.network.hop_s * 1e3,
               plan.network.message_s * 1e3, 8e-9 / plan.network.byte_s);
  }
  fmt::print("\n{:>8}  {:>10}  {:>9}  {:>11}  limited by\n", "machines", least ? "least time" : "time",
             "dilation", "memory each");
  for (const Prediction& row : plan.predictions) {
    fmt::print("{:>8}  {:>8.1f} s  {:>9.0f}  {:>8.2f} GB  {}{}{}\n", row.machines, row.wall_s, row.dilation,
               row.memory_bytes / 1e9, row.limited_by, row.sampled ? " (sampled)" : "",
               row.fits ? "" : " (does not fit)");
  }
  if (!plan.recommended)
    return fmt::print("\nNo size has enough memory. Use more machines, or larger ones.\n");
  fmt::print("\nUse {} machine{}.{}\n", *plan.recommended, *plan.recommended == 1 ? "" : "s",
             *plan.recommended < plan.predictions.back().machines
                 ? " More would gain little or lose; `slowlight sweep` can fill the rest."
                 : "");
}

int plan(Options& options) {
  const LoadedExperiment loaded =
      ExperimentSource(options.experiment.file).load(options.experiment.overrides);
  ClusterOptions& cluster = options.cluster;
  if (options.round_trip) {
    options.plan.network = NetworkCosts::described(*options.round_trip, *options.nic);
    if (options.plan.up_to == 0) options.plan.up_to = kProjectedMachines;
    if (cluster.local == 0 && cluster.machines.empty() && cluster.listen.empty()) cluster.local = 2;
  }
  options.plan.sample = options.sample.value_or(options.plan.sample);
  cluster.policy.epoch = std::min<WallDuration>(cluster.policy.epoch, 100ms);
  cluster.policy.overtime = {};
  cluster.policy.checkpoint_interval = 24h;
  cluster.policy.rebalance = false;
  const TemporaryFolder scratch(std::filesystem::temp_directory_path() / "slowlight-plan");
  Cluster workers(cluster, scratch.path() / "state");
  (options.json ? print_json : print_table)(make_plan(loaded, workers, options.plan, scratch.path()),
                                            options.round_trip.has_value());
  return kExitComplete;
}

template <class T>
CLI::Option* add_quantity(CLI::App& parser, const std::string& name, std::optional<T>& value,
                          std::optional<T> (*parse)(std::string_view), const std::string& example,
                          const std::string& description) {
  const auto read = [=, &value](const std::string& text) {
    value = parse(text);
    if (value <= T{})
      throw InputError("{} is \"{}\". Give a positive value with its unit, such as {}.", name, text, example);
  };
  return parser.add_option_function<std::string>(name, read, description)->type_name(example);
}

Action define(CLI::App& parser) {
  auto options = std::make_shared<Options>();
  add_experiment_options(parser, options->experiment);
  add_quantity(parser, "--sample", options->sample, parse_duration, "600us",
               "How much virtual time each sample runs (default: 50,000 packets' worth, or 600us)");
  auto* round_trip = add_quantity(parser, "--round-trip", options->round_trip, parse_duration, "50us",
                                  "Predict for a network with this round trip");
  auto* nic =
      add_quantity(parser, "--nic", options->nic, parse_rate, "10Gbps", "and this rate at each machine");
  round_trip->needs(nic);
  nic->needs(round_trip);
  parser.add_option("--cores", options->plan.threads, "Predict for machines with this many cores")
      ->check(CLI::Range(1, 1024).description(""))
      ->type_name("N");
  parser.add_option("--up-to", options->plan.up_to, "Predict for up to this many machines")
      ->check(CLI::Range(1, 4096).description(""))
      ->type_name("N");
  parser.add_flag("--json", options->json, "Print JSON");
  add_placement_options(parser, options->cluster);
  return [options] { return plan(*options); };
}

const Subcommand command(
    {.name = "plan",
     .summary = "Predict time and memory for each number of machines",
     .examples = "slowlight plan experiment.yaml --machines machines.txt\n"
                 "slowlight plan experiment.yaml --round-trip 50us --nic 10Gbps --cores 4",
     .define = define});

}  // namespace
}  // namespace slowlight::plan_command
