#include "supervisor/process/machine.hpp"

#include <cpuid.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "base/error.hpp"
#include "base/system.hpp"
#include "contract/protocol.hpp"
#include "contract/translation.hpp"

namespace slowlight::supervisor {
namespace {

// An idle host running the smallest static program, with its page tables and kernel objects.
constexpr uint64_t kHostBytesMin = 150 << 10;
constexpr uint64_t kSpare = 64;  // descriptors and threads for the rest of the worker

constexpr std::string_view kShareProcesses =
    " Or raise host.per_process, so that more hosts share a process.";

void check_cpu() {
  constexpr uint64_t kUserFsGsBase = 2;
  constexpr unsigned kLevel3 = bit_FMA | bit_MOVBE | bit_F16C;
  unsigned unused = 0;
  unsigned features = 0;
  __cpuid(1, unused, unused, features, unused);
  const std::pair<const char*, bool> needed[] = {
      {"x86-64-v3 (AVX2, BMI2, FMA)",
       __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") && (features & kLevel3) == kLevel3},
      {"AES", features & bit_AES},
      {"PCLMUL", features & bit_PCLMUL},
      {"FSGSBASE, which Linux allows from 5.9", getauxval(AT_HWCAP2) & kUserFsGsBase},
  };
  for (const auto& [name, present] : needed) {
    if (present) continue;
    throw InputError(
        "this machine lacks {}, and every guest is shown a CPU that has it.\nUse a newer machine.", name);
  }
}

constexpr uint64_t kMegabyte = 1'000'000;

struct Need {
  Resource resource;
  uint64_t amount;
  std::string_view unit;
  std::string_view other_remedy;
};

// A pack has a file of blocks. A thread has a doorbell, a zygote, and files for a checkpoint. Two workers
// that dial each other at once keep both streams.
std::array<Need, 6> amounts_of(const MachineNeeds& needs) {
  const uint64_t file_bytes = needs.pack_hosts_max * contract::block::kBytes;
  const uint64_t addresses =
      needs.hosts * (contract::block::kNearBytes + contract::protocol::BlockPlace::kFarMapped.bytes) +
      file_bytes + contract::translation::kCacheBytes;
  return {{{Resource::kDescriptors, needs.packs + 5 * needs.threads + 2 * needs.peers + kSpare, "descriptors",
            kShareProcesses},
           {Resource::kProcessIds, needs.processes + 3 * needs.threads + 4, "process ids", kShareProcesses},
           {Resource::kMemory, needs.hosts * kHostBytesMin / kMegabyte, "MB of memory at the very least"},
           {Resource::kAddresses, addresses / kMegabyte, "MB of address space"},
           {Resource::kFileSize, file_bytes / kMegabyte, "MB for a sparse file in memory"},
           {Resource::kMappings, std::max<uint64_t>(3 * needs.packs + 1000, contract::kProcessMappingsMax),
            "mappings", kShareProcesses}}};
}

struct Limit {
  Resource resource;
  uint64_t left;
  std::string name;
};

std::vector<Limit> read_limits() {
  std::vector<Limit> limits;
  const auto add = [&](Resource resource, std::optional<uint64_t> limit, uint64_t used, std::string name) {
    if (limit) limits.push_back({resource, *limit - std::min(*limit, used), std::move(name)});
  };
  const auto megabytes = [](std::optional<uint64_t> count, uint64_t unit = 1) {
    return count ? std::optional(*count * unit / kMegabyte) : std::nullopt;
  };
  add(Resource::kDescriptors, raise_soft_limit(RLIMIT_NOFILE), 0,
      "the hard limit on open files (ulimit -Hn)");

  struct sysinfo system {};
  sysinfo(&system);
  const uint64_t user_limit = raise_soft_limit(RLIMIT_NPROC);
  if (geteuid() != 0) add(Resource::kProcessIds, user_limit, 0, "the hard limit on processes (ulimit -Hu)");
  add(Resource::kProcessIds, read_number("/proc/sys/kernel/pid_max"), system.procs,
      "the sysctl kernel.pid_max");
  add(Resource::kProcessIds, read_number("/proc/sys/kernel/threads-max"), system.procs,
      "the sysctl kernel.threads-max");
  add(Resource::kMemory, megabytes(read_number("/proc/meminfo", "MemAvailable:"), 1024), 0,
      "this machine's memory");
  for (const Path& group : control_groups()) {
    add(Resource::kProcessIds, read_number(group / "pids.max"),
        read_number(group / "pids.current").value_or(0), group / "pids.max");
    for (const auto& [limit, used] :
         {std::pair("memory.max", "anon"), {"memory.limit_in_bytes", "total_rss"}}) {
      add(Resource::kMemory, megabytes(read_number(group / limit)),
          megabytes(read_number(group / "memory.stat", used)).value_or(0), group / limit);
    }
  }
  raise_soft_limit(RLIMIT_DATA);
  add(Resource::kAddresses, megabytes(raise_soft_limit(RLIMIT_AS)), 0, "the hard limit (ulimit -Hv)");
  add(Resource::kFileSize, megabytes(raise_soft_limit(RLIMIT_FSIZE)), 0,
      "the hard limit on file size (ulimit -Hf)");
  add(Resource::kMappings, read_number("/proc/sys/vm/max_map_count"), 0, "the sysctl vm.max_map_count");
  return limits;
}

void check_amount(const MachineNeeds& needs, const Need& need, std::span<const Limit> limits) {
  std::string unit(need.unit);
  if (need.resource == Resource::kDescriptors && needs.peers > 0)
    unit += fmt::format(", with two for each of {} other workers", needs.peers);
  for (const auto& [resource, left, name] : limits) {
    if (resource != need.resource || left >= need.amount) continue;
    if (needs.hosts == 0)
      throw InputError("this worker needs at least {} {}, but {} leaves {}.\nRaise that.", need.amount, unit,
                       name, left);
    throw InputError(
        "{} hosts on this worker need {} {}, but {} leaves {}.\nRaise that, or use more machines.{}",
        needs.hosts, need.amount, unit, name, left, need.other_remedy);
  }
}

}  // namespace

MachineLimits machine_limits() {
  MachineLimits least;
  for (const Limit& limit : read_limits())
    least[limit.resource] = std::min(least[limit.resource], limit.left);
  return least;
}

bool is_within(const MachineNeeds& needs, const MachineLimits& limits) {
  return std::ranges::all_of(amounts_of(needs),
                             [&](const Need& need) { return need.amount <= limits[need.resource]; });
}

void check_descriptors(const MachineNeeds& needs) {
  check_amount(needs, amounts_of(needs).front(), read_limits());
}

void check_machine(const MachineNeeds& needs) {
  check_cpu();
  if (needs.threads > contract::staging::kThreadsMax) {
    throw InputError("a worker has at most {} threads.\nLower --threads.", contract::staging::kThreadsMax);
  }
  const std::vector<Limit> limits = read_limits();
  for (const Need& need : amounts_of(needs)) check_amount(needs, need, limits);
}

void check_wide_features(HostId host, uint32_t features) {
  uint32_t enabled = 0;
  asm("xgetbv" : "=a"(enabled) : "c"(0) : "edx");
  if ((features & ~(may_use("wide_registers") ? enabled : 0)) == 0) return;
  throw Error(
      "h{}'s program uses AVX-512 or APX, which this machine lacks. Use machines of one kind, or build the "
      "program "
      "with -march=x86-64-v3",
      host);
}

void check_can_execute_from(const Path& folder) {
  struct statvfs file_system {};
  if (statvfs(folder.c_str(), &file_system) == 0 && (file_system.f_flag & ST_NOEXEC)) {
    throw InputError("guests' programs are kept in {}, which is mounted noexec.\nUse a folder elsewhere.",
                     folder.string());
  }
}

uint64_t unshared_bytes_of(int pid) {
  uint64_t kib = read_number(fmt::format("/proc/{}/status", pid), "VmPTE:").value_or(0);
  std::ifstream file(fmt::format("/proc/{}/smaps_rollup", pid));  // only once: it is dear
  for (std::string word; file >> word;) {
    if (uint64_t part = 0; (word == "Pss_Anon:" || word == "Pss_File:") && file >> part) kib += part;
  }
  return 1024 * kib;
}

uint64_t anonymous_bytes_of(int pid) {
  return 1024 * read_number(fmt::format("/proc/{}/status", pid), "RssAnon:").value_or(0);
}

bool gives_huge_pages_unasked() {
  static const bool gives = std::ranges::any_of(std::array{"enabled", "shmem_enabled"}, [](const char* name) {
    std::ifstream choices(Path("/sys/kernel/mm/transparent_hugepage") / name);
    for (std::string choice; choices >> choice;) {
      if (choice == "[always]" || choice == "[within_size]" || choice == "[force]") return true;
    }
    return false;
  });
  return gives;
}

bool has_protection_keys() {
  static const bool has = [] {
    const int key = pkey_alloc(0, PKEY_DISABLE_ACCESS);
    return key > 0 && pkey_mprotect(nullptr, 0, PROT_NONE, key) == 0 && pkey_free(key) == 0;
  }();
  return has && may_use("keys");
}

bool may_use(std::string_view feature) {
  const char* without = getenv("SLOWLIGHT_TEST_WITHOUT");
  return !without || std::string_view(without).find(feature) == std::string_view::npos;
}

void throw_exhausted(std::string_view action, int error) {
  std::string_view remedy;
  if (error == EAGAIN) {
    remedy =
        "\nThis machine is out of process ids: raise ulimit -u, kernel.pid_max or the cgroup's pids.max, or "
        "host.per_process.";
  } else if (error == ENOMEM) {
    remedy =
        "\nThis machine is out of memory, or a process has reached ulimit -v, ulimit -d or vm.max_map_count.";
  } else if (error == EMFILE || error == ENFILE || error == ETOOMANYREFS) {
    remedy = "\nThis machine is out of descriptors: raise ulimit -n or fs.file-max.";
  }
  throw Error("cannot {}: {}{}", action, std::generic_category().message(error), remedy);
}

}  // namespace slowlight::supervisor
