// What the worker tells the zygote, and a process that it restores. Both ends are built together and travel
// in one file, so there is no version here. Usable without libc.
//
// The zygote starts with a socket and its own executable as its only descriptors. It gets a Setup, with the
// blob folder, the staging areas and perhaps a Landlock ruleset attached; then the threads' doorbells,
// attached to one-byte messages; then a Spawn for each process. It answers the doorbells, and each Spawn,
// with an int: a process id, or minus an errno.
#pragma once

#include <linux/filter.h>
#include <sched.h>

#include <csignal>
#include <cstdint>

#include "base/ids.hpp"
#include "contract/file_request.hpp"
#include "contract/port.hpp"

namespace slowlight::contract::protocol {

inline constexpr int kSocketFd = 0;
inline constexpr int kBlobFolderFd = 1;
// The doorbells of the worker's threads are eventfds, from here on. A stray ring is harmless.
inline constexpr int kFirstThreadDoorbellFd = 2;
inline constexpr uint64_t kCloneFlags = CLONE_PARENT | CLONE_PARENT_SETTID | SIGCHLD;
inline constexpr unsigned kFdsPerMessageMax = 250;

struct Filter {
  uint32_t length;
  sock_filter instructions[250];
};

struct Setup {
  uint64_t staging_bytes;
  uint32_t threads;
  bool streams;  // see link::copy_for_sending
  bool refuse_huge_pages;
  bool use_dispatch;  // Syscall User Dispatch, if the kernel has it
  bool has_keys;      // see runtime/link/keys.hpp
  Filter fence;
};

// Where a host's block lies in a file that holds several.
struct BlockPlace {
  // The worker maps only so much of block::kFar, or 131,072 hosts would use up its addresses.
  static constexpr Region kFarMapped{block::kFar.offset, 218 << 20};
  static constexpr Region kFarRest{kFarMapped.end(), block::kFar.bytes - kFarMapped.bytes};

  uint64_t near;  // all before block::kArena
  uint64_t arena;
  uint64_t far_mapped;
  uint64_t far_rest;

  struct Part {
    Region region;  // of the block
    uint64_t place;
  };
  constexpr std::array<Part, 4> parts() const {
    return {{{{0, block::kArena.offset}, near},
             {block::kArena, arena},
             {kFarMapped, far_mapped},
             {kFarRest, far_rest}}};
  }
};

// With the file of the blocks attached, and for a restored process its plan. Each host pauses when it is
// ready.
struct Spawn {
  struct Member {
    HostId host;
    BlockPlace block;
  };

  uint32_t process;  // its slot in the port; 0 if there are several hosts
  bool uses_keys;
  uint32_t count;
  std::array<Member, kPackHostsMax> members;
};

// Has a pack's process fork, and leave some of its hosts to the child. The one that is asked is among them.
// It then has the child's id in its first slot, or minus an errno.
struct Split {
  uint64_t leaving;  // a bit for each of the pack's hosts, in their order
};

// A process that exits with this status could not map its memory or be restored.
inline constexpr int kCannotStart = 90;

// A file in the blob folder. Ends with a zero.
using FileName = std::array<char, 96>;

// A restore plan is a list of these, up to kEnd.
struct RestoreStep {
  enum class Kind : uint32_t {
    kEnd,
    kMapZeros,
    kMapBlock,  // from the address `offset`, in a host's block
    kMapFile,   // from `offset` in `file`
    kFill,      // from the `bytes` that follow this step
    kProtect,
    kUnmap,
    kDiscard,  // as MADV_DONTNEED
    kFork,  // for the slot `offset`, which gets its id or minus an errno. The child takes the steps to a kEnd
  };

  Kind kind;
  int32_t protection;
  uint64_t address;
  uint64_t bytes;
  uint64_t offset;
  FileName file;
};

// Where the worker may not read a process's memory, it asks the process to put some in place of this message.
struct CopyRequest {
  uint32_t process;  // its slot in the port
  int32_t protection;
  uint64_t address;  // whole pages of one mapping
  uint64_t bytes;
};

}  // namespace slowlight::contract::protocol
