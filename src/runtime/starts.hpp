// The file at kStartsPath, by which a host tells its players when their waiting flows start.
//
// Each program has a queue of rows, which all its processes and descriptors share, as with a named pipe. So a
// program may open the file late, or for each read. All of this lies in the host's block, and the graph of
// waits in a blob, so checkpoints and replay need nothing of their own. In a run without waits there is no
// such file, and these functions do nothing.
#pragma once

#include <span>
#include <string_view>

#include "base/time.hpp"
#include "runtime/syscall_table.hpp"

namespace slowlight::runtime {

struct Builtin;

// Before any program starts, and only in a run with waits.
void begin_starts();

std::span<const Builtin> starts_files();

// Of all that is written to kCompletionsFile, cut anywhere. The worker judges the rows.
void take_reports(std::string_view bytes);

// Whether a trace's processor has yet to take one that is ready. That needs no program, but time.
bool has_queued_computations();

// If this call reads the file, its handler as one that is not charged. Otherwise null.
const SyscallEntry* free_read(uint64_t number, uint64_t first_argument);

// Whether the program is given flows that wait, and nobody has opened the file for them, or ever read an
// overdue row.
bool ignores_starts(uint32_t program);

// At the run's end, or that of the host's last process: fails the run if a program that has started does.
void require_starts_opened(VirtualTime started_by);

}  // namespace slowlight::runtime
