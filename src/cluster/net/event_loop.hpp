// What the state machines run on outside tests: a thread for each job queue, and a steady tick.
#pragma once

#include <array>
#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>

#include "cluster/protocol/executor.hpp"

namespace slowlight {

WallDuration wall_now();

// One thread that runs jobs in order, and reports each to the thread of `io`.
class JobThread {
 public:
  explicit JobThread(asio::io_context& io) : io_(io) {}

  void run(std::function<void()> work, std::function<void(const JobResult&)> done);

 private:
  asio::io_context& io_;
  asio::thread_pool thread_{1};
};

class ThreadExecutor final : public Executor {
 public:
  explicit ThreadExecutor(asio::io_context& io)
      : queues_{JobThread(io), JobThread(io), JobThread(io), JobThread(io),
                JobThread(io), JobThread(io), JobThread(io)} {}

  WallDuration now() const override { return wall_now(); }
  void run(JobQueue queue, std::function<void()> work, std::function<void(const JobResult&)> done) override {
    queues_.at(static_cast<size_t>(queue)).run(std::move(work), std::move(done));
  }

 private:
  std::array<JobThread, 7> queues_;
};

// Calls `on_tick` with the time since the last call, cut short if this process stood still: others must not
// be blamed for a silence that nobody was there to hear the end of.
class Ticker {
 public:
  Ticker(asio::io_context& io, WallDuration interval, std::function<void(WallDuration)> on_tick);

 private:
  void await();

  asio::steady_timer timer_;
  WallDuration interval_;
  WallDuration last_ = wall_now();
  std::function<void(WallDuration)> on_tick_;
};

}  // namespace slowlight
