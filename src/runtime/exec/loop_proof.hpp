// Follows a thread by single steps through rounds of a loop that only counts, reads the clock and makes calls
// that find nothing, to prove what later rounds do (slopes.hpp). poll_skipper.hpp and joint_skipper.hpp
// decide when to try that, and what to skip.
#pragma once

#include "runtime/exec/slopes.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

class LoopProof {
 public:
  // As an Observer. It makes calls itself, and may wait after a step.
  bool is_on() const { return phase_ != Phase::kOff; }
  bool before_step(Thread& thread, const NextStep& step);
  void after_step(Thread& thread);
  void interrupt() { phase_ = Phase::kOff; }

  // For a step that has stopped to be emulated.
  void emulate(Thread& thread, void (*instruction)(Thread&));

  // Whether the instruction lies within the page of the last one, which no proof's calls can have changed.
  bool stays_in_page(uint64_t rip) {
    constexpr uint64_t kBytesMax = 15;
    return std::exchange(page_, page_floor(rip)) == page_floor(rip) && page_floor(rip + kBytesMax) == page_;
  }

 protected:
  enum class Phase : uint8_t { kOff, kFirstRound, kLaterRound };

  // A round may pass its first instruction several times, as in a function that it calls twice. Tries take
  // turns.
  static constexpr uint32_t kVisitsMax = 4;

  // See Slopes::advance.
  static constexpr int64_t kRealRounds = 2;

  static constexpr Duration kSkipMax = 3600s;

  ~LoopProof() = default;

  static bool follows_idle_call(const Thread& thread);

  // Rounds begin where the thread is, at so many visits, and after a poll of `queue` if there is one.
  void aim(const Thread& thread, const void* queue, uint32_t visits);
  // With `bends`, microseconds are a curve. Otherwise a round lasts whole ones, so they may be kept and
  // added. With `keeps` too, the proof is made so that it could be kept: see known_rounds.hpp.
  void begin_first_round(Thread& thread, bool bends, bool keeps = false);
  // The last proof has held, and was of this loop.
  void begin_later_round(Thread& thread, bool keeps);
  void begin_round(const Thread& thread);

  // At the end of a later round: how many more are proven.
  int64_t conclude(const Thread& thread);

  // Does what may let events and other threads run, and ends the proof if that has changed anything.
  virtual void unless_disturbed(Thread& thread, void (*action)(Thread&)) = 0;
  virtual void end_later_round(Thread& thread) = 0;

  Phase phase_ = Phase::kOff;
  uint64_t rip_ = 0, rsp_ = 0;
  const void* queue_ = nullptr;
  uint32_t steps_ = 0, polls_ = 0;  // in this round
  bool idles_ = false;              // likewise: it has an idle call
  bool is_lasting_ = false;         // likewise: its code cannot change, and none of it is emulated
  bool pays_ = false;               // likewise: it has a call or rdtsc
  bool keeps_ = false;
  struct {
    VirtualTime time, clock;  // the thread's, and the host's
    int64_t fruitless_calls;
    uint32_t pauses;
  } start_{};                 // what a round adds to, beside the guest's own state
  bool awaits_call_ = false;  // to begin the first round anew after it, and so outside any inner loop
  Duration period_{};         // of the first round, once that is over
  Slopes slopes_;

 private:
  void make_call(Thread& thread, uint64_t next_rip);
  void note_reading(Duration shown, Duration grain);
  void before_clock_read(const Thread& thread);
  void before_time_of_day(const Thread& thread);
  bool before_poll(const Registers& registers);
  void after_other_call(const Registers& before);

  bool reads_counter_ = false, reads_microseconds_ = false, bends_ = false;
  const void* last_queue_ = nullptr;
  uint32_t visits_ = 0, visits_left_ = 0;
  uint64_t page_ = 0, lasting_page_ = 0;
  Duration steady_for_{};  // for so long after its reading in this round, no clock slips
};

}  // namespace slowlight::runtime
