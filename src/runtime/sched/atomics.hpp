// On several counted cores a thread runs ahead of the others (counting.hpp), so a rival could take a lock
// that is freed only in its future. These rules keep a lock to one holder at a time:
//
//   - A thread pays what it owes before each atomic instruction, so those happen in the order of their times.
//   - A spin lock is freed by a plain store. So a thread remembers the last words that it has changed
//     atomically, and when it stops it notes which it has changed again. Another's atomic instruction on such
//     a word waits until that time. To keep that close, the holder of such a lock stops more often.
//   - A ticket or queue lock is also taken by a plain load, soon after an atomic instruction. So the next
//     instructions are single steps, and the words that they load are remembered in the same way, as are
//     those that the next in line at an array lock will load. One that they load twice in vain is *awaited*:
//     the thread notices who changes it, and when.
//   - Such a load waits for a store in its future only if the thread would have spun until then. That *doubt*
//     is settled by a rehearsal with the old value (exec/rehearsal.hpp).
#pragma once

#include "base/time.hpp"
#include "contract/abi.hpp"
#include "contract/effect.hpp"

namespace slowlight::runtime {

struct Thread;

// One thread's part.
class Atomics {
 public:
  using Value = unsigned __int128;

  struct Doubt {
    contract::Region place{};
    Value old{};
    VirtualTime stored_by;
    bool is_likely = false;  // or else this load has been found to wait for nothing before
    bool waits = false;      // the answer
  };

  // The places that one load has read, in any thread, after atomic instructions on one word.
  struct Trail {
    uint64_t key = 0, lowest = 0, last = 0, stride = 0;
  };

  // Before an atomic instruction on `place`. True if the thread has had to wait, and others may have run.
  static bool await_order(Thread& thread, contract::Region place);

  // Around its single step. The second may be called after any step.
  void before_step(const Thread& thread, contract::Region place);
  void after_step(Thread& thread);
  void forget_step() {
    stepped_ = {};
    has_looked_ = false;
  }

  // Whether its next instruction is to be a single step, and what comes before that. As await_order, but also
  // true if it has asked for a rehearsal.
  bool orders_loads(const Thread& thread) const;
  bool await_loads(Thread& thread, const contract::Effect& effect, uint64_t next_rip);
  const Doubt& doubt() const { return doubt_; }
  bool is_back_at_atomic(const Thread& thread) const;  // its last that changed a word

  // Before the thread's code runs, and before other threads may.
  void resume();
  void suspend(const Thread& thread);

  // The next of the instants at which it stops since it holds or awaits a lock, or kNever.
  VirtualTime next_stop() const;

  bool is_next = false;  // the thread stands before an atomic instruction

 private:
  struct Word {
    contract::Region place{};
    Value value{}, old{};   // the second from before this:
    VirtualTime stored_by;  // plainly; time zero if it never was
    bool may_be_held =
        false;  // it was changed as a lock is taken, and not since. Others are forgotten first.
  };

  struct Load : Word {
    uint64_t rip = 0;             // of the last one since an atomic instruction
    Value seen{};                 // likewise
    bool is_handed_over = false;  // a load has had to wait for another's store
  };

  static void for_stores_ahead(const Thread& thread, contract::Region place, auto visit);
  static VirtualTime latest_store(const Thread& thread, contract::Region place);
  void raise_doubt(Thread& thread, contract::Region place, VirtualTime stored_by);
  void settle_doubt(const Thread& thread, int64_t steps_of_round, bool waits);
  uint32_t steps_to_wait() const;
  void follow_trail(contract::Region place, uint64_t rip);
  void note_load(contract::Region place, uint64_t rip);
  void note_counter_read(const Thread& thread);
  Load& load_of(contract::Region place);
  void note_store(Word& word, const Thread& thread);

  Word stepped_;
  uint64_t waiting_site_ = 0;  // of a load that has been found to wait, since the last atomic instruction
  uint64_t counter_site_ = 0;  // of the last rdtsc, likewise
  VirtualTime changed_at_;     // of that atomic instruction
  uint64_t stepped_site_ = 0, last_site_ = 0;
  Word words_[16];     // the latest first
  uint64_t held_ = 0;  // the address of a lock that a plain store frees
  VirtualTime held_since_;
  bool is_running_ = false;

  Load loads_[8];                // the latest first
  Word awaited_;                 // other threads keep its value and the time of their store
  Word successors_[6];           // by trails; the latest first
  Doubt doubt_;                  // the latest
  uint64_t idle_loads_[8] = {};  // a cache of those that waited for nothing
  uint64_t slow_site_ = 0;       // of an atomic instruction whose wait backs off
  uint32_t slow_steps_ = 0;      // to the second round of that wait
  uint32_t doubts_ = 0;
  uint32_t steps_left_ = 0;
  bool has_looked_ = false;  // at the next step, which may be tried several times
};

}  // namespace slowlight::runtime
