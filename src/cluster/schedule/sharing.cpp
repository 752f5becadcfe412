#include "cluster/schedule/sharing.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <fstream>

#include "base/system.hpp"
#include "cluster/monitor/machine_facts.hpp"

namespace slowlight {
namespace {

// Generous for a loaded host with a small program, and its checkpoint.
constexpr uint64_t kHostBytes = 4 << 20;
constexpr uint64_t kRunBytes = 200 << 20;

// With fewer hosts on a machine, a window's exchange outweighs its work.
constexpr uint64_t kHostsPerWorkerMin = 256;

uint64_t divide_up(uint64_t a, uint64_t b) { return (a + b - 1) / b; }

uint64_t free_memory_bytes() {
  const auto available_kib = read_number("/proc/meminfo", "MemAvailable:");
  return std::min<uint64_t>(allowed_memory_bytes(), available_kib ? *available_kib << 10 : UINT64_MAX);
}

}  // namespace

uint64_t allowed_memory_bytes() {
  rlimit resident{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_RSS, &resident);
  return std::min<uint64_t>(memory_bytes(), resident.rlim_cur);
}

Room Room::of_this_machine() {
  uint64_t process_ids = 32768;
  std::ifstream("/proc/sys/kernel/pid_max") >> process_ids;
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_NPROC, &limit);
  return {usable_cores(), free_memory_bytes() / 8 * 7, std::min<uint64_t>(process_ids, limit.rlim_max) / 2};
}

Room& Room::operator+=(const Room& other) {
  return *this = {cores + other.cores, memory_bytes + other.memory_bytes, processes + other.processes};
}

Room& Room::operator-=(const Room& other) {
  const auto less = [](uint64_t a, uint64_t b) { return a - std::min(a, b); };
  return *this = {less(cores, other.cores), less(memory_bytes, other.memory_bytes),
                  less(processes, other.processes)};
}

Room room_for(uint64_t hosts) { return {1, kRunBytes + hosts * kHostBytes, hosts + 16}; }

uint64_t runs_that_fit(Room each, Room all) {
  return std::min(
      {all.cores / each.cores, all.memory_bytes / each.memory_bytes, all.processes / each.processes});
}

uint32_t runs_side_by_side(SweepSize size, Room room, uint32_t threads) {
  Room each = room_for(size.hosts);
  each.cores = std::max(threads, 1U);
  const uint64_t fit = runs_that_fit(each, room);
  // As few as still take the same number of rounds, so that the last round is full too.
  return divide_up(size.runs, divide_up(size.runs, std::max<uint64_t>(fit, 1)));
}

uint32_t workers_for_each_run(SweepSize size, uint32_t workers, uint64_t memory_bytes) {
  const uint64_t needed = divide_up(room_for(size.hosts).memory_bytes, std::max<uint64_t>(memory_bytes, 1));
  const uint64_t useful = std::min(workers / size.runs, size.hosts / kHostsPerWorkerMin);
  return std::min<uint64_t>(std::max(needed, useful), workers);
}

}  // namespace slowlight
