// What Linux says of processes, and the limits that it sets on this one.
#pragma once

#include <sys/resource.h>

#include <optional>
#include <vector>

#include "base/file.hpp"

namespace slowlight {

// The number that the file starts with, or that follows the word `after`. Nothing for "max" or -1.
std::optional<uint64_t> read_number(const Path& path, std::string_view after = {});

// 'R' running, 'S' asleep, and so on. Nothing if there is no such process.
std::optional<char> process_state(pid_t pid);

// To the hard limit. Returns the new one.
uint64_t raise_soft_limit(__rlimit_resource resource);

// The folders of this process's control groups, of either version, that may limit its cores, memory or
// processes, and of all above them. `root` is where /proc and the mounts are looked for.
std::vector<Path> control_groups(const Path& root = "/");

// The tightest of those groups' limits, as a container or a batch system sets them.
struct CgroupLimits {
  uint64_t cores = UINT64_MAX;  // the CPU quota, rounded down, and at least one
  uint64_t memory_bytes = UINT64_MAX;
  // The groups that set them, whose processes all share them. Of two with one limit it is the higher.
  Path cores_group;
  Path memory_group;
};

CgroupLimits read_cgroup_limits(const Path& root = "/");

// How often the calling thread has left its core: to sleep, and because another thread took it.
struct ThreadSwitches {
  uint64_t slept = 0, displaced = 0;
};
ThreadSwitches thread_switches();

}  // namespace slowlight
