// A real coordinator, with workers that are only a script.
#pragma once

#include <gtest/gtest.h>

#include "cluster/all_services.hpp"
#include "cluster/protocol/coordinator.hpp"
#include "cluster/simulated_disk.hpp"
#include "cluster/store/ledger.hpp"
#include "results/segment.hpp"

namespace slowlight {

// They do as they are told, in every tenth of a second. Each is known by the number of its machine.
class ScriptedWorkers : WorkerNetwork, Executor, protected NoServices {
 protected:
  using Trouble = message::Trouble;

  void start(Coordinator::Settings settings, uint32_t machines) {
    for (uint32_t machine = 0; machine < machines; ++machine) join(machine);
    if (settings.policy.checkpoint_interval == 0s) settings.policy.checkpoint_interval = 1h;
    settings.own_depot = CheckpointCopier::Own{&ledger_, "head", false};
    store_run(ledger_, RunRecord{});
    coordinator_.emplace(settings, History{}, ledger_, pool_, static_cast<Executor&>(*this),
                         RunServices{*this, partitioner_ ? *partitioner_ : *this, *this, *this, *this});
    pass(settings.picks_team ? 1s + Gathering::kPatience : 1s);
    ASSERT_FALSE(coordinator_->history().epochs.empty());
  }

  void join(uint32_t machine) {
    machines_.push_back(machine);
    pool_.on_message(ids_[machine] = machines_.size() - 1, {.body = message::Hello{info_of(machine)}});
  }
  void lose(uint32_t machine) { pool_.on_closed(ids_.at(machine), "killed"); }
  void say(uint32_t machine, auto body) {
    pool_.on_message(ids_.at(machine), {coordinator_->incarnation(), body});
  }

  std::set<uint32_t> at_work() const {
    std::set<uint32_t> machines;
    for (const WorkerId id : coordinator_->workers().assigned()) machines.insert(machines_[id]);
    return coordinator_->phase() == Coordinator::Phase::kRunning ? machines : std::set<uint32_t>{};
  }

  void pass(WallDuration time) {
    for (; time > 0s; time -= 100ms) {
      on_tick();
      coordinator_->tick(100ms);
      for (const auto& [id, message] : std::exchange(sent_, {})) obey(id, message);
      for (const auto& job : std::exchange(jobs_, {})) job();
    }
  }

  virtual void on_tick() {}
  virtual MachineInfo info_of(uint32_t machine) const {
    return {.address = std::to_string(machine),
            .threads = 1,
            .memory_bytes = machine == 0 ? 100U : 1000U,
            .disk = machine};
  }
  // At the start of its work, or with an `order`, in an epoch.
  virtual std::optional<Trouble> trouble_of(uint32_t machine, PartitionId, const message::RunEpoch* order) {
    if (order) return std::nullopt;
    if (troubles_.contains(machine)) return troubles_.at(machine);
    if (coordinator_->workers().assigned().size() < fewest_) return Trouble{Trouble::Kind::kUnfit};
    return std::nullopt;
  }
  virtual EpochCosts costs_of(PartitionId, const message::RunEpoch&) {
    return {.wall_s = 60, .memory_bytes = held_bytes_ / coordinator_->workers().assigned().size()};
  }

  Partitioner* partitioner_ = nullptr;  // in place of a toy
  std::string log_;
  std::map<uint32_t, Trouble> troubles_;  // at the start of any work
  uint64_t held_bytes_ = 0;               // by all hosts
  size_t fewest_ = 1;                     // that can bear the run
  std::set<uint32_t> hung_;               // their disks
  std::set<uint32_t> full_;               // likewise
  std::set<uint32_t> late_keepers_;       // they store no commit meanwhile
  std::set<uint32_t> unfetched_;          // they never get their part of a checkpoint
  std::set<uint32_t> uncopied_;           // they reach no holder
  std::set<uint32_t> choked_;             // their further copies never end
  std::map<uint32_t, bool> dismissed_;
  std::vector<bool> checks_;
  SimulatedDisk ledger_;
  WorkerPool pool_{*this, 10s};
  std::optional<Coordinator> coordinator_;

