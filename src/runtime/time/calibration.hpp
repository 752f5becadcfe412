// A program may find the rate of rdtsc by reading it and a clock on both sides of a computation. On a free
// CPU only those four reads take time. If one pair lies inside the other, a call parts one, or the clock
// shows only whole microseconds, the rate comes out several times wrong, and with it every time that the
// program converts. No values of the reads could be right for all the ways to use them, so such a run fails.
//
// A program finds the rate before it uses the counter. Java's and Go's runtimes stamp their events with both,
// by one rdtsc instruction, and make every order of reads by chance. So only an instruction's first few pairs
// are followed.
#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "base/time.hpp"

namespace slowlight::runtime {

struct Thread;

// Of a program: how often its rdtsc instructions have stood beside a read of a clock.
class PairedReads {
 public:
  // Returns whether this is one of the first few times.
  bool count(uint64_t instruction) {
    constexpr uint8_t kFew = 8;
    uint8_t& times = times_[instruction % times_.size()];
    return times < kFew && ++times;
  }

 private:
  std::array<uint8_t, 256> times_{};  // by the end of the address, which stays wherever code is loaded
};

// Follows one thread's reads of the time.
class CalibrationWatch {
 public:
  enum class Read : uint8_t { kNone, kCounter, kClock, kTimeOfDay };

  void note_other_call() {
    if (++calls_ > kCallsInPairMax) last_ = Read::kNone;
  }

  // Once the read has been paid for.
  void note(const Thread& thread, Read read, VirtualTime time) {
    const Read before = std::exchange(last_, read);
    if (has_pair_ || before == Read::kCounter || read == Read::kCounter) [[unlikely]]
      follow(thread, before, time);
    calls_ = 0;
    last_at_ = time;
  }

 private:
  static constexpr int kCallsInPairMax = 4;

  void follow(const Thread& thread, Read before, VirtualTime time);

  Read last_ = Read::kNone;
  uint8_t calls_ = 0;          // since then
  bool has_pair_ = false;      // of reads of both kinds in a row, since which there was at most one more
  bool has_computed_ = false;  // and then made that one
  bool was_long_ = false;      // that computation
  Read first_ = Read::kNone, second_ = Read::kNone;
  VirtualTime last_at_, paired_at_;
  Duration gap_{};            // between the pair's reads
  uint64_t instruction_ = 0;  // the address after its last rdtsc
};

}  // namespace slowlight::runtime
