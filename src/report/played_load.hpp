// A cool-down lasts until a run's own flows are done, so runs' counts can be compared only as rates.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "base/file.hpp"

namespace slowlight {

inline constexpr const char* kRateEnding = "_per_load_ms";  // of a column's name

struct PlayedLoad {
  bool has_cool_down = false;
  int64_t ns = 0;  // for how long the run played its load, with any cool-down; 0 for a burst

  double rate_of(double count) const { return count * 1e6 / static_cast<double>(ns); }

  // Those that a sweep's tables have, by column.
  std::map<std::string, double> rates_in(const nlohmann::json& summary) const;
};

// Throws Error or YAML::Exception if the folder's settings are damaged.
PlayedLoad played_load(const Path& folder, const nlohmann::json& summary);

}  // namespace slowlight
