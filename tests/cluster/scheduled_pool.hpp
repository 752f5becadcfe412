// A pool of simulated machines and runs, which carries out the scheduler's orders and checks them.
#pragma once

#include "cluster/schedule/scheduler.hpp"

#include <gmock/gmock.h>

#include <deque>
#include <random>

namespace slowlight::scheduled {

using Status = Outcome::Status;
using testing::Each;
using testing::HasSubstr;

constexpr WallDuration kStep = 50ms;
constexpr uint64_t kGiB = uint64_t{1} << 30;
constexpr double kNeverS = 1e9;

struct Box {
  Room room{1, 4 * kGiB, 10'000};
  double speed = 1;
  double joins_s = 0;
  double dies_s = kNeverS;
  double unfit_from_s = kNeverS;
  double others_until_s = 0;
  bool adds_workers = true;
  std::map<RunId, EpochNumber> runs;
};

struct Task {
  double work_s = 10;  // on one core
  uint64_t hosts = 16;
  bool is_poison = false;
  std::optional<RunId> run;
  uint64_t memory_bytes = 0;  // that it uses,
  double memory_from_s = 0;   // once it has come so far
};

class Pool final : private Scheduler::Orders {
 public:
  Pool(std::vector<Box> boxes, std::vector<Task> tasks, Scheduler::Settings settings = {.machines_max = 1000})
      : boxes_(std::move(boxes)), tasks_(std::move(tasks)), settings_(settings) {
    settings.machines = boxes_.size();
    settings.join_timeout = 600s;
    std::vector<Demand> demands;
    for (const Task& task : tasks_) demands.push_back({task.hosts, task.work_s, 1, task.run});
    scheduler_.emplace(settings, demands, static_cast<Orders&>(*this));
    while (!scheduler_->is_done() && now_s < 20'000) step();
    EXPECT_EQ(ends.size(), tasks_.size());
  }

  size_t complete() const {
    return std::ranges::count(ends, Status::kComplete, [](auto end) { return end.second; });
  }

  double now_s = 0;
  size_t most_running = 0;
  size_t kills = 0;
  size_t evictions = 0;
  std::map<JobId, Status> ends;
  std::map<JobId, std::vector<MachineId>> places;
  std::map<JobId, double> last_lent_s;
  std::vector<std::string> notes;

 private:
  struct Worker {
    MachineId box = 0;
    std::optional<Room> claim;
    std::optional<JobId> job;
    bool works = false;
    double reported_s = 0;
    std::optional<double> refused_s;  // when a larger claim was
  };
  struct Running {
    uint32_t width = 0;
    double ready_s = 0;
    double started_s = -1;
    uint32_t strikes = 0;
  };

  void later(std::function<void()> event) { events_.push_back(std::move(event)); }

  void join(MachineId box) {
    if (now_s >= boxes_[box].dies_s) return;
    workers_[next_worker_] = {box};
    scheduler_->on_worker(box, next_worker_++);
  }

  void step() {
    now_s += to_seconds(kStep);
    for (const auto& event : std::exchange(events_, {})) event();
    for (MachineId id = 0; id < boxes_.size(); ++id) {
      const Box& box = boxes_[id];
      if (now_s < box.joins_s || now_s >= box.dies_s || !joined_.insert(id).second) continue;
      scheduler_->on_machine(
          id, {"m" + std::to_string(id), box.room, static_cast<uint32_t>(box.room.cores), box.runs});
      join(id);
    }
    std::erase_if(workers_, [this](const auto& entry) {
      const bool is_dead = now_s >= boxes_[entry.second.box].dies_s;
      if (is_dead) scheduler_->on_lost(entry.first);
      return is_dead;
    });
    std::map<JobId, std::vector<WorkerId>> crews;
    std::set<MachineId> at_work;
    for (const auto& [id, worker] : workers_) {
      if (worker.works) crews[*worker.job].push_back(id);
      if (worker.works) at_work.insert(worker.box);
    }
    EXPECT_LE(at_work.size(), settings_.machines_max);
    most_running = std::max(most_running, running_.size());
    for (const auto& [job, run] : std::map(running_)) advance(job, run, crews[job]);
    for (const MachineId box : at_work) watch_memory(box);
    for (const auto& [id, worker] : workers_)
      ASSERT_LE(now_s - worker.refused_s.value_or(now_s), 3.5 * to_seconds(kStep))
          << "it keeps a refused claim";
    scheduler_->tick(kStep);
  }

  uint64_t used_by(JobId job) {
    return done_s_[job] > tasks_[job].memory_from_s ? tasks_[job].memory_bytes / running_.at(job).width : 0;
  }

  // As the kernel does, it kills the largest. That run loses a little work, and gives up the second time.
  void watch_memory(MachineId box) {
    std::map<uint64_t, WorkerId> users;
    uint64_t used = 0;
    for (const auto& [id, worker] : workers_) {
      if (worker.box != box || !worker.works || now_s < running_.at(*worker.job).ready_s) continue;
      used += used_by(*worker.job);
      users[used_by(*worker.job)] = id;
    }
    if (used <= boxes_[box].room.memory_bytes) return;
    const WorkerId victim = users.rbegin()->second;
    const JobId job = *workers_[victim].job;
    ++kills;
    done_s_[job] = std::max(0.0, tasks_[job].memory_from_s - 0.2);
    running_[job].ready_s = now_s + 0.2;
    scheduler_->on_setback(job);
    if (++running_[job].strikes < 2) return;
    scheduler_->on_unfit(job, victim, "it was killed");
    end(job, Status::kAborted);
  }

  void advance(JobId job, const Running& run, const std::vector<WorkerId>& crew) {
    if (crew.empty() && now_s > run.ready_s + 600) return end(job, Status::kAborted);
    if (crew.empty() || now_s < run.ready_s) return;
    if (std::exchange(running_[job].started_s, run.ready_s) != run.ready_s)
      scheduler_->on_running(job, done_s_[job]);
    double rate = 0;
    for (const WorkerId id : crew) {
      const Box& box = boxes_[workers_[id].box];
      if (now_s >= box.unfit_from_s || tasks_[job].is_poison) {
        scheduler_->on_unfit(job, id, "the disk is full");
        return end(job, done_s_[job] > 0 ? Status::kAborted : Status::kRefused);
      }
      if (crew.size() > 1 && box.speed < 0.5) scheduler_->on_laggard(job, id);
      rate += box.speed * workers_[id].claim->cores;
    }
    scheduler_->on_progress(job, done_s_[job] += rate * to_seconds(kStep));
    const bool is_over = done_s_[job] >= tasks_[job].work_s;
    for (const WorkerId id : crew) {
      if (!is_over && now_s < std::max(workers_[id].reported_s, run.ready_s) + 1) continue;
      workers_[id].reported_s = now_s;
      scheduler_->on_memory(id, used_by(job));
    }
    if (is_over) end(job, Status::kComplete);
  }

  void end(JobId job, Status status) {
    running_.erase(job);
    for (auto& [id, worker] : workers_) {
      if (worker.job == job) worker = {worker.box, worker.claim};
    }
    if (status == Status::kComplete) scheduler_->on_finished(job);
    if (!scheduler_->on_end(job, {status})) report_end(job, {status});
  }

  void claim(WorkerId id, uint64_t number, JobId job, Room room, bool) override {
    Worker& worker = workers_.at(id);
    const auto before = std::exchange(worker.claim, room);
    EXPECT_EQ(worker.job, before ? std::optional(job) : std::nullopt);
    Room taken;
    size_t claims = 0;
    for (const auto& [other, each] : workers_) {
      if (each.box == worker.box && each.claim) taken += *each.claim, ++claims;
    }
    const Box& box = boxes_[worker.box];
    EXPECT_GT(room.cores, 0);
    EXPECT_LE(taken.cores, box.room.cores);
    const bool fits = claims == 1 || taken.memory_bytes <= box.room.memory_bytes;
    // One that grows may ask for what others hold. It is then refused, and must be evicted.
    EXPECT_LE(room.memory_bytes, box.room.memory_bytes);
    EXPECT_TRUE(fits || before);
    const bool is_refused =
        before ? !fits && room.memory_bytes > before->memory_bytes : now_s < box.others_until_s;
    const uint32_t cores = is_refused ? 0 : room.cores;
    if (before && is_refused && !worker.refused_s) worker.refused_s = now_s;
    later([=, this] { scheduler_->on_claimed(id, {number, cores, "alice"}); });
  }

  void release(WorkerId id) override {
    if (!workers_.contains(id)) return;
    workers_[id].claim.reset();
    workers_[id].refused_s.reset();
  }

  void start(JobId job, uint32_t workers) override {
    EXPECT_FALSE(ends.contains(job));
    EXPECT_TRUE(running_.emplace(job, Running{workers}).second);
  }

  void lend(JobId job, WorkerId id, uint32_t threads) override {
    Worker& worker = workers_.at(id);
    EXPECT_FALSE(worker.job);
    EXPECT_EQ(worker.claim.value().cores, threads);
    EXPECT_GE(now_s, boxes_[worker.box].others_until_s);
    worker.job = job;
    worker.works = true;
    running_.at(job).ready_s = now_s + 0.2;
    places[job].push_back(worker.box);
    last_lent_s[job] = now_s;
  }

  void recall(JobId job, WorkerId id) override {
    EXPECT_EQ(workers_.at(id).job, job);
    workers_.at(id).works = false;
    running_.at(job).ready_s = now_s + 2;
  }

  void evict(JobId job, const std::string&) override {
    ++evictions;
    later([=, this] {
      if (running_.contains(job)) end(job, Status::kAborted);
    });
  }

  void add_worker(MachineId box) override {
    if (boxes_[box].adds_workers) later([=, this] { join(box); });
  }

  void report_end(JobId job, const Outcome& outcome) override {
    EXPECT_FALSE(running_.contains(job));
    EXPECT_TRUE(ends.emplace(job, outcome.status).second);
  }

  void notify(const std::string& text) override { notes.push_back(text); }

  std::vector<Box> boxes_;
  std::vector<Task> tasks_;
  Scheduler::Settings settings_;
  std::optional<Scheduler> scheduler_;
  std::deque<std::function<void()>> events_;
  std::set<MachineId> joined_;
  std::map<WorkerId, Worker> workers_;
  WorkerId next_worker_ = 0;
  std::map<JobId, Running> running_;
  std::map<JobId, double> done_s_;
};

std::vector<Task> unequal(size_t count) {
  std::mt19937_64 random(1);
  std::vector<Task> tasks(count);
  for (Task& task : tasks) task.work_s = 2 + random() % 30;
  return tasks;
}

double total_s(const std::vector<Task>& tasks) {
  double sum = 0;
  for (const Task& task : tasks) sum += task.work_s;
  return sum;
}

}  // namespace slowlight::scheduled
