// What a replayed host tells its worker. The runtime only pauses and says where things are: the worker reads
// and writes the process's memory from outside, and holds all the logic (src/replay). Usable without libc.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace slowlight::contract {

// Followed by a text: the name of a call, or the path of a program. The reply is empty, except that one byte
// says that the debugger has dealt with a trap, so that the guest gets no signal for it.
struct DebugEvent {
  enum class Kind : uint32_t {
    kStarted,  // a program has been loaded, and has not run an instruction
    kCall,
    kReturn,  // also after rdtsc and cpuid
    kTrap,    // `number` is SIGTRAP's si_code
    kSignal,  // `number` is about to be handled
    kFatalSignal,
    kHideBreakpoints,  // for code that is run and then undone
    kShowBreakpoints,
    kLongTurn,  // is about to end, for want of a call. One byte says that it goes on.

    // These are of the host's Linux, and name no process or thread.
    kKernelSection,  // the text names a module and its section, and `registers` is where that lies
    kKernelTrap,
    kKernelOops,  // `number` is the signal
  };

  // A process's threads form a ring of links, each holding the addresses of the previous and the next.
  struct Threads {
    uint64_t ring;  // the address of the link that belongs to no thread
    // From a thread's link to its parts.
    int64_t registers;  // Registers
    int64_t resident;   // ResidentState
    int64_t tid;
    int64_t name;
  };

  uint32_t process;  // its slot in the port; the driver reads this field
  Kind kind;
  int32_t pid;
  int32_t parent_pid;
  int32_t tid;
  int32_t number;
  VirtualTime time;
  uint64_t registers;  // the address of the thread's Registers
  Threads threads;
  uint64_t changed;  // the address of a bool, for a debugger to set if it may have written to code
};

}  // namespace slowlight::contract
