// What a host whose stack is Linux's is told of its kernel, and where that lies. Usable without libc.
#pragma once

#include <span>

#include "contract/port.hpp"

namespace slowlight::contract {

// In block::kLaunch, like all that it points to. Files are the launching machine's.
struct KernelConfig {
  // A kernel starts so long before time zero, by its own clock.
  static constexpr Duration kBootTime = 1s;

  // Of a real process, that its memory may be cut into.
  static constexpr uint32_t kMappingsMax = 3000;

  struct Module {
    const char* name;
    const char* file;
    const char* parameters;
  };

  // To a file of the kernel's /proc or /sys.
  struct Write {
    const char* path;
    const char* value;
  };

  const char* image;
  std::span<const Module> modules;
  const char* built_in_parameters;    // as on a command line
  std::span<const Write> parameters;  // of all modules, only to be read back
  std::span<const Write> defaults;    // of modules, once they are loaded; a missing file is passed over
  std::span<const Write> writes;      // after those, and before the interfaces come up
  Duration interrupt_delay;
  bool segmentation_offload;
  bool receive_offload;
  bool notes_payloads;    // false on a host that crashes, and in tests that compare with plain copies
  bool packs_boot_pages;  // likewise, and for a debugger, which reads the real process's memory
  bool has_bpf;
};

namespace block {

// Such a host's arena ends here.
inline constexpr Region kKernel{kArena.end() - (1 << 30), 1 << 30};

}  // namespace block

namespace plot {

// Such a host's guests end so much lower, and the kernel's code and memory are mapped above them.
inline constexpr uint64_t kKernelRoomBytes = 2 * block::kKernel.bytes;

constexpr Region kernel_range(HostId host) {
  return {near_table(host) + block::kNearBytes - kKernelRoomBytes, block::kKernel.bytes};
}

}  // namespace plot
}  // namespace slowlight::contract
