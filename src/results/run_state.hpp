// What the coordinator knows about a run and its epochs, beyond the segments.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace slowlight {

// A row of epochs.csv. Its number and its times come from its place and its segments.
struct EpochTiming {
  double wall_s = 0;
  double dilation_target = 0;  // 0: as fast as possible
  std::string limited_by;      // compute, exchange latency, bandwidth, imbalance or pacing
  PartitionId slowest_partition = 0;
  std::optional<Duration> lookahead;  // none with one partition
  Duration skew_bound{};              // how far partitions' clocks may differ; 0 with one partition
  uint32_t recoveries = 0;            // how many the run has had so far

  void serialize(auto& archive) {
    archive(wall_s, dilation_target, limited_by, slowest_partition, lookahead, skew_bound, recoveries);
  }
};

// The part of summary.json that no segment holds.
struct RunState {
  enum class Status : uint8_t { kRunning, kComplete, kAborted, kDetached };

  Status status = Status::kRunning;
  std::string reason;  // why it ended or was aborted
  double wall_s = 0;   // since launch, set-up included
  double setup_s = 0;
  double cpu_s = 0;  // on all machines, guests included
  uint32_t partitions = 0;
  std::optional<Duration> lookahead;
  Duration skew_bound{};
  uint32_t recoveries = 0;
  std::string identity;
  uint32_t model = 0;
};

// Of a run with jobs, whose waits hide when its flows will start.
struct JobProgress {
  float share = 0;   // of the traffic that is through
  float wall_s = 0;  // that the epochs have taken for it
};

}  // namespace slowlight
