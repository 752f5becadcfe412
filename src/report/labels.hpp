// Names groups of runs by the few settings that tell them apart.
#pragma once

#include <yaml-cpp/yaml.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace slowlight {

// By dotted key. A fault, a program's command and a list of plain values are each one setting. A feature that
// is given by its options, such as switch.pfc, is "on".
using RunSettings = std::map<std::string, std::string>;

inline constexpr const char* kFeatureOn = "on";

// The last resort, where all that is written down is the same: the name of a run's folder.
inline constexpr const char* kRunKey = "run";

// Among a run's settings, so that one which is still going is never pooled with one that has ended.
inline constexpr const char* kStatusKey = "status";

// Without the seed, or where the experiment lay.
RunSettings settings_in(const YAML::Node& experiment);

// The same down to each key of a fault and each item of a list.
RunSettings pieces_in(const YAML::Node& experiment);

// Faults and commands are named in their own words, which say what their YAML does.
bool is_told_whole(const std::string& key);

// Also within a fault or a list. Empty if the experiment has none.
std::string setting_at(const YAML::Node& experiment, std::string_view key);

// The setting that says which version of a file a group read. A group that did not read it has none.
inline std::string version_key(const std::string& file) { return "version of " + file; }

// As in "tor0<>agg0.1 down at 5ms until 8ms".
std::string describe_fault(const YAML::Node& fault);

// Of a setting that is a number, a size, a time or a rate.
std::optional<double> amount_of(std::string_view value);

struct LabelPart {
  std::string key;
  std::string text;  // as in "traffic.load=0.5", or a variant's name
  std::string value;
  std::optional<double> amount;
  std::vector<std::string> in_step;  // other keys that change with it, and that no sweep shows it to cause
};

struct GroupSettings {
  RunSettings settings;
  RunSettings pieces;  // named only where another piece of the same setting would hide their change
  std::string source;  // the sweep that lists it, or else its own folder
};

// For each group, in the same order of keys. Of settings that differ in step, one that a sweep `varied`
// leads. Between sources, a difference goes unnamed only if it follows from one that is named.
std::vector<std::vector<LabelPart>> labels_of(std::vector<GroupSettings> groups,
                                              const std::set<std::string>& varied);

}  // namespace slowlight
