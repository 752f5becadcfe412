#include "plan/cost_model.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/seconds.hpp"
#include "sync/window/schedule.hpp"

namespace slowlight {
namespace {

// What Linux and the mesh add to a described network, as measured over loopback.
constexpr double kWakeSeconds = 30e-6;
constexpr double kMessageSeconds = 12e-6;
constexpr double kGoodput = 0.9;

// Bodies for a peer gather for about five windows.
constexpr double kStrangerShareDefault = 0.2;

constexpr double kWorkerBytesMin = 16e6;

using Terms = std::array<double, 3>;  // hops, messages and bytes

double cost_of(const Terms& terms, const NetworkCosts& network) {
  return terms[0] * network.hop_s + terms[1] * network.message_s + terms[2] * network.byte_s;
}

// Partition 0 leads at every level, so its schedule is the critical path. A step in which it only sends or
// only hears costs it half.
Terms terms_of(window::Shape shape, uint32_t machines) {
  Terms terms{};
  for (const window::Schedule::Step& step : window::make_schedule(shape, 0, machines).steps) {
    terms[0] += !step.to.empty() || !step.from.empty();
    terms[1] += (step.to.size() + step.from.size()) / 2.0;
  }
  return terms;
}

// The cheapest exchange in which each machine also sends `frames` frames of data. Flat shapes carry them
// free.
Terms best_terms(uint32_t machines, double frames, double bytes, const NetworkCosts& network) {
  std::vector<Terms> options;
  for (const window::Shape& shape : window::candidate_shapes(machines, 0)) {
    Terms terms = terms_of(shape, machines);
    const bool flat =
        shape.kind == window::Shape::Kind::kAllToAll || shape.kind == window::Shape::Kind::kGrid;
    options.push_back({terms[0], flat ? std::max(terms[1], frames) : terms[1] + frames, bytes});
  }
  return std::ranges::min(options, {}, [&](const Terms& terms) { return cost_of(terms, network); });
}

// How far the slowest of the machines lies above their mean, in units of the scatter of one host's second.
double straggling(const Partitioning& shape) {
  return std::sqrt(2 * std::log(shape.machines) * shape.machines / shape.hosts / shape.stride_s);
}

// The peers other than neighbours that a machine has bodies for. A host has about two partners at a time.
double strangers_of(const Partitioning& shape) {
  return std::min(shape.machines - 1 - shape.neighbours, 2 * shape.hosts / shape.machines);
}

// The slowest machine may find the others' frames waiting for it, but must still send its own.
double loaded_exchange_s(const Sample& sample) { return std::max(sample.exchange_s, sample.latency_s / 2); }

double interpolate(const std::map<uint32_t, double>& by_size, uint32_t machines) {
  if (machines == 1 || by_size.empty()) return 1;
  const auto above = by_size.lower_bound(machines);
  if (above == by_size.begin()) return above->second;
  const auto below = std::prev(above);
  if (above == by_size.end()) return below->second;
  return std::lerp(below->second, above->second,
                   std::log(1.0 * machines / below->first) / std::log(1.0 * above->first / below->first));
}

double crossing(uint32_t machines) { return 1 - 1.0 / machines; }

}  // namespace

NetworkCosts NetworkCosts::described(Duration round_trip, Rate nic) {
  return {to_seconds(round_trip) / 2 + kWakeSeconds, kMessageSeconds, 8 / (kGoodput * nic.bits_per_second)};
}

// Sparse work lengthens any window. Switches that pause take away only what their promises would have added.
void Partitioning::follow(const Sample& sample, const Partitioning& sampled) {
  sparseness =
      std::max(sample.stride_s / sampled.stride_s, std::min(paused_stride_s, sample.stride_s) / stride_s);
}

CostModel::CostModel(std::span<const Sample> samples, std::span<const Partitioning> shapes) {
  fit_compute(samples, shapes);
  fit_network(samples);
  fit_memory_and_setup(samples);
  for (size_t i = 0; i < samples.size(); ++i) {
    const Sample& sample = samples[i];
    if (sample.machines == 1) continue;
    Partitioning shape = shapes[i];
    shape.follow(sample, shapes[i]);
    const WindowCost cost = modelled(shape, sample.threads, network_);
    compute_corrections_[shape.machines] = by_stride_[shape.stride_s][shape.machines] =
        sample.critical_s / cost.compute_s;
    exchange_corrections_[shape.machines] =
        loaded_exchange_s(sample) / (cost.idle_exchange_s + cost.load_exchange_s);
  }
}

void CostModel::fit_compute(std::span<const Sample> samples, std::span<const Partitioning> shapes) {
  double several = 0, straggling_sum = 0, strangers = 0, stranger_frames = 0;
  for (size_t i = 0; i < samples.size(); ++i) {
    const Sample& sample = samples[i];
    const double core_s = sample.compute_s * sample.threads * sample.machines / sample.stride_s;
    if (sample.machines == 1) {
      lone_core_s_ = core_s;
      continue;
    }
    ++several;
    core_s_ += core_s;
    bytes_ += sample.bytes * sample.machines / crossing(sample.machines) / sample.stride_s;
    scatter_ += std::max(0.0, sample.critical_s / sample.compute_s - shapes[i].imbalance);
    straggling_sum += straggling(shapes[i]);
    strangers += strangers_of(shapes[i]);
    stranger_frames += std::clamp(sample.frames - shapes[i].neighbours, 0.0, strangers_of(shapes[i]));
  }
  if (several == 0) return;
  core_s_ /= several;
  bytes_ /= several;
  scatter_ /= straggling_sum;
  stranger_share_ = strangers >= 1 ? stranger_frames / strangers : kStrangerShareDefault;
  if (lone_core_s_ == 0) lone_core_s_ = core_s_;
}

// Least relative squares, one cost at a time, each kept above what no network beats. Which shape is cheapest
// depends on the costs, so that is chosen again at each pass.
void CostModel::fit_network(std::span<const Sample> samples) {
  constexpr int kPasses = 2000;
  constexpr std::array kCosts = {&NetworkCosts::hop_s, &NetworkCosts::message_s, &NetworkCosts::byte_s};
  constexpr NetworkCosts kFloor{5e-6, 2e-6, 1e-10};
  network_ = kFloor;
  for (int pass = 0; pass < kPasses; ++pass) {
    const size_t term = pass % kCosts.size();
    double slope = 0, curvature = 0;
    const auto observe = [&](const Terms& terms, double seconds) {
      const double weight = terms[term] / seconds;
      slope += weight * (1 - cost_of(terms, network_) / seconds);
      curvature += weight * weight;
    };
    for (const Sample& sample : samples) {
      if (sample.machines == 1) continue;
      observe(best_terms(sample.machines, 0, 0, network_), sample.latency_s);
      observe(best_terms(sample.machines, sample.frames, sample.bytes, network_), loaded_exchange_s(sample));
    }
    if (curvature > 0)
      network_.*kCosts[term] = std::max(kFloor.*kCosts[term], network_.*kCosts[term] + slope / curvature);
  }
}

// Lines through the smallest sample and the largest.
void CostModel::fit_memory_and_setup(std::span<const Sample> samples) {
  const auto [few, many] = std::ranges::minmax(samples, {}, &Sample::machines);
  if (many.machines > few.machines) {
    memory_each_ = (many.memory_bytes - few.memory_bytes) / (many.machines - few.machines);
    setup_shared_s_ =
        std::max(0.0, (few.setup_s - many.setup_s) / (1.0 / few.machines - 1.0 / many.machines));
  }
  setup_fixed_s_ = std::max(0.0, many.setup_s - setup_shared_s_ / many.machines);
  memory_each_ = std::max(memory_each_, kWorkerBytesMin);
  memory_shared_ = std::max(0.0, few.memory_bytes - few.machines * memory_each_);
}

// Shorter windows wake hosts more often, so only samples of a like partitioning say what compute costs.
WindowCost CostModel::window(const Partitioning& shape, double threads,
                             const std::optional<NetworkCosts>& other) const {
  WindowCost cost = modelled(shape, threads, other.value_or(network_));
  const auto alike = by_stride_.find(shape.stride_s);
  cost.compute_s *=
      interpolate(alike != by_stride_.end() ? alike->second : compute_corrections_, shape.machines);
  if (other) return cost;
  for (double* part : {&cost.idle_exchange_s, &cost.load_exchange_s, &cost.bandwidth_s})
    *part *= interpolate(exchange_corrections_, shape.machines);
  return cost;
}

WindowCost CostModel::modelled(const Partitioning& shape, double threads, const NetworkCosts& network) const {
  if (shape.machines == 1) return {.compute_s = lone_core_s_ * shape.window_s() / threads};
  const double frames = shape.neighbours + stranger_share_ * strangers_of(shape);
  const double bytes = bytes_ * shape.window_s() * crossing(shape.machines) / shape.machines;
  const double idle_s = cost_of(best_terms(shape.machines, 0, 0, network), network);
  return {.compute_s = core_s_ * shape.window_s() / (threads * shape.machines) *
                       (shape.imbalance + scatter_ * straggling(shape)),
          .idle_exchange_s = idle_s,
          .load_exchange_s = cost_of(best_terms(shape.machines, frames, bytes, network), network) - idle_s,
          .bandwidth_s = bytes * network.byte_s};
}

}  // namespace slowlight
