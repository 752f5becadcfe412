// Gathers the epochs that are run again to take the place of unproven ones. They count for nothing until all
// are committed at once, so a coordinator that is killed before then has changed nothing.
#pragma once

#include <map>
#include <span>

#include "cluster/store/disk.hpp"
#include "cluster/store/manifest.hpp"

namespace slowlight {

class Replacements {
 public:
  // Stores the segments that `incarnation` made of the epoch of `original`.
  void add(Disk& ledger, const Manifest& original, Incarnation incarnation, const EpochTiming& timing,
           const Seams& seams, std::span<const Bytes> segments);

  // `pins` are those made meanwhile, and `damaged` the History's damaged_records. Returns the new manifests.
  std::vector<Manifest> commit(Disk& ledger, Incarnation incarnation, const Pins& pins,
                               std::span<const std::string> damaged) const;

 private:
  std::map<EpochNumber, Manifest> manifests_;
  std::set<EpochNumber> after_stand_in_;
};

}  // namespace slowlight
