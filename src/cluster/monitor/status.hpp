// `slowlight status`. The coordinator only lists its workers in a file in the output folder. The clocks come
// from the workers themselves, so they can be had while the coordinator is stopped or gone.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cluster/monitor/clock_file.hpp"
#include "cluster/protocol/messages.hpp"

namespace slowlight {

// A worker's answer to any message on a Service::kStatus connection.
struct WorkerStatus {
  ClockReading times;
  std::string clock_file;  // tells it from another worker, to which an address may lead from elsewhere
  bool cut_off = false;    // from the coordinator, or from a peer

  // For the failure timeout or longer:
  bool disk_is_stalled = false;
  bool is_held_up = false;  // it has had no order

  bool may_advance = false;  // nothing but its peers would stop it
  void serialize(auto& archive) {
    archive(times, clock_file, cut_off, disk_is_stalled, is_held_up, may_advance);
  }
};

// Readable by its owner only, and removed when the run ends.
struct Roster {
  std::string state;  // starting, running, recovering, or frozen for a move
  std::optional<Duration> lookahead;
  std::vector<MachineInfo> partitions;
  std::vector<PartitionId> idle, vacant;  // those that sit out, and of those the ones whose workers are lost
  uint32_t spares = 0;
  std::string secret;       // opens Service::kStatus only, for this run only; unrelated to the token
  Incarnation incarnation;  // in which the partitions were given out
  std::string hindrance;    // that only the coordinator knows of

  void serialize(auto& archive) {
    archive(state, lookahead, partitions, idle, vacant, spares, secret, incarnation, hindrance);
  }
};

inline constexpr const char* kRosterFile = ".roster";

struct RunStatus {
  struct Partition {
    size_t id = 0;
    MachineInfo machine;
    std::optional<WorkerStatus> answer;
    std::optional<ClockReading> times;
  };

  std::string state;
  std::string reason;  // why it is frozen, or why it ended
  int64_t committed_ns = 0;
  bool may_lack_commits = false;  // so how far the run is committed is not known
  uint32_t recoveries = 0;
  uint32_t spares = 0;
  std::optional<int64_t> lookahead_ns;
  std::vector<Partition> partitions;
};

// Empty if there is none. Throws Error if it cannot be read.
nlohmann::json summary_at_hand(const Path& output);

// Returns within two seconds. Throws InputError if the folder holds no run.
RunStatus ask_status(const Path& output);

}  // namespace slowlight
