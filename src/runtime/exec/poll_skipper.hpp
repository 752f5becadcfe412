// Skips rounds of a polling loop where computation is free. This is exact.
//
// A thread that has polled for a whole slice, alone on its host, takes two rounds by single steps. If they
// prove what later ones do, the host sleeps until shortly before the last of those or its next event, and the
// thread is given the state that it would then have. When that is tried follows from the program alone.
//
// So it is with a loop that only counts while another thread waits for its turn: the rounds up to that turn's
// end are skipped. They cost this machine nothing, and so do not count for the watchdog.
// journal/skipping-polling-loops.md has what it gains.
#pragma once

#include "runtime/exec/known_rounds.hpp"
#include "runtime/exec/loop_proof.hpp"

namespace slowlight::runtime {

class PollSkipper final : public LoopProof {
 public:
  // Whether the running thread has done nothing but poll for a good while. `queue` is the completion queue
  // that it has just found empty, if that is why it has stopped (see note_empty_poll).
  static bool is_polling(const void* queue);

  // Whether it has made no call for a slice, and keeps another thread waiting.
  static bool holds_up_rival(const Thread& thread);

  // At such a stop or the end of a slice, if one of those holds. After a failure, it lets more and more of
  // those pass.
  void consider(Thread& thread, const void* queue);

  void forget() {
    known_.clear();
    awaited_ = {};
  }

 private:
  void unless_disturbed(Thread& thread, void (*action)(Thread&)) override;
  void end_later_round(Thread& thread) override;
  void skip_rest_of_turn(Thread& thread);
  int64_t skip(Thread& thread, int64_t proven, Duration period, uint32_t steps, bool idles);
  bool recalls(Thread& thread);
  void keep(const Thread& thread, int64_t fruitless_calls);

  // After slices. Results depend on which turns are skipped, and a debugger stops the skipping of polls. So
  // the two share nothing.
  struct Tries {
    uint32_t failures = 0;  // in a row
    uint32_t slices_to_pass = 0;
  } in_polling_, in_turns_;

  bool has_proven_ = false;     // at its last try
  uint32_t poll_failures_ = 0;  // in a row, after polls

  KnownRounds known_;
  // One real round must show that the calls of a known one still find nothing.
  struct {
    KnownRounds::Found found;
    uint64_t happenings = 0, turn = 0;
    int64_t fruitless_calls = 0;
    Duration polling{};  // as the meter has it
  } awaited_;
  bool was_still_ = false;           // the last try has proven a round that changes nothing live
  uint32_t kept_in_vain_ = 0;        // rounds that could be kept, since one was of use
  uint32_t idle_stops_to_pass_ = 0;  // with no new proof
};

}  // namespace slowlight::runtime
