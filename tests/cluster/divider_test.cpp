#include "cluster/run/divider.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "base/seconds.hpp"

namespace slowlight::divider_test {
namespace {

// Rented machines of four cores, as in journal/warm-cores.md. Their speeds differ and wander. Every third has
// spells in which it is slower, and stalls often. The first `thieved` are robbed for good, of which their
// probes show little.
class Rented {
 public:
  Rented(uint32_t count, uint32_t pods, uint64_t seed, uint32_t thieved = 0)
      : experiment_(parse_experiment(
            fmt::format("stop: 1s\nsync: causal\nprograms: [{{hosts: all, run: [/bin/true]}}]\ntopology: "
                        "{{fat_tree: {{pods: {}, racks_per_pod: 2, hosts_per_rack: 128, rack_uplinks: 2, "
                        "pod_uplinks: 4}}, rate: 100Gbps, latency: 2us}}",
                        pods),
            "/test.yaml")),
        weather_(seed),
        luck_(seed + 1000) {
    for (uint32_t id = 0; id < count; ++id) states_.push_back({.lasting = 0.18 * normal(weather_)});
    for (uint32_t id = 0; id < thieved; ++id) states_[id].theft = 1.3;
    pass(100);
    for (uint32_t id = 0; id < count; ++id) {
      machines_.push_back(
          {.address = std::to_string(id),
           .threads = 4,
           .memory_bytes = 16ULL << 30,
           .speed = std::exp(0.15 * normal(weather_)) / states_[id].slowness() * (1 + states_[id].theft),
           .boot_id = std::to_string(id),
           .robbed = states_[id].probed(),
           .round_trip = 2500us});
    }
    placement_ = divider_.divide(machines_).placement;
  }

  // Returns the dilation, with the shifts' time.
  double run(double seconds, bool may_shift) {
    for (double epoch_s = 0.25; wall_s_ < seconds;) {
      const std::vector<EpochCosts> costs = run_epoch(epoch_s);
      const VirtualTime start = reached_;
      reached_ += static_cast<int64_t>(costs[placement_.team().front()].windows) * placement_.stride;
      Partitioner::Prospects prospects{shift_s_, /*move_s=*/8};
      for (size_t id = 0; id < states_.size(); ++id) {
        machines_[id].robbed = costs[id].windows > 0 ? states_[id].robbed() : states_[id].probed();
        prospects.losses.push_back({.robbed = machines_[id].robbed, .gauged_s = 1});
        if (costs[id].windows > 0 && states_[id].theft > 0) thieved_s += costs[id].wall_s;
      }
      const auto remedy = divider_.review(start, reached_, costs, prospects);
      moves += std::ranges::count(remedy.laggards, false, &placement::Laggard::needs_spare);
      epoch_s = std::min(2 * epoch_s, 4.0);
      if (!may_shift || !remedy.shares) continue;
      shift_to(*remedy.shares);
      epoch_s = 0.25;
    }
    return wall_s_ / to_seconds(reached_ - kTimeZero);
  }

  // Its last one. Returns how many pods of the others have changed machine.
  double lose_a_member() {
    const PartitionId lost = placement_.team().back();
    const placement::Placement before = placement_;
    machines_.erase(machines_.begin() + lost);
    states_.erase(states_.begin() + lost);
    placement_ = divider_.divide(machines_).placement;
    double moved = 0;
    for (uint32_t pod = 0; pod < experiment_.topology.fat_tree->pods; ++pod) {
      const PartitionId was = before.owners[ElementId{256 * pod}];
      moved += was != lost && placement_.owners[ElementId{256 * pod}] + (was > lost) != was;
    }
    return moved;
  }

  placement::Team team() const { return placement_.team(); }

  double thieved_s = 0;  // for which those have worked, together
  size_t moves = 0;      // that were asked for, each of which would have been a restore
  size_t shifts = 0;

 private:
  static constexpr double kPodSeconds = 5e-3;  // of a window

  struct State {
    double lasting = 0, passing = 0, spell = 0, theft = 0;

    double slowness() const { return std::exp(lasting + passing) * (1 + spell) * (1 + theft); }
    double robbed() const { return 0.03 + spell / 4 + theft; }
    double probed() const { return robbed() - 0.95 * theft; }
  };

  static double uniform(Random& random) { return (random.below(1 << 20) + 0.5) / (1 << 20); }
  static double normal(Random& random) {
    const double radius = std::sqrt(-2 * std::log(uniform(random)));
    return radius * std::cos(2 * M_PI * uniform(random));
  }

  void pass(double seconds) {
    for (unpassed_s_ += seconds; unpassed_s_ >= 1; --unpassed_s_) {
      for (size_t id = 0; id < states_.size(); ++id) {
        State& state = states_[id];
        state.passing = 0.95 * state.passing + 0.04 * normal(weather_);
        const double chance = uniform(weather_), depth = 0.2 + 1.5 * uniform(weather_);
        if (id % 3 == 0 && chance < (state.spell > 0 ? 0.05 : 0.01))
          state.spell = state.spell > 0 ? 0 : depth;
      }
    }
  }

