// Reads flows.csv, checking each row by itself. It may have millions, so it can be read in parts.
#pragma once

#include <cmath>
#include <functional>
#include <span>

#include "base/table_reader.hpp"
#include "verify/record.hpp"

namespace slowlight::verify {

// An ideal time from here on, after 53 days, is left empty.
inline constexpr int64_t kIdealsEndNs = INT64_MAX / 2 / 1000;

inline int64_t ideal_in(const TableReader& row, size_t column, int64_t from_ns = 0) {
  return row.text(column).empty() ? kIdealsEndNs - from_ns : row.integer(column);
}

struct FlowRow {
  int64_t id = 0;
  uint64_t source = 0, destination = 0;
  int64_t bytes = 0;  // 0 for a flow without an end
  std::string_view kind;
  int64_t start_ns = 0, ideal_ns = 0;
  int64_t done_ns = kNoEnd;
  bool has_waited = false;
  uint64_t source_link = 0, destination_link = 0;  // those that leave its NICs

  bool is_inside() const { return source == destination; }

  double slowdown() const {
    return done_ns == kNoEnd ? INFINITY
                             : static_cast<double>(done_ns - start_ns) / static_cast<double>(ideal_ns);
  }
};

// It has the column `waited` if the traffic is of a kind whose flows may wait.
bool marks_waits(const Record& record);

// Into how many parts the table is worth dividing.
size_t flow_parts(const Record& record);

// Gives `take` the rows of one part. Their ids go up by one, from 0 in the first part. In any other, the row
// that an error names is right only if the first id is.
void read_flows(const Record& record, size_t part, size_t parts,
                const std::function<void(const FlowRow&)>& take);

// The same for the whole table, which other threads read ahead. `take` gets many rows at a time, and at last
// none. They stay until its next call has returned or, if this throws, until `on_error` has.
void read_all_flows(const Record& record, const std::function<void(std::span<const FlowRow>)>& take,
                    const std::function<void()>& on_error);

}  // namespace slowlight::verify
