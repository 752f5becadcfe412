// Says how many threads a lone partition's work can keep busy. No threads and no clock.
//
// A thread that gets a task now and then spins in between, and a chain of tasks that wanders over cores is no
// faster than on one. So threads beyond the crew get no work, and sleep.
//
// The measure is the work over its *span*: the time that it would take if every task began once it was ready.
// That hardly depends on the crew, so no size has to be tried. Both are sums of the tasks' usual costs, so a
// thread that the kernel has put aside does not look like serial work. See journal/crews.md.
#pragma once

#include <cstdint>

namespace slowlight {

class Crew {
 public:
  explicit Crew(unsigned threads) : threads_(threads), size_(threads) {}

  // The threads from 0 up to this.
  unsigned size() const { return size_; }

  // Where in the span a task begins that becomes ready now.
  uint64_t span_ns() const { return span_ns_; }

  void note_finished(uint64_t ready_at_ns, uint64_t cost_ns);

  // Tasks wait behind one that should have ended so long ago. Usual costs say nothing about such work.
  void note_held_up(uint64_t overdue_ns);

  // For tests.
  void resize(unsigned size) { size_ = size; }

 private:
  unsigned threads_, size_;
  uint64_t span_ns_ = 0;
  uint64_t period_from_ns_ = 0, work_ns_ = 0;  // of this period
  unsigned periods_ = 0, wanted_max_ = 1;      // since the crew last could shrink
};

}  // namespace slowlight
