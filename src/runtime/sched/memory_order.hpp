// On several counted cores, memory has one order in time: each access takes effect at the time at which its
// instruction begins. Events come first in a tie, and threads as in cores.hpp.
//
// A thread runs ahead of the clock (counting.hpp), but makes no access that others can see while an event or
// another thread lies behind it. It pays first, and so lets those catch up. Only an *ordered* address space
// has code that can stop before each access: one that has had a second thread, or memory that it shares.
//
// Such a wait changes nothing if nobody acts during it, so one for a horizon leaves no trace. For that, an
// access is also a place at which a thread meets its deadline.
//
// exec/foresight.hpp spares most of those waits.
//
// journal/one-order-of-memory.md has the reasons and the costs.
#pragma once

#include "base/time.hpp"
#include "contract/abi.hpp"
#include "runtime/exec/observers.hpp"

namespace slowlight::runtime {

namespace foresight {
struct Look;
}

// See exec/foresight.hpp.
struct Foresight {
  VirtualTime free_until;
  Duration reach{};
  uint32_t failures = 0;  // in a row
  uint32_t waits_to_pass = 0;
  foresight::Look* visiting_look = nullptr;
};

// All of these are for the acting thread of an ordered space.

// An access from then on must stop.
VirtualTime end_of_free_accesses(Thread& thread);

// Whether others can see each of its accesses.
bool shares_all_memory(const Thread& thread);

// Before an access. True if the thread has had to wait, and others may have run.
bool await_order(Thread& thread, bool is_seen);

// Before it goes on in translated code: leaves out the rounds of a spin that has been foreseen.
void skip_foreseen_rounds(Thread& thread);

// Before a step. True if the thread has had to wait.
bool await_order(Thread& thread, const NextStep& step);

// One thread's Observer.
//
// Exact times would let a waiter's tries meet a lock's holder at the same place for ever. So where a thread
// meets its deadline at an access, that instruction is *sampled*: if it is atomic and changes nothing, the
// thread *slips* by one instruction. That is one in some thousands at most. A look ahead need not foresee it,
// since it only makes accesses later.
struct MemoryOrder {
  static bool is_on();
  bool wants_steps() const;
  bool before_step(Thread& thread, const NextStep& step);
  void after_step(Thread& thread);
  void interrupt() { atomic_place = {}; }

  bool samples = false;             // its next step
  contract::Region atomic_place{};  // of the present one, if that is watched
  uint64_t hash_before = 0;

  // Up to Foresight::free_until.
  struct Spin {
    VirtualTime from = kNever;
    Duration period{};
    uint64_t idleness = 0;  // that each round adds
  } spin;
  bool waits_in_sequence = false;  // or has, and is yet to abort it: see restartable.hpp
  bool waits_in_code = false;      // so that it will go on with its registers as they are
};

}  // namespace slowlight::runtime
