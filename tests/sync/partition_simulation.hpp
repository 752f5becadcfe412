// Whole partitions on the simulated network: the real loops, engine, exchange, boundary, bodies, mesh and
// checkpoints, with toy hosts.
//
// Promises 1 and 3 hold if every arrival, byte and drop is that of the naive simulator, which has one queue
// of events and no partitions. Promise 2 is checked whenever the turn passes, against the published times and
// against the hosts themselves.
#pragma once

#include <gmock/gmock.h>

#include "base/held_pages.hpp"
#include "engine/naive_simulator.hpp"
#include "engine/observer.hpp"
#include "engine/toy_pool.hpp"
#include "sync/partition_run.hpp"
#include "sync/simulated_network.hpp"

namespace slowlight::simulated {

using Bug = SimulatedNetwork::Bug;

// The toy hosts outlive it, so their images can be empty.
class Pool : public ToyPool {
 public:
  using ToyPool::ToyPool;

  supervisor::HostsStatus status() const override { return {.programs_alive = 1}; }
  void change_hosts(std::span<const HostId>, std::span<const Bytes>, PageReader&, const Traffic*) override {
    if (bodies_held() > 0) throw BrokenPromise("a shift has left bodies in the pools");
  }
};

struct Outcome {
  Observed observed;
  uint64_t transcript = 0;
  std::set<std::string> seen;
};

// With kLong a run is causal, and a round gains several links, as between whole pods.
enum class Strides : uint8_t { kAny, kLong };

// `seed` fixes all that must not matter: the sync mode, placements, epochs, pacing, restores and the network.
class Simulation {
 public:
  Simulation(const Scenario& scenario, uint64_t seed, Bug bug, Strides strides = Strides::kAny)
      : has_long_strides_(strides == Strides::kLong),
        random_(seed),
        shifts_(mix(seed, 1)),
        teams_(mix(seed, 2)),
        runs_on_(mix(seed, 3)),
        experiment_(with_any_sync(scenario.experiment)),
        layout_(experiment_, scenario.topology),
        hosts_(scenario.make_hosts()),
        observer_(scenario, hosts_),
        bug_(bug) {}

  // Before each report, one partition waits until more has left for another than a connection holds. So may
  // any, after its last round, for copies that the other does not need.
  Simulation&& with_late_frames() && {
    has_late_frames_ = true;
    return std::move(*this);
  }

  Outcome run() && {
    while (now_ < experiment_.stop) run_incarnation();
    outcome_.observed = std::move(observer_).finish();
    return std::move(outcome_);
  }

 private:
  // They are of a team that never comes.
  static void send_late_frames(transport::Carrier& carrier) {
    for (int frame = 0; frame < 2; ++frame) carrier.send(0, {Bytes(400 << 10, '\x7f'), /*prompt=*/true});
    carrier.send_prompt_frames();
  }

  Experiment with_any_sync(Experiment experiment) {
    if (random_.below(3) == 0 || has_long_strides_) experiment.sync = SyncMode::kCausal;
    return experiment;
  }

  // Every element anywhere, so that descriptors cross many boundaries. Short links stay whole, to save
  // windows.
  placement::Placement place(uint32_t partitions, Random& random) {
    placement::Placement placement{partitions};
    for (size_t i = 0; i < layout_.elements().size(); ++i)
      placement.owners.emplace_back(random.below(placement.partitions));
    while (partitions > 2 && teams_.below(3) == 0) {
      const PartitionId leaver(teams_.below(partitions));
      std::ranges::replace(placement.owners, leaver, PartitionId(teams_.below(partitions)));
    }
    if (placement.partitions == 1) return placement;
    for (bool moved = true; std::exchange(moved, false);) {
      placement.lookahead = placement::settle_time(layout_.topology());
      for (ElementId id = 0; id < placement.owners.size(); ++id) {
        for (const Input& input : layout_.inputs_of(id)) {
          PartitionId &from = placement.owners[input.from], &to = placement.owners[id];
          if (from == to) continue;
          placement.lookahead = std::min(*placement.lookahead, layout_.delay(input.link));
          if (layout_.delay(input.link) >= 1us) continue;
          from = to = std::min(from, to);
          moved = true;
        }
      }
    }
    placement.stride = 2 * placement.lookahead.value();  // so that switches are split wherever they lie
    if (has_long_strides_) placement.stride *= 2 + random.below(3);
    return placement;
  }

