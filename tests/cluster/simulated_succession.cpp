#include "cluster/simulated_succession.hpp"

#include "cluster/run/run_course.hpp"
#include "cluster/worker/membership.hpp"

#include "cluster/all_services.hpp"
#include "cluster/protocol/coordinator.hpp"
#include "cluster/protocol/resumer.hpp"
#include "cluster/standby/follower.hpp"
#include "cluster/standby/voter.hpp"
#include "cluster/store/ledger.hpp"

namespace slowlight {

class SimulatedSuccession::Leading final : WorkerNetwork,
                                           OwnPool,
                                           RunCourse,
                                           NoServices,
                                           Resumer::Folder,
                                           Leader::Listener {
 public:
  Leading(SimulatedSuccession& all, MachineId id, bool takes_over, const Epochs& followed)
      : OwnPool{{*this, kPolicy.failure_timeout}},
        RunCourse({.resumes = true, .workers = all.workers_, .takes_over = takes_over, .followed = followed},
                  own_pool, kPolicy, true),
        all_(all),
        id_(id) {
    on_opened(std::nullopt);
  }

  void accept_worker(Socket& socket) {
    const WorkerId worker = workers_.size();
    workers_.push_back(&socket);
    socket.on_closed = [this, worker] { pool_.on_closed(worker, "closed"); };
    socket.on_message = [this, worker](const Bytes& bytes) {
      auto message = decode<Message>(bytes);
      leader_.on_message(worker, message);
      pool_.on_message(worker, std::move(message));
    };
  }

  void accept_standby(Socket& socket) {
    socket.on_message = [this, &socket](const Bytes& bytes) {
      const auto note = decode<Note>(bytes);
      if (&socket == standby_) return leader_.on_note(note);
      const bool is_ready =
          has_run() && !is_ending() && !doubts_folder() && coordinator_->history().unproven.empty();
      if (!std::holds_alternative<note::Follow>(note)) return;
      if (const auto objection = leader_.objection_to(std::get<note::Follow>(note), is_ready))
        return all_.send(socket, encode(*objection));
      standby_ = &socket;
      socket.on_closed = [this] { leader_.drop_standby("closed"); };
      leader_.welcome(std::get<note::Follow>(note));
    };
  }

  uint64_t reign() const { return reign_; }

 private:
  void tick() {
    all_.last_led_ = all_.world_.now();
    pool_.tick(kStep);
    leader_.tick(kStep);
    const bool wants_answer = !leader_.has_standby() || !leader_.places_to_ask().empty();
    if (wants_answer && !leader_.rival().empty() && all_.world_.one_in(20)) {
      const std::string place =
          leader_.places_to_ask().empty() ? leader_.rival() : *leader_.places_to_ask().begin();
      const MachineId rival = std::stoul(place);
      const Leading* other = all_.can_dial(id_, rival) ? all_.machines_[rival].leading : nullptr;
      leader_.on_rival(place, other ? other->leader_.claim() : Term{});
    }
    advance(kStep);
    if (!outcome()) return;
    notify("ended: " + outcome()->reason);
    require(outcome()->reason.find("damaged") == std::string::npos, "damage has ended the run");
    require(outcome()->status != Outcome::Status::kFailed, "a replay differed, or two histories did");
    outcome()->status == Outcome::Status::kComplete ? all_.on_complete(id_) : all_.crash(id_);
  }

  void send(WorkerId worker, const Message& message) override {
    workers_[worker]->other->has_late_order |=
        std::holds_alternative<message::RunEpoch>(message.body) && reign_ < all_.running_reign_;
    all_.send(*workers_[worker], encode(message));
  }
  void close(WorkerId worker) override { all_.send(*workers_[worker], ""); }

  void send(const Note& note) override { all_.send(*standby_, encode(note)); }
  void hang_up() override { all_.send(*std::exchange(standby_, nullptr), ""); }
  void notify(const std::string& text) override { all_.note(id_, text); }
  void call_roll() override { coordinator() ? coordinator()->regather() : void(); }
  void stand_down(const std::string& reason) override { RunCourse::stand_down(reason); }

  Disk& ledger_in_place() override { return ledger_; }
  RunRecord recognize(std::span<ReadableDisk* const>) override {
    throw Violation{"the run's record is lost"};
  }
  std::string objection(RunId, std::span<ReadableDisk* const>, const std::set<DiskId>&) override {
    return "";
  }
  void open(History&, std::span<ReadableDisk* const>, bool) override {}

  Leader* leader() const override { return &leader_; }
  void make_resumer() override {
    resumer_.emplace(kPolicy, pool_, services().disks, executor_, static_cast<Resumer::Folder&>(*this),
                     static_cast<Resumer::Listener&>(*this));
  }
  void make_coordinator(Coordinator::Settings settings, History history, const course::Handover*) override {
    settings.nonce = static_cast<uint32_t>(all_.world_.random.next());
    settings.folder = fmt::format("/out{}", id_);
    coordinator_.emplace(std::move(settings), std::move(history), ledger_, pool_, executor_, services());
  }
  void follow_coordinator() override {
    if (doubts_folder() && !std::exchange(has_doubted_, true)) ++all_.report_.recalls;
  }
  void on_halted() override {
    all_.report_.mendings += std::exchange(has_doubted_, false) && doubts_folder();
  }
  void conclude(Outcome outcome, bool) override { leave(outcome); }
  void tidy(const Outcome&, std::optional<RunId>, std::function<void()> then) override {
    executor_.run(
        JobQueue::kBulk, [] {}, [then](const JobResult&) { then(); });
  }
  Latecomers latecomers() const override { return Latecomers::kPossible; }

  Division divide(std::span<const MachineInfo> machines) override {
    placement::Placement placement{.partitions = static_cast<uint32_t>(machines.size())};
    while (placement.owners.size() < kToyElements)
      placement.owners.emplace_back(all_.world_.random.below(machines.size()));
    return {placement, kToyLookahead};
  }
  void publish(const Manifest& manifest, std::span<const Bytes>) override {
    all_.on_published(reign_, manifest);
  }
  std::unique_ptr<ReadableDisk> reach(const std::string& address, const std::atomic<bool>&) override {
    return std::make_unique<DiskView>(all_.toys_.disk_at(id_, address));
  }

  SimulatedSuccession& all_;
  MachineId id_;
  uint64_t reign_ = ++all_.reigns_;
  Disk& ledger_ = all_.machines_[id_].disk;
  SimulatedExecutor executor_{all_.world_, all_.begin_life(id_, [this] { tick(); }), [] {}};
  mutable Leader leader_{{.charter = {kPolicy}},
                         job_.takes_over ? Leader::Origin::kTakeover : Leader::Origin::kResume,
                         Office::in(ledger_),
                         all_.world_.random.next(),
                         ledger_,
                         pool_,
                         executor_,
                         *this};
  std::vector<Socket*> workers_;
  Socket* standby_ = nullptr;
  bool has_doubted_ = false;
};

class SimulatedSuccession::Working final : Membership {
 public:
  Working(SimulatedSuccession& all, MachineId id) : Membership("a head", 1h), all_(all), id_(id) {}

