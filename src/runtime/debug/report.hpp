// The runtime's side of `slowlight replay --strace` and `--gdb`. None of it can be seen by a guest.
#pragma once

#include <string_view>

#include "contract/debug_event.hpp"
#include "runtime/cpu/registers.hpp"

namespace slowlight::runtime::debug {

using contract::DebugEvent;

// Pauses for the debugger, which may change the thread's registers. True if it has dealt with a trap.
// Call it only on a host that is being debugged, or for kLongTurn on one that reports turns.
[[gnu::cold]] bool report(DebugEvent::Kind kind, int number = 0, std::string_view text = {});

void report_started();

// Set by the debugger. A replayed host never changes its process.
extern constinit bool has_changed_code;

// The same for the host's Linux. `address` is of its Registers, or of a section.
bool report_of_kernel(DebugEvent::Kind kind, int number, uint64_t address, std::string_view text = {});

}  // namespace slowlight::runtime::debug
