// A window's work at its most harmless: arithmetic without memory, in small tasks that any core may take. So
// a core that is taken away holds up one task at most.
#pragma once

#include <sched.h>

#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

namespace slowlight {

class Burst {
 public:
  explicit Burst(bool spins) : spins_(spins) {
    cpu_set_t cores{};
    sched_getaffinity(0, sizeof cores, &cores);
    for (int helper = 1; helper < CPU_COUNT(&cores); ++helper)
      helpers_.emplace_back([this](const std::stop_token& stop) { help(stop); });
  }

  ~Burst() {
    for (std::jthread& helper : helpers_) helper.request_stop();
    run(kTaskUs);
  }

  void run(int core_us) {
    const int tasks = core_us / kTaskUs;
    unfinished_ = tasks;
    untaken_ = tasks;
    ++bursts_;
    bursts_.notify_all();
    take_tasks();
    while (unfinished_ > 0) sched_yield();
  }

 private:
  static constexpr int kTaskUs = 100;
  static constexpr int kStepsPerUs = 750;  // a step takes four cycles, and a usual core has 3 GHz

  void take_tasks() {
    for (int left = untaken_; left > 0; left = untaken_) {
      if (!untaken_.compare_exchange_weak(left, left - 1)) continue;
      uint64_t value = left;
      for (int step = 0; step < kTaskUs * kStepsPerUs; ++step) {
        value = value * value + 1;
        asm volatile("" : "+r"(value));
      }
      --unfinished_;
    }
  }

  void help(const std::stop_token& stop) {
    for (int seen = bursts_; !stop.stop_requested(); seen = bursts_) {
      take_tasks();
      spins_ ? void(sched_yield()) : bursts_.wait(seen);
    }
  }

  const bool spins_;
  std::atomic<int> bursts_ = 0, untaken_ = 0, unfinished_ = 0;
  std::vector<std::jthread> helpers_;
};

}  // namespace slowlight
