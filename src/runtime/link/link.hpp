// The runtime's link to the real machine: how it starts, takes turns with the worker, and makes real
// processes.
//
// The worker starts the runtime as a zygote that holds nothing but this executable, and a zygote
// forks a process for each pack. All real system calls are fenced by a seccomp filter
// (supervisor/process/sandbox.cpp), and any made from outside this executable raises SIGSYS instead.
//
// While a host waits in any function here, others may run in its process, and it may be moved to another. It
// keeps its mappings and registers, but no descriptor, signal frame, other kernel state or global: hold none
// of those across a wait.
#pragma once

#include <signal.h>
#include <ucontext.h>

#include <cstdint>
#include <optional>
#include <string_view>

#include "contract/abi.hpp"
#include "contract/file_request.hpp"
#include "contract/port.hpp"
#include "contract/translation.hpp"
#include "runtime/link/real_syscall.hpp"

namespace slowlight::runtime {

using namespace contract;

// ---- What the rest of the runtime defines.

// Runs in a host's first process, during its first activation, on its own stack.
[[noreturn]] void host_main(Port& port);

// SIGSYS, SIGSEGV, SIGBUS, SIGILL, SIGFPE and SIGTRAP, from guest or runtime code, and SIGXCPU from the
// watchdog. Runs on a stack of its own with no signal blocked,
// and may return or jump away. The kernel's frame differs between CPUs, so leave it before waiting; only
// link::fail may be called from within.
void on_trap(int signal, siginfo_t& info, ucontext_t& context);

namespace link {

// ---- Taking turns with the worker. Each call returns when the worker has answered.

Port& port();

// Set Port::wake and Port::programs_alive first. Returns at the start of the next activation.
void end_activation();

// Has the lists of departures and drops, and the journal, emptied.
void flush();

// Adds a record at Port::now, in pieces if the data is long.
void journal(JournalRecord::Kind kind, std::string_view path, uint64_t offset, std::string_view data);

// Asks the worker's FileCache. Request and reply fit block::kMessage; the reply lasts until the next pause.
std::string_view ask_files(std::string_view request);

// Likewise for the debugger of `slowlight replay`.
std::string_view ask_debugger(std::string_view event);

// Reports that a program of the experiment has exited or been killed, with a status as from wait(). Does not
// return if the experiment expects another end: the run then fails, with a backtrace from `registers` (a
// gregset_t, or null). So call it while the program's memory is still there.
void program_ended(uint32_t program, int status, const greg_t* registers, std::string_view descendant,
                   bool ignores_starts = false);

// Fails the run at Port::now. The worker puts the host's name before the reason.
[[noreturn]] void fail(std::string_view reason, const greg_t* registers = nullptr);

// The real machine refused something (`action`: "map memory") with this errno. That is no event of the
// experiment: the worker gives up, and the run can be resumed.
[[noreturn]] void exhausted(std::string_view action, int error);

// Whether the host that runs is the one that the watchdog has found.
bool is_overdue();

// ---- Sharing a real process.

// Call this before doing what a neighbour could notice, or be in the way of. May pause, so not in on_trap.
void take_own_process();

// The addresses that hold no memory of another host's, nor the runtime's executable.
extern constinit Region own_addresses;

// ---- The host's real processes. One runs at a time, and any may take turns with the worker.

using ProcessId = uint32_t;  // the first is 0; reused, but never dependent on the machine
inline constexpr ProcessId kNoProcess = ~0U;

// Of the stack on which host_main, or a forked process's entry, was called.
void* own_stack_top();

ProcessId this_process();

// Copies this process. When the copy first gets the turn it calls entry(argument), from the top of its own
// stack, with the caller's FS and GS bases. kNoProcess if the host has Port::kProcessesMax already.
ProcessId fork(void (*entry)(void*), void* argument);

// Gives the turn away, and returns when it comes back.
void switch_to(ProcessId next);

// Gives the turn away and ends this process, which must not be the host's last.
[[noreturn]] void exit_to(ProcessId next);

// ---- Memory. Always map at addresses of your own choosing, within own_addresses. What these have mapped
// is changed by real_syscall (munmap, mprotect, mremap, madvise). They return as system calls do.

// Private and fixed.
long map_zeros(uint64_t address, uint64_t bytes, int protection, int flags = 0);

// A memcpy into the transmit pool. Where the worker has more hosts than its caches hold, the bytes will next
// be read from memory anyway, so they go straight there, without first fetching the lines that they replace.
void copy_much_for_sending(void* to, const void* from, uint64_t bytes);
inline void copy_for_sending(void* to, const void* from, uint64_t bytes) {
  constexpr uint64_t kStreamedBytesMin = 512;
  if (bytes >= kStreamedBytesMin) return copy_much_for_sending(to, from, bytes);
  __builtin_memcpy(to, from, bytes);
}

// Maps whole pages of the host's block a second time: all memory that its processes share is made this way.
long map_block(uint64_t address, uint64_t bytes, int protection, const void* in_block);

// Of a blob that the FileCache has fetched. The mapping is private and fixed.
long read_blob(BlobId blob, void* to, uint64_t bytes, uint64_t offset);
long map_blob(BlobId blob, uint64_t address, uint64_t bytes, int protection, uint64_t offset);

// Gives up if the machine refuses.
void protect(uint64_t address, uint64_t bytes, int protection);

// ---- Translated code. See contract/translation.hpp.

// The running host's private memory for what it knows of the worker's cache, which begins with its Directory.
// No checkpoint has it, and it may turn to zeros whenever the host waits.
inline constexpr uint64_t kLookupBytes = 4 << 20;
void* lookup();
void clear_lookup();

// Nothing if the cache has been emptied meanwhile.
std::optional<translation::Reply> ask_translator(translation::Request request, std::string_view bytes = {});

}  // namespace link
}  // namespace slowlight::runtime
