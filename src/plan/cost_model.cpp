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

// The peers other than neighbours that a machine has bodies for. A host has about two partners at a time.
double strangers_of(const Partitioning& shape) {
  return std::min(shape.machines - 1 - shape.neighbours, 2 * shape.hosts / shape.machines);
}

// The slowest machine may find the others' frames waiting for it, but must still send its own.
double loaded_exchange_s(const Sample& sample) { return std::max(sample.exchange_s, sample.latency_s / 2); }

pacing::Size size_of(const Partitioning& shape, double threads) {
  return {shape.machines, threads * shape.machines, shape.window_s(), shape.imbalance};
}

pacing::Pace pace_of(const Sample& sample, const Partitioning& shape) {
  const double windows = 1 / sample.stride_s;
  const double busiest_s = std::min(sample.compute_s * shape.imbalance, sample.critical_s);
  if (sample.machines == 1) return {busiest_s * windows};
  const double exchange_s = loaded_exchange_s(sample), latency_s = std::min(sample.latency_s, exchange_s);
  return {busiest_s * windows, (sample.critical_s - busiest_s) * windows, latency_s * windows,
          (exchange_s - latency_s) * windows};
}

// Exact for any power law.
double between(double below, double above, double share) {
  return std::min(below, above) > 0 ? below * std::pow(above / below, share) : std::lerp(below, above, share);
}

using pacing::crossing;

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
  fit_traffic(samples, shapes);
  fit_network(samples);
  fit_memory_and_setup(samples);
  for (size_t i = 0; i < samples.size(); ++i) {
    Partitioning shape = shapes[i];
    shape.follow(samples[i], shapes[i]);
    known_.push_back({size_of(shape, samples[i].threads), pace_of(samples[i], shape), shape.stride_s});
  }
  std::ranges::sort(known_, {}, [](const Known& known) { return known.size.machines; });
}

void CostModel::fit_traffic(std::span<const Sample> samples, std::span<const Partitioning> shapes) {
  double several = 0, strangers = 0, stranger_frames = 0;
  for (size_t i = 0; i < samples.size(); ++i) {
    const Sample& sample = samples[i];
    if (sample.machines == 1) continue;
    ++several;
    bytes_ += sample.bytes * sample.machines / crossing(sample.machines) / sample.stride_s;
    strangers += strangers_of(shapes[i]);
    stranger_frames += std::clamp(sample.frames - shapes[i].neighbours, 0.0, strangers_of(shapes[i]));
  }
  if (several == 0) return;
  bytes_ /= several;
  stranger_share_ = strangers >= 1 ? stranger_frames / strangers : kStrangerShareDefault;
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

// Shorter windows wake hosts more often, so samples of a like partitioning are preferred to nearer ones.
pacing::Pace CostModel::pace_on(const pacing::Size& size, double cut_stride_s,
                                pacing::Tenancy tenancy) const {
  const auto likeness = [&](const Known& known) {
    return std::pair((known.size.machines == 1) == (size.machines == 1), known.cut_stride_s == cut_stride_s);
  };
  const auto best = likeness(std::ranges::max(known_, {}, likeness));
  const Known *below = nullptr, *above = nullptr;
  for (const Known& known : known_) {
    if (likeness(known) != best) continue;
    if (below == nullptr || known.size.machines <= size.machines) below = &known;
    if (above == nullptr || above->size.machines < size.machines) above = &known;
  }
  const pacing::Pace low = below->pace.scaled(below->size, size, tenancy);
  if (below == above) return low;
  const pacing::Pace high = above->pace.scaled(above->size, size, tenancy);
  const double share = std::log(1.0 * size.machines / below->size.machines) /
                       std::log(1.0 * above->size.machines / below->size.machines);
  return {between(low.compute, high.compute, share), between(low.chance, high.chance, share),
          between(low.latency, high.latency, share), between(low.bandwidth, high.bandwidth, share)};
}

WindowCost CostModel::window(const Partitioning& shape, double threads,
                             const std::optional<NetworkCosts>& other) const {
  const pacing::Size size = size_of(shape, threads);
  const double window_s = shape.window_s();
  const double bytes = bytes_ * window_s * crossing(shape.machines) / shape.machines;
  pacing::Pace pace = pace_on(size, shape.stride_s, other ? pacing::Tenancy::kOwn : pacing::Tenancy::kShared);
  if (other && shape.machines > 1) {
    const double frames = shape.neighbours + stranger_share_ * strangers_of(shape);
    pace.latency = cost_of(best_terms(shape.machines, 0, 0, *other), *other) / window_s;
    pace.bandwidth =
        cost_of(best_terms(shape.machines, frames, bytes, *other), *other) / window_s - pace.latency;
  }
  return {.compute_s = (pace.compute + pace.chance) * window_s,
          .idle_exchange_s = pace.latency * window_s,
          .load_exchange_s = pace.bandwidth * window_s,
          .bandwidth_s = std::min(bytes * other.value_or(network_).byte_s, pace.bandwidth * window_s)};
}

}  // namespace slowlight
