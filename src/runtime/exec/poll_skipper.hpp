// Skips rounds of a loop that only counts, reads the clock and makes calls that find nothing. This is exact.
//
// A thread that has polled for a whole slice, alone on its host, takes two rounds by single steps. If they
// prove what later ones do (slopes.hpp), the host sleeps until shortly before the last of those or its next
// event, and the thread is given the state that it would then have. When that is tried follows from the
// program alone. journal/skipping-polling-loops.md has what it gains.
#pragma once

#include "runtime/exec/slopes.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

class PollSkipper {
 public:
  // Whether the running thread has done nothing but poll for a good while. `queue` is the completion queue
  // that it has just found empty, if that is why it has stopped (see note_empty_poll).
  static bool is_polling(const void* queue);

  // At such a stop or the end of a slice, if it has. After a failure, it lets more and more of those pass.
  void consider(Thread& thread, const void* queue);

  // Whether the next instruction is to be a single step.
  bool is_on() const { return phase_ != Phase::kOff; }
  void end() { phase_ = Phase::kOff; }

  // Whether the instruction lies within the page of the last one, which no proof's calls can have changed.
  bool stays_in_page(uint64_t rip) {
    constexpr uint64_t kBytesMax = 15;
    return std::exchange(page_, page_floor(rip)) == page_floor(rip) && page_floor(rip + kBytesMax) == page_;
  }

  // For each step, one of these: the first before translated code runs it, the others to carry it out.
  void before_step(const Effect& effect, uint64_t next_rip) {
    slopes_.follow(effect, next_rip);
    reads_counter_ = effect.kind == Effect::Kind::kReadCounter;
  }
  void make_call(Thread& thread, uint64_t next_rip);
  void emulate(Thread& thread, void (*instruction)(Thread&));

  // And then this, which may wait.
  void after_step(Thread& thread);

 private:
  enum class Phase : uint8_t { kOff, kFirstRound, kSecondRound };

  // What a round adds to, beside the guest's own state.
  struct Totals {
    VirtualTime time;
    int64_t fruitless_calls;
    uint32_t pauses;
  };

  void begin_round(const Thread& thread);
  void unless_disturbed(const auto& action);
  void before_clock_read(const Registers& registers);
  void before_time_of_day(const Registers& registers);
  bool before_poll(const Registers& registers);
  void after_other_call(const Registers& before);
  void skip(Thread& thread);

  Phase phase_ = Phase::kOff;
  bool reads_counter_ = false, reads_microseconds_ = false;
  bool has_proven_ = false;                    // at its last try
  uint32_t failures_ = 0, poll_failures_ = 0;  // in a row, after slices and after polls
  uint32_t slices_to_pass_ = 0;

  uint64_t rip_ = 0, rsp_ = 0;   // where rounds begin
  const void* queue_ = nullptr;  // if any: the one that they have just polled there
  const void* last_queue_ = nullptr;
  uint32_t visits_left_ = 0;  // to that place, in this round
  uint32_t steps_ = 0, polls_ = 0;
  uint64_t page_ = 0;
  Totals start_{};
  Duration period_{};  // of the first round, once that is over
  Slopes slopes_;
};

}  // namespace slowlight::runtime
