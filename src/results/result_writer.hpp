// Derives what users read in an output folder from committed epochs, one after the other.
//
// Until the run ends none of it is durable: a new writer starts these files afresh, and is given every
// committed epoch again. It leaves all other files in the folder alone. One thread at a time may use it.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/side_by_side.hpp"
#include "results/audit.hpp"
#include "results/counters.hpp"
#include "results/flow_results.hpp"
#include "results/host_folders.hpp"
#include "results/laps.hpp"
#include "results/polling.hpp"
#include "results/refusals.hpp"
#include "results/timelines.hpp"

namespace slowlight {

// What stands in for the last summary until that is durable: the same text but for its status, and without
// the last newline, since rsync takes a file of the same size and second for the same.
std::string still_running(std::string text);

class ResultWriter {
 public:
  // `experiment` must outlive the writer, and `description` is its experiment.yaml. An earlier summary keeps
  // its counts until the next is published, but says "running". The caller writes crash/, and clears hosts/
  // by WrittenNames.
  ResultWriter(const Path& folder, const Experiment& experiment, ByteView description,
               const Figures& figures = {});
  ResultWriter(const ResultWriter&) = delete;

  // Takes the next epoch, from merge_segments(). Throws Error if it does not start where the last ended or
  // if the audit fails (writing nothing of it), or if a file cannot be written.
  void add_epoch(const Segment& epoch, const EpochTiming& timing);

  // A file that something else has changed or removed, as DerivedFiles judges it. Only a new writer can mend
  // it.
  std::optional<std::string> find_damaged(bool if_in_doubt) const;

  // The hosts' folders may otherwise lag behind the epochs.
  void complete_host_folders();

  // As FlowResults::count_down_in().
  void count_down_in(std::atomic<uint64_t>& flows_left) {
    if (flows_) flows_->count_down_in(flows_left);
  }

  JobProgress job_progress() const;

  // Completes the tables and makes all of it durable, once.
  void finish(RunState::Status status, Laps* laps = nullptr);

  // Replaces summary.json. When the run has ended, first finishes.
  void publish(const RunState& state);

  // The uncommitted epoch in which a guest failed. Only what was refused up to `failure` enters the summary.
  void add_failed_epoch(const Segment& epoch, VirtualTime failure);

  // The one warning that cannot wait for the end, since it may be why that does not come.
  std::optional<std::string> polling_warning() const;

  // For the terminal and the crash report, however the run ended: warnings and unsupported calls.
  std::string remarks() const;

  // For the terminal, once the end is published: packet counts, and slowdown percentiles by flow size.
  std::string closing_table() const;

 private:
  nlohmann::ordered_json summary_json(const RunState& state) const;
  std::vector<std::string> warnings() const;

  DerivedFiles files_;
  OutputContext context_;
  Audit audit_{context_};
  HostFolders host_folders_{files_, context_.topology.hosts()};
  std::vector<std::unique_ptr<Output>> outputs_;
  std::optional<Counters> counters_;                   // earlier models have none
  std::unique_ptr<FlowResults> flows_;                 // if there is traffic
  std::vector<Output*> all_{&audit_, &host_folders_};  // of those four kinds
  EpochTable epoch_table_{context_};
  Refusals refusals_;
  PollingWatch polling_{context_.experiment.host};
  const bool lists_log_;

  bool is_finished_ = false;
  uint64_t epochs_ = 0;
  VirtualTime end_;
  double epochs_wall_s_ = 0;
  std::vector<uint64_t> recovered_in_epochs_;  // one entry a recovery
  bool is_flushing_ = false;
  Aside flushing_;  // of the hosts' folders, beside all that remains to be done
};

// Changes the status and the reason in a folder's summary.json, durably. A run that goes on again loses the
// figures that only an end gives.
void restate_summary(const Path& folder, RunState::Status status, const std::string& reason);

}  // namespace slowlight
