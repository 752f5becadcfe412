// partitions.csv: where each partition's wall time went in each epoch. It is a log of the machines, not a
// result: an epoch that was run again after a failure is listed again.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "results/epoch.hpp"
#include "results/listed_log.hpp"

namespace slowlight::pacing {

inline constexpr std::string_view kCostTableName = kListedLogName;
inline constexpr std::string_view kCostTableHeader =
    "epoch,start_ns,end_ns,partition,wall_s,compute_s,critical_s,exchange_s,pacing_s,checkpoint_s,latency_s,"
    "windows,frames_sent,bytes_sent,bytes_received,memory_bytes,shape,busy,packets,longest_s,sending_s,"
    "move_s,disk_s,robbed,half_s,most_s,last_s,tail_s,late_start_s,joined_s,ready_s,finished_s,saved_s,"
    "copied_s\n";

// A row for each partition.
std::string cost_rows(uint64_t epoch, VirtualTime start, VirtualTime end, std::span<const EpochCosts> costs);

struct CostRow {
  uint64_t epoch = 0;
  VirtualTime start, end;
  PartitionId partition = 0;
  EpochCosts costs;
};

// Throws Error unless it is the header and whole rows.
std::vector<CostRow> parse_cost_table(std::string text);

}  // namespace slowlight::pacing
