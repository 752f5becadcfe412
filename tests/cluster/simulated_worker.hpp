// A worker's process in a SimulatedCluster, from its start to its death.
#pragma once

#include "cluster/simulated_cluster.hpp"
#include "cluster/worker/membership.hpp"

namespace slowlight {

class SimulatedCluster::WorkerLife final : Membership {
 public:
  WorkerLife(SimulatedCluster& cluster, MachineId id, DiskId disk)
      : Membership("head", 8s),
        cluster_(cluster),
        world_(cluster.world_),
        life_(cluster.begin_life(id)),
        executor_(world_, life_, [&cluster, id] { cluster.die_if_stopped(id); }),
        worker_(std::in_place,
                message::Hello{{.pid = ++cluster.machines_[id].starts,
                                .threads = 1,
                                .boot_id = std::to_string(id),
                                .disk = disk}},
                cluster.machines_[id].disk, executor_, static_cast<Worker::Machine&>(*this)) {
    executor_.advance = [this, &room = *cluster.machines_[id].room](size_t queue, const auto& work) {
      const bool is_fetching = queue == static_cast<size_t>(JobQueue::kBulk) && world_.now() < fetches_until_;
      return !is_fetching && room.advance(queue, work);
    };
    world_.every(kTick, life_, [this] {
      worker_->tick(kTick);
      keep_up(kTick, disk_stalled() > 0s ? "its disk hangs" : "");
    });
    call();
  }

  void tell_if_on(MachineId id, const Message& message) {
    if (life_->machine == id && !life_->is_over) send(message);
  }

  void give_notice_if_on(MachineId id) {
    if (life_->machine == id) world_.after({}, life_, [this] { on_notice(); });
  }

  void bury_if_dead() {
    if (life_->is_over) worker_.reset();
  }

 private:
  Worker& worker() override { return *worker_; }
  void log(const std::string&) override {}
  void die() override {
    world_.after({}, life_, [this] { cluster_.crash(life_->machine, false); });
  }
  WallDuration disk_stalled() const override {
    return cluster_.machines_[life_->machine].seems_hung_until > world_.now() ? 2s : 0s;
  }

  void dial() override {
    const auto wire = std::make_shared<Wire>();
    wire->worker = {life_, std::make_shared<Pipe>(world_, life_, 4ms),
                    [this](Message message) {
                      if (std::holds_alternative<message::RollCall>(message.body)) fetches_until_ = {};
                      worker_->on_message(std::move(message));
                    },
                    [this] { on_closed("closed", true, false); }};
    if (!cluster_.accept(wire)) return on_closed("no answer", false, false);
    wire_ = wire;
    on_joined();
    worker_->on_connected(std::to_string(life_->machine));
  }

  void send(const Message& message) override {
    if (wire_) Wire::send(world_, wire_, wire_->worker, wire_->coordinator, encode(message));
  }
  void hang_up() override {
    if (!wire_) return;
    Wire::send(world_, wire_, wire_->worker, wire_->coordinator, "");
    std::exchange(wire_, nullptr)->worker.is_open = false;
  }
  std::unique_ptr<Session> open_session(const Briefing& briefing, Incarnation incarnation,
                                        PartitionId partition) override {
    if (cluster_.has_laggards && world_.one_in(8)) fetches_until_ = world_.now() + world_.up_to(4 * kTimeout);
    return std::make_unique<ToySession>(cluster_.toys_, life_, *worker_, briefing, incarnation, partition);
  }
  void probe(const std::string& address, std::function<void()> reached) override {
    const MachineId peer = std::stoul(address);
    if (!world_.is_cut(life_->machine, peer) && !world_.is_cut(peer, life_->machine))
      world_.after(world_.lag(8ms), life_, std::move(reached));
  }
  std::unique_ptr<ReadableDisk> reach(const std::string& address, const std::atomic<bool>&) override {
    return std::make_unique<DiskView>(cluster_.toys_.disk_at(life_->machine, address));
  }
  void exit(bool success) override {
    if (!worker_->has_given_notice() && !failure()) return;
    cluster_.report_.handovers += success;
    cluster_.report_.workers_given_up += failure() != nullptr;
    die();
  }
  void read_gauge(const message::Gauge&, message::Gauged& answer) override {
    answer.robbed = mix(life_->machine, world_.now() / 700ms) % 3 == 0 ? 2 : 0;
    answer.watched_s = 1;
  }
  WaitingWrites* waiting_writes() override {
    return cluster_.fills_output ? &*cluster_.machines_[life_->machine].room : nullptr;
  }
  size_t checkpoint_bytes_held(size_t) override { return world_.random.below(400); }

  SimulatedCluster& cluster_;
  World& world_;
  LifePtr life_;
  SimulatedExecutor executor_;
  WallDuration fetches_until_{};  // over a slow link
  std::shared_ptr<Wire> wire_;
  std::optional<Worker> worker_;
};

}  // namespace slowlight
