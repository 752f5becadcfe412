// The real coordinator and deciders, on scripted machines that can hold only so much. No run may abort while
// its live machines could hold it. SLOWLIGHT_SEEDS=FIRST:COUNT chooses the clusters.
#include <gmock/gmock.h>

#include <numeric>

#include "cluster/run/divider.hpp"
#include "cluster/scripted_workers.hpp"
#include "cluster/seeds.hpp"
#include "supervisor/machine_needs.hpp"

namespace slowlight::capacity_test {
namespace {

using supervisor::Resource;

constexpr uint64_t kGrownBytes = 1'000'000'000;  // of a host
constexpr uint64_t kGrownForks = 50;
constexpr uint32_t kHosts = 48;

// What leaves each machine room for little more than a share.
enum class Scarce : uint8_t { kDescriptors, kMemory, kProcessIds, kSomethingUnseen, kNothing };

class TightCluster final : ScriptedWorkers {
 public:
  TightCluster(uint64_t seed, Scarce scarce, double large_hosts_margin = 0)
      : random_(seed),
        scarce_(scarce),
        experiment_(parse_experiment(
            fmt::format("stop: 1000s\nsync: {}\nhost: {{per_process: 1}}\nprograms: [{{run: [/bin/true]}}]\n"
                        "topology: {{fat_tree: {{pods: {}, racks_per_pod: 2, hosts_per_rack: {}}}}}",
                        seed % 2 == 0 ? "causal" : "strict", pods_, kHosts / pods_ / 2),
            "/test.yaml")) {
    const bool are_equal = scarce == Scarce::kSomethingUnseen || random_.below(2) == 0;
    std::vector<uint32_t> sizes(2 + random_.below(5), 1);
    for (uint32_t& size : sizes) size <<= are_equal ? 0 : random_.below(3);
    const uint32_t all = std::reduce(sizes.begin(), sizes.end());
    for (const uint32_t size : sizes) {
      rooms_.push_back((kHosts * size + all - 1) / all + 2);
      threads_.push_back(1 + random_.below(2));
    }
    if (large_hosts_margin > 0) enlarge_some(large_hosts_margin);
    partitioner_ = &divider_;
    Coordinator::Settings settings{.workers = count(), .picks_team = true};
    if (random_.below(2) == 0) settings.likely_left = std::bind_front(&Divider::likely_left, &divider_);
    start(settings, count());
  }

  // Each that is killed is back within seconds.
  void strike(uint32_t waves) {
    for (; waves > 0 && goes_on(); --waves) {
      pass(random_.below(2) == 0 ? 200ms : 100ms * int64_t(random_.below(100)));
      std::set<uint32_t> victims;
      while (victims.empty() || random_.below(3) == 0) victims.insert(random_.below(count()));
      for (const uint32_t machine : victims) lose(machine);
      for (const uint32_t machine : victims) {
        pass(100ms * int64_t(random_.below(60)));
        join(machine);
      }
    }
  }

