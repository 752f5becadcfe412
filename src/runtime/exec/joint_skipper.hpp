// Skips the loops in which all of a counted host's running threads wait. This is exact.
//
// Once the host has been calm for a while, a *try* begins, in which each of those threads goes by single
// steps and proves its own loop. If all do, and none writes what another uses, their order cannot matter.
// Each is then moved on by whole rounds of its own, to shortly before the first proof's end or the next
// event. That leaves them time to reach a deadline (sched/counting.hpp), from where they stop at the same
// places as if they had made every round. When a try begins follows from the program alone.
#pragma once

#include "runtime/exec/loop_proof.hpp"

namespace slowlight::runtime {

// One thread's part.
class JointSkipper final : public LoopProof {
 public:
  explicit JointSkipper(Thread& thread) : thread_(thread) {}

  // Before the thread goes on. Begins and ends tries.
  static void consider(Thread& thread);

 private:
  void unless_disturbed(Thread& thread, void (*action)(Thread&)) override;
  void end_later_round(Thread& thread) override;

  void join_try();
  bool is_in_try() const;
  bool is_ready() const;
  VirtualTime position() const;
  void hurry_to_deadline(int64_t proven);
  static void skip(std::span<JointSkipper* const> all);

  Thread& thread_;
  uint64_t try_ = 0;
  bool began_after_all_ = false;  // this round did, so no call that is not followed can come in it
  VirtualTime proven_until_;      // by the last round that did; or else time zero
};

}  // namespace slowlight::runtime
