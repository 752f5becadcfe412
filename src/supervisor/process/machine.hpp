// Whether this machine can run so many hosts, and what to tell the user when it cannot.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/file.hpp"
#include "base/ids.hpp"

namespace slowlight::supervisor {

struct MachineNeeds {
  uint64_t hosts = 0;
  uint64_t packs = 0;
  uint64_t pack_hosts_max = 0;
  uint64_t processes = 0;
  uint64_t threads = 0;
  uint64_t peers = 0;  // other workers
};

enum class Resource : uint8_t { kDescriptors, kProcessIds, kMemory, kAddresses, kFileSize, kMappings };

// How much of each resource is left, under the tightest limit on it.
struct MachineLimits {
  using Plain = void;
  static constexpr uint64_t kNone = UINT64_MAX;

  uint64_t& operator[](Resource resource) { return left[static_cast<size_t>(resource)]; }
  uint64_t operator[](Resource resource) const { return left[static_cast<size_t>(resource)]; }

  std::array<uint64_t, 6> left{kNone, kNone, kNone, kNone, kNone, kNone};
};

// This machine's. Raises soft limits as far as they go.
MachineLimits machine_limits();

// Whether check_machine() would find enough of each on a machine with these.
bool is_within(const MachineNeeds& needs, const MachineLimits& limits);

// Raises soft limits as far as they go. Throws InputError, naming the limit and the remedy, if the CPU, or
// the process ids, descriptors, mappings or memory that are left, will not do.
void check_machine(const MachineNeeds& needs);
// One part of that.
void check_descriptors(const MachineNeeds& needs);

// Throws Error if this CPU lacks registers that a restored host has used: see contract::WideState.
void check_wide_features(HostId host, uint32_t features);

// Throws InputError if programs cannot be run from this folder.
void check_can_execute_from(const Path& folder);

// A process's private memory, page tables and share of mapped files, but not its shared memory.
uint64_t unshared_bytes_of(int pid);

// Far cheaper to find out, but pages that it shares with its parent count in full.
uint64_t anonymous_bytes_of(int pid);

// Whether the system is set to give transparent huge pages to memory that has not asked for them.
bool gives_huge_pages_unasked();

// Whether the CPU and the system have them.
bool has_protection_keys();

// False if a test has named the feature in SLOWLIGHT_TEST_WITHOUT, to try the path that other machines or
// programs take: dispatch, keys, landlock, pagemap_scan, streaming, wide_registers, skipping, list_files or
// remedies.
bool may_use(std::string_view feature);

// Throws Error: "cannot ACTION: REASON", with the limits that may be behind this errno.
[[noreturn]] void throw_exhausted(std::string_view action, int error);

}  // namespace slowlight::supervisor
