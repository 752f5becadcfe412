// Wall time, processes and a network, all driven by one seed.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "base/random.hpp"
#include "cluster/protocol/executor.hpp"

namespace slowlight {

// Not a std::exception, so that the code under test can't take it for a failure of its own.
struct Violation {
  std::string what;
};

inline void require(bool holds, const char* what) {
  if (!holds) throw Violation{what};
}

using MachineId = uint64_t;

// One life of a program on a machine.
struct Life {
  MachineId machine = 0;
  bool is_over = false;
  WallDuration paused_until{};
};
using LifePtr = std::shared_ptr<Life>;

class World {
 public:
  explicit World(uint64_t seed) : random(seed) {}

  WallDuration now() const { return now_; }
  bool one_in(uint64_t odds) { return random.below(odds) == 0; }
  WallDuration up_to(WallDuration most) { return WallDuration(random.below(most.count())); }

  // Mostly below `usual`, and now and then far above: a packet was lost, or a disk is busy.
  WallDuration lag(WallDuration usual) { return up_to(one_in(50) ? 100ms : usual); }

  // It waits while the life is paused, and is dropped if that is over. Without a life it always happens.
  void after(WallDuration delay, LifePtr life, std::function<void()> action) {
    events_.emplace(now_ + delay, std::pair(std::move(life), std::move(action)));
  }

  void every(WallDuration interval, const LifePtr& life, std::function<void()> action) {
    after(interval, life, [this, interval, life, action = std::move(action)] {
      action();
      every(interval, life, action);
    });
  }

  void step() {
    auto event = events_.extract(events_.begin());
    now_ = event.key();
    auto& [life, action] = event.mapped();
    if (life && life->is_over) return;
    if (life && life->paused_until > now_) return after(life->paused_until - now_, life, std::move(action));
    action();
  }

  bool is_cut(MachineId from, MachineId to) const { return cuts.contains({from, to}); }

  Random random;
  std::multiset<std::pair<MachineId, MachineId>> cuts;

 private:
  WallDuration now_{};
  std::multimap<WallDuration, std::pair<LifePtr, std::function<void()>>> events_;
};

// Does things in order, each after its own lag: a queue of jobs, or one direction of a TCP connection.
class Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  // Returns false if it cannot be done yet, and is then tried again.
  using Item = std::function<bool()>;

  Pipe(World& world, LifePtr receiver, WallDuration usual_lag)
      : world_(world), receiver_(std::move(receiver)), lag_(usual_lag) {}

  void push(Item item) {
    items_.push_back(std::move(item));
    if (items_.size() == 1) schedule(world_.lag(lag_));
  }

 private:
  void schedule(WallDuration delay) {
    world_.after(delay, receiver_, [this, self = shared_from_this()] {
      if (!items_.front()()) return schedule(50ms + world_.up_to(50ms));
      items_.pop_front();
      if (!items_.empty()) schedule(world_.lag(lag_) / 4);
    });
  }

  World& world_;
  LifePtr receiver_;
  WallDuration lag_;
  std::deque<Item> items_;
};

class SimulatedExecutor final : public Executor {
 public:
  // `after_work` lets the machine die, if its disk stopped in the middle of the job.
  SimulatedExecutor(World& world, const LifePtr& life, std::function<void()> after_work)
      : world_(world),
        after_work_(std::move(after_work)),
        results_(std::make_shared<Pipe>(world, life, 2ms)) {
    for (auto& queue : queues_)
      queue =
          std::make_shared<Pipe>(world, life, &queue == &queues_[1] || &queue == &queues_[3] ? 80ms : 15ms);
  }

  WallDuration now() const override { return world_.now(); }

  void run(JobQueue queue, std::function<void()> work, std::function<void(const JobResult&)> done) override {
    queues_.at(static_cast<size_t>(queue))
        ->push([this, queue, work = std::move(work), done = std::move(done)] {
          JobResult result;
          try {
            if (!advance(static_cast<size_t>(queue), work)) return false;
          } catch (const std::exception&) {
            result.error = std::current_exception();
          }
          results_->push([done, result] { return done(result), true; });
          after_work_();
          return true;
        });
  }

  // Returns whether the job has ended. If not, it is called again.
  std::function<bool(size_t queue, const std::function<void()>& work)> advance = [](size_t, auto& work) {
    return work(), true;
  };

 private:
  World& world_;
  std::function<void()> after_work_;
  std::shared_ptr<Pipe> results_;
  std::array<std::shared_ptr<Pipe>, 7> queues_;
};

}  // namespace slowlight
