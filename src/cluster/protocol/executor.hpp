// The protocol's state machines perform no I/O and start no thread. They get messages and ticks, and take
// the time from an Executor, to which they hand whatever may block. So the code that runs on a cluster also
// runs in a seeded simulation, where disks lose power and networks fail.
#pragma once

#include <cstdint>
#include <exception>
#include <functional>
#include <string>

#include "base/error.hpp"
#include "cluster/protocol/options.hpp"

namespace slowlight {

// Jobs in one queue run in order. Queues don't wait for each other.
enum class JobQueue : uint8_t {
  kCommit,   // segments and manifests
  kBulk,     // checkpoints
  kFiles,    // what guests read
  kResults,  // what is derived from committed epochs
  kDepot,    // other runs' checkpoints
  kRoster,   // what `status` reads
  kCopies,   // reading through the workers' copies of what was committed
};

struct JobResult {
  std::exception_ptr error;
  double cpu_s = 0;
};

class Executor {
 public:
  virtual ~Executor() = default;

  // Since some fixed instant.
  virtual WallDuration now() const = 0;

  // Runs `work` elsewhere and then `done` on the state machine's thread, never from within this call.
  virtual void run(JobQueue queue, std::function<void()> work,
                   std::function<void(const JobResult&)> done) = 0;
};

// Counts the jobs under way, so that their owner knows when it may go.
class CountingExecutor final : public Executor {
 public:
  // `on_quiet` is called whenever the last job is done.
  CountingExecutor(Executor& inner, std::function<void()> on_quiet)
      : inner_(inner), on_quiet_(std::move(on_quiet)) {}

  WallDuration now() const override { return inner_.now(); }

  void run(JobQueue queue, std::function<void()> work, std::function<void(const JobResult&)> done) override {
    ++jobs_;
    inner_.run(queue, std::move(work), [this, done = std::move(done)](const JobResult& result) {
      cpu_s_ += result.cpu_s;
      done(result);
      if (--jobs_ == 0) on_quiet_();
    });
  }

  bool is_quiet() const { return jobs_ == 0; }
  double cpu_s() const { return cpu_s_; }

 private:
  Executor& inner_;
  std::function<void()> on_quiet_;
  size_t jobs_ = 0;
  double cpu_s_ = 0;
};

inline constexpr const char* kCoordinatorOutOfMemory =
    "the coordinator is out of memory. Raise its limit, or run it on a larger machine.";

// The standard library tells of a thread that it cannot start by a bare EAGAIN, and Asio names it "thread".
inline bool is_lack_of_threads(const std::exception& error) {
  const auto* system = dynamic_cast<const std::system_error*>(&error);
  if (system == nullptr || system->code().value() != EAGAIN) return false;
  const std::string_view text = error.what();
  return text == system->code().message() || text.starts_with("thread");
}

inline constexpr const char* kOutOfThreads =
    "cannot start a thread.\nThis machine is out of process ids or address space: raise ulimit -u, "
    "kernel.pid_max, the cgroup's pids.max or ulimit -v.";

inline std::string describe(const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const std::bad_alloc&) {
    return kOutOfMemory;
  } catch (const std::exception& exception) {
    return is_lack_of_threads(exception) ? kOutOfThreads : exception.what();
  }
}

// The same for the coordinator's own jobs.
inline std::string describe_own(const std::exception_ptr& error) {
  std::string text = describe(error);
  return text == kOutOfMemory ? kCoordinatorOutOfMemory : text;
}

}  // namespace slowlight
