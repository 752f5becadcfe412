#include "plan/planner.hpp"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "base/seconds.hpp"
#include "cluster/monitor/status.hpp"
#include "placement/placement.hpp"
#include "sync/window/schedule.hpp"

namespace slowlight {
namespace {

constexpr double kEpochOverhead = 1.03;  // closing epochs, commits and checkpoints
constexpr double kCloseToBest = 1.1;

// What a sample does not show: 125 kB in the kernel, and 60 kB while a checkpoint is made.
constexpr double kUnseenBytesPerHost = 185e3;

void require_complete(const Outcome& outcome, size_t machines) {
  if (outcome.status == Outcome::Status::kRefused) throw InputError("{}", outcome.reason);
  if (outcome.status != Outcome::Status::kComplete)
    throw Error("the sample on {} machines was aborted: {}", machines, outcome.reason);
}

// Nothing says what programs without flows will send, and their first moments cost far more than the rest. So
// they are run beyond the `least` sample, for a sample's packets or a few seconds. Returns a sample's length
// for that, and shortens the workload if they end by then.
Duration scout(LoadedExperiment trial, Cluster& cluster, Duration least, Workload& workload,
               const Path& output) {
  constexpr double kSecondsMax = 2;
  const VirtualTime least_end = sample_of(trial.experiment, kTimeZero, least).stop;
  if (least_end == trial.experiment.stop) return least;
  trial.experiment = sample_of(std::move(trial.experiment), kTimeZero, workload.length);
  std::optional<std::pair<double, double>> enough;  // packets and seconds
  const auto has_shown_enough = [&] {
    const nlohmann::json summary = summary_at_hand(output);
    if (summary.value("virtual_ns", int64_t{0}) < to_ns(least_end)) return false;
    const double packets = summary.at("packets").at("sent"), seconds = summary.at("wall_s");
    if (!enough) enough = {packets + kSamplePackets, seconds + kSecondsMax};
    return packets >= enough->first || seconds >= enough->second;
  };
  const auto machines = static_cast<uint32_t>(cluster.machines().size());
  require_complete(cluster.run({.output = output,
                                .load = [&] { return trial; },
                                .workers = machines,
                                .quiet = true,
                                .has_shown_enough = has_shown_enough}),
                   machines);
  const nlohmann::json summary = summary_at_hand(output);
  const VirtualTime reached = time_from_ns(summary.at("virtual_ns").get<int64_t>());
  if (summary.at("status") == "complete") workload.length = std::max<Duration>(reached - kTimeZero, 1ns);
  return least + std::max(reached - least_end, Duration{});
}

// One machine, two, all of them, and a size in between; but none that cannot hold the hosts.
std::vector<Sample> take_samples(const LoadedExperiment& trial, Cluster& cluster, Duration length,
                                 const Path& scratch) {
  const std::vector<MachineInfo> machines = cluster.machines();
  const auto count = static_cast<uint32_t>(machines.size());
  double threads = 0;
  for (const MachineInfo& machine : machines) threads += static_cast<double>(machine.threads) / count;
  std::vector<Sample> samples;
  for (const uint32_t size : std::set<uint32_t, std::greater<>>{
           count, static_cast<uint32_t>(std::ceil(std::sqrt(count))), std::min(count, 2U), 1}) {
    if (!samples.empty() && samples.back().memory_bytes / size > machines.front().memory_bytes) break;
    // One machine is left out when it would take many times as long as the rest together.
    constexpr double kSampleSecondsMax = 30;
    if (!samples.empty() && samples.back().compute_s * samples.back().machines / size * to_seconds(length) /
                                    samples.back().stride_s >
                                kSampleSecondsMax)
      break;
    const Path output = scratch / fmt::format("sample-{}", size);
    const Outcome outcome =
        cluster.run({.output = output, .load = [&] { return trial; }, .workers = size, .quiet = true});
    if (outcome.status == Outcome::Status::kRefused && !samples.empty()) break;
    require_complete(outcome, size);
    samples.push_back(read_sample(output, std::max(kTimeZero, trial.experiment.stop - length), threads));
  }
  return samples;
}

std::set<uint32_t> sizes_up_to(uint32_t most, std::span<const Sample> samples) {
  std::set<uint32_t> sizes = {most};
  for (uint32_t size = 1; size < most; size *= 2) sizes.insert(size);
  for (const Sample& sample : samples) sizes.insert(std::min(most, sample.machines));
  return sizes;
}

class Predictor {
 public:
  Predictor(const Experiment& experiment, const Experiment& trial, const Plan& plan)
      : experiment_(experiment),
        plan_(plan),
        topology_(experiment.topology),
        layout_(experiment, topology_),
        loads_(placement::expected_loads(experiment, layout_)),
        // A background's hosts are alike, and what its sample shows is chance.
        sample_loads_(experiment.traffic && experiment.traffic->background
                          ? loads_
                          : placement::expected_loads(trial, layout_)) {
    for (const Sample& sample : plan.samples)
      shapes_.push_back(partitioning_of(experiment, layout_, sample.machines, sample_loads_, sample_loads_));
    model_.emplace(plan.samples, shapes_);
  }

  const CostModel& model() const { return *model_; }

