// Runs while none of a process's threads says that it is at work.
#pragma once

#include <atomic>
#include <mutex>

#include "base/time.hpp"

namespace slowlight {

class IdleClock {
 public:
  // While it lasts, one more thread is at work, or one fewer. There may be no clock.
  template <int kThreads>
  class Span {
   public:
    explicit Span(IdleClock* clock) : clock_(clock) {
      if (clock_ != nullptr) clock_->add(kThreads);
    }
    ~Span() {
      if (clock_ != nullptr) clock_->add(-kThreads);
    }
    Span(const Span&) = delete;
    Span& operator=(const Span&) = delete;

   private:
    IdleClock* clock_;
  };
  using Work = Span<1>;
  using Sleep = Span<-1>;  // within Work

  // It takes no lock, which a thread of the idle class could hold for long.
  WallDuration read() const {
    while (true) {
      const WallDuration state = state_, reading = state < 0s ? state + now() : state;
      if (state == state_.load()) return reading;
    }
  }

 private:
  static WallDuration now() { return std::chrono::steady_clock::now().time_since_epoch(); }

  void add(int threads) {
    const std::lock_guard lock(mutex_);
    working_ += threads;
    state_ = working_ > 0 ? read() : read() - now();
  }

  std::mutex mutex_;
  int working_ = 0;
  std::atomic<WallDuration> state_ = -now();  // its reading, less now() while it runs
};

}  // namespace slowlight
