// Counts a run's attempts since its last progress, so that it neither starts again for ever nor gives up
// while it is getting somewhere.
//
// A failure counts against the work that the failed worker had, element by element, or against all work if no
// one worker is at fault. An attempt in which some work does not fail clears its count. So a fault that
// follows the work to other machines adds up, and a wave of failures of different machines does not, unless
// it has gone round all of them twice.
//
// Progress is a new commit, or a stored checkpoint that is further than any since that. A move needs no
// counting, as it follows such a checkpoint. Nor does an attempt that has ruled something out for good: a
// checkpoint, a pair of machines, a size, or a host's sharing of its process.
#pragma once

#include <algorithm>
#include <utility>

#include "cluster/store/manifest.hpp"
#include "placement/placement.hpp"

namespace slowlight {

class Attempts {
 public:
  // One in new work weighs most: epochs start short after a recovery, so if it recurs with nothing committed,
  // it has the same cause.
  void on_failure(bool in_new_work) {
    weight_ = in_new_work ? kWeightInNewWork : 1;
    ++failures_;
  }

  bool was_in_new_work() const { return weight_ == kWeightInNewWork; }

  // The last failure has shown something new, which the next attempt avoids.
  void on_lesson() { lessons_ += std::exchange(weight_, 0) > 0; }

  // Counts the last failure against that partition's elements, or all. None is charged with it twice.
  void charge(const placement::Placement& placement, std::optional<PartitionId> culprit) {
    records_.resize(placement.owners.size());
    partitions_ = std::max(partitions_, placement.partitions);
    for (ElementId element = 0; element < records_.size(); ++element) {
      Record& record = records_[element];
      if (record.last == failures_ || (culprit && placement.owners[element] != *culprit)) continue;
      record = {(record.last + 1 == failures_ ? record.setbacks : 0) + weight_, failures_};
      worst_ = std::max(worst_, record.setbacks);
      if (record.setbacks >= kSetbacksMax / 2) suspect_ = culprit;
    }
  }

  bool has_any_failed() const { return !records_.empty(); }

  // Whether any of that partition's work has been charged.
  bool has_failed(const placement::Placement& placement, PartitionId partition) const {
    for (ElementId element = 0; element < records_.size(); ++element) {
      if (records_[element].last > 0 && placement.owners[element] == partition) return true;
    }
    return false;
  }

  // The partition that has just failed, if its work keeps doing so. It should go to a worker that is drawn by
  // lot, or machines that fail in the order of their numbers would look like a fault that follows it.
  std::optional<PartitionId> take_suspect() { return std::exchange(suspect_, std::nullopt); }

  bool is_hopeless() const {
    return worst_ >= kSetbacksMax || failures_ - lessons_ >= kSetbacksMax + 2 * partitions_;
  }

  bool has_one_try_left() const { return worst_ + kWeightInNewWork >= kSetbacksMax; }

  // Whether a replay may be given up for a shorter one. It is counted if so.
  bool take_short_cut() { return short_cuts_++ < kShortCutsMax; }

  // If the run may once more wait for its lost workers: how often it has.
  std::optional<uint32_t> take_wait() { return waits_ < kWaitsMax ? std::optional(waits_++) : std::nullopt; }

  void on_commit() { *this = {}; }

  void on_checkpoint_stored(EpochNumber epoch) {
    if (epoch <= furthest_) return;
    on_commit();
    furthest_ = epoch;
  }

 private:
  static constexpr uint32_t kSetbacksMax = 12, kWeightInNewWork = 3, kShortCutsMax = 12, kWaitsMax = 4;

  struct Record {
    uint32_t setbacks = 0;
    uint32_t last = 0;  // the failure with which it was charged, from 1
  };

  IdTable<ElementId, Record> records_;
  uint32_t worst_ = 0;
  uint32_t failures_ = 0;
  uint32_t lessons_ = 0;     // among those
  uint32_t weight_ = 0;      // of the last
  uint32_t partitions_ = 0;  // the most
  std::optional<PartitionId> suspect_;
  uint32_t short_cuts_ = 0;
  uint32_t waits_ = 0;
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
