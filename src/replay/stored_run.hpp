// A run as its output folder holds it: the committed epochs and, after a guest's failure, the one that was
// not.
#pragma once

#include <optional>

#include "cluster/inputs/identity.hpp"
#include "cluster/inputs/run_inputs.hpp"
#include "cluster/protocol/options.hpp"
#include "cluster/store/manifest.hpp"
#include "files/file_store.hpp"
#include "results/records.hpp"

namespace slowlight::replay {

class StoredRun {
 public:
  // Throws InputError if `folder` is no output folder.
  explicit StoredRun(Path folder);

  const Path& folder() const { return folder_; }
  const RunInputs& inputs() const { return inputs_; }
  const Pins& pins() const { return pins_; }
  uint32_t model() const { return model_of(inputs_, history_); }
  bool is_complete() const { return history_.is_complete(); }
  bool has_failed_at_end() const;  // after the final SIGTERM
  VirtualTime end() const { return crash_ ? crash_->end : history_.end(); }

  size_t segment_count() const { return history_.epochs.size() + (crash_ ? 1 : 0); }
  Segment segment(size_t index) const;

  // The host's totals at the end.
  std::optional<HostTotals> totals(HostId host) const;

  // Whether it holds all that reached `host` before `until`, under today's model.
  bool has_recorded(HostId host, VirtualTime until) const;

  // Copies the run's files to a store that has its pins.
  void provide_blobs(FileStore& store) const;

  // Runs the experiment again into `output`, with the same files, and records the host's arrivals.
  StoredRun record(HostId host, VirtualTime until, const Path& output, const ClusterOptions& placement) const;

  RunId id() const { return history_.run.id; }

 private:
  Path folder_;
  History history_;
  RunInputs inputs_;
  Pins pins_;
  std::optional<Segment> crash_;
};

}  // namespace slowlight::replay
