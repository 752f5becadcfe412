// A lock for sections of a microsecond or two that many threads want.
//
// Under a mutex, waiters soon fall asleep, and then every unlock pays for waking one: in a virtual machine
// that is several times the section itself, so the queue never clears. Here nobody is woken. A waiter spins,
// and naps only when the holder seems to have lost its core.
#pragma once

#include <immintrin.h>

#include <atomic>
#include <chrono>
#include <thread>

namespace slowlight {

// One such wait.
class Backoff {
 public:
  void wait() {
    constexpr int kSpinsBeforeNap = 2000;
    if (spins_++ < kSpinsBeforeNap) {
      _mm_pause();
    } else {
      std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
  }

 private:
  int spins_ = 0;
};

class SpinLock {
 public:
  void lock() {
    Backoff backoff;
    while (held_.load(std::memory_order_relaxed) || held_.exchange(true, std::memory_order_acquire))
      backoff.wait();
  }

  void unlock() { held_.store(false, std::memory_order_release); }

 private:
  std::atomic<bool> held_ = false;
};

}  // namespace slowlight
