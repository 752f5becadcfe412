// Names groups of runs by the few settings that tell them apart.
#pragma once

#include <yaml-cpp/yaml.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace slowlight {

// By dotted key. A fault, a program's command and a list of plain values are each one setting.
using RunSettings = std::map<std::string, std::string>;

// The last resort, where all that is written down is the same: the name of a run's folder.
inline constexpr const char* kRunKey = "run";

// Without the seed, or where the experiment lay.
RunSettings settings_in(const YAML::Node& experiment);

// As in "tor0<>agg0.1 down at 5ms until 8ms".
std::string describe_fault(const YAML::Node& fault);

struct LabelPart {
  std::string key;
  std::string text;              // as in "traffic.load=0.5", or a variant's name
  std::optional<double> amount;  // of a setting that is a number, a size, a time or a rate
};

// For each group, in the same order of keys. Of settings that differ in step, one that a sweep `varied`
// leads.
std::vector<std::vector<LabelPart>> labels_of(std::vector<RunSettings> groups,
                                              const std::set<std::string>& varied);

}  // namespace slowlight
