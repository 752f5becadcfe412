// Counts a run's attempts since its last progress, so that it neither starts again for ever nor gives up
// while it is getting somewhere.
//
// Progress is a new commit, or a stored checkpoint that is further than any since that. A move needs no
// counting, as it follows such a checkpoint. Nor does an attempt that has ruled something out for good: a
// checkpoint, a pair of machines, a size, or a host's sharing of its process.
#pragma once

#include <utility>

#include "cluster/store/manifest.hpp"

namespace slowlight {

class Attempts {
 public:
  // One in new work weighs most: epochs start short after a recovery, so if it recurs with nothing committed,
  // it has the same cause.
  void on_failure(bool in_new_work) { setbacks_ += last_weight_ = in_new_work ? kWeightInNewWork : 1; }

  // The last failure has shown something new, which the next attempt avoids.
  void on_lesson() { setbacks_ -= std::exchange(last_weight_, 0); }

  bool is_hopeless() const { return setbacks_ >= kSetbacksMax; }

  // Whether a replay may be given up for a shorter one. It is counted if so.
  bool take_short_cut() { return short_cuts_++ < kShortCutsMax; }

  void on_commit() { *this = {}; }

  void on_checkpoint_stored(EpochNumber epoch) {
    if (epoch <= furthest_) return;
    on_commit();
    furthest_ = epoch;
  }

 private:
  static constexpr uint32_t kSetbacksMax = 12, kWeightInNewWork = 3, kShortCutsMax = 12;

  uint32_t setbacks_ = 0;
  uint32_t last_weight_ = 0;
  uint32_t short_cuts_ = 0;
  EpochNumber furthest_ = 0;
};

// A failed audit is most likely a flipped bit, which the next attempt lacks. But a checkpoint may have kept
// the bit, so further attempts start ever earlier. What also fails from time zero would fail for ever.
class FailedAudits {
 public:
  // Of an epoch that ends at `end`, in an attempt that began with epoch `first`. Returns the epoch from which
  // on no checkpoint is to be trusted, or nothing if the run is to give up.
  std::optional<EpochNumber> on_failure(VirtualTime end, EpochNumber first, VirtualTime committed) {
    count_ = committed >= past_ ? 1 : count_ + 1;
    past_ = std::max(end, committed + Duration{1});  // It may have been a replay.
    if (count_ < 3) return count_ == 1 ? UINT32_MAX : first;
    return count_ == 3 && first > 0 ? std::optional<EpochNumber>(0) : std::nullopt;
  }

 private:
  uint32_t count_ = 0;  // since a commit last got past one
  VirtualTime past_;    // the latest
};

}  // namespace slowlight
