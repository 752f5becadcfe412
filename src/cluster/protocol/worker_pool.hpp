// The workers that have joined a coordinator's process. It keeps up their heartbeats, notices the silent
// ones, and lends the rest to runs. A worker is one connection: if it comes back, it is a new worker.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/protocol/messages.hpp"

namespace slowlight {

using WorkerId = uint64_t;  // never reused

// Workers that have not joined.
enum class Latecomers : uint8_t { kNone, kPossible, kExpected };

class WorkerNetwork {
 public:
  virtual ~WorkerNetwork() = default;

  // In order, until the connection ends. Neither call leads back into the pool before it returns.
  virtual void send(WorkerId worker, const Message& message) = 0;
  virtual void close(WorkerId worker) = 0;
};

class Borrower {
 public:
  virtual ~Borrower() = default;
  virtual void on_message(WorkerId worker, Message message) = 0;
  // From a depot (checkpoint_depot.hpp), which may be another run's worker, and mean another run.
  virtual void on_depot_message(WorkerId /*worker*/, const Message& /*message*/) {}
  virtual void on_lost(WorkerId worker, const std::string& cause, WallDuration silence) = 0;
  // It should be given back as soon as it can be spared, and is then dismissed.
  virtual void on_notice(WorkerId /*worker*/) {}
};

// Reads the disks of workers that it has not borrowed.
class DiskReader {
 public:
  virtual ~DiskReader() = default;
  // The worker may hold what nobody else does, so its notice must wait.
  virtual bool needs(WorkerId worker) const = 0;
  // It holds records that nobody can take yet. It may leave, but not with success.
  virtual bool has_left_records(WorkerId /*worker*/) const { return false; }
};

// Limits what the pool may do, for the sake of a standby.
class PoolWarden {
 public:
  virtual ~PoolWarden() = default;
  virtual WallDuration lease_max(WorkerId worker) const = 0;
  // If so, its notice must wait.
  virtual bool needs_vote(WorkerId worker) const = 0;
};

class WorkerPool {
 public:
  WorkerPool(WorkerNetwork& network, WallDuration failure_timeout)
      : network_(network), failure_timeout_(failure_timeout) {}

  // ---- From the network.

  void on_message(WorkerId worker, Message message);

  // Part of a message has come. A worker that sends much over a slow network is not silent.
  void on_heard(WorkerId worker);

  void on_closed(WorkerId worker, const std::string& cause);

  // `elapsed` leaves out any time for which this process itself stood still.
  void tick(WallDuration elapsed);

  // ---- For runs.

  std::optional<WorkerId> lend(Borrower& borrower);
  void lend(Borrower& borrower, WorkerId worker, uint32_t threads);  // that one, which is free
  // One that has given notice is dismissed, once no reader needs it.
  void give_back(WorkerId worker, bool has_handed_on = true);
  void add_reader(const DiskReader& reader) { readers_.insert(&reader); }
  // Those that it still needs have not handed on what they hold.
  void remove_reader(const DiskReader& reader);
  bool is_needed(WorkerId worker) const;
  bool has_untaken_records(WorkerId worker) const;
  void hear_depots(Borrower& run, bool hears) { hears ? void(runs_.insert(&run)) : void(runs_.erase(&run)); }
  bool has(WorkerId worker) const { return workers_.contains(worker); }
  bool is_staying(WorkerId worker) const { return has(worker) && !workers_.at(worker).has_given_notice; }
  std::vector<WorkerId> ids() const;
  bool has_one_disk() const { return !disks_.empty() && *disks_.begin() == *disks_.rbegin(); }
  size_t size() const { return workers_.size(); }
  std::vector<MachineInfo> machines() const;

  const MachineInfo& machine(WorkerId worker) const { return workers_.at(worker).machine; }
  WallDuration silence(WorkerId worker) const { return workers_.at(worker).silence; }
  WallDuration quiet_after() const { return 4 * heartbeat_interval(failure_timeout_); }
  // It has missed some heartbeats, or its disk has not answered for that long, though it may yet come back.
  bool is_quiet(WorkerId worker, WallDuration disk_patience = WallDuration::max()) const {
    return has(worker) &&
           (silence(worker) > quiet_after() || workers_.at(worker).disk_stalled > disk_patience);
  }
  void send(WorkerId worker, const Message& message);
  // Stops its clock, or lets it go on.
  void freeze(WorkerId worker, bool freezes);
  // It joins again, as a new worker.
  void drop(WorkerId worker, const std::string& cause);

  void set_warden(const PoolWarden* warden) { warden_ = warden; }
  WallDuration longest_round_trip() const;
  WallDuration longest_lease() const;  // from now

  // For message::WhoReigns. Zero if it is to resume a run that it does not know yet.
  void name_run(RunId run) { named_run_ = run; }

  // Tells every worker, and before all else any that joins later.
  void proclaim(const message::Reign& reign);
  // In its place, if several runs share the pool: tells only those that are called to that run.
  void proclaim_in_roll_calls(Term term) { terms_[term.run] = term; }

  // Tells every worker to exit, and any that joins later.
  void dismiss(bool success);

 private:
  struct Member {
    MachineInfo machine;
    WallDuration silence{};
    WallDuration disk_stalled{};
    std::optional<WallDuration> last_beat;  // by its own clock
    WallDuration round_trip{};
    WallDuration lease_left{};  // at most
    bool was_denied_lease = false;
    bool is_frozen = false;
    Borrower* borrower = nullptr;
    bool has_given_notice = false;
    bool has_handed_on = true;  // or it exits without success
  };

  WallDuration lease_for(WorkerId worker) const;
  void send_heartbeat(WorkerId worker);
  void dismiss_if_due(WorkerId worker);

  WorkerNetwork& network_;
  WallDuration failure_timeout_;
  WallDuration since_heartbeat_{};
  std::map<WorkerId, Member> workers_;
  std::multiset<DiskId> disks_;  // one for each of those
  std::set<Borrower*> runs_;     // that hear depots
  std::set<const DiskReader*> readers_;
  const PoolWarden* warden_ = nullptr;
  std::optional<RunId> named_run_;
  std::optional<message::Reign> reign_;
  std::map<RunId, Term> terms_;
  std::optional<message::Dismiss> dismissal_;
};

}  // namespace slowlight
