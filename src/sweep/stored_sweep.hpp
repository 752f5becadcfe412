// A sweep's folder, packed or not, as the source of a new sweep. Each run has its own experiment.yaml there.
#pragma once

#include "sweep/combinations.hpp"
#include "sweep/listing.hpp"

namespace slowlight {

// In a packed sweep, this has the table and the runs.
inline constexpr const char* kPackedRuns = "runs";

// Begins a packed run's experiment.yaml, if it is true. Up to release 0.3.0 no pack had it.
inline constexpr const char* kPackedHeading = "# Packed by slowlight. Its programs need no shell's PATH.";

class StoredSweep {
 public:
  // Throws InputError unless the folder has all its runs.
  explicit StoredSweep(const Path& folder);

  const std::vector<ListedRun>& runs() const { return runs_; }
  // Throws InputError if one of `overrides` touches a varied key.
  Combinations combinations(const std::vector<std::string>& overrides = {}) const;

  // Prints how the digests and figures of the new sweep in `output` compare. False if any differs.
  bool compare_with(const Path& output) const;

 private:
  Path folder_;
  std::vector<ListedRun> runs_;
};

}  // namespace slowlight