  // Short epochs while the traffic is dense. Some end by their budget, and some are paced.
  EpochOrder next_order() {
    EpochOrder order{.checkpoint = random_.below(2) == 0};
    if (now_ > kTimeZero + 60us) return order;
    order.latest_end = now_ + 1ns * (1 + random_.below(30'000));
    if (random_.below(3) == 0) order.wall_budget_s = 0.005;
    if (random_.below(3) == 0) order.dilation = 1000;
    return order;
  }

  // The toy hosts cannot go back, so nothing runs on from a checkpoint.
  EpochOrder order_after(const EpochOrder& last) {
    EpochOrder order = next_order();
    if (last.next_end) std::tie(order.latest_end, order.dilation) = std::pair(*last.next_end, 0);
    if (order.checkpoint || runs_on_.below(3) == 0) return order;
    order.next_end = std::min<VirtualTime>(order.latest_end + 1ns * (1 + runs_on_.below(30'000)), kNever);
    order.run_on_s = runs_on_.below(2) == 0 ? 0.003 : 1;
    return order;
  }

  // From the last checkpoint to a later one, or to the end.
  void run_incarnation() {
    placement::Placement placement =
        place(random_.below(4) == 0 ? 8 + random_.below(2) : 1 + random_.below(4), random_);
    if (placement.partitions > 1 && layout_.can_be_cut_by_planes() && random_.below(2) == 0) {
      placement.cut = Cut::kPlanes;
      outcome_.seen.insert("planes");
    }
    SimulatedNetwork network(placement.partitions, random_.next(), bug_);
    std::vector<PublishedTimes> times(placement.partitions);
    std::vector<std::optional<PartitionRun>> runs(placement.partitions);
    std::vector<PageStore*> stores(placement.partitions);
    for (PageStore*& store : stores) store = &pages_.new_store();
    for (PublishedTimes& each : times) each.clock_ns = each.next_ns = to_ns(now_);
    Duration bound = placement::skew_bound(experiment_, layout_.topology(), placement);
    const std::string kept_shape =
        checkpoint_.empty() ? "" : window::candidate_shapes(placement.team().size(), 0).front().name();
    const bool kept_parking = placement.partitions % 2 == 0;
    const auto check = [&] {
      if (placement.partitions > 1) check_skew(times, bound);
    };
    size_t at_work = runs.size();  // the next order comes only once all have reported
    const auto report = [&](PartitionId id) {
      if (has_late_frames_ && id == 1) send_late_frames(network.carrier(id));
      --at_work;
      runs[id]->rest([&] { return at_work == 0; });
    };
    network.run(
        [&](PartitionId id) {
          PartitionRun& run =
              runs[id].emplace(experiment_, network.carrier(id), times[id], placement, id, 1 + id % 3, now_);
          const auto saved = checkpoint_.empty() ? SavedPartition{}
                                                 : decode_partition(run.plan(), checkpoint_, pages_.reader);
          run.keep_shape(kept_shape, kept_parking);
          // Only one thread can have the turn, but it uses the lanes as several would.
          run.begin(std::make_unique<Pool>(hosts_), saved, 1, false);
          report(id);
        },
        check);
    PartitionId first = placement.team().front();
    if (!kept_shape.empty() && !runs[first]->plan().alone()) {
      EXPECT_EQ(runs[first]->exchange().shape_name(), kept_shape);
      EXPECT_EQ(runs[first]->exchange().parks_bodies(), kept_parking);
    }
    outcome_.seen.insert({runs[first]->plan().alone()              ? "alone"
                          : runs[first]->exchange().parks_bodies() ? "parking"
                                                                   : "no parking",
                          checkpoint_.empty() ? "start" : "restore",
                          runs[first]->exchange().has_one_step() ? "one step" : "several steps"});
    const bool had_one_step = runs[first]->exchange().has_one_step();
    EpochOrder order;
    bool is_late = false;  // the order, so that the team has come to rest before it
    do {
      const EpochOrder last = std::exchange(order, order_after(order));
      const bool was_late = std::exchange(is_late, order.next_end && runs_on_.below(2) == 0);
      if (last.next_end) outcome_.seen.insert(was_late ? "late order" : "prompt order");
      std::vector<EpochResult> results(runs.size());
      std::optional<PartitionRun::Shift> shift;
      if (placement.partitions > 1 && shifts_.below(3) == 0)
        shift = {place(placement.partitions, shifts_), [] { return nullptr; }, to_ns(now_) % 2 == 0};
      if (shift) shift->placement.cut = placement.cut;
      at_work = runs.size();
      std::string shape;  // at the epoch's end, since running on may change it
      network.run(
          [&](PartitionId id) {
            if (uint32_t windows = id % 3; !was_late)
              runs[id]->run_on(last, [&] { return windows == 0 || --windows == 0; });
            // Its order may come after its peers' first frames.
            if (uint32_t looks = id % 2 * 4; was_late || !last.next_end)
              runs[id]->rest([&] { return looks == 0 || --looks == 0; });
            if (runs[id]->plan().sits_out() &&
                (!shift || !std::ranges::binary_search(shift->placement.team(), id)))
              return report(id);
            results[id] = runs[id]->run_epoch(order, stores[id], shift ? &*shift : nullptr);
            if (id == first && !runs[id]->plan().sits_out()) shape = runs[id]->exchange().shape_name();
            if (is_late) {
              if (!runs[id]->plan().sits_out()) bound = runs[id]->plan().skew_bound;  // after a shift
              runs[id]->run_on(order, [] { return false; });
            }
            report(id);
          },
          check);
      const EpochCosts costs = results[first].costs;
      const std::vector<PartitionId> team = runs[first]->plan().team;
      const std::vector<PartitionId> played = placement.team();
      bool has_same_team = true;
      const bool shifts = shift && results[first].ending == Ending::kNone;
      for (PartitionId id = 0; id < runs.size(); ++id) {
        const bool has_played = std::ranges::binary_search(played, id);
        if (runs[id]->plan().sits_out())
          runs[id]->follow(results[first].segment.end, shifts && !has_played ? &shift->placement : nullptr);
      }
      if (shifts) {
        for (PartitionId id = 0; id < runs.size(); ++id)
          EXPECT_EQ(runs[id]->plan().elements, shift->placement.elements_of(id));
        for (const PartitionId id : team)
          EXPECT_EQ(runs[id]->plan().placement.owners, shift->placement.among_team().owners);
        has_same_team = team == std::exchange(placement, shift->placement).team();
        if (!has_same_team) outcome_.seen.insert("another team");
        first = team.front();
        bound = runs[first]->plan().skew_bound;
        outcome_.seen.insert("shift");
      }
      // The next incarnation gets them from here.
      if (has_same_team) {
        EXPECT_EQ(costs.shape, shape);
      }
      EXPECT_EQ(costs.parks_bodies, runs[first]->exchange().parks_bodies());
      if (has_same_team && runs[first]->exchange().has_one_step() != had_one_step)
        outcome_.seen.insert("another shape");
      commit(results, played);
    } while (now_ < experiment_.stop && (checkpoint_.empty() || random_.below(2) == 0));
    if (const FormKeeper* forms = runs[first]->forms(); forms != nullptr && forms->changes() > 2)
      outcome_.seen.insert("joined again");
    if (runs[first]->overlaps() > 0) outcome_.seen.insert("overlap");
    add(network.record());
  }

  void check_skew(const std::vector<PublishedTimes>& times, Duration bound) const {
    int64_t clock_ns = 0, next_ns = INT64_MAX;
    for (const PublishedTimes& each : times) {
      clock_ns = std::max<int64_t>(clock_ns, each.clock_ns);
      next_ns = std::min<int64_t>(next_ns, each.next_ns);
    }
    for (const ToyHost& host : hosts_) {
      if (!host.arrivals().empty()) clock_ns = std::max(clock_ns, to_ns(host.arrivals().back().time));
      next_ns = std::min(next_ns, to_ns(host.next()));
    }
    if (clock_ns - next_ns > std::chrono::ceil<std::chrono::nanoseconds>(bound).count())
      throw BrokenPromise("clocks differ by more than a window");
  }

  void commit(std::vector<EpochResult>& results, const std::vector<PartitionId>& team) {
    now_ = results[team.front()].segment.end;
    checkpoint_.clear();
    std::vector<Segment> parts;
    for (const PartitionId id : team) {
      EpochResult& result = results[id];
      if (result.segment.end != now_) throw BrokenPromise("partitions disagree on an epoch's end");
      parts.push_back(std::move(result.segment));
      checkpoint_.merge(result.checkpoint);
    }
    observer_.add(std::move(parts));
  }

  void add(const SimulatedNetwork::Record& record) {
    outcome_.transcript = mix(outcome_.transcript, record.transcript);
    if (record.losses > 0) outcome_.seen.insert("loss");
    if (record.overtakings > 0) outcome_.seen.insert("reordering");
    if (record.datagram_frames > 0 && record.missed_frames > 0) outcome_.seen.insert("late datagrams");
    if (record.datagram_frames > 0 && record.datagram_losses > 0) outcome_.seen.insert("lost datagrams");
    if (record.pauses > 0) outcome_.seen.insert("pause");
    if (record.full_connections > 0) outcome_.seen.insert("full connection");
  }

  bool has_long_strides_, has_late_frames_ = false;
  Random random_, shifts_, teams_, runs_on_;
  Experiment experiment_;
  Layout layout_;
  std::vector<ToyHost> hosts_;
  Observer observer_;
  Bug bug_;
  VirtualTime now_;
  std::map<ElementId, Bytes> checkpoint_;  // at now_, if there is one
  HeldPages pages_;
  Outcome outcome_;
};

// Returns what the schedules went through. A failure names its seed, which replays it.
inline std::set<std::string> expect_promises_kept(const Scenario& scenario, uint64_t first_seed,
                                                  uint64_t seeds, Strides strides = Strides::kAny) {
  const Observed expected = simulate_naively(scenario);
  std::set<std::string> seen;
  for (uint64_t seed = first_seed; seed < first_seed + seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {} of\n{}", seed, scenario.text));
    EXPECT_NO_THROW({
      Outcome outcome = Simulation(scenario, seed, Bug::kNone, strides).run();
      expect_same(expected, std::move(outcome.observed));
      seen.merge(outcome.seen);
    });
  }
  return seen;
}

// SLOWLIGHT_SEEDS asks for more.
inline uint64_t seeds_or(uint64_t usual) {
  const char* wanted = getenv("SLOWLIGHT_SEEDS");
  return wanted != nullptr ? std::stoull(wanted) : usual;
}

}  // namespace slowlight::simulated
