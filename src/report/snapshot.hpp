// The tables of a run that is still going, copied as far as they are whole, so that they hold still.
#pragma once

#include <optional>

#include "base/file.hpp"
#include "experiment/experiment.hpp"

namespace slowlight {

class Snapshot {
 public:
  // The experiment, if it is known, tells which tables are the run's, and the epochs up to `end_ns` which
  // series are. Throws Error.
  Snapshot(const Path& run, const std::optional<Experiment>& experiment, int64_t end_ns);
  Snapshot(const Snapshot&) = delete;
  ~Snapshot();

  const Path& folder() const { return folder_; }

 private:
  Snapshot();

  Path folder_;
};

}  // namespace slowlight
