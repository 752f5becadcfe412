// Which line of a flow table is its header, and which column is which.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "experiment/formats/data_file.hpp"

namespace slowlight {

struct FlowHeader {
  // Those before kClass are required.
  enum Column : uint8_t {
    kSource,
    kDestination,
    kBytes,
    kStart,
    kClass,
    kFlow,
    kAfter,
    kDelay,
    kSourceNic,
    kDestinationNic
  };
  static constexpr std::array<std::string_view, 10> kNames = {
      "src", "dst", "bytes", "start_ns", "class", "flow", "after", "delay_ns", "src_nic", "dst_nic"};
  static constexpr size_t kAbsent = SIZE_MAX;

  char delimiter = ',';
  bool is_aligned = false;  // by runs of blanks
  std::vector<std::string> names;
  std::array<size_t, kNames.size()> position{};
  uint64_t line = 0;
};

// Whether a cell under bytes asks for a flow without an end.
bool is_endless(std::string_view size);

FlowHeader match_flow_header(std::string_view line, char delimiter);

// Leaves the file at the line after it.
FlowHeader find_flow_header(DataFile& file);

}  // namespace slowlight
