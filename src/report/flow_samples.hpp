// The measured flows of one class in one run, already in the orders that the figures need.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <span>
#include <vector>

#include "base/file.hpp"

namespace slowlight {

// An unfinished flow's figures are infinite.
struct FlowSamples {
  struct Sample {
    double slowdown = 0;
    uint64_t bytes : 63 = 0;
    bool outlived : 1 = false;
  };

  std::vector<Sample> by_slowdown;
  std::vector<uint64_t> sizes;    // ascending
  std::vector<double> times_us;   // likewise
  nlohmann::json::array_t table;  // the closing table's rows
  bool knows_load_end = true;     // model 1 did not
  bool has_waits = false;         // some of its flows waited for others, which their times include
};

// By class.
std::map<std::string, FlowSamples> read_flow_samples(const Path& folder, const nlohmann::json& summary);

// The closing table's rows, for these runs together.
nlohmann::json slowdown_table(const std::string& kind, std::span<const FlowSamples* const> runs);

}  // namespace slowlight
