// The runs of a sweep: every combination of the varied settings, and of the file's scenarios and variants
// unless one is chosen. Each is worked out when it is asked for, so memory does not grow with their number.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/inputs/experiment_source.hpp"

namespace slowlight {

struct Combination {
  std::string name;                    // of its folder
  std::vector<std::string> values;     // one for each key; empty for one that only other scenarios vary
  std::vector<std::string> overrides;  // all that make it of the experiment's file, as KEY=VALUE
  Path file;                           // if it has one of its own
};

struct Combinations {
  // The values of one key, or of a scenario's name and the keys that scenarios vary.
  using Step = std::vector<std::string>;

  std::vector<std::string> overrides;  // that all share
  std::vector<std::string> keys;
  std::vector<std::vector<Step>> axes;  // a run takes a step of each, which gives it a value for each key
  size_t count = 1;
  std::set<std::string> named_keys;  // whose values are names from the file, and so may be no YAML
  std::vector<Combination> stored;   // of a sweep that runs again, in place of the axes

  // The last key varies fastest.
  Combination at(size_t index) const;
};

// Each of `varied` is KEY=V1,V2..., where a comma within brackets, braces or quotes belongs to its value.
// A value may be a range of whole numbers, such as 1..30. Throws InputError.
Combinations combine(const ExperimentSource& source, const std::vector<std::string>& overrides,
                     const std::vector<std::string>& varied);

}  // namespace slowlight
