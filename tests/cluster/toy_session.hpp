// A partition for the simulation: the real Synchronizer and Reduction, around toy elements that pass tokens
// to each other. Each element logs a hash chain of what it handled, so a gap, a duplicate or a splice shows.
#pragma once

#include <variant>

#include "cluster/protocol/worker.hpp"
#include "cluster/simulated_world.hpp"
#include "sync/window/reduction.hpp"
#include "sync/window/synchronizer.hpp"

namespace slowlight {

inline constexpr uint32_t kToyElements = 7;
inline constexpr Duration kToyLookahead = 2ns;
inline constexpr VirtualTime kToyStop = kTimeZero + 160ns;

struct ToyToken {
  using Plain = void;
  VirtualTime time;
  uint64_t key = 0;

  ElementId element() const { return ElementId(key % kToyElements); }
  auto operator<=>(const ToyToken&) const = default;
};

struct ToyLogEntry {
  using Plain = void;
  uint64_t before = 0;
  uint64_t after = 0;
};

// The elements' last hashes after an undisturbed run, worked out with one queue.
std::vector<uint64_t> toy_result();

// Follows committed epochs, and requires that each continues the last.
struct ToyLog {
  std::vector<uint64_t> hashes = std::vector<uint64_t>(kToyElements);
  VirtualTime reached;

  void add(const Segment& epoch) {
    require(epoch.start == std::exchange(reached, epoch.end), "the epochs have a gap");
    require(epoch.links.empty() && epoch.drops.empty() && epoch.packets_queued == 0,
            "an epoch that fails the audit was committed");
    for (const FileOp& op : epoch.file_ops) {
      const auto entry = decode<ToyLogEntry>(op.data);
      require(entry.before == std::exchange(hashes.at(op.host), entry.after), "the results are spliced");
    }
  }
};

class DiskView final : public ReadableDisk {
 public:
  explicit DiskView(ReadableDisk& disk) : disk_(disk) {}
  std::optional<Bytes> read(const std::string& name, uint64_t offset, uint64_t bytes_max) override {
    return disk_.read(name, offset, bytes_max);
  }
  std::vector<std::string> list(const std::string& folder) override { return disk_.list(folder); }

 private:
  ReadableDisk& disk_;
};

class ToySession;

// What the sessions of one simulation share.
struct ToyNetwork {
  World& world;
  WallDuration failure_timeout{};
  std::function<ReadableDisk&(MachineId from, const std::string& address)> disk_at;  // throws Unreachable
  std::function<void(MachineId from, const Message&)> tell;                          // the coordinator
  uint32_t files_from_peers = 0;
  uint32_t reads_of_coordinator = 0;  // for a checkpoint
  bool is_deterministic = true;
  uint32_t flips_left = 0;              // of bits in workers' memory
  VirtualTime audit_fails_at = kNever;  // in every attempt
  bool horizon_too_far = false;         // planted bugs
  bool ignores_incarnation = false;
  std::map<std::pair<Incarnation, PartitionId>, ToySession*> sessions;  // those that are open
};

class ToySession final : public Session {
 public:
  ToySession(ToyNetwork& network, const LifePtr& life, Worker& worker, Briefing briefing,
             Incarnation incarnation, PartitionId self);
  ~ToySession() override;

  void start(std::shared_ptr<FetchedCheckpoint> checkpoint, Done done) override;
  void run_epoch(const EpochOrder& order, PageStore* pages, std::shared_ptr<EpochResult> result,
                 Done done) override;
  NetworkExtent extent() const override { return {kToyElements, kToyElements, 1}; }
  void expect_shift(placement::Placement placement) override { shift_ = std::move(placement); }
  void sit_out(VirtualTime end, std::optional<placement::Placement> shifted, Done done) override;
  void on_answer(message::FileAnswer answer) override;
  std::pair<Activity, uint64_t> activity() const override;
  double take_cpu_seconds() override { return 0; }
  void close(std::function<void()> closed) override;
  void keep_files(const Pins&) override {}
  std::unique_ptr<ReadableDisk> reach_coordinator() override;

 private:
  struct Element {
    uint64_t hash = 0;
    std::vector<ToyToken> tokens;
    Pages memory;
    VirtualTime flip_shows_at = kNever;
    void serialize(auto& archive) { archive(hash, tokens, memory, flip_shows_at); }
  };
  using Luggage = std::pair<ElementId, Element>;
  struct Call {  // how an epoch ended, for a newcomer
    VirtualTime end;
    Ending ending = Ending::kNone;
    bool shifts = false;
  };
  struct TeamNotice {
    uint32_t shifts = 0;   // before its team was formed
    PartitionId from = 0;  // its place there
    window::Notice notice;
  };
  using Frame = std::variant<ToyToken, TeamNotice, Luggage, Call>;

  void later(WallDuration delay, std::function<void()> action);
  void want_file(uint64_t number);
  void next_window();
  void run_window(VirtualTime cap);
  void post(window::Share share);
  void go_on();
  void finish_epoch();
  Element element_at(ElementId id) const;
  void form_team();
  PartitionId place_of(PartitionId partition) const;
  bool plays() const { return place_of(self_) < team_.size(); }
  bool depends_on(PartitionId peer) const;
  void on_lost(PartitionId peer);
  void post_next();
  void hand_over(bool shifts);
  void take_over();
  void finish();
  void spoil_if_due(Segment& segment);
  void send(PartitionId peer, Frame frame);
  ToySession* find(PartitionId peer) const;
  void receive(const Frame& frame);
  void check_skew() const;

  ToyNetwork& network_;
  World& world_;
  LifePtr life_;
  std::shared_ptr<bool> is_open_ = std::make_shared<bool>(true);
  Worker& worker_;
  Briefing briefing_;
  Incarnation incarnation_;
  PartitionId self_;
  std::map<PartitionId, std::shared_ptr<Pipe>> links_;

  std::set<PartitionId> lost_;

  placement::Team team_;
  uint32_t shifts_ = 0;
  std::vector<TeamNotice> early_;
  window::Schedule schedule_;
  std::optional<window::Reduction> reduction_;  // unless it sits out
  std::optional<window::Synchronizer> synchronizer_;
  VirtualTime clock_;
  VirtualTime floor_;
  std::map<ElementId, uint64_t> hashes_;
  std::set<ToyToken> tokens_;
  std::vector<ToyToken> inbound_;
  VirtualTime flip_shows_at_ = kNever;  // until then it lies unseen, also in checkpoints
  uint64_t frames_ = 0;
  std::set<uint64_t> files_;  // that it has fetched

  std::optional<placement::Placement> shift_;
  bool is_voting_ = false;
  std::optional<Call> call_;
  std::map<ElementId, Element> luggage_;

  Done done_;  // of the call under way
  bool has_started_ = false;
  EpochOrder order_;
  PageStore* pages_ = nullptr;
  WallDuration epoch_began_{};
  VirtualTime epoch_start_;
  std::shared_ptr<EpochResult> result_;
};

}  // namespace slowlight
