// Other threads act only while one is in a call. So a value that a word has only between two calls is
// *hidden*: if the holder of a lock makes all its calls under it, a waiter would never find it free.
//
// So a thread that has slept to its timeout, or has often lost its turn with no useful call between, is now
// and then followed for some *steps*. They show which words it reads and does not change: it may *want*
// those. A rival is followed too. Before it overwrites a hidden value of a wanted word, a coin may let the
// waiter see it:
//
//   - On one core the rival lends it its turn, and is next in line.
//   - On several the rival pays a part of its next call just there, which costs it nothing. It is stepped
//     after drawn calls, and around every timeout.
//
// Threads that share no such word are left as they were, whatever else they execute, such as logging.
//
// Where computation is free, most steps are not made singly: translated code notes what they touch.
//
// Under a counted CPU no choice may depend on earlier ones (cores.hpp). There every word counts as wanted,
// but for the top of the stack, and every atomic instruction as overwriting a hidden value.
#pragma once

#include "base/time.hpp"
#include "contract/translation.hpp"
#include "freestanding/list.hpp"
#include "freestanding/vector.hpp"
#include "runtime/exec/observers.hpp"
#include "runtime/kernel.hpp"
#include "runtime/sched/restartable.hpp"

namespace slowlight::runtime {

// Lists a thread that sleeps on a host with Cores, by its deadline.
struct TimedSleep : ListNode<> {
  TimedSleep(Thread& thread, VirtualTime deadline);

  Thread& thread;
  VirtualTime deadline;
};

// One thread's part. Each `self` is that thread.
class Starving {
 public:
  // It is about to be queued behind others, against its will or by its timeout.
  void note_vain_turn(Thread& self);
  void note_timeout(Thread& self);
  void note_useful_call() { vain_turns_ = 0; }

  // On a host with Cores, after each call.
  void draw_steps(Thread& self);

  // As an Observer. It looks at a step once, however often that is tried.
  bool is_on() const { return steps_left_ != 0; }
  bool wants_steps() const;
  bool before_step(Thread& self, const NextStep& step);
  void after_step(Thread&) { interrupt(); }
  void interrupt() { has_looked_ = false; }

  // While it is on and wants no steps, the thread runs code that notes its accesses. `is_amid` says that the
  // last instruction has begun, and has faulted. Returns false to stop it before the instruction.
  void begin_notes();
  bool take_note(Thread& self, const translation::Note& note);
  void end_notes(bool is_amid);

 private:
  struct Word {
    uint64_t key;  // the same in every process
    bool is_used, is_changed;
  };

  struct Store {
    Region place;
    uint64_t before;  // the value there
  };

  void try_rescue(Thread& self, Thread* rival);
  void begin_steps(Thread& self, uint32_t steps, bool learns);
  void take_steps(int64_t steps);
  void take_steps_up_to(int64_t count);
  void learn(Region place, bool writes);
  void add_word(uint64_t key);
  Word& place_of(uint64_t key) const;
  bool wants(uint64_t key) const;
  Thread* thread_that_wants(Region place) const;
  bool overwrites_hidden_value(Region place);
  bool show(Thread& self, Thread* waiter);

  uint32_t vain_turns_ = 0;
  uint32_t misses_ = 0;  // tries since it was last shown a value
  VirtualTime next_try_;
  Vector<Word> words_{arena()};  // a hash table, at most half full
  uint32_t word_count_ = 0;

  uint32_t steps_left_ = 0;
  bool learns_ = false;  // which words it wants. Otherwise it is a rival.
  bool has_looked_ = false;
  int64_t looked_until_ = 0;  // by the count of instructions, while notes are taken
  VirtualTime first_step_;    // kNever until that is made
  VirtualTime stored_at_;     // stores_ holds the latest of those made then, since its last call
  Store stores_[8];
  uint32_t store_count_ = 0, coins_ = 0;
};

// For sched_yield, and a pause that spins.
void yield_while_waiting();

// The same for sched_yield and pause. A thread that is nicer than a rival then sits out turns, until the
// others have had the time that their weights give them for its poll.
void yield_after_poll(Thread& self);

}  // namespace slowlight::runtime
