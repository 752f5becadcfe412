#include "cluster/simulated_cluster.hpp"

#include "cluster/run/run_course.hpp"
#include "cluster/simulated_worker.hpp"
#include "cluster/toy_teams.hpp"

#include "cluster/all_services.hpp"
#include "cluster/protocol/resumer.hpp"
#include "cluster/store/ledger.hpp"

namespace slowlight {
namespace {

using Status = Outcome::Status;

constexpr WallDuration kTimeToFinish = 120s;  // after the last fault

}  // namespace

void SimulatedCluster::Wire::send(World& world, const std::shared_ptr<Wire>& wire, End& from, End& to,
                                  Bytes bytes) {
  to.pipe->push([&world, alive = std::weak_ptr(wire), &from, &to, bytes = std::move(bytes)] {
    if (alive.expired() || !to.is_open) return true;
    if (world.is_cut(from.life->machine, to.life->machine)) return false;
    to.is_open = !bytes.empty();
    to.is_open ? to.on_message(decode<Message>(bytes)) : to.on_closed();
    return true;
  });
}

class SimulatedCluster::CoordinatorLife final : WorkerNetwork,
                                                OwnPool,
                                                public RunCourse,
                                                AllServices,
                                                Resumer::Folder {
 public:
  CoordinatorLife(SimulatedCluster& cluster, const RunPolicy& policy)
      : OwnPool{{*this, kTimeout}},
        RunCourse({.resumes = true, .workers = cluster.workers_}, own_pool, policy, true),
        life(cluster.begin_life(kHead)),
        cluster_(cluster),
        world_(cluster.world_),
        executor_(world_, life, [&cluster] { cluster.die_if_stopped(kHead); }),
        policy_(policy) {
    executor_.run(
        JobQueue::kCommit, [] {}, [this](const JobResult&) { on_opened(std::nullopt); });
    executor_.advance = std::bind_front(&SimulatedRoom::advance, &*cluster.machines_[kHead].room);
    world_.every(kTick, life, [this] { tick(); });
  }

  void tick() {
    pool_.tick(kTick);
    advance(kTick);
    if (life->is_over || !outcome()) return;
    if (outcome()->status == Status::kInterrupted) {
      ++cluster_.report_.interruptions;
      return cluster_.crash(kHead, false);
    }
    has_failed_ ? cluster_.on_rebuild_failed(*outcome())
                : cluster_.on_ended(*outcome(), coordinator_->recoveries());
  }

  void follow_coordinator() override {
    cluster_.may_fill_output_ = cluster_.fills_output && coordinator_->has_run();
    cluster_.machines_[kHead].room->let_writes_wait(cluster_.may_fill_output_);
    check_shown_recoveries();
    const RunWorkers& workers = coordinator_->workers();
    cluster_.idle_.clear();
    for (const PartitionId id : workers.occupied()) {
      if (!coordinator_->assignment().plays(id))
        cluster_.idle_.push_back(std::stoul(workers.assigned_machines()[id].address));
    }
    if (!std::exchange(had_all_answers_, resumer_->all_answered()) && had_all_answers_) {
      std::vector<MachineId> joined;
      for (const MachineInfo& machine : pool_.machines()) {  // but not one that has since died, or come back
        const MachineId id = std::stoul(machine.address);
        const Machine& now = cluster_.machines_[id];
        if (!now.life->is_over && now.starts == machine.pid) joined.push_back(id);
      }
      cluster_.check_nothing_is_left_behind(coordinator_->history(), joined);
    }
  }

  // `status` takes the state from the coordinator, and the count from the folder.
  void check_shown_recoveries() {
    if (coordinator_->phase() != Coordinator::Phase::kRunning || coordinator_->is_recovering()) return;
    if (std::exchange(checked_recoveries_, coordinator_->recoveries()) == coordinator_->recoveries()) return;
    const auto newest = load_newest_manifest(cluster_.machines_[kHead].disk, kNever);
    require(!newest || newest->timing.recoveries >= coordinator_->recoveries(),
            "a recovery is over, and the output folder does not count it");
  }

  void accept(const std::shared_ptr<Wire>& wire) {
    const WorkerId id = wires_.size();
    wires_.push_back(wire);
    auto on_message = [this, id](Message message) {
      if (cluster_.bug_ == PlantedBug::kFenceMissing && coordinator_)
        message.incarnation = coordinator_->incarnation();
      pool_.on_message(id, std::move(message));
    };
    wire->coordinator = {life, std::make_shared<Pipe>(world_, life, 4ms), on_message,
                         [this, id] { pool_.on_closed(id, "closed"); }};
  }

  LifePtr life;

 private:
  void send(WorkerId id, const Message& message) override {
    const auto* release = std::get_if<message::Release>(&message.body);
    if ((release && release->forget) || std::holds_alternative<message::Forget>(message.body))
      cluster_.on_copies_forgotten();
    const auto* run = std::get_if<message::RunEpoch>(&message.body);
    require(!run || !run->replay || !cluster_.is_gentle_,
            "an epoch is replayed, although nothing has failed");
    const auto* dismiss = std::get_if<message::Dismiss>(&message.body);
    if (dismiss && dismiss->success) cluster_.check_dismissal(coordinator_, pool_);
    transmit(id, encode(message));
  }
  void close(WorkerId id) override {
    transmit(id, "");
    wires_[id]->coordinator.is_open = false;
  }
  void transmit(WorkerId id, Bytes bytes) {
    Wire& wire = *wires_[id];
    if (wire.coordinator.is_open)
      Wire::send(world_, wires_[id], wire.coordinator, wire.worker, std::move(bytes));
  }

  Disk& ledger_in_place() override { return cluster_.machines_[kHead].disk; }
  RunRecord recognize(std::span<ReadableDisk* const> workers) override { return cluster_.recognize(workers); }
  std::string objection(RunId, std::span<ReadableDisk* const>, const std::set<DiskId>&) override {
    return "";
  }
  void open(History&, std::span<ReadableDisk* const>, bool) override {}
  void make_resumer() override {
    resumer_.emplace(policy_, pool_, services().disks, executor_, static_cast<Resumer::Folder&>(*this),
                     static_cast<Resumer::Listener&>(*this));
  }
  void make_coordinator(Coordinator::Settings settings, History history, const course::Handover*) override {
    cluster_.on_begun(history);
    pins_.clear();
    checked_recoveries_ = 0;
    if (cluster_.chooses_workers) settings.likely_left = [](VirtualTime) -> Duration { return 100s; };
    settings.resumed = cluster_.coordinator_lives_.size() > 1;
    settings.nonce = static_cast<uint32_t>(world_.random.next());
    settings.folder = "/out";
    settings.picks_team = cluster_.picks_teams;
    settings.own_depot = {&ledger_in_place(), "head",
                          !world_.one_in(4) || (cluster_.gives_notice && cluster_.is_gentle_)};
    settings.await_room = [this] { return cluster_.await_room(); };
    settings.calendar =
        std::chrono::system_clock::time_point(1h + std::chrono::floor<std::chrono::seconds>(world_.now()));
    cluster_.nonces_.insert(settings.nonce);
    coordinator_.emplace(std::move(settings), std::move(history), ledger_in_place(), pool_, executor_,
                         services());
  }
  bool halt(const std::string& cause) override {
    if (std::exchange(cluster_.may_fill_output_, false)) cluster_.set_output(false);
    return RunCourse::halt(cause);
  }
  void on_halted() override { ++cluster_.report_.halts; }
  void fail(Outcome outcome) override {
    has_failed_ = true;
    RunCourse::fail(std::move(outcome));
  }
  void conclude(Outcome outcome, bool) override { leave(outcome); }
  void tidy(const Outcome&, std::optional<RunId>, std::function<void()> then) override {
    world_.after(world_.lag(20ms), life, std::move(then));
  }
  Latecomers latecomers() const override { return Latecomers::kPossible; }

  Bytes inputs_for_workers() override { return "less"; }
  Division divide(std::span<const MachineInfo> machines) override {
    if (cluster_.picks_teams) return {teams_.start(machines), kToyLookahead};
    return any_division(machines.size());
  }
  placement::Remedy review(VirtualTime, VirtualTime, std::span<const EpochCosts> costs,
                           const Prospects& prospects) override {
    placement::Remedy remedy;
    if (cluster_.picks_teams) return {teams_.review(prospects.losses)};
    if (world_.one_in(8)) remedy.shares = any_division(costs.size()).placement;
    // A differing rerun needs spares that have never worked.
    if (cluster_.reruns_differ || !world_.one_in(cluster_.has_laggards ? 5 : 25)) return remedy;
    for (size_t id = world_.random.below(costs.size()); id < costs.size(); id += 2)
      remedy.laggards.push_back(
          {PartitionId(id), costs.size() == 1 || world_.one_in(2), !cluster_.is_gentle_ && world_.one_in(2)});
    return remedy;
  }
  void on_shifted(const placement::Placement& placement) override {
    ++cluster_.report_.shifts;
    if (cluster_.picks_teams) cluster_.report_.returns += teams_.follow(placement);
  }
  Division any_division(uint32_t partitions) {
    placement::Placement placement{.partitions = partitions};
    while (placement.owners.size() < kToyElements)
      placement.owners.emplace_back(world_.random.below(partitions));
    return {placement, kToyLookahead};
  }

  void note_costs(EpochNumber, VirtualTime, VirtualTime, std::span<const EpochCosts>) override {}
  void notify(const std::string& text) override {
    cluster_.report_.restores += text.starts_with("restoring the checkpoint");
    cluster_.report_.reliefs += text.ends_with("takes its place");
    if (uint32_t size = 0; std::sscanf(text.c_str(), "going on with %u", &size) == 1) {
      ++cluster_.report_.resizes;
      has_shrunk_ = size < coordinator_->workers().assigned().size();
    }
    cluster_.report_.passed_over += text.ends_with("so the run goes on without it");
    cluster_.report_.slow_restores += text.find("has not fetched its part") != text.npos;
    cluster_.report_.vacancies += text.ends_with("goes on from where it is");
    cluster_.report_.retreats +=
        text.find("may have been too large") != text.npos && std::exchange(has_shrunk_, false);
    cluster_.report_.comparisons += text.find("the two agree") != text.npos;
    cluster_.report_.failed_audits += text.starts_with("the audit failed");
    if (text.ends_with("second copy again")) is_refilled_ = true;
    if (text.starts_with("restoring")) is_refilled_ = cluster_.damaged_since_restore_ = false;
    cluster_.note(text);
    require(!cluster_.shares_output_disk || text.find("): the disk is full") == text.npos,
            "a worker is blamed for the full output disk");
  }
  Pins take_new_pins() override {
    return {pins_[coordinator_->history().epochs.size()].emplace_back(
        Pin{.path = std::to_string(world_.random.next())})};
  }
  void publish(const Manifest& manifest, std::span<const Bytes> segments) override {
    require(manifest.pins == pins_[manifest.epoch], "a pin was not committed with the next epoch");
    require(coordinator_->history().epochs.size() < manifest.epoch + 10, "the results lag without bound");
    cluster_.on_published(manifest, merge_packed(segments));
    const bool is_present = manifest.incarnation == coordinator_->incarnation();
    if (is_refilled_ && is_present && !cluster_.damaged_since_restore_) cluster_.copies_are_damaged_ = false;
  }
  void record_crash(const supervisor::HostFailure&, const Segment&, const Pins&) override {}
  Bytes answer(ByteView) override { return {}; }
  std::unique_ptr<ReadableDisk> reach(const std::string& address, const std::atomic<bool>&) override {
    if (cluster_.machines_[std::stoul(address)].disk.fails_to_serve) throw Error("Input/output error");
    return std::make_unique<DiskView>(cluster_.toys_.disk_at(kHead, address));
  }

  SimulatedCluster& cluster_;
  World& world_;
  SimulatedExecutor executor_;
  RunPolicy policy_;
  bool has_failed_ = false;  // to rebuild the folder
  bool had_all_answers_ = false;
  std::vector<std::shared_ptr<Wire>> wires_;  // by WorkerId
  std::map<size_t, Pins> pins_;               // by the epoch that was to be committed next
  ToyTeams teams_;
  bool is_refilled_ = false, has_shrunk_ = false;
  uint32_t checked_recoveries_ = 0;
};

SimulatedCluster::SimulatedCluster(uint64_t seed, PlantedBug bug)
    : world_(seed),
      bug_(bug),
      toys_{world_, kTimeout},
      workers_(1 + world_.random.below(world_.one_in(4) ? 7 : 4)),
      is_gentle_(world_.one_in(10)),
      calm_at_(1s + world_.up_to(20s)) {
  machines_.resize(1 + workers_ + world_.random.below(3));
  toys_.is_deterministic = !world_.one_in(10);
  toys_.horizon_too_far = bug == PlantedBug::kHorizonOneTickTooFar;
  toys_.ignores_incarnation = bug == PlantedBug::kFenceMissing;
  toys_.tell = [this](MachineId from, const Message& message) {
    for (const auto& life : worker_lives_) life->tell_if_on(from, message);
  };
  toys_.disk_at = [this](MachineId from, const std::string& address) -> ReadableDisk& {
    const MachineId to = std::stoul(address);
    const bool is_up = machines_[to].life && !machines_[to].life->is_over;
    if (!is_up || world_.is_cut(from, to) || world_.is_cut(to, from)) throw Unreachable(address, "no answer");
    return machines_[to].disk;
  };
}

SimulatedCluster::~SimulatedCluster() {
  for (Machine& machine : machines_) {
    if (machine.room) machine.room->abandon();
  }
}

void SimulatedCluster::note(const std::string& text) {
  report_.log += fmt::format("{:8.3f} {}\n", to_seconds(world_.now()), text);
}

LifePtr SimulatedCluster::begin_life(MachineId id) {
  machines_[id].disk.ignores_sync =
      bug_ == (id == kHead ? PlantedBug::kCommitBeforeFsync : PlantedBug::kSegmentSentBeforeFsync);
  machines_[id].room.emplace(machines_[id].disk);
  return machines_[id].life = std::make_shared<Life>(Life{id});
}

void SimulatedCluster::die_if_stopped(MachineId id) {
  if (machines_[id].disk.has_stopped()) crash(id, machines_[id].dies_by_power);
}

void SimulatedCluster::start_worker(MachineId id) {
  machines_[id].disk.restart();
  machines_[id].disk.is_full = false;
  machines_[id].disk.on_append = nullptr;
  worker_lives_.push_back(
      std::make_unique<WorkerLife>(*this, id, mix(identify(machines_[id].disk, world_.random.next()), id)));
}

void SimulatedCluster::give_notice(MachineId id) {
  note(fmt::format("* machine {} is given notice", id));
  for (const auto& life : worker_lives_) life->give_notice_if_on(id);
}

void SimulatedCluster::start_coordinator() {
  machines_[kHead].disk.restart();
  set_output(false);
  check_ledger();
  report_.resumes += !coordinator_lives_.empty();
  RunPolicy policy{kTimeout, 20s, true, 100ms, spaces_checkpoints ? 0s : 1ms + world_.up_to(400ms)};
  policy.pause_max = kTimeout / 2;
  coordinator_lives_.push_back(std::make_unique<CoordinatorLife>(*this, policy));
}

bool SimulatedCluster::accept(const std::shared_ptr<Wire>& wire) {
  const MachineId id = wire->worker.life->machine;
  CoordinatorLife& head = *coordinator_lives_.back();
  if (head.life->is_over || world_.is_cut(id, kHead) || world_.is_cut(kHead, id)) return false;
  head.accept(wires_.emplace_back(wire));
  return true;
}

void SimulatedCluster::interrupt() {
  note("* the coordinator is interrupted");
  CoordinatorLife& head = *coordinator_lives_.back();
  world_.after({}, head.life, [&head] { head.end({Status::kInterrupted, "a signal"}); });
}

SimulationReport SimulatedCluster::run() {
  launch();
  start_coordinator();
  for (MachineId id = kHead + 1; id < machines_.size(); ++id) {
    world_.after(world_.up_to(id > workers_ ? 3s : 200ms), nullptr, [this, id] { start_worker(id); });
  }
  schedule_fault();
  try {
    while (!is_over_) {
      world_.step();
      for (const auto& life : worker_lives_) life->bury_if_dead();
      require(world_.now() < calm_at_ + kTimeToFinish, "the run never ends");
    }
  } catch (const Violation& violation) {
    report_.violation = violation.what;
  } catch (const std::exception& error) {
    report_.violation = fmt::format("an exception escaped: {}", error.what());
  }
  report_.files_from_peers = toys_.files_from_peers;
  report_.reads_of_coordinator = toys_.reads_of_coordinator;
  return report_;
}

}  // namespace slowlight
