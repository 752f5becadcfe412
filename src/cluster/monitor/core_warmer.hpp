// Keeps a virtual machine's cores from halting. One that halts, however briefly, gives up its real core, and
// on a busy host it then queues for milliseconds. Threads that spin do not prevent that: they still sleep on
// locks, on their guests, and whenever they make room for the network. See journal/warm-cores.md.
//
// So each core gets a thread of the idle class, which runs only in place of the kernel's idle loop.
#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "base/time.hpp"

namespace slowlight {

class CoreWarmer {
 public:
  // Whether that gains anything for a worker of so many threads, and costs nobody else: the machine is
  // virtual, the worker has a thread for each core that it may use, and it has no CPU quota to spend.
  static bool suits(uint32_t threads);

  // For the cores that the calling thread may use. It does nothing unless it is `allowed`.
  explicit CoreWarmer(bool allowed);

  // From now on, in place of any earlier time. All calls are made by one thread.
  void keep_for(WallDuration time);

 private:
  void warm(const std::stop_token& stop, int core) const;

  std::vector<int> cores_;
  std::atomic<WallDuration> until_{};
  std::vector<std::jthread> threads_;
};

}  // namespace slowlight
