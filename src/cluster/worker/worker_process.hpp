// `slowlight worker`: joins a coordinator, again whenever the connection is lost, and serves its own port.
#pragma once

#include <string>

#include "cluster/protocol/options.hpp"

namespace slowlight {

struct WorkerOptions {
  std::string join;
  std::string or_join;    // a standby that may have taken over
  std::string listen;     // empty: a free port, on the address from which it reaches the coordinator
  std::string advertise;  // NAME or NAME:PORT
  Path state;             // empty: the default
  uint32_t threads = 0;   // zero: all its cores
  Path token_file;
  WallDuration join_timeout = RunPolicy{}.join_timeout;
  bool fails_after_notice = false;
  bool launched = false;  // by a coordinator: say little, and exit when standard input closes
  std::string name;       // its line in the list of machines
  uint64_t family = 0;    // shared with the worker that started this one; zero: none did
  Path shipped;           // this program's own file, which is to be removed

  // Started by --local, so that all workers of its coordinator are on this machine.
  bool is_local() const { return launched && name.empty(); }
};

// Returns whether the coordinator's work was completed, or handed on after notice. Throws InputError if the
// worker cannot start or is refused, and Error if no coordinator answers.
bool run_worker(WorkerOptions options);

}  // namespace slowlight