  void send(const Message& message) override { socket_ ? all_.send(*socket_, encode(message)) : void(); }
  Voter& voter() { return voter_; }
  // Whenever that was given, and whether or not the worker is paused.
  bool may_run_late_order() const { return reign_ < all_.running_reign_ && worker_->has_lease(); }
  void bury() { worker_.reset(); }

 private:
  void tick() {
    worker_->tick(kStep);
    if (voter_.is_fenced() && all_.world_.one_in(20)) on_closed("fenced", true, false);
    keep_up(kStep, "");
  }

  void dial() override {
    MachineId head = all_.world_.random.below(kHeads);
    const auto answers = [&] { return all_.machines_[head].leading && all_.can_dial(id_, head); };
    for (MachineId tried = 1; tried < kHeads && !answers(); ++tried) head = (head + 1) % kHeads;
    if (!answers()) return on_closed("no answer", false, false);
    Leading* leading = all_.machines_[head].leading;
    socket_ = &all_.connect(life_, head);
    socket_->on_closed = [this] { on_closed("closed", true, false); };
    reign_ = leading->reign();
    socket_->on_message = [this](const Bytes& bytes) {
      auto message = decode<Message>(bytes);
      if (!voter_.admit(message)) return;
      if (std::holds_alternative<message::RunEpoch>(message.body)) {
        require(!socket_->has_late_order, "a deposed coordinator orders an epoch");
        all_.running_reign_ = std::max(all_.running_reign_, reign_);
      }
      worker_->on_message(std::move(message));
      for (const auto& each : all_.machines_)
        require(!each.working || !each.working->may_run_late_order(), "time advances on both sides");
    };
    leading->accept_worker(*socket_->other);
    on_joined();
    voter_.on_connected();
    worker_->on_connected(std::to_string(id_));
  }

