// A worker's side of the protocol: it does as its coordinator says, and reports. It decides nothing, and
// keeps no state of the run in memory beyond an incarnation, but what it has fetched of a checkpoint. See
// messages.hpp, and executor.hpp on I/O.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "cluster/protocol/checkpoint_depot.hpp"
#include "cluster/protocol/checkpoint_fetcher.hpp"
#include "cluster/protocol/executor.hpp"
#include "cluster/protocol/messages.hpp"
#include "cluster/protocol/room_asker.hpp"
#include "cluster/protocol/round_trip.hpp"
#include "cluster/store/part_writer.hpp"
#include "sync/partition_run.hpp"

namespace slowlight {

// One partition in one incarnation. Callbacks come on the worker's thread, never from within the call.
class Session {
 public:
  using Done = std::function<void(const std::exception_ptr& error)>;

  virtual ~Session() = default;

  // From time zero, if there is no checkpoint.
  virtual void start(std::shared_ptr<FetchedCheckpoint> checkpoint, Done done) = 0;
  // `pages` is given if the order asks for a checkpoint. `done` is called again if it fails in running on.
  virtual void run_epoch(const EpochOrder& order, PageStore* pages, std::shared_ptr<EpochResult> result,
                         Done done) = 0;
  // Before run_epoch(): that epoch is to end in a shift. EpochCosts::move_s then tells whether it did.
  virtual void expect_shift(placement::Placement placement) = 0;
  // In place of an epoch, or after the one in which it left the team: see message::SatOut. Further calls need
  // not wait for `done`.
  virtual void sit_out(VirtualTime end, std::optional<placement::Placement> shifted, Done done) = 0;
  virtual void on_answer(message::FileAnswer answer) = 0;

  // Between two epochs.
  virtual NetworkExtent extent() const = 0;

  // What it is doing, and a count that rises whenever anything comes from a peer.
  virtual std::pair<Activity, uint64_t> activity() const = 0;

  // Processor time since the last call, guests included.
  virtual double take_cpu_seconds() = 0;

  // Makes every call under way end soon, in the background too, and then ends the guests.
  virtual void close(std::function<void()> closed) = 0;

  // ---- For background jobs.

  // Makes these files durable here.
  virtual void keep_files(const Pins& pins) = 0;

  // The copies of checkpoints that it holds.
  virtual std::unique_ptr<ReadableDisk> reach_coordinator() = 0;
};

class Worker {
 public:
  class Machine : public CheckpointDepot::Network {
   public:
    virtual void disconnect(const std::string& cause) = 0;
    virtual std::unique_ptr<Session> open_session(const Briefing& briefing, Incarnation incarnation,
                                                  PartitionId partition) = 0;
    // In the background, while there is no session: does what it can of such a session's start.
    virtual void prepare(const Briefing&, PartitionId, const std::atomic<bool>& /*cancelled*/) {}
    // Frees what that has made, or what the last session has left for the next.
    virtual void forget_inputs() {}
    // Calls `reached` later, if that worker answers.
    virtual void probe(const std::string& address, std::function<void()> reached) = 0;
    virtual void exit(bool success) = 0;
    // For how long a call to its disk has been under way.
    virtual WallDuration disk_stalled() const { return {}; }
    virtual void read_gauge(const message::Gauge&, message::Gauged& /*answer*/) {}
    // Those to its disk, if they can wait for room.
    virtual WaitingWrites* waiting_writes() { return nullptr; }
    // How much of a checkpoint of so many elements may wait in memory. The usual host's part is within that,
    // so the run need not wait for a disk.
    virtual size_t checkpoint_bytes_held(size_t elements) { return (32 << 20) + elements * (48 << 10); }
  };

  Worker(message::Hello hello, Disk& state, Executor& executor, Machine& machine);

  // ---- From the connection to the coordinator.

  void on_connected(const std::string& own_address, std::vector<std::string> aliases = {});
  void on_heard();
  void on_message(Message message);
  void on_disconnected();

