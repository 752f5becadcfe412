// Starts commands on a job's other hosts, as mpirun would by ssh. A request is a shell's command up to the
// end of its connection's input, and the answer is one byte, its exit status. The command's output stays on
// the host that runs it.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>

namespace guest {

// The same on all of a job's hosts.
uint16_t port();

// Listens at once, so that requests wait while the caller starts up.
int listen_for_commands();

// Runs others' commands until `child` ends, dismisses `followers`, and returns the child's exit status.
int lead(int listener, pid_t child, std::span<const std::string> followers);

// Runs others' commands until it is dismissed. `tie` is from greet().
void follow(int listener, int tie);

// With the signals that serve_commands() blocks let through again.
pid_t spawn(char* const* argv);

// Returns the exit status. Waits for a host that has yet to start.
int run_on(const std::string& host, const std::string& command);

// Returns the *tie*, a connection that the leader closes at the job's end. So it need not reach a follower
// that has crashed. Fails by name unless the leader comes to listen, but gives nothing if one that
// `was_there` has gone.
std::optional<int> greet(const std::string& leader, const std::string& own_name, bool was_there);

}  // namespace guest
