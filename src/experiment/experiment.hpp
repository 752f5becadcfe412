// An experiment, resolved into plain values. The coordinator reads the user's files once and ships this,
// encoded; a worker parses nothing and opens none of them.
//
// Each section has its own header and parser: see setting.hpp for how one is written.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/file.hpp"
#include "experiment/fault_rules.hpp"
#include "experiment/host_settings.hpp"
#include "experiment/measure_settings.hpp"
#include "experiment/programs.hpp"
#include "experiment/switch_settings.hpp"
#include "topology/settings.hpp"
#include "traffic/settings.hpp"

namespace slowlight {

enum class SyncMode : uint8_t { kStrict, kCausal };

struct Experiment {
  uint64_t seed = 1;
  VirtualTime stop;                // the latest end
  std::optional<double> dilation;  // the factor to hold; empty for as fast as possible
  SyncMode sync = SyncMode::kStrict;

  TopologySettings topology;
  SwitchSettings switches;
  HostSettings host;
  std::vector<ProgramSettings> programs;
  std::map<std::string, std::string> vars;
  std::optional<TrafficSettings> traffic;
  TraceSettings trace;
  std::vector<Fault> faults;
  std::vector<FaultRule> fault_rules;  // what they drew is among the faults
  MeasureSettings measure;
  std::vector<std::string> show;  // absolute: further files and folders that programs may read
  std::vector<std::string> hide;  // absolute: those that they may look for, and must miss

  Duration base_round_trip{};  // the longest on an empty network, with every delay
  std::string folder;          // absolute: where the file lies, which programs see as their working folder
  std::string resolved_yaml;   // with defaults, variant and --set applied; loads again as it is
  std::vector<Bytes> retired;  // what an earlier release stored in fields that are gone

  void serialize(auto& archive) {
    archive(seed, stop, dilation, sync, topology, switches, host, programs, vars, traffic, trace);
    archive(faults, fault_rules, measure, show, hide, base_round_trip, folder, resolved_yaml, retired);
  }
};

// For a setting that gives `time`, at which something is to begin.
void require_before_stop(const Setting& setting, VirtualTime time, const Experiment& experiment);

// Takes out what the fault rules drew, so that what is left is the same for every seed.
void forget_drawn_faults(Experiment& experiment);

// `overrides` are the KEY=VALUE of each --set, in order; `variant=NAME` is one of them.
// Throws InputError, naming the file, the line and the remedy.
Experiment load_experiment(const Path& file, const std::vector<std::string>& overrides = {});

// The same for text that is taken to lie at `file`.
Experiment parse_experiment(std::string_view yaml, const Path& file,
                            const std::vector<std::string>& overrides = {});

// The same for a parsed file, which it turns into the resolved one.
Experiment resolve_experiment(Document& document, const Path& file,
                              const std::vector<std::string>& overrides);

// The output folder's experiment.yaml. `program_hashes` maps each executable to a hash of its content.
std::string to_yaml(const Experiment& experiment, const std::map<std::string, std::string>& program_hashes);

// The host's programs, in the file's order, which numbers their stdout files. Perhaps none.
std::vector<Launch> launch_for(const Experiment& experiment, HostId host);

}  // namespace slowlight
