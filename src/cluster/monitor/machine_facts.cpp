#include "cluster/monitor/machine_facts.hpp"

#include <sched.h>
#include <sys/times.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <numeric>
#include <random>
#include <sstream>

#include "base/side_by_side.hpp"
#include "base/system.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {

// Like a run, it mixes system calls, copies and hashing.
double speed_of_this_thread() {
  constexpr double kProbeSeconds = 0.01;
  Bytes from(1 << 20, 'x');
  Bytes to(4096, 'x');
  const double start = thread_cpu_seconds();
  double used = 0;
  size_t steps = 0;
  for (; (used = thread_cpu_seconds() - start) < kProbeSeconds; ++steps) {
    for (size_t page = steps * 16; page < (steps + 1) * 16; ++page) {
      const size_t offset = page * 37 % 256 * to.size();
      from.copy(to.data(), to.size(), offset);
      from[offset] = static_cast<char>(checksum(to));
    }
  }
  return static_cast<double>(steps) / used;
}

cpu_set_t allowed_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

CoreTimes core_times() {
  CoreTimes times;
  const cpu_set_t cores = allowed_cores();
  const auto tick_s = 1.0 / static_cast<double>(sysconf(_SC_CLK_TCK));
  std::ifstream stat("/proc/stat");
  std::string line;
  std::getline(stat, line);
  while (std::getline(stat, line) && line.starts_with("cpu")) {
    int core = 0;
    double user = 0, nice = 0, system = 0, idle = 0, iowait = 0, irq = 0, softirq = 0, steal = 0;
    std::istringstream(line.substr(3)) >> core >> user >> nice >> system >> idle >> iowait >> irq >>
        softirq >> steal;
    if (!CPU_ISSET(core, &cores)) continue;
    times.busy_s += tick_s * (user + nice + system + irq + softirq);
    times.stolen_s += tick_s * steal;
  }
  return times;
}

uint32_t usable_cores() {
  cpu_set_t mask;
  const uint64_t cores = sched_getaffinity(0, sizeof mask, &mask) == 0 ? CPU_COUNT(&mask) : CPU_SETSIZE;
  return std::min(cores, read_cgroup_limits().cores);
}

uint64_t installed_memory_bytes() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
}

uint64_t memory_bytes() { return std::min(installed_memory_bytes(), read_cgroup_limits().memory_bytes); }

std::string boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  // Virtual machines that were cloned from one running image share the kernel's id.
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return id + name.data();
}

// A mean, since a run is slowed by whatever else uses the cores' caches and other threads. One core's best
// moment shared the work out worse than no reading at all (journal/sixteen-machines.md).
double measure_speed() {
  constexpr size_t kCoresMax = 4;
  std::vector<double> speeds(std::min<size_t>(usable_cores(), kCoresMax));
  side_by_side(speeds.size(), [&](size_t core) { speeds[core] = speed_of_this_thread(); });
  return std::max(std::reduce(speeds.begin(), speeds.end()) / static_cast<double>(speeds.size()), 1.0);
}

double process_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double children_cpu_seconds() {
  tms used{};
  times(&used);
  return static_cast<double>(used.tms_cutime + used.tms_cstime) / static_cast<double>(sysconf(_SC_CLK_TCK));
}

std::string view_of_files() {
  std::error_code unknown;
  const Path mounts = std::filesystem::read_symlink("/proc/self/ns/mnt", unknown);
  return unknown ? std::to_string(random_word()) : boot_id() + mounts.string();
}

uint64_t random_word() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

}  // namespace slowlight
