// One group of files that is derived from the committed epochs. outputs.cpp lists those that a run has.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "experiment/experiment.hpp"
#include "results/derived_files.hpp"
#include "results/records.hpp"
#include "results/run_state.hpp"
#include "topology/topology.hpp"

namespace slowlight {

// What every output knows. It outlives them.
struct OutputContext {
  DerivedFiles& files;
  const Experiment& experiment;
  Topology topology;
  std::vector<std::string> node_names;
};

struct CommittedEpoch {
  uint64_t number = 0;
  const Segment& records;  // merged
  const EpochTiming& timing;
};

// Its constructor starts its files afresh. Outputs work side by side, each on its own files.
class Output {
 public:
  virtual ~Output() = default;
  virtual void add_epoch(const CommittedEpoch& epoch) = 0;

  // Before finish(), unless the run was aborted.
  virtual void note_complete() {}

  // The run has ended, or was aborted, at `end`.
  virtual void finish(VirtualTime /*end*/) {}

  // Adds its own keys to the summary.
  virtual void describe(nlohmann::ordered_json& /*summary*/) const {}

  // One line about the run so far that its user must not miss, for the summary and the closing table.
  virtual std::optional<std::string> warning() const { return std::nullopt; }
};

class FlowResults;

// Makes the outputs that work figures out, where the others only list records.
class Figures {
 public:
  virtual ~Figures() = default;
  virtual std::unique_ptr<FlowResults> flows(const OutputContext& context) const;
  virtual std::unique_ptr<Output> ports(const OutputContext& context) const;
  virtual std::unique_ptr<Output> goodput(const OutputContext& context) const;
  virtual bool has_counters() const { return true; }
  virtual bool lists_log() const { return true; }
};

// All but the audit, the hosts' folders, the flows, the counters and the table of epochs, which the writer
// needs for itself.
std::vector<std::unique_ptr<Output>> make_outputs(const OutputContext& context, const Figures& figures);

}  // namespace slowlight
