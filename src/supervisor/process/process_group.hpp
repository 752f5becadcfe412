// The real processes of a worker's hosts: it makes them, and learns of their deaths. It also holds the
// doorbells by which they wake the worker's threads.
//
// They all form one process group, and are children of one thread here. The kernel kills them when that
// thread ends, so none outlives a worker that is killed. A fork takes 100 µs, so a worker with many packs has
// several zygotes while it starts them.
#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "supervisor/process/zygote.hpp"

namespace slowlight::supervisor {

// Every function may be called from any thread.
class ProcessGroup {
 public:
  // Starts the zygotes in the background; spawn() throws if that has failed. The files outlive it.
  ProcessGroup(const Path& blob_folder, CommonMemory common, uint32_t threads, uint32_t hosts,
               uint32_t packs);
  ~ProcessGroup();

  // `thread` is the caller's number.
  pid_t spawn(unsigned thread, const contract::protocol::Spawn& request, std::span<const int> attached);

  // For a process that another has made, and that will last. Speeds up what is asked about it.
  void note(pid_t pid);

  // After the first hosts have been spawned. One stays, for those that come from other workers.
  void dismiss_zygotes() {
    started_.wait();
    while (zygotes_.size() > 1) zygotes_.pop_back();
  }

  // Does not wait for its death. That is not kept, since a guest's next fork may get the same id.
  void end(pid_t pid);

  // Does not wait for the deaths, as the destructor does.
  void kill_all();

  void ring(unsigned thread) const;
  void await(unsigned thread) const;

  // Whether this is a living process of ours. Ask before acting on an id that was read from a port.
  bool owns(pid_t pid) const;

  // Its status as from wait(), if it has ended in any other way than by exiting with 0 or by end().
  std::optional<int> death_of(pid_t pid) const;

  // Used by the processes that have ended.
  double reaped_cpu_seconds() const { return reaped_cpu_s_; }

 private:
  static constexpr pid_t kPidLimit = 1 << 22;  // Linux's

  struct SharedZygote {
    SharedZygote(const ZygoteKit& kit, pid_t group) : zygote(kit, group) {}

    Zygote zygote;
    std::mutex mutex;
    bool is_set_up = false;
  };

  void reap();

  std::vector<Fd> doorbells_;
  std::shared_future<void> started_;  // until then the parent writes the next three
  std::optional<ZygoteKit> kit_;
  std::deque<SharedZygote> zygotes_;
  pid_t id_ = 0;
  std::thread parent_;
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> all_reaped_ = false;
  std::atomic<double> reaped_cpu_s_ = 0;
  // A bit for each process id that was noted and nobody has reaped. It spares owns() a system call.
  std::vector<std::atomic<uint64_t>> living_ = std::vector<std::atomic<uint64_t>>(kPidLimit / 64);
  mutable std::mutex mutex_;  // guards the rest
  std::vector<pid_t> spawned_;
  std::set<pid_t> ended_;  // and not yet reaped
  std::map<pid_t, int> deaths_;
};

}  // namespace slowlight::supervisor
