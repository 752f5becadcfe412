// One job in the coordinator's process. It opens the output folder, lets a Coordinator take the run to its
// end, and writes the last of the results. Whatever may block happens in its job queues, so several runs can
// share one event loop.
#pragma once

#include <atomic>
#include <optional>

#include "cluster/monitor/disk_watch.hpp"
#include "cluster/net/event_loop.hpp"
#include "cluster/net/peer_service.hpp"
#include "cluster/run/derived_results.hpp"
#include "cluster/run/divider.hpp"
#include "cluster/run/event_log.hpp"
#include "cluster/run/input_server.hpp"
#include "cluster/run/resumed_folder.hpp"
#include "cluster/run/roster_writer.hpp"
#include "cluster/run/standby_link.hpp"

namespace slowlight {

class Run final : private Resumer::Listener {
 public:
  // What the cluster lends to each of its runs.
  struct Surroundings {
    asio::io_context& io;
    WorkerPool& pool;
    const transport::Token& token;
    ProgressLine& progress;
    RunPolicy policy;
    std::vector<std::string> hidden;  // from guests
    bool alone = true;                // no other run shares the pool
    bool state_outlasts_output = true;
    bool output_holds_state = false;  // of an earlier local run
    bool workers_are_local = false;
    std::function<Latecomers()> latecomers;
    Charter charter;
  };

  Run(Surroundings surroundings, Job job);

  void tick(WallDuration elapsed);
  void end(Outcome outcome);
  void expect(uint32_t workers);  // in place of the job's number, until it has started

  // The output folder is ours, and the run is not yet over.
  bool wants_workers() const;
  bool is_ending() const;
  bool has_run() const { return coordinator_ && stage_ != Stage::kHalting && coordinator_->has_run(); }
  // Once the folder is open. There is none while it takes a longer history from the workers.
  Coordinator* coordinator() { return coordinator_ && stage_ != Stage::kHalting ? &*coordinator_ : nullptr; }

  // Once the folder is open, if the run is alone.
  StandbyLink* standby_link() { return standby_.get(); }
  Leader* leader() const { return standby_ ? &standby_->leader() : nullptr; }

  // Once it is set, the run may be destroyed.
  const std::optional<Outcome>& outcome() const { return outcome_; }

 private:
  enum class Stage : uint8_t { kOpening, kAskingRival, kAwaitingCopies, kRunning, kHalting, kConcluding };

  Notify notifier();
  History create();
  void prepare();
  void start_resumer_if_due();
  bool awaits_copies() const;
  void begin_results();
  void begin_results_if_due();
  void write_results(std::function<void()> first);
  void watch_room(WallDuration elapsed);
  void watch_disk(WallDuration elapsed);
  void conclude();
  void leave(const Outcome& outcome);
  void refuse(Outcome outcome);

  // run_standby.cpp
  void open_office(const Office& office);
  bool is_ready_for_standby();
  bool may_forget() const;
  void part_if_due();

  const History& begin(History history) override;
  uint32_t nonce() const override { return coordinator_->incarnation().nonce; }
  bool halt() override;
  void fail(Outcome outcome) override;
  void notify(const std::string& text) override { log_.notify(text); }
  uint32_t workers_wanted() const override { return job_.workers; }
  bool takes_over() const override { return job_.takes_over; }
  Latecomers latecomers() const override { return surroundings_.latecomers(); }

  Surroundings surroundings_;
  Job job_;
  WallDuration launched_;
  Stage stage_ = Stage::kOpening;
  WallDuration complete_for_{};  // if it was when it was opened
  bool was_complete_ = false;
  bool has_halted_ = false;
  // Set in a job. `status` may show the run from then on, so it begins even if it is to end at once.
  std::atomic<bool> is_about_to_begin_ = false;
  // Before the one that a halt cut short, which then goes on as the same.
  std::optional<uint32_t> recoveries_before_;
  std::map<WorkerId, uint32_t> lent_;  // to the coordinator that was halted, with their threads
  bool has_begun_results_ = false;
  bool has_derived_ = false;  // the first of them
  bool is_writing_ = false;   // the results of earlier epochs; an error in that must be known before the end
  std::string lack_of_room_;  // in the output folder, while the run waits for some
  WallDuration without_room_{};
  bool may_await_room_ = true;
  enum class Reserve : uint8_t { kNone, kUnderWay, kStored };
  Reserve reserve_ = Reserve::kNone;
  std::optional<WallDuration> reserve_due_;  // until then, a file that cannot be read is tried again
  std::optional<Outcome> early_end_;         // while there was no coordinator
  std::optional<Outcome> verdict_;           // of the resumer, which overrules the coordinator's
  std::optional<Outcome> parting_;           // the outcome, while standbys fetch the results
  std::optional<Outcome> outcome_;

  OutputFolder folder_{job_.output};
  RunContents contents_{folder_, surroundings_.hidden, notifier()};
  ResumedFolder resumed_folder_;
  DerivedResults results_{folder_, contents_, notifier()};
  EventLog log_;
  RosterWriter roster_{folder_, executor_};
  RemoteDisks worker_disks_{surroundings_.token, surroundings_.policy.failure_timeout};
  std::optional<DiskWatch> watch_;
  std::optional<Divider> divider_;
  std::optional<InputServer> inputs_;
  std::unique_ptr<StandbyLink> standby_;
  std::optional<Coordinator> coordinator_;
  std::optional<Resumer> resumer_;  // if it resumes
  ThreadExecutor executor_;         // last, so that its threads end before what they use
};

}  // namespace slowlight
