// Gives each thread a core. A host's processes run where their thread does, and handing over is several times
// cheaper within a core than across cores, so a shared core is still better than none.
//
// Two threads pinned to one core would each run at half speed beside idle cores. So a core is claimed first,
// machine-wide, with a lock on one of its entries in sysfs: that needs no rights, and ends with the process.
// When all cores have one claim they get a second, and so on for a few levels; beyond that, chance decides.
// A paused process keeps its locks but leaves its cores idle, so those are taken next after the free ones.
#pragma once

#include <pthread.h>
#include <sched.h>

#include <vector>

#include "base/fd.hpp"
#include "base/file.hpp"

namespace slowlight {

class Cores {
 public:
  // Chooses among the cores that the calling thread may use, for `count` threads.
  explicit Cores(unsigned count, const Path& folder = "/sys/devices/system/cpu");

  // By thread. Empty if `count` was 0, or if the kernel does not tell.
  std::vector<int> chosen() const;

  // Whether no other worker had claimed any of them, except paused ones.
  bool are_own() const { return are_own_; }

  static void pin(pthread_t thread, int core);

  // Lets the calling thread use all of the original cores again.
  void unpin() const;

 private:
  struct Claim {
    int core;
    Fd lock;
  };

  cpu_set_t allowed_{};
  std::vector<Claim> claims_;
  bool are_own_ = false;
};

}  // namespace slowlight
