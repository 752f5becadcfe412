// Makes a partition's groups anew when the tuner asks for it. For tests it also does at random what must
// change no result: see EngineOptions::jitter. One thread uses it at a time.
#pragma once

#include "base/random.hpp"
#include "engine/partition.hpp"

namespace slowlight {

class Regrouper {
 public:
  explicit Regrouper(Partition& partition);

  // See GroupTuner::note().
  void note(GroupId group, VirtualTime horizon, uint64_t took_ns, GroupTuner::Clock::time_point now) {
    if (!new_counts_) new_counts_ = tuner_->note(group, horizon, took_ns, now);
  }

  // `horizon`, or for tests any earlier time that lies after `from`.
  VirtualTime jitter(VirtualTime from, VirtualTime horizon);

  // For tests, now and then any size for the crew.
  std::optional<unsigned> jitter_crew();

  bool is_due() const { return new_counts_.has_value(); }

  // At rest, once it is due.
  void regroup();

 private:
  Partition& partition_;
  std::optional<GroupTuner> tuner_;
  std::optional<GroupCounts> new_counts_;
  std::optional<Random> jitter_;
};

}  // namespace slowlight
