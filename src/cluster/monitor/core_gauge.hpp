// Measures how much time a worker's threads lose: to the hypervisor, in the queue behind other programs, and
// while the whole process is stopped, as under a CPU quota. It watches the threads that compute. While there
// are none, it can run bursts of its own on a few cores, for a tenth of the time.
//
// It works only while it is asked, and rests two seconds after the last question.
#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "base/idle_clock.hpp"
#include "base/time.hpp"

namespace slowlight {

class CoreGauge {
 public:
  static constexpr WallDuration kProbesFor = 500ms;  // after each question

  struct Reading {
    double robbed = 0;   // the time that is likely to be lost, over the time that the threads run
    double stopped = 0;  // the same for stops alone, which a crowded machine does not explain
    double watched_s = 0;
    double speed = 0;  // the mean of all bursts, if there were any
  };

  // The kernel's counts, in seconds.
  struct Counts {
    double stolen = 0, busy = 0;  // of the cores that this process may use
    double queued = 0, ran = 0;   // of the watched threads
    double stopped = 0, wall = 0;
  };

  class Forecast {
   public:
    void add(const Counts& since_last);
    Reading get() const;

   private:
    // Part of what a machine loses lasts for minutes, and part for seconds. So this has half of each.
    class Loss {
     public:
      void add(double sample, double wall_s);
      double get() const;

     private:
      struct Mean {
        double memory_s, sum = 0, weight = 0;
      };
      Mean means_[2] = {{1.5}, {20}};
    };

    Loss to_others_, to_stops_;
    Counts gathered_;  // until the threads have run for long enough to tell the first
    double watched_s_ = 0;
  };

  explicit CoreGauge(uint32_t threads, IdleClock* told = nullptr) : threads_(threads), told_(told) {}

  // On the process's first thread. If it `skips`, the time since the last call does not count.
  Reading read(bool probes, bool skips);

 private:
  Counts count();
  void watch(const std::stop_token& stop);
  void probe(const std::stop_token& stop, int core);

  uint32_t threads_;
  IdleClock* told_;  // of the bursts
  Forecast forecast_;
  std::optional<Counts> last_;
  std::map<int, std::pair<double, double>> by_thread_;  // queued and ran
  Counts of_threads_;                                   // also those that have ended
  std::atomic<double> stopped_s_ = 0, speeds_ = 0, bursts_ = 0;
  std::atomic<WallDuration> watches_until_{}, probes_until_{};
  std::atomic<bool> is_hurried_ = true;  // for a first reading
  std::jthread watcher_;
  std::vector<std::jthread> probes_;
};

}  // namespace slowlight
