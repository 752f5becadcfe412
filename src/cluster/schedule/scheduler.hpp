// Which run of a sweep goes where, and when. It does no I/O and reads no clock.
//
// A run takes a seat: one worker, and some of the cores and memory of that worker's machine. Small runs share
// a machine, whose first worker starts more as they are needed. A run that needs several machines has each to
// itself. Runs that have begun go first, to the machine that holds their state, and then the longest. If one
// that has begun finds no room, a machine is kept for it. Near the end, a run that crawls moves to a machine
// that is idle. So does one slow part of a run, at any time.
//
// Other sweeps may be using the machine, so a seat counts only once its worker has claimed that room there. A
// run starts when all its seats do. If one is refused it gives up the rest, so no two sweeps wait for each
// other.
//
// Memory is measured as runs go, and their claims grow with it. One whose claim cannot grow goes back in the
// queue. Until something is known of a run it claims over half of its machine, so that no two such meet.
//
// A failure cannot tell an unfit machine from a run that no machine can take. So the run never goes back
// there, but only its first failures keep other runs away, and not for good. Before it is given up, it has a
// machine to itself, and then all at once.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/protocol/outcome.hpp"
#include "cluster/protocol/worker_pool.hpp"
#include "cluster/schedule/memory_needs.hpp"
#include "cluster/schedule/sharing.hpp"

namespace slowlight {

using JobId = size_t;        // its place in the list
using MachineId = uint64_t;  // the same for all its workers

// What is known of a run beforehand. The two estimates only decide the order, and what counts as slow.
struct Demand {
  uint64_t hosts = 0;
  double length_s = 0;       // of virtual time
  double weight = 1;         // the work in each second of that
  std::optional<RunId> run;  // if it has begun

  double work() const { return length_s * weight; }
};

struct Offer {
  std::string name;  // for messages; the same when it comes back
  Room room;
  uint32_t workers_max = 1;
  std::map<RunId, EpochNumber> runs;  // how far each run got here
};

class Scheduler {
 public:
  struct Settings {
    uint32_t machines = 1;           // how many are to join
    uint32_t machines_max = 1;       // at work at one time
    uint32_t runs_max = UINT32_MAX;  // likewise
    uint32_t each = 0;               // machines for each run; zero: by its size
    bool moves = true;
    bool retries = true;
    WallDuration join_timeout{};
  };

  // None of these leads back into the scheduler before it returns.
  class Orders {
   public:
    virtual ~Orders() = default;
    virtual void claim(WorkerId worker, uint64_t number, JobId job, Room room, bool is_guess) = 0;
    virtual void release(WorkerId worker) = 0;
    virtual void start(JobId job, uint32_t workers) = 0;
    virtual void lend(JobId job, WorkerId worker, uint32_t threads) = 0;
    virtual void recall(JobId job, WorkerId worker) = 0;  // it is to move to the worker that was just lent
    virtual void evict(JobId job, const std::string& why) = 0;  // it is to end, and keep its state
    virtual void add_worker(MachineId machine) = 0;
    virtual void report_end(JobId job, const Outcome& outcome) = 0;  // of one that will not start
    virtual void notify(const std::string& text) = 0;
  };

  struct Progress {
    size_t running = 0;
    size_t waiting = 0;
    size_t machines_at_work = 0;
    size_t machines = 0;
    std::optional<double> left_s;
    std::string waits_for;  // who has a machine that it wants
  };

  Scheduler(Settings settings, const std::vector<Demand>& demands, Orders& orders);

  void on_machine(MachineId machine, Offer offer);
  void on_worker(MachineId machine, WorkerId worker);
  void on_claimed(WorkerId worker, const message::Claimed& answer);
  // Its machine gets no new seat until it has gone, and its run is found another.
  void on_notice(WorkerId worker);
  void on_lost(WorkerId worker);
  void on_unfit(JobId job, WorkerId worker, const std::string& why);
  // Of a run on several machines: the worker that now holds up the others, if any does.
  void on_laggard(JobId job, std::optional<WorkerId> worker) { running_.at(job).laggard = worker; }
  void on_cut(WorkerId one, WorkerId other);  // they cannot reach each other
  void expect(uint32_t machines) { settings_.machines = machines; }

  // Its hosts have started, or been restored, at that virtual time. Progress counts from there, replays too.
  void on_running(JobId job, double reached_s);
  void on_progress(JobId job, double reached_s);
  void on_commit(JobId job) {
    jobs_[job].retries = 0;
    running_.at(job).has_lost_worker = false;
  }
  void on_memory(WorkerId worker, uint64_t used_bytes);

  // It has had to recover, perhaps because it was killed for its memory.
  void on_setback(JobId job);

  // It has run to its end, and needs no workers to write its last results.
  void on_finished(JobId job);

  // Its workers are free again. Returns whether the job has gone back in the queue.
  bool on_end(JobId job, const Outcome& outcome);

  // Gives up on all that wait, now or later.
  void stop(const Outcome& outcome) { stopped_ = outcome; }

  void tick(WallDuration elapsed);

  bool is_done() const { return queue_.empty() && running_.empty(); }
  Progress progress() const;
  // It has started, and has since been left with no machine to work on.
  bool is_stranded(JobId job) const { return running_.at(job).is_stranded(); }
  bool has_last_try(JobId job) const { return jobs_[job].needs_all; }

