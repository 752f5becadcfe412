// The states of one job in the coordinator's process, and the decisions that lead from each to the next. What
// blocks is left to Run, so the simulation runs this too.
#pragma once

#include <atomic>

#include "cluster/protocol/coordinator.hpp"
#include "cluster/protocol/resumer.hpp"
#include "cluster/protocol/states.hpp"
#include "cluster/run/job.hpp"

namespace slowlight {
namespace course {

struct Opening {
  std::optional<Outcome> end;  // that was asked for meanwhile
};
// Whether another coordinator is at work.
struct AskingRival {
  using After = From<Opening>;
};
// From a halted coordinator to the next.
struct Handover {
  std::optional<uint32_t> recoveries;  // before the one that it cut short, which goes on as the same
  std::map<WorkerId, uint32_t> lent;   // with their threads
};
struct AwaitingCopies : Opening {
  using After = From<AskingRival, struct Halting>;
  std::optional<Handover> halted;
};
struct Running {
  using After = From<Opening, AwaitingCopies, Halting>;
  bool was_complete = false;  // as it began
  WallDuration age{};
  std::optional<Outcome> verdict;  // which overrules the coordinator's
};
// A latecomer has a longer history, or a standby's folder is damaged.
struct Halting {
  using After = From<Running>;
  Running running;  // in case it is to end instead
  Handover handover;
};
struct Concluding {
  using After = From<AwaitingCopies, Running>;
};
// Standbys fetch the results.
struct Parting {
  using After = From<Concluding>;
  Outcome outcome;
};
struct Over {
  using After = From<Opening, AskingRival, AwaitingCopies, Concluding, Parting>;
  Outcome outcome;
};

}  // namespace course

class RunCourse : protected Resumer::Listener, private DiskReader {
 public:
  virtual void end(Outcome outcome);
  void expect(uint32_t workers);  // in place of the job's number, until it has started

  // The output folder is ours, and the run is not yet over.
  bool wants_workers() const;
  bool is_ending() const;
  bool has_run() const { return coordinator_ && !state_.is<course::Halting>() && coordinator_->has_run(); }
  // Once the folder is open. There is none while it takes a longer history from the workers.
  Coordinator* coordinator() {
    return coordinator_ && !state_.is<course::Halting>() ? &*coordinator_ : nullptr;
  }
  virtual Leader* leader() const { return nullptr; }
  // Once there is one, the run may be destroyed.
  const Outcome* outcome() const {
    return state_.is<course::Over>() ? &state_.in<course::Over>()->outcome : nullptr;
  }

 protected:
  // Unless workers `keep_copies` outside the output folder, none are awaited.
  RunCourse(Job job, WorkerPool& pool, RunPolicy policy, bool keep_copies)
      : job_(std::move(job)), pool_(pool), policy_(policy), keep_copies_(keep_copies) {
    if (job_.resumes) pool_.add_reader(*this);
  }
  ~RunCourse() override { pool_.remove_reader(*this); }

  void advance(WallDuration elapsed);
  // Ends the opening, unless begin() does so for a new run.
  void on_opened(const std::optional<std::string>& refusal);
  const History& begin(History history) override;
  bool halt(const std::string& cause) override;
  void fail(Outcome outcome) override;
  bool doubts_folder() const { return resumer_ && resumer_->doubts_folder(); }
  void stand_down(const std::string& reason);
  // Ends conclude().
  void leave(const Outcome& outcome);

  Job job_;
  WorkerPool& pool_;
  States<course::Opening, course::AskingRival, course::AwaitingCopies, course::Running, course::Halting,
         course::Concluding, course::Parting, course::Over>
      state_;
  std::optional<Coordinator> coordinator_;  // from Running on, until a halt
  std::optional<Resumer> resumer_;          // from AwaitingCopies on
  // Set in a job. `status` may show the run from then on, so it begins even if it is to end at once.
  std::atomic<bool> is_about_to_begin_ = false;

 private:
  virtual void make_resumer() = 0;
  virtual void make_coordinator(Coordinator::Settings settings, History history,
                                const course::Handover* halted) = 0;
  virtual void follow_coordinator() = 0;                   // after each of its ticks
  virtual bool uses_coordinator() const { return false; }  // in a job
  virtual bool put_results_away() { return true; }         // called at a halt, until it returns true
  virtual void on_halted() {}
  virtual bool may_forget() const { return true; }
  virtual void conclude(Outcome outcome, bool was_complete) = 0;
  virtual void tidy(const Outcome& outcome, std::optional<RunId> forgotten, std::function<void()> then) = 0;
  virtual void undo() {}

  // One that gives notice may have the only copies, so it stays while nobody else speaks for it.
  bool needs(WorkerId) const override { return !coordinator_ && (!resumer_ || resumer_->is_stopped()); }
  uint32_t nonce() const override { return coordinator_->incarnation().nonce; }
  uint32_t workers_wanted() const override { return job_.workers; }
  bool takes_over() const override { return job_.takes_over; }
  Epochs followed() const override { return job_.followed; }
  bool awaits_copies(const course::Running& running) const;
  void run_on(course::Running& running, WallDuration elapsed);
  void refuse(Outcome outcome);

  RunPolicy policy_;
  bool keep_copies_;
};

}  // namespace slowlight
