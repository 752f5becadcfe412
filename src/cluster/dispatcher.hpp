// Carries out the scheduler's orders with real runs and workers, and tells it what becomes of them.
#pragma once

#include <functional>
#include <map>

#include "cluster/monitor/machine_facts.hpp"
#include "cluster/run/run.hpp"
#include "cluster/schedule/scheduler.hpp"

namespace slowlight {

// Many runs, as a command asks for them.
struct Batch {
  std::vector<Demand> demands;
  uint32_t workers_each = 0;    // zero: by its size
  bool has_other_runs = false;  // that are unfinished, and whose state lies with that of these
  std::function<Job(JobId job)> job_for;
  std::function<void(JobId job, bool waits)> on_wait;               // for a machine, once it has begun
  std::function<void(JobId job, const Outcome&)> on_end;            // once for each
  std::function<std::string(const Scheduler::Progress&)> describe;  // for the progress line
  LocalDisk* folder = nullptr;  // of the outputs, which is watched also while no run is under way
};

class Dispatcher final : private Scheduler::Orders, private DiskReader {
 public:
  // Without `shares_machines`, no worker is asked to start others.
  Dispatcher(Run::Surroundings surroundings, Scheduler::Settings settings, bool shares_machines, Batch batch);
  ~Dispatcher() override { surroundings_.pool.remove_reader(*this); }

  void on_joined(WorkerId worker) { surroundings_.pool.send(worker, {.body = message::Survey{}}); }
  void on_surveyed(WorkerId worker, message::Surveyed survey);
  void on_claimed(WorkerId worker, const message::Claimed& answer) { scheduler_.on_claimed(worker, answer); }
  void on_memory(WorkerId worker, uint64_t used_bytes) { scheduler_.on_memory(worker, used_bytes); }
  void on_outranked(WorkerId worker, const Message& message);
  void expect(uint32_t machines) { scheduler_.expect(machines); }
  void tick(WallDuration elapsed);
  void stop(const Outcome& outcome);

  bool is_done() const { return scheduler_.is_done(); }

 private:
  struct Attempt {
    std::string name;
    std::unique_ptr<Run> run;
    std::map<WorkerId, uint32_t> promised;   // with their threads, until the run can take them
    std::optional<uint32_t> recoveries;      // when it was last looked at
    std::optional<size_t> epochs;            // likewise
    std::optional<Incarnation> incarnation;  // the last that has run
    bool waits = false;
  };

  void claim(WorkerId worker, uint64_t number, JobId job, Room room, bool is_guess) override;
  void release(WorkerId worker) override { claim(worker, 0, 0, {}, false); }
  void start(JobId job, uint32_t workers) override;
  void lend(JobId job, WorkerId worker, uint32_t threads) override;
  void recall(JobId job, WorkerId worker) override;
  void evict(JobId job, const std::string& why) override;
  void add_worker(MachineId machine) override;
  void report_end(JobId job, const Outcome& outcome) override;
  void notify(const std::string& text) override { surroundings_.progress.say(text); }

  // A run that is under way looks after its own state.
  bool needs(WorkerId worker) const override { return !workers_.contains(worker); }
  bool has_left_records(WorkerId worker) const override;

  void hand_over(Attempt& attempt);
  void observe(JobId job, Coordinator& coordinator);
  void conclude(JobId job, Run& run);

  Run::Surroundings surroundings_;
  bool shares_machines_;
  uint64_t sweep_ = random_word();  // tells its claims from others
  Batch batch_;
  Scheduler scheduler_;
  std::map<WorkerId, MachineId> workers_;  // that the scheduler knows
  std::map<JobId, Attempt> attempts_;
  std::set<JobId> to_resume_;
  std::map<JobId, std::set<MachineId>> holders_;  // of the state of runs that can go on
  DiskWatch watch_{surroundings_.io, *batch_.folder};
};

}  // namespace slowlight
