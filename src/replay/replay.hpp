// Runs one host of an earlier run by itself, on the packets that reached it then; or all, to debug a switch.
#pragma once

#include "base/ids.hpp"
#include "cluster/protocol/options.hpp"

namespace slowlight::replay {

struct Options {
  Path run;  // its output folder
  HostId host = 0;
  std::string switch_name;  // to debug in place of a host
  VirtualTime until = kNever;
  bool strace = false;
  bool gdb = false;
  int pid = 0;               // for gdb; 0: the host's first process
  Path program;              // to run in place of the original
  Path output;               // for the recording and the host's files; empty: replay/ in the run's folder
  ClusterOptions placement;  // of the rerun, if the arrivals must be recorded first
};

// Prints the host's output and the findings. False if the host failed, or did anything else than in the run.
bool replay_host(const Options& options);

// Runs the whole network again in this process, under gdb. False if it failed, or left the run's course.
bool replay_switch(const Options& options);

}  // namespace slowlight::replay
