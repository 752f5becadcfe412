// A program may find the rate of rdtsc by reading it and a clock, as a *pair*, on both sides of a
// computation. On a free CPU only those four reads take time. If one pair lies inside the other, their own
// instants would give a rate that is three times wrong, and with it every time that the program converts.
//
// So the rdtsc after such a computation keeps its distance from the clock's read: it shows an instant a call
// or two from its own, as a real one that is not fenced may. No time passes for that, and no clock is
// touched.
//
// That cannot help if the clock shows only whole microseconds, or the calls amid the reads differ. Such a run
// fails. But Java's and Go's runtimes stamp their events with both, by one rdtsc instruction, and make every
// order of reads by chance. So only an instruction's first few pairs can fail it.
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

  // Once the read has been paid for. Returns how far ahead of `time` a counter's value is to be.
  Duration note(const Thread& thread, Read read, VirtualTime time) {
    const Read before = std::exchange(last_, read);
    Duration lead{};
    if (stage_ != Stage::kNone || before == Read::kCounter || read == Read::kCounter) [[unlikely]]
      lead = follow(thread, before, time);
    calls_ = 0;
    last_at_ = time;
    return lead;
  }

 private:
  static constexpr int kCallsInPairMax = 4;

  enum class Stage : uint8_t { kNone, kPaired, kComputed };  // the last also made one read after that
  enum class Length : uint8_t { kNone, kBrief, kSlice, kLong };

  struct Pair {
    VirtualTime end;
    Duration gap{};       // between its reads
    Duration distance{};  // of what the counter showed, from the clock's read
    int64_t instructions = 0;
    bool is_coarse = false;     // the clock is gettimeofday
    bool is_of_three = false;   // its first read ended another pair, so either may be meant
    bool is_suspected = false;  // see PairedReads
  };

  Duration follow(const Thread& thread, Read before, VirtualTime time);
  Length computed_since_pair(const Thread& thread, VirtualTime time, bool is_near) const;
  void check_rate(const Pair& closing, Duration cost) const;

  Read last_ = Read::kNone;
  uint8_t calls_ = 0;  // since then
  Stage stage_ = Stage::kNone;
  Length computed_ = Length::kNone;
  bool keeps_distance_ = false;
  VirtualTime last_at_;
  VirtualTime counter_shown_;  // last
  uint64_t instruction_ = 0;   // the address after its last rdtsc
  Pair pair_;
};

}  // namespace slowlight::runtime
