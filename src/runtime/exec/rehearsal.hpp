// Finds out what a polling loop waits for, by running it ahead in single steps and then undoing that. Its
// calls are not made: they find nothing, and clocks show what the rehearsal chooses. So no time passes, and
// nothing else can tell.
//
// A loop is *steady* if a short and a long *take* of it, whose clocks agree at their ends, leave the same
// registers and memory. It then counts no rounds and remembers no early time.
#pragma once

#include <optional>

#include "contract/effect.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

class Rehearsal {
 public:
  enum class Question : uint8_t {
    kCounts,       // its state never comes again, though the clock stands still
    kEndsInLead,   // it ceases to read the clock once that is ahead by Thread::after_end.lead
    kTimesItself,  // a leap of the clock ends it between two of its reads, but not between two others
  };

  struct Answer {
    bool is_yes = false;
    int64_t instructions = 0, clock_reads = 0, other_calls = 0;  // of all takes
  };
  using OnAnswer = void (*)(Thread&, const Answer&);

  // It is held when the thread next returns to its code.
  static void ask(Thread& thread, Question question, OnAnswer on_answer);

  Rehearsal(Thread& thread, Question question, OnAnswer on_answer)
      : thread_(thread), question_(question), on_answer_(on_answer) {}

  void begin();
  bool has_begun() const { return has_begun_; }
  bool is_over() const;
  void answer();  // and frees it

  // True if translated code is to run the instruction. Otherwise that is done, or another take has begun.
  bool before_step(const Effect& effect, uint64_t next_rip);

  // The take has met what cannot be undone, and so has left the loop.
  void give_up() { end_take({}); }

 private:
  struct Word {
    uint64_t* place;
    uint64_t original;
  };

  int64_t calls_of_take() const;
  Duration clock_ahead() const;
  bool will_write(Region place);
  bool store(uint64_t address, const auto& value);
  bool feign_call();
  uint64_t hash_of_state() const;
  void end_take(std::optional<uint64_t> state);

  Thread& thread_;
  Question question_;
  OnAnswer on_answer_;
  Answer answer_;
  bool has_begun_ = false;

  Registers registers_{};        // to go back to, with the thread's ResidentState
  int64_t count_ = 0;            // likewise
  Vector<Word> words_{arena()};  // by their places

  int64_t take_ = 0, steady_pairs_ = 0;
  int64_t steps_ = 0, calls_ = 0;  // of this take
  int64_t first_clock_reads_ = 0;  // of the first take, unless it gave up
  uint64_t mark_ = 0;              // that of the state at an earlier call
  bool is_idle_ = false;           // that state has come again
  int64_t steps_max_ = 1 << 20;
  std::optional<uint64_t> last_state_;
};

inline bool is_rehearsing(const Thread& thread) { return thread.rehearsal && thread.rehearsal->has_begun(); }

}  // namespace slowlight::runtime