 private:
  void obey(WorkerId id, const Message& message) {
    using namespace message;
    const uint32_t machine = machines_[id];
    const auto reply = [&](auto body) { pool_.on_message(id, {message.incarnation, body}); };
    const auto& body = message.body;
    const bool is_present = pool_.has(id) && message.incarnation == coordinator_->incarnation() &&
                            coordinator_->phase() < Coordinator::Phase::kEnding;
    if (const auto* dismiss = std::get_if<Dismiss>(&body)) dismissed_[machine] = dismiss->success;
    if (hung_.contains(machine)) return reply(Heartbeat{.disk_stalled = 2s});
    if (std::holds_alternative<RollCall>(body)) reply(Idle{held_[machine]});
    if (const auto* assign = std::get_if<Assign>(&body); assign && is_present) {
      if (const auto trouble = trouble_of(machine, assign->partition, nullptr)) return reply(*trouble);
      if (unfetched_.contains(machine)) return;
      reply(Fetched{});
      reply(Ready{});
    }
    if (const auto* keep = std::get_if<Keep>(&body))
      late_keepers_.contains(machine) ? send(id, message) : reply(Kept{keep->manifest.epoch});
    if (const auto* list = std::get_if<ListHoldings>(&body)) {
      checks_.push_back(list->checks);
      reply(Holdings{});
    }
    if (std::holds_alternative<Hold>(body)) reply(Held{});
    if (const auto* copy = std::get_if<CopyPart>(&body)) {
      held_[machine][copy->checkpoint].push_back(copy->part);
      reply(PartStored{copy->checkpoint, copy->part});
    }
    if (const auto* copy = std::get_if<Deposit>(&body)) {
      if (choked_.contains(machine)) return;
      if (uncopied_.contains(machine)) return reply(Deposited{copy->checkpoint, copy->part, "cannot reach"});
      held_[machine][copy->checkpoint].push_back(copy->part);
      reply(Deposited{copy->checkpoint, copy->part});
    }
    const auto* run = std::get_if<RunEpoch>(&body);
    if (!run || !is_present) return;
    const PartitionId part = coordinator_->workers().members().at(id).partition.value();
    if (const auto trouble = trouble_of(machine, part, run)) return reply(*trouble);
    const VirtualTime start = kTimeZero + run->epoch * 1ms;
    reply(Finished{.epoch = run->epoch, .end = start + 1ms, .costs = costs_of(part, *run)});
    if (run->is_newcomer) return;
    reply(SegmentStored{run->epoch, pack_segment({.start = start, .end = start + 1ms})});
    if (!run->order.checkpoint) return;
    if (full_.contains(machine))
      return reply(PartStored{{run->epoch + 1, message.incarnation}, part, 0, "full"});
    held_[machine][{run->epoch + 1, message.incarnation}].push_back(part);
    reply(PartStored{{run->epoch + 1, message.incarnation}, part});
  }

  void send(WorkerId worker, const Message& message) override { sent_.emplace_back(worker, message); }
  void close(WorkerId) override {}
  void notify(const std::string& text) override { log_ += text + "\n"; }
  WallDuration now() const override { return {}; }
  void run(JobQueue, std::function<void()> work, std::function<void(const JobResult&)> done) override {
    jobs_.emplace_back([work = std::move(work), done = std::move(done)] {
      work();
      done({});
    });
  }
  Division divide(std::span<const MachineInfo> machines) override {
    placement::Placement placement{.partitions = static_cast<uint32_t>(machines.size())};
    placement.owners = {0, PartitionId{placement.partitions - 1}};
    return {placement};
  }

  std::vector<uint32_t> machines_;  // by WorkerId
  std::map<uint32_t, WorkerId> ids_;
  std::map<uint32_t, Inventory> held_;
  std::vector<std::pair<WorkerId, Message>> sent_;
  std::vector<std::function<void()>> jobs_;
};

}  // namespace slowlight