  double compute_s(const State& state, double pods) {
    const double calm_s = pods * kPodSeconds * state.slowness() * (1 + 0.08 * normal(luck_));
    const double stall_s = state.spell + state.theft > 0 ? 8e-3 : 3e-3;
    const bool stalls = uniform(luck_) < 3 * state.robbed() * (calm_s + 5e-3) / 10e-3;
    return calm_s - (stalls ? stall_s * std::log(uniform(luck_)) : 0);
  }

  std::vector<double> pods_of(const placement::Placement& placement) const {
    std::vector<double> pods(machines_.size());
    for (uint32_t pod = 0; pod < experiment_.topology.fat_tree->pods; ++pod)
      ++pods[placement.owners[ElementId{256 * pod}]];
    return pods;
  }

  std::vector<EpochCosts> run_epoch(double seconds) {
    const placement::Team team = placement_.team();
    const std::vector<double> pods = pods_of(placement_);
    const double exchange_s = 3e-3 + 5e-5 * team.size();
    std::vector<EpochCosts> costs(machines_.size());
    std::vector<float> awaited_s(machines_.size());
    double wall_s = 0, critical_s = 0;
    // As under Overtime.
    for (int windows = 0; wall_s < seconds && (wall_s < 1 || wall_s < windows * round_s_ + 0.25); ++windows) {
      std::pair<double, PartitionId> last;
      for (const PartitionId id : team) {
        const double took_s = compute_s(states_[id], pods[id]);
        const auto done_s = static_cast<float>(wall_s + took_s);
        costs[id].laps.push_back({static_cast<float>(wall_s), done_s, done_s});
        costs[id].compute_s += took_s;
        last = std::max(last, {took_s, id});
      }
      critical_s += last.first;
      wall_s += last.first + exchange_s;
      pass(last.first + exchange_s);
      awaited_s[last.second] +=
          last.first + exchange_s - costs[team.front()].compute_s / costs[team.front()].laps.size();
    }
    for (const PartitionId owner : placement_.owners) costs[owner].element_s.push_back(1);
    for (PartitionId id = 0; id < costs.size(); ++id) {
      EpochCosts& part = costs[id];
      part.wall_s = wall_s;
      part.awaited_s = awaited_s;
      if (part.laps.empty()) continue;
      part.critical_s = part.last_s = critical_s;
      part.exchange_s = wall_s - part.compute_s;
      part.latency_s = 1.5 * exchange_s;
      part.windows = part.laps.size();
      part.packets = 10'000 * pods[id] * part.windows;
      part.memory_bytes = 1e8 * pods[id];
    }
    round_s_ = std::min(last_round_s_, wall_s / costs[team.front()].windows);
    last_round_s_ = wall_s / costs[team.front()].windows;
    wall_s_ += wall_s + 0.08;
    return costs;
  }

  void shift_to(const placement::Placement& next) {
    const std::vector<double> before = pods_of(placement_), after = pods_of(next);
    double most = 0;
    for (size_t id = 0; id < before.size(); ++id) most = std::max(most, std::abs(after[id] - before[id]));
    const double took_s = 0.35 + 0.3 * most;
    pass(took_s);
    wall_s_ += 1.3 * took_s;
    shift_s_ = (shift_s_ + 1.3 * took_s + 0.1) / 2;
    divider_.on_shifted(placement_ = next);
    ++shifts;
  }

  const Experiment experiment_;
  Divider divider_{experiment_, /*picks_team=*/true};
  Random weather_, luck_;
  std::vector<State> states_;
  std::vector<MachineInfo> machines_;
  placement::Placement placement_;
  VirtualTime reached_;
  double wall_s_ = 0, unpassed_s_ = 0, shift_s_ = 1, round_s_ = 1, last_round_s_ = 1;
};

TEST(Divider, shifts_pay_on_rented_machines_and_none_is_left_out_by_a_restore) {
  for (const auto& [count, pods] : {std::pair(64, 16), {64, 64}, {16, 64}}) {
    double fixed = 0, levelled = 0;
    for (uint64_t seed = 0; seed < 2; ++seed) {
      Rented run(count, pods, seed);
      fixed += Rented(count, pods, seed).run(100, /*may_shift=*/false);
      levelled += run.run(100, /*may_shift=*/true);
      EXPECT_EQ(run.moves, 0U);
      EXPECT_LE(run.shifts, 15U);
    }
    EXPECT_GE(fixed, 1.1 * levelled) << count << " machines with " << pods << " pods";
  }
}

TEST(Divider, robbed_machines_stay_out_though_their_probes_find_little_and_also_after_a_loss) {
  constexpr uint32_t kThieved = 4;
  constexpr double kSeconds = 200;
  for (uint64_t seed = 0; seed < 3; ++seed) {
    Rented run(32, 128, seed, kThieved);
    const double dilation = run.run(kSeconds, /*may_shift=*/true);
    EXPECT_LE(run.thieved_s, 0.15 * kThieved * kSeconds) << seed;
    EXPECT_LE(dilation, 1.3 * Rented(32, 128, seed).run(kSeconds, /*may_shift=*/true)) << seed;
    EXPECT_EQ(run.moves, 0U);

    Rented struck(32, 128, seed, kThieved);
    struck.run(20, /*may_shift=*/true);
    for (int losses = 0; losses < 2; ++losses) {
      EXPECT_LE(struck.lose_a_member(), 128 / 8) << seed;
      EXPECT_GE(struck.team().front(), kThieved) << seed;
    }
  }
}

}  // namespace
}  // namespace slowlight::divider_test