  testing::AssertionResult gets_further() {
    pass(15s);
    const size_t before = coordinator_->history().epochs.size();
    for (int second = 0; second < 300 && goes_on(); ++second) {
      pass(1s);
      if (coordinator_->history().epochs.size() > before + 10) return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << log_ << coordinator_->outcome().reason;
  }

  testing::AssertionResult gets_further_than_its_growth() {
    for (int second = 0; second < 3000 && goes_on(); ++second) {
      pass(1s);
      if (coordinator_->history().epochs.size() > grows_at_ + 10) return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << log_ << coordinator_->outcome().reason;
  }

  // As under a container's OOM killer: the worker dies with its guests, and is back after so many ticks.
  void kill_whole_workers() { restart_ticks_ = 3 << random_.below(6); }

  // Some neighbours grow far beyond the others. As many machines have room for one of them.
  void enlarge_some(double margin) {
    const uint32_t large = 1 + random_.below(count()), first = random_.below(kHosts - large);
    const uint32_t size = 2 * kHosts;
    std::fill_n(sizes_.begin() + first, large, size);
    for (uint32_t machine = count() - large; machine < count(); ++machine) rooms_[machine] += size;
    for (uint32_t& room : rooms_) room = static_cast<uint32_t>(room * margin);
  }

  // Both are members of the team. The second is lost early in the replay, or in its last epoch.
  void lose_two_in_one_recovery(bool is_late) {
    const auto committed = [&] { return coordinator_->history().epochs.size(); };
    ASSERT_TRUE(await([&] { return !at_work().empty() && committed() >= saved_epochs_ + 4; })) << log_;
    const size_t before = committed();
    lose_member();
    ASSERT_TRUE(await([&] { return replayed_ && (!is_late || *replayed_ + 2 == before); })) << log_;
    ASSERT_EQ(committed(), before) << log_;
    lose_member();
  }

  uint32_t count() const { return rooms_.size(); }
  uint32_t recoveries() const { return coordinator_->recoveries(); }
  const std::string& log() const { return log_; }

 private:
  bool goes_on() const { return coordinator_->phase() < Coordinator::Phase::kEnding; }
  const placement::Placement& placement() const { return coordinator_->assignment().division().placement; }

  bool await(const std::function<bool()>& has_happened) {
    for (int tick = 0; tick < 300 && !has_happened(); ++tick) pass(100ms);
    return has_happened();
  }

  uint64_t size_of(const std::vector<HostId>& hosts) const {
    return std::accumulate(hosts.begin(), hosts.end(), 0U,
                           [&](uint32_t sum, HostId id) { return sum + sizes_[id]; });
  }

  void lose_member() {
    lose(coordinator_->workers().assigned_machines()[coordinator_->assignment().team().front()].disk);
  }

  MachineInfo info_of(uint32_t machine) const override {
    const uint64_t room = rooms_[machine], threads = threads_[machine];
    MachineInfo info{.address = std::to_string(machine),
                     .threads = threads_[machine],
                     .memory_bytes = (scarce_ == Scarce::kMemory ? room : 1000) * kGrownBytes,
                     .speed = 1,
                     .boot_id = std::to_string(machine),
                     .disk = machine,
                     .round_trip = 1ms};
    if (scarce_ == Scarce::kDescriptors)
      info.limits[Resource::kDescriptors] = room + 5 * threads + 2 * uint64_t{count() - 1} + 64;
    if (scarce_ == Scarce::kProcessIds)
      info.limits[Resource::kProcessIds] = room * (1 + kGrownForks) + 3 * threads + 4;
    return info;
  }

  std::optional<Trouble> trouble_of(uint32_t machine, PartitionId partition,
                                    const message::RunEpoch* order) override {
    const auto hosts = (order && order->shift ? *order->shift : placement()).hosts_of(partition, kHosts);
    const auto needs =
        supervisor::needs_of(experiment_, topology_, hosts, threads_[machine], placement().partitions - 1);
    if (!supervisor::is_within(needs, info_of(machine).limits))
      return Trouble{order ? Trouble::Kind::kMachine : Trouble::Kind::kUnfit, "too many hosts"};
    const bool has_grown =
        scarce_ != Scarce::kDescriptors && scarce_ != Scarce::kNothing && order && order->epoch >= grows_at_;
    if (!has_grown || size_of(hosts) <= rooms_[machine]) return std::nullopt;
    if (restart_ticks_ > 0) {
      lose(machine);
      restarts_.emplace(ticks_ + restart_ticks_, machine);
    }
    return Trouble{Trouble::Kind::kMachine, "killed"};
  }

  void on_tick() override {
    for (++ticks_; restarts_.contains(ticks_);) join(restarts_.extract(ticks_).mapped());
  }

  // One machine is five times as slow as the others, and exchanges may cost far more than the work.
  EpochCosts costs_of(PartitionId partition, const message::RunEpoch& order) override {
    if (order.order.checkpoint) saved_epochs_ = order.epoch + 1;
    if (order.replay) replayed_ = order.epoch;
    const auto& machines = coordinator_->workers().assigned_machines();
    const auto element_s = [&](PartitionId id) { return (machines[id].disk == slow_ ? 5 : 1) * 4e-3; };
    const auto compute_s = [&](PartitionId id) { return placement().elements_of(id).size() * element_s(id); };
    double critical_s = 0;
    for (PartitionId id = 0; id < machines.size(); ++id) critical_s = std::max(critical_s, compute_s(id));
    const double wall_s = critical_s + (machines.size() > 1 ? exchange_s_ : 0);
    const uint64_t hosts = placement().hosts_of(partition, kHosts).size();
    const uint64_t grown = order.epoch >= grows_at_ ? size_of(placement().hosts_of(partition, kHosts)) : 0;
    return {.wall_s = wall_s,
            .compute_s = compute_s(partition),
            .critical_s = critical_s,
            .exchange_s = wall_s - compute_s(partition),
            .move_s = order.shift ? 0.01 : 0,
            .windows = 100,
            .packets = 1000 * hosts,
            .memory_bytes = 1000 * hosts + (scarce_ == Scarce::kMemory ? grown * kGrownBytes : 0),
            .forks = scarce_ == Scarce::kProcessIds ? grown * kGrownForks : 0,
            .element_s = std::vector<float>(placement().elements_of(partition).size(), element_s(partition)),
            .awaited_s = std::vector<float>(machines.size())};
  }

  Random random_;
  const Scarce scarce_;
  const uint32_t pods_ = 2 + random_.below(3);
  const uint32_t slow_ = random_.below(4);
  const double exchange_s_ = random_.below(2) == 0 ? 0.02 : 5;
  const EpochNumber grows_at_ = 5 + random_.below(40);
  const Experiment experiment_;
  const Topology topology_{experiment_.topology};
  Divider divider_{experiment_, /*picks_team=*/true};
  std::vector<uint32_t> rooms_;                                     // in grown hosts
  std::vector<uint32_t> sizes_ = std::vector<uint32_t>(kHosts, 1);  // likewise, by host
  std::vector<uint32_t> threads_;
  uint32_t ticks_ = 0, restart_ticks_ = 0;
  std::multimap<uint32_t, uint32_t> restarts_;  // machines, by tick
  EpochNumber saved_epochs_ = 0;                // by the last checkpoint
  std::optional<EpochNumber> replayed_;         // the last that a worker has finished
};

TEST(Capacity, no_start_shift_or_move_exceeds_a_limit_that_is_known) {
  const auto [first, count] = seeds(60);
  for (uint64_t seed = first; seed < first + count; ++seed) {
    TightCluster cluster(seed, Scarce::kDescriptors);
    EXPECT_TRUE(cluster.gets_further()) << seed;
    EXPECT_EQ(cluster.recoveries(), 0U) << seed << '\n' << cluster.log();
  }
}

TEST(Capacity, a_run_that_needs_all_its_machines_survives_late_growth_and_waves_of_restarts) {
  const auto [first, count] = seeds(160);
  std::vector<uint64_t> all(count);
  std::iota(all.begin(), all.end(), first);
  all.insert(all.end(), {732, 891});  // in which workers are lost before a spread is tried
  for (const uint64_t seed : all) {
    TightCluster cluster(seed, static_cast<Scarce>(seed / 2 % 4));
    cluster.strike(seed / 8 % 4);
    EXPECT_TRUE(cluster.gets_further()) << seed;
  }
}

TEST(Capacity, so_does_one_whose_workers_die_with_their_guests) {
  const auto [first, count] = seeds(200);  // 89 and 196 need a spread by memory after an even one
  for (uint64_t seed = first; seed < first + count; ++seed) {
    TightCluster cluster(seed, seed % 4 < 2 ? Scarce::kMemory : Scarce::kSomethingUnseen);
    cluster.kill_whole_workers();
    EXPECT_TRUE(cluster.gets_further()) << seed;
  }
}

void expect_large_hosts_placed(double margin) {
  const auto [first, count] = seeds(60);
  for (uint64_t seed = first; seed < first + count; ++seed) {
    TightCluster cluster(seed, Scarce::kMemory, margin);
    if (seed % 4 < 2) cluster.kill_whole_workers();
    EXPECT_TRUE(cluster.gets_further_than_its_growth()) << seed;
  }
}

TEST(Capacity, so_does_one_with_a_few_very_large_hosts) { expect_large_hosts_placed(1.5); }

// tests/faults/known_bugs/cluster/unequal-guests-abort-on-full-machines
TEST(Capacity, DISABLED_and_with_no_room_to_spare) { expect_large_hosts_placed(1); }

TEST(Capacity, a_second_loss_in_a_replay_is_not_taken_for_a_lack_of_memory) {
  const auto [first, count] = seeds(20);
  for (uint64_t seed = first; seed < first + count; ++seed) {
    for (const bool is_late : {false, true}) {
      TightCluster cluster(seed, Scarce::kNothing);
      if (cluster.count() < 4) continue;
      cluster.lose_two_in_one_recovery(is_late);
      EXPECT_TRUE(cluster.gets_further()) << seed;
      EXPECT_THAT(cluster.log(), testing::Not(testing::ContainsRegex("too large|their memory"))) << seed;
    }
  }
}

}  // namespace
}  // namespace slowlight::capacity_test