  Prediction predict(uint32_t machines, double threads, const std::optional<NetworkCosts>& network) const {
    // The nearest sample corrects the stride.
    const auto distance = [&](const Sample& sample) {
      return (sample.machines == 1) != (machines == 1)
                 ? 1e9
                 : std::abs(std::log2(sample.machines) - std::log2(machines));
    };
    const auto nearest = std::ranges::min_element(plan_.samples, {}, distance);
    Partitioning shape = partitioning_of(experiment_, layout_, machines, loads_, sample_loads_);
    shape.follow(*nearest, shapes_[nearest - plan_.samples.begin()]);
    const WindowCost window = model_->window(shape, threads, network);

    const double length_s = to_seconds(plan_.workload.length);
    const bool by_bytes = plan_.workload.flow_bytes > 0 && nearest->flow_bytes_per_s > 0;
    const double loaded =
        (by_bytes ? plan_.workload.flow_bytes / nearest->flow_bytes_per_s : length_s) / shape.window_s();
    const double compute_s = loaded * window.compute_s, bandwidth_s = loaded * window.bandwidth_s;
    const double latency_s = to_seconds(plan_.profile.busy) / shape.window_s() * window.idle_exchange_s +
                             loaded * window.load_exchange_s - bandwidth_s;
    const double free_s = kEpochOverhead * (compute_s + bandwidth_s + latency_s),
                 paced_s = experiment_.dilation.value_or(0) * length_s;
    const char* limit = paced_s > free_s                               ? "pacing"
                        : compute_s > std::max(latency_s, bandwidth_s) ? "compute"
                        : bandwidth_s > latency_s                      ? "bandwidth"
                                                                       : "exchange latency";
    const double run_s = std::max(free_s, paced_s);
    return {machines,
            model_->setup_s(machines) + run_s,
            run_s / length_s,
            model_->memory_bytes(machines) + kUnseenBytesPerHost * topology_.hosts() / machines,
            true,
            nearest->machines == machines,
            limit};
  }

 private:
  const Experiment& experiment_;
  const Plan& plan_;
  Topology topology_;
  Layout layout_;
  std::vector<double> loads_, sample_loads_;
  std::vector<Partitioning> shapes_;  // of the samples
  std::optional<CostModel> model_;
};

}  // namespace

Partitioning partitioning_of(const Experiment& experiment, const Layout& layout, uint32_t machines,
                             std::span<const double> placed_by, std::span<const double> loads) {
  const std::vector<double> capacities(machines, 1);
  const placement::Placement placement = placement::place(layout, capacities, placed_by, experiment.sync,
                                                          placement::has_moving_load(experiment));
  const Layout form(experiment, layout.topology(), placement.cut);
  const Owners owners = form.with_rack_parts(placement.owners);
  std::set<std::pair<PartitionId, PartitionId>> pairs;
  for (ElementId id = 0; id < owners.size(); ++id) {
    for (const Input& input : form.inputs_of(id)) {
      if (owners[input.from] != owners[id]) pairs.emplace(owners[input.from], owners[id]);
    }
  }
  return {machines,
          static_cast<double>(layout.topology().hosts()),
          static_cast<double>(pairs.size()) / machines,
          placement.imbalance(capacities, loads),
          to_seconds(placement.stride),
          to_seconds(placement.cut == Cut::kPlanes ? placement.stride : placement.lookahead.value_or(0s)),
          1};
}

Plan make_plan(const LoadedExperiment& loaded, Cluster& cluster, const PlanOptions& options,
               const Path& scratch) {
  const std::vector<MachineInfo> machines = cluster.machines();
  const uint32_t most = options.up_to > 0 ? options.up_to : machines.size();
  if (most > 1 && machines.size() == 1)
    throw InputError("one worker has no boundary to measure. Give two or more, such as --local 2.");
  const Experiment& experiment = loaded.experiment;
  Plan plan{estimate_workload(experiment)};
  Duration length = options.sample > 0s ? options.sample : sample_length(experiment, plan.workload);
  if (options.sample == 0s && !experiment.traffic)
    length = scout(loaded, cluster, length, plan.workload, scratch / "scout");
  plan.profile = profile_load(experiment, plan.workload, length);
  LoadedExperiment trial = loaded;
  trial.experiment = sample_of(std::move(trial.experiment), plan.profile.typical, length);
  plan.samples = take_samples(trial, cluster, length, scratch);
  const Predictor predictor(experiment, trial.experiment, plan);
  plan.network = options.network.value_or(predictor.model().measured_network());
  const double memory_bytes = std::ranges::min(machines, {}, &MachineInfo::memory_bytes).memory_bytes;
  double best_s = INFINITY;
  for (const uint32_t size : sizes_up_to(most, plan.samples)) {
    Prediction& prediction = plan.predictions.emplace_back(predictor.predict(
        size, options.threads > 0 ? options.threads : plan.samples.front().threads, options.network));
    prediction.sampled &= !options.network && options.threads == 0;
    prediction.fits = prediction.memory_bytes <= memory_bytes;
    if (prediction.fits) best_s = std::min(best_s, prediction.wall_s);
  }
  for (const Prediction& prediction : plan.predictions) {
    if (!plan.recommended && prediction.fits && prediction.wall_s <= kCloseToBest * best_s)
      plan.recommended = prediction.machines;
  }
  return plan;
}

}  // namespace slowlight
