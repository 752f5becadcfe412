// Starts commands on a job's other hosts, as mpirun would by ssh. A request is a shell's command up to the
// end of its connection's input, and the answer is one byte, its exit status. The command's output stays on
// the host that runs it.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

namespace guest {

// The same on all of a job's hosts.
uint16_t port();

// Listens at once, so that requests wait while the caller starts up.
int listen_for_commands();

// Runs others' commands until `child` ends, and returns its exit status. With no child, until dismissed.
int serve_commands(int listener, pid_t child);

// With the signals that serve_commands() blocks let through again.
pid_t spawn(char* const* argv);

// Returns the exit status. Waits for a host that has yet to start.
int run_on(const std::string& host, const std::string& command);

// Fails by name unless the host comes to listen.
void greet(const std::string& host);

void dismiss(const std::string& host);

}  // namespace guest
