// What a coordinator's process and a worker say about the worker's machine.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "cluster/store/state_folder.hpp"
#include "supervisor/process/machine.hpp"

namespace slowlight {

// A worker, as it describes itself.
struct MachineInfo {
  std::string address;  // NAME:PORT, at which its peers reach it
  int32_t pid = 0;
  uint32_t threads = 0;
  uint64_t memory_bytes = 0;
  double speed = 0;        // of one thread, measured at start-up; comparable between machines only
  std::string boot_id;     // the same for workers on one machine
  DiskId disk = 0;         // the same for workers that share a state folder
  std::string clock_file;  // where it publishes its times
  std::string name;        // its line in the list of machines, if any
  // ADDR:PORT, for `status`, which may know neither the name in `address` nor the coordinator's machine.
  std::vector<std::string> aliases;

  supervisor::MachineLimits limits;  // as it started. Only Hello carries them.

  uint64_t family = 0;  // likewise

  // What the Gauger has found out since.
  double robbed = 0;    // the time that its threads lose, over the time that they run
  double stopped = 0;   // the same for stops of its process alone
  double gauged_s = 0;  // for which its cores have been watched
  WallDuration round_trip = WallDuration::max();  // the least

  void serialize(auto& archive) {
    archive(address, pid, threads, memory_bytes, speed, boot_id, disk, clock_file, name, aliases);
  }
};

inline bool are_apart(std::span<const MachineInfo> workers) {
  return !workers.empty() && workers.front().boot_id != workers.back().boot_id;
}

namespace message {

// ---- When its disk is full: see room_asker.hpp.

// Answered by RoomChecked, once the output disk has room.
struct LacksRoom {
  void serialize(auto&) {}
};

struct RoomChecked {
  bool was_full = false;
  void serialize(auto& archive) { archive(was_full); }
};

// ---- About its cores: see gauger.hpp.

// Answered at once by Gauged.
struct Gauge {
  WallDuration asked{};
  bool probes = false;
  bool skips = false;  // the time since the last, in which the run's start or a shift has crowded its cores
  bool warms = false;  // its cores meanwhile, as it would at work
  void serialize(auto& archive) { archive(asked, probes, skips, warms); }
};

struct Gauged {
  WallDuration asked{};
  double robbed = 0, stopped = 0, watched_s = 0;
  double speed = 0;  // as in MachineInfo, but the mean of all its probes; zero before the first
  void serialize(auto& archive) { archive(asked, robbed, stopped, watched_s, speed); }
};

// ---- For a sweep.

// Answered by Surveyed.
struct Survey {
  void serialize(auto&) {}
};

struct Surveyed {
  uint64_t family = 0;  // the same for a worker and those that it has added
  bool can_add_workers = false;
  uint64_t memory_bytes = 0;          // that runs may take
  uint64_t processes = 0;             // likewise
  std::map<RunId, EpochNumber> runs;  // how far each got here
  void serialize(auto& archive) { archive(family, can_add_workers, memory_bytes, processes, runs); }
};

// Start another worker on this machine.
struct AddWorker {
  void serialize(auto&) {}
};

// Answered by Claimed. One of no cores only ends the last, and has no answer. A further one
// changes the memory of the last.
struct Claim {
  uint64_t number = 0;
  uint64_t sweep = 0;
  uint32_t run = 0;  // of the sweep
  uint32_t cores = 0;
  uint64_t memory_bytes = 0;
  void serialize(auto& archive) { archive(number, sweep, run, cores, memory_bytes); }
};

struct Claimed {
  uint64_t number = 0;
  uint32_t cores = 0;  // none if it is refused
  std::string holder;  // then: who has them
  void serialize(auto& archive) { archive(number, cores, holder); }
};

// ---- For `slowlight clean`.

// Remove these, unless the state folder is in use. Answered by Tidied.
struct Tidy {
  std::vector<RunId> runs;
  void serialize(auto& archive) { archive(runs); }
};

struct Tidied {
  struct Leftover {
    RunId run = 0;
    std::vector<std::string> outputs;  // all the folders that it is known to have had
    uint64_t bytes = 0;
    void serialize(auto& archive) { archive(run, outputs, bytes); }
  };
  std::string folder;
  bool is_in_use = false;  // by a worker that is alive
  std::vector<Leftover> left;
  std::string problem;
  void serialize(auto& archive) { archive(folder, is_in_use, left, problem); }
};

}  // namespace message
}  // namespace slowlight
