// Decides when a resumed run begins, and from which history. It asks each worker that joins for what the
// output folder lacks (store/history_import.hpp), for as long as the run lasts.
//
// No wait can prove that there is no longer history on a disk that has yet to join. So it waits only while
// something is known to be missing, and then for the user's --join-timeout. Otherwise the run begins at once,
// and the choice stays open: if a latecomer has more, the coordinator is halted, and another begins from
// that. What the run has passed by then is compared with it. A disk that fails is left out, and asked again
// later.
//
// A standby that takes over has had every commit, and has noted them. It goes on from its notes at once. Its
// folder is read, and the workers are asked, only once the run has gone on, since both take time in
// proportion to the history. Damage in the folder halts the coordinator too, whatever that has come to
// meanwhile.
#pragma once

#include <atomic>
#include <memory>

#include "cluster/protocol/executor.hpp"
#include "cluster/protocol/outcome.hpp"
#include "cluster/protocol/run_services.hpp"
#include "cluster/protocol/worker_pool.hpp"
#include "cluster/store/history_import.hpp"

namespace slowlight {

class Resumer final : private DiskReader {
 public:
  // Another disk may have it.
  class Lacking : public InputError {
   public:
    using InputError::InputError;
  };

  // In JobQueue::kCopies.
  class Folder {
   public:
    virtual ~Folder() = default;
    virtual Disk& ledger_in_place() = 0;
    // The run that it held, if it has no record. Throws Lacking.
    virtual RunRecord recognize(std::span<ReadableDisk* const> workers) = 0;
    // What these disks show that forbids going on with the run. Empty if there is nothing.
    virtual std::string objection(RunId run, std::span<ReadableDisk* const> workers,
                                  const std::set<DiskId>& disks) = 0;
    // Makes it ready for that history. Throws Lacking for a stored file.
    virtual void open(History& history, std::span<ReadableDisk* const> workers, bool may_wait) = 0;
  };

  class Listener {
   public:
    virtual ~Listener() = default;
    // Makes a coordinator. The history that it returns lasts until that is halted.
    virtual const History& begin(History history) = 0;
    virtual uint32_t nonce() const = 0;
    // Ends the coordinator. It is called until it returns true, when nothing uses the folder any more.
    virtual bool halt(const std::string& cause) = 0;
    virtual void fail(Outcome outcome) = 0;
    virtual void notify(const std::string& text) = 0;
    virtual uint32_t workers_wanted() const = 0;
    // Any number of those may then have been lost with the coordinator, or be still on their way.
    virtual bool takes_over() const { return false; }
    virtual Epochs followed() const { return {}; }
    virtual Latecomers latecomers() const = 0;
  };

  // The references outlive it, and it may be destroyed when it is quiet.
  Resumer(RunPolicy policy, WorkerPool& pool, WorkerDisks& disks, Executor& executor, Folder& folder,
          Listener& listener);
  ~Resumer() override { pool_.remove_reader(*this); }

  void tick(WallDuration elapsed);
  // It asks no more, and calls nothing of the listener but notify().
  void stop();

  bool is_quiet() const { return !round_; }
  bool is_stopped() const { return stage_ == Stage::kStopped; }
  // Until then, it does not know whether it needs any workers.
  bool has_looked_at_folder() const { return has_looked_; }

  // The run has begun from epochs that the folder is yet to be found to hold. Until then nothing may be
  // derived or copied from it, and the coordinator's end is not the run's.
  bool doubts_folder() const { return unchecked_ && !is_stopped(); }
  // No commit is coming that the reading could delay.
  void put_off_no_longer() { trusted_epochs_.reset(); }

  // Every worker that is here has been asked, and nothing more came of it.
  bool is_settled() const;
  // The same, and no other can join, or --join-timeout has passed since it began.
  bool has_heard_all() const;
  // Not for safety, since the choice stays open: a start before the answers may only be wasted.
  bool may_start() const;

  // Those whose copies it has read, so that they may be told to forget the run.
  const std::set<WorkerId>& answered() const { return answered_; }
  bool all_answered() const { return is_settled() && failed_.empty(); }

 private:
  enum class Stage : uint8_t { kWaiting, kWatching, kHalting, kStopped };
  struct Round;

  bool needs(WorkerId worker) const override {
    return stage_ != Stage::kWatching || !answered_.contains(worker);
  }
  bool has_left_records(WorkerId worker) const override {
    return stage_ == Stage::kWatching && reaches_.contains(worker) && reaches_.at(worker) > running_->end();
  }
  bool has_news() const;
  void wait(bool is_due);
  std::shared_ptr<Round> begin_round(bool with_workers);
  void take(bool with_workers);
  void on_taken(Round& round, const JobResult& result);
  void check_folder();
  void halt(std::string cause);
  void look();
  void on_looked(Round& round, const JobResult& result);
  void end_round(const Round& round);
  void fail(Outcome outcome);
  void tell_once(const std::string& text);

  RunPolicy policy_;
  WorkerPool& pool_;
  WorkerDisks& disks_;
  Executor& executor_;
  Folder& folder_;
  Listener& listener_;

  Stage stage_ = Stage::kWaiting;
  const History* running_ = nullptr;      // in kWatching
  std::optional<size_t> trusted_epochs_;  // a standby's, until there are more
  std::optional<Manifest> unchecked_;     // the last of those, until the folder has been read
  bool has_looked_ = false;
  std::string halted_for_;  // why it last halted a coordinator; empty if it never has
  std::shared_ptr<Round> round_;
  WallDuration age_{};
  WallDuration waited_{};       // for what is missing
  WallDuration since_round_{};  // began or ended
  std::set<WorkerId> answered_;
  std::set<WorkerId> failed_;
  std::map<WorkerId, VirtualTime> reaches_;  // as in Findings
  std::set<std::string> told_;
};

}  // namespace slowlight
