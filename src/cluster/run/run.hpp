// One job in the coordinator's process. As its RunCourse decides, it opens the output folder, lets a
// Coordinator take the run to its end, and writes the last of the results. Whatever may block happens in its
// job queues, so several runs can share one event loop.
#pragma once

#include "cluster/monitor/disk_watch.hpp"
#include "cluster/net/event_loop.hpp"
#include "cluster/net/peer_service.hpp"
#include "cluster/run/derived_results.hpp"
#include "cluster/run/divider.hpp"
#include "cluster/run/event_log.hpp"
#include "cluster/run/input_server.hpp"
#include "cluster/run/resumed_folder.hpp"
#include "cluster/run/roster_writer.hpp"
#include "cluster/run/run_course.hpp"
#include "cluster/run/standby_link.hpp"

namespace slowlight {

class Run final : public RunCourse {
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
  void end(Outcome outcome) override;

  // Once the folder is open, if the run is alone.
  StandbyLink* standby_link() { return standby_.get(); }
  Leader* leader() const override { return standby_ ? &standby_->leader() : nullptr; }

 private:
  Notify notifier();
  History create();
  void prepare();
  void begin_results();
  void write_results(std::function<void()> first);
  void watch_room(WallDuration elapsed);
  void watch_disk(WallDuration elapsed);
  void open_office(const Office& office);
  bool is_ready_for_standby();
  // In a sweep the scheduler has chosen the machines, and would not know that some are idle.
  bool picks_team() const { return surroundings_.alone && surroundings_.policy.rebalance; }

  void make_resumer() override;
  void make_coordinator(Coordinator::Settings settings, History history,
                        const course::Handover* halted) override;
  void follow_coordinator() override;
  bool uses_coordinator() const override {
    return backlog_ == Work::kUnderWay || reserve_ == Work::kUnderWay || closing_ == Work::kUnderWay;
  }
  bool put_results_away() override;
  void on_halted() override;
  bool may_forget() const override;
  void conclude(Outcome outcome, bool was_complete) override;
  void tidy(const Outcome& outcome, std::optional<RunId> forgotten, std::function<void()> then) override;
  void undo() override { folder_.undo(); }
  void notify(const std::string& text) override { log_.notify(text); }
  Latecomers latecomers() const override { return surroundings_.latecomers(); }

  Surroundings surroundings_;
  WallDuration launched_;
  enum class Work : uint8_t { kNone, kUnderWay, kDone };
  Work backlog_ =
      Work::kNone;  // the results of earlier epochs; an error in those must be known before the end
  Work closing_ = Work::kNone;  // of the results, at a halt
  bool has_derived_ = false;    // the first of them
  std::string lack_of_room_;    // in the output folder, while the run waits for some
  WallDuration without_room_{};
  bool may_await_room_ = true;
  bool has_unmarked_ = false;  // the ledger, as one that may lack commits
  Work reserve_ = Work::kNone;
  std::optional<WallDuration> reserve_due_;  // until then, a file that cannot be read is tried again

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
  ThreadExecutor executor_;  // last, so that its threads end before what they use
};

}  // namespace slowlight
