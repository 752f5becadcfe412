#include "runtime/link/window.hpp"

#include <sys/mman.h>

#include "runtime/link/link.hpp"

namespace slowlight::runtime::link::window {
namespace {

using translation::kGranuleBytes, translation::kGuardBytes;

constexpr uint64_t kNarrowBytes = plot::kBytes - plot::kGapBytes - block::kBytes;
constexpr Region kNarrowProbes{translation::kProbes.offset + (2ULL << 30), kNarrowBytes / kGranuleBytes};

constexpr bool has_guards(HostId host) {
  const Region guests = plot::guest_range(host);
  return guests.end() + kGuardBytes <= end_of(host) &&
         end_of(host) + kGuardBytes <= plot::runtime_stack(host).offset &&
         end_of(host) - kNarrowBytes + kGuardBytes <= guests.offset &&
         end_of(host) - plot::kKernelRoomBytes - kNarrowBytes - kGuardBytes >= plot::of(host).offset;
}

static_assert([] {
  for (uint32_t host = 0; host < plot::kCount; ++host) {
    if (!has_guards(HostId{host})) return false;
  }
  return true;
}());

constinit bool is_wide = false;  // of this real process, so a restored host widens again

long allow(uint64_t first_probe, uint64_t end) {
  return real_syscall(SYS_mmap, page_floor(first_probe), page_floor(end) - page_floor(first_probe), PROT_READ,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
}

}  // namespace

[[gnu::section(".data.hot")]] constinit Region own_state{};

long map_probes() { return allow(kNarrowProbes.offset, kNarrowProbes.end()); }

[[gnu::hot]] void open(HostId host, bool has_kernel) {
  const uint64_t end = end_of(host) - (has_kernel ? plot::kKernelRoomBytes : 0);
  own_state = {end, plot::block_address(host) + block::kBytes - end};
  asm volatile("wrgsbase %0" : : "r"(translation::gs_base_for(end - kNarrowBytes, kNarrowProbes.offset)));
}

bool widen() {
  if (is_wide) return false;
  take_own_process();
  uint64_t lowest = 0;
  asm volatile("rdgsbase %0" : "=r"(lowest));
  const uint64_t above_block = kNarrowProbes.end() + (own_state.bytes + kStepBytes) / kGranuleBytes;
  const uint64_t below_runtime = lowest + (abi::kRuntimeAddress - kGuardBytes) / kGranuleBytes;
  for (const long result : {allow(lowest, kNarrowProbes.offset), allow(above_block, below_runtime)}) {
    if (result < 0) exhausted("map memory", static_cast<int>(-result));
  }
  return is_wide = true;
}

}  // namespace slowlight::runtime::link::window