  Worker& worker() override { return *worker_; }
  void log(const std::string&) override {}
  void die() override { throw Violation{"a worker has given up"}; }
  void hang_up() override {
    if (socket_) all_.send(*std::exchange(socket_, nullptr), "");
    voter_.on_disconnected();
  }
  std::unique_ptr<Session> open_session(const Briefing& briefing, Incarnation incarnation,
                                        PartitionId partition) override {
    return std::make_unique<ToySession>(all_.toys_, life_, *worker_, briefing, incarnation, partition);
  }
  void probe(const std::string& address, std::function<void()> reached) override {
    if (all_.can_dial(id_, std::stoul(address))) all_.world_.after(5ms, life_, std::move(reached));
  }
  std::unique_ptr<ReadableDisk> reach(const std::string& address, const std::atomic<bool>&) override {
    return std::make_unique<DiskView>(all_.toys_.disk_at(id_, address));
  }
  void exit(bool) override {}

  SimulatedSuccession& all_;
  MachineId id_;
  LifePtr life_ = all_.begin_life(id_, [this] { tick(); });
  SimulatedExecutor executor_{all_.world_, life_, [] {}};
  Socket* socket_ = nullptr;
  uint64_t reign_ = 0;  // of its latest coordinator
  // It never finds a term on its disk, which is the worst that a disk can do.
  Voter voter_{all_.bug_ == Bug::kVoterOutlivesItsMemory ? id_ : all_.world_.random.next(),
               [this](const Message& message) { send(message); }};
  std::optional<Worker> worker_{
      std::in_place,
      message::Hello{{.threads = 1, .boot_id = std::to_string(id_), .disk = all_.machines_[id_].boot}},
      all_.machines_[id_].disk, executor_, static_cast<Worker::Machine&>(*this)};
};

class SimulatedSuccession::Following final : Follower::Network {
 public:
  Following(SimulatedSuccession& all, MachineId id) : all_(all), id_(id) {}

 private:
  void tick() {
    follower_.tick(kStep);
    if (const auto verdict = follower_.verdict()) {
      if (verdict->end) return all_.crash(id_);
      all_.on_takeover(id_, followed_);
      return all_.lead(id_, true, verdict->followed);
    }
    const MachineId head = all_.world_.random.below(kHeads);
    Leading* leading = all_.machines_[head].leading;
    if (!follower_.wants_connection()) return;
    if (!leading || !all_.can_dial(id_, head)) return follower_.on_call_failed("a head", "no answer", false);
    socket_ = &all_.connect(life_, head);
    socket_->on_closed = [this] { follower_.disconnect("closed"); };
    socket_->on_message = [this](const Bytes& bytes) { follower_.on_note(decode<Note>(bytes)); };
    leading->accept_standby(*socket_->other);
    follower_.on_connected(std::to_string(head), std::to_string(id_));
  }

