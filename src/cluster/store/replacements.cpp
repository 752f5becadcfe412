#include "cluster/store/replacements.hpp"

#include "base/check.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {

void Replacements::add(Disk& ledger, const Manifest& original, Incarnation incarnation,
                       const EpochTiming& timing, const Seams& seams, std::span<const Bytes> segments) {
  Manifest manifest = original;
  manifest.stands_for = original.identity();
  manifest.incarnation = incarnation;
  manifest.seams = seams;
  manifest.checkpoints.clear();                  // another model may have made them
  manifest.timing.lookahead = timing.lookahead;  // these three describe the new partitions
  manifest.timing.skew_bound = timing.skew_bound;
  manifest.timing.slowest_partition = timing.slowest_partition;
  // A stand-in is timed by its replay, which is not paced. Its end, where the next starts, may be a guess.
  if (original.is_stand_in() || after_stand_in_.contains(original.epoch)) manifest.timing.dilation_target = 0;
  if (original.is_stand_in()) {
    after_stand_in_.insert(original.epoch + 1);
    manifest.timing.wall_s = timing.wall_s;
    manifest.timing.limited_by = timing.limited_by;
  }
  manifest.segments.clear();
  for (const Bytes& segment : segments) manifest.segments.push_back({segment.size(), checksum(segment)});
  store_segments(ledger, manifest, segments);
  manifests_[manifest.epoch] = std::move(manifest);
}

std::vector<Manifest> Replacements::commit(Disk& ledger, Incarnation incarnation, const Pins& pins,
                                           std::span<const std::string> damaged) const {
  CHECK(!manifests_.empty());
  std::vector<Manifest> all;
  all.reserve(manifests_.size());
  for (const auto& [epoch, manifest] : manifests_) all.push_back(manifest);
  all.back().pins.insert(all.back().pins.end(), pins.begin(), pins.end());
  commit_replacements(ledger, incarnation.number, all, damaged);
  return all;
}

}  // namespace slowlight