 private:
  struct Seat {
    MachineId machine = 0;
    std::optional<WorkerId> worker;  // none while the machine is starting one
    Room room;
    WallDuration since{};
    uint64_t claim = 0;     // its number, once it is made
    bool is_guess = false;  // its memory is
    bool is_granted = false;
    bool is_lent = false;
    std::optional<WorkerId> relieves;  // the run is to move here from that one
    bool is_retired = false;           // the run no longer works there, but still has the worker
  };

  struct Attempt {
    uint32_t width = 1;
    std::vector<Seat> seats;
    bool has_started = false;
    bool was_refused = false;
    bool has_lost_worker = false;  // since its last commit
    bool is_evicted = false;
    bool is_finished = false;
    bool is_moving = false;  // it has yet to leave the slow machine
    std::optional<WorkerId> laggard;
    double reached_s = 0;
    // Pace is work in a second of wall time, for each thread. It is measured from this instant and progress.
    std::optional<std::pair<WallDuration, double>> mark;
    std::optional<double> pace;

    bool is_stranded() const {
      return !is_finished &&
             std::ranges::all_of(seats, [](const Seat& seat) { return seat.is_retired || !seat.is_lent; });
    }
    void forget_pace() {
      mark.reset();
      pace.reset();
    }
  };

  struct Job {
    Demand demand;
    std::set<std::string> refused_by;
    std::optional<Outcome> refusal;  // the latest
    uint32_t retries = 0;
    uint32_t moves = 0;
    uint64_t memory_bytes = 0;         // that it is known or feared to need
    uint64_t memory_bytes_failed = 0;  // the most that it had claimed at a setback
    bool has_begun = false;            // in an earlier attempt of this sweep
    uint32_t width_failed = 0;         // the most machines that such an attempt had
    bool needs_all = false;            // machines, as its last try
  };

  struct Machine {
    Offer offer;
    std::set<WorkerId> workers;
    std::set<WorkerId> free;
    std::set<WorkerId> leaving;
    Room taken;
    uint32_t seats = 0;
    uint32_t workers_coming = 0;
    bool has_worked = false;      // so spares stay spares
    WallDuration others_until{};  // another sweep has it
  };

  // What is remembered of a machine, by its name.
  struct Record {
    WallDuration barred_until{};
    WallDuration last_bar{};
    JobId barred_by = 0;
    std::optional<double> pace;                     // of its latest run
    std::map<std::string, WallDuration> cut_until;  // by the other machine
  };

  // One that needs all machines goes last, since it leaves each idle until the others are free too.
  enum class Turn : uint8_t { kResumed, kPutBack, kNew, kLastTry };
  using Place = std::tuple<Turn, double, JobId>;  // in the queue

  // scheduler.cpp: what has happened.
  Place place_of(JobId job) const;
  void vacate(const Seat& seat);
  void measure(JobId job, Attempt& attempt);
  void resize_claim(JobId job);
  void lift_bars(JobId job);
  bool try_again_alone(JobId job);
  bool try_again_on_all(JobId job);
  uint32_t widest(JobId job) const;  // with all machines that have ever joined
  void give_up(JobId job, const Outcome& outcome);
  bool may_get_more() const;  // machines, so that no run is given up yet
  bool expects_more() const;  // and so soon that runs are held back for them

  // seating.cpp: what to do about it.
  void seat_all();
  void find_workers(JobId job, Attempt& attempt);
  void go_ahead(JobId job, Attempt& attempt);
  void withdraw_incomplete();
  void fill_up(JobId job, Attempt& attempt);
  bool try_to_start(JobId job, bool only_at_home);
  void move_if_slow(JobId job, Attempt& attempt, double waiting_s);
  void relieve_laggard(JobId job, Attempt& attempt);
  void take_seat(JobId job, Attempt& attempt, MachineId id);
  void keep_machine_for(JobId job);
  bool awaits_fit_machine();
  Room need_of(JobId job) const;
  uint64_t guess_for(JobId job, const Machine& machine) const;
  std::vector<MachineId> candidates(JobId job) const;
  std::vector<MachineId> with_room(JobId job, uint32_t width, size_t machines_leaving = 0) const;
  uint32_t width_of(JobId job, const std::vector<MachineId>& candidates) const;
  std::optional<MachineId> home_of(JobId job) const;
  uint64_t fit_cores() const;
  double seconds_for_queue() const;
  void avoid_cuts(std::vector<MachineId>& found, uint32_t width) const;
  bool is_barred(const Machine& machine) const;
  double pace_of(const Machine& machine) const;
  std::set<MachineId> machines_at_work() const;

  Settings settings_;
  Orders& orders_;
  std::vector<Job> jobs_;
  std::set<Place> queue_;
  std::map<JobId, Attempt> running_;
  std::map<MachineId, Machine> machines_;
  std::map<std::string, Record> records_;
  std::set<MachineId> kept_;  // for runs that have come earlier in this seating
  MemoryNeeds memory_needs_;

  WallDuration now_{};
  WallDuration next_seating_{};
  WallDuration last_newcomer_{};
  WallDuration last_machine_{};  // when there last was one
  std::optional<Outcome> stopped_;
  bool has_told_of_wait_ = false;  // for more machines, since those that are here cannot take a run
  uint64_t claims_ = 0;
  std::string waits_for_;
  WallDuration waits_until_{};
  WallDuration busy_{};  // for how long runs have been under way

  std::vector<std::pair<JobId, double>> paces_;  // the latest that were measured, anywhere
  double usual_pace_ = 0;
  double work_left_ = 0;  // of the jobs that are not over, as if none had begun
  double work_done_ = 0;
};

}  // namespace slowlight
