#include "base/system.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <iterator>
#include <sstream>

namespace slowlight {
namespace {

// This process's group in the hierarchy that is mounted with these options. Version 2 names no controllers.
std::optional<Path> own_group(const Path& root, bool is_version_2, const std::string& options) {
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string number, names, group;
       getline(groups, number, ':') && getline(groups, names, ':') && getline(groups, group);) {
    const std::string first = ',' + names.substr(0, names.find(',')) + ',';
    if (is_version_2 ? names.empty() : (',' + options + ',').find(first) != options.npos) return group;
  }
  return std::nullopt;
}

// Version 1 has a dozen hierarchies.
bool sets_limits(const std::string& options) {
  return std::ranges::any_of(std::array{",cpu,", ",memory,", ",pids,"}, [&](const char* name) {
    return (',' + options + ',').find(name) != options.npos;
  });
}

}  // namespace

std::optional<uint64_t> read_number(const Path& path, std::string_view after) {
  std::ifstream file(path);
  for (std::string word; word != after && file >> word;) {
  }
  int64_t number = 0;
  return file >> number && number >= 0 ? std::optional(number) : std::nullopt;
}

std::optional<char> process_state(pid_t pid) {
  std::string line;
  getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  const size_t name_end = line.rfind(") ");
  return name_end != line.npos ? std::optional(line[name_end + 2]) : std::nullopt;
}

uint64_t raise_soft_limit(__rlimit_resource resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  return setrlimit(resource, &raised) == 0 ? limit.rlim_max : limit.rlim_cur;
}

std::vector<Path> control_groups(const Path& root) {
  std::vector<Path> folders;
  std::ifstream mounts(root / "proc/self/mountinfo");
  for (std::string line; getline(mounts, line);) {
    // ID PARENT DEVICE TOP MOUNT-POINT ... - TYPE SOURCE OPTIONS. TOP is the group that the mount shows.
    std::istringstream fields(line);
    const std::vector<std::string> words(std::istream_iterator<std::string>(fields), {});
    if (words.size() < 10 || !words[words.size() - 3].starts_with("cgroup")) continue;
    const bool is_version_2 = words[words.size() - 3] == "cgroup2";
    if (!is_version_2 && !sets_limits(words.back())) continue;
    const auto group = own_group(root, is_version_2, words.back());
    if (!group) continue;
    folders.push_back(root / Path(words[4]).relative_path());
    for (const Path& part : group->lexically_relative(words[3])) {
      if (part == ".." || part == ".") break;
      folders.push_back(folders.back() / part);
    }
  }
  return folders;
}

CgroupLimits read_cgroup_limits(const Path& root) {
  CgroupLimits limits;
  double least_share = INFINITY;
  for (const Path& group : control_groups(root)) {
    const auto limit = [&](const char* name) { return read_number(group / name).value_or(UINT64_MAX); };
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      if (limit(name) >= limits.memory_bytes) continue;
      limits.memory_bytes = limit(name);
      limits.memory_group = group;
    }
    uint64_t quota = 0;
    uint64_t period = 0;
    if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
      quota = limit("cpu.cfs_quota_us");
      period = limit("cpu.cfs_period_us");
    }
    if (quota == UINT64_MAX || period == 0) continue;
    const double share = static_cast<double>(quota) / static_cast<double>(period);
    if (share >= least_share) continue;
    least_share = share;
    limits.cores = std::max<uint64_t>(quota / period, 1);
    limits.cores_group = group;
  }
  return limits;
}

ThreadSwitches thread_switches() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return {static_cast<uint64_t>(usage.ru_nvcsw), static_cast<uint64_t>(usage.ru_nivcsw)};
}

}  // namespace slowlight
