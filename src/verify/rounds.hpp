// The tables of groups of flows. Those of a job's are checked with the job.
#pragma once

#include "base/table_reader.hpp"
#include "verify/record.hpp"

namespace slowlight::verify {

inline constexpr const char* kRoundColumns = "first_flow,last_flow,flows,start_ns,completion_ns";

// `column` is that of start_ns. Either time may be kNoEnd.
void expect_round_times(const TableReader& row, size_t column, int64_t start_ns, int64_t done_ns);

}  // namespace slowlight::verify
