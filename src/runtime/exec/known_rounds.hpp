// Proofs that are kept, since a loop waits anew for each request or completion, and its round takes a
// thousand steps to prove.
//
// A round can be kept if it changes nothing that is live (slopes.hpp), and sees the time only through curves.
// It then does the same whenever its *inputs* are the same, its calls find nothing, and its curves stay in
// their ranges. An input may have any value if it is only compared with a curve, as a timer's deadline is, or
// only saved and restored, as a caller's register is.
#pragma once

#include "runtime/exec/slopes.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

struct KnownRound {
  VirtualTime start;
  Duration period{};
  uint32_t steps = 0, polls = 0;
  bool idles = false;
  int64_t fruitless_calls = 0;  // that it adds to their count
  uint64_t trail = 0;
  uint64_t rip = 0, flags = 0;
  Vector<Slopes::Input> inputs{arena()};
  Vector<const uint64_t*> written{arena()};
  Curves curves;
};

// Of the running thread, between two rounds.
class KnownRounds {
 public:
  ~KnownRounds() { clear(); }

  // Of the round that `slopes` have just concluded. Null if that cannot be kept; otherwise fill in the rest.
  KnownRound* add(const Thread& thread, Slopes& slopes);

  // The round that begins now, if its calls find nothing, and how many more are then proven. RDMA devices are
  // told to watch all that it uses.
  struct Found {
    const KnownRound* round = nullptr;
    uint64_t rounds = 0;
  };
  Found find(const Thread& thread, Slopes& slopes);

  void clear();

 private:
  bool is_for(const Thread& thread);

  // What all of them have in common.
  int tid_ = 0;
  uint64_t fs_base_ = 0;
  VectorState vectors_{};

  Vector<KnownRound*> rounds_{arena()};  // the last to be of use comes first
};

}  // namespace slowlight::runtime