  void send(const Note& note) override { all_.send(*socket_, encode(note)); }
  void hang_up() override { all_.send(*std::exchange(socket_, nullptr), ""); }
  void notify(const std::string& text) override { all_.note(id_, text); }

  void canvass(const std::string& address, const message::Canvass& canvass) override {
    followed_ = canvass.term;
    const MachineId worker = std::stoul(address);
    if (all_.world_.is_cut(id_, worker)) return;
    all_.world_.after(all_.world_.lag(8ms), all_.machines_[worker].life, [this, worker, canvass] {
      message::Vote vote = all_.machines_[worker].working->voter().answer_standby(canvass);
      if (all_.bug_ == Bug::kEveryVoteCounts) vote.side = Side::kStandby;
      if (!all_.world_.is_cut(worker, id_))
        all_.world_.after(all_.world_.lag(8ms), life_, [this, vote] { follower_.on_vote(vote); });
    });
  }

  SimulatedSuccession& all_;
  MachineId id_;
  LifePtr life_ = all_.begin_life(id_, [this] { tick(); });
  SimulatedExecutor executor_{all_.world_, life_, [] {}};
  Disk& ledger_ = all_.machines_[id_].disk;
  Follower follower_{{.id = all_.machines_[id_].folder,
                      .nonce = static_cast<uint32_t>(all_.world_.random.next()),
                      .term = Office::in(ledger_).term},
                     ledger_,
                     executor_,
                     *this};
  Socket* socket_ = nullptr;
  Term followed_;
};

void SimulatedSuccession::start(MachineId id) {
  if (id < kHeads) {
    machines_[id].disk.ignores_sync = bug_ == Bug::kStandbyConfirmsBeforeFsync;
    return programs_.push_back(std::make_shared<Following>(*this, id));
  }
  const auto working = std::make_shared<Working>(*this, id);
  programs_.push_back(working);
  machines_[id].working = working.get();
  if (has_dead_terms && world_.one_in(3))
    working->voter().learn({7, static_cast<uint32_t>(1 + world_.random.below(4 * reigns_)), 1});
}

void SimulatedSuccession::lead(MachineId id, bool takes_over, const Epochs& followed) {
  end_life(id);
  machines_[id].disk.ignores_sync = false;
  shown_.clear();
  std::ranges::copy(load_history(machines_[id].disk).value().epochs, std::back_inserter(shown_));
  for (const Manifest& manifest : shown_) inherited_.insert(manifest.identity());
  if (takes_over && has_rotting_standbys) {
    rot(machines_[id].disk);
    shown_.resize(
        load_history(machines_[id].disk).value().epochs.size());  // The rest may have no other copy.
  }
  const auto leading = std::make_shared<Leading>(*this, id, takes_over, followed);
  programs_.push_back(leading);
  machines_[id].leading = leading.get();
}

void SimulatedSuccession::end_life(MachineId id) {
  if (!is_up(id)) return;
  Machine& machine = machines_[id];
  machine.life->is_over = true;
  machine.leading = nullptr;
  if (machine.working) std::exchange(machine.working, nullptr)->bury();
  const bool is_silent = world_.one_in(2);
  for (Socket& socket : sockets_) {
    if (socket.life == machine.life && !is_silent) send(socket, "");
  }
}

SimulatedSuccession::SimulatedSuccession(uint64_t seed, Bug bug) : world_(seed), bug_(bug) {
  machines_.resize(kHeads + workers_ + world_.random.below(3));
  toys_.tell = [this](MachineId from, const Message& message) {
    if (is_up(from)) machines_[from].working->send(message);
  };
  toys_.disk_at = [this](MachineId from, const std::string& address) -> ReadableDisk& {
    if (!can_dial(from, std::stoul(address))) throw Unreachable(address, "no answer");
    return machines_[std::stoul(address)].disk;
  };
  for (Machine& machine : machines_) machine.folder = machine.boot = world_.random.next();
}

SimulatedSuccession::~SimulatedSuccession() = default;

}  // namespace slowlight