  // `elapsed` leaves out any time for which this process itself stood still.
  void tick(WallDuration elapsed);

  // ---- From the session, or the process.

  void on_error(const std::exception_ptr& error);

  // Asks to be dismissed. If the coordinator is lost first, it quits without success.
  void give_notice();
  bool has_given_notice() const { return has_given_notice_; }

  // Ends the session, and then calls Machine::exit. The first call decides with what.
  void quit(bool success);

  WallDuration failure_timeout() const { return failure_timeout_; }
  bool hears_coordinator() const;
  bool has_lease() const { return executor_.now() < lease_end_; }
  bool may_open_window() const { return stage_ == Stage::kAssigned && executor_.now() < frozen_from_.load(); }
  // It has finished what it was told to do, and has had no new order for the failure timeout.
  bool is_held_up() const { return activity_.first == Activity::kResting && unchanged_ > failure_timeout_; }
  const std::string& status_secret() const { return status_secret_; }

 private:
  void on(message::Heartbeat& heartbeat);
  void on(message::RollCall& call);
  void on(message::StandBy& stand_by);
  void on(message::Prepare& prepare);
  void on(message::Assign& assign);
  void on(message::RunEpoch& run);
  void on(message::SatOut& sat_out);
  void on(message::Keep& keep);
  void on(message::ListHoldings& list);
  void on(message::Hold& hold);
  void on(message::CopyPart& copy);
  void on(message::Prune& prune);
  void on(message::Probe& probe);
  void on(message::Gauge& gauge);
  void on(message::FileAnswer& answer);
  void on(message::RoomChecked& answer);
  void on(message::Release& release);
  void on(message::Dismiss& dismiss) { quit(dismiss.success); }
  void on(auto&) {}

  void mind_room(bool has_partition);
  void forget_fetched();
  void store_results(const message::RunEpoch& run, const std::shared_ptr<EpochResult>& result);
  void store_part_by(CheckpointId checkpoint, PartitionId part, std::function<void()> work);
  void reply(auto body) { machine_.send({incarnation_, std::move(body)}); }

  // Reports an error, or else calls `then`. Does neither once the session has been stopped.
  Session::Done unless_stopped(std::function<void()> then);
  void in_background(JobQueue queue, std::function<void()> work, std::function<void()> then);

  // Ends the session. `then` is called once that and every job are over.
  void stop(std::function<void()> then);
  void go_on_if_quiet();

  message::Hello hello_;
  Disk& state_;
  CountingExecutor executor_;
  Machine& machine_;
  CheckpointDepot depot_;
  std::optional<bool> exit_with_;  // once the depot has ended too

  bool connected_ = false;
  bool has_given_notice_ = false;
  bool is_quitting_ = false;
  WallDuration failure_timeout_ = RunPolicy{}.failure_timeout;
  WallDuration silence_{};
  WallDuration lease_end_{};
  bool is_told_to_freeze_ = false;
  std::atomic<WallDuration> frozen_from_{};  // unless more is heard; read by the session
  RoundTrip round_trip_;
  RoomAsker room_;
  WallDuration since_heartbeat_{};
  std::pair<Activity, uint64_t> activity_{};
  WallDuration unchanged_{};  // the activity
  std::string status_secret_;

  Incarnation incarnation_;
  RunFolder folder_{0};
  uint64_t stops_ = 0;
  std::atomic<bool> stopping_ = false;  // so jobs must not wait for a peer
  std::deque<std::function<void()>> after_stop_;

  enum class Stage : uint8_t { kNone, kIdle, kAssigned, kClosing };
  Stage stage_ = Stage::kNone;
  CheckpointFetcher fetcher_{state_};  // used in JobQueue::kBulk
  bool has_fetched_ = false;
  std::optional<PartWriter> parts_;  // used by the session, and in JobQueue::kBulk
  Bookkeeper books_;                 // used in JobQueue::kCommit
  std::unique_ptr<Session> session_;
  std::shared_ptr<const Briefing> briefing_;
  PartitionId partition_ = 0;
};

}  // namespace slowlight
