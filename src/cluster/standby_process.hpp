// `slowlight standby`: follows a coordinator into a folder of its own, and then concludes the run there.
#pragma once

#include <optional>

#include "cluster/protocol/options.hpp"
#include "cluster/protocol/outcome.hpp"

namespace slowlight {

struct StandbyOptions {
  std::string join;
  std::string listen;
  std::string advertise;  // NAME or NAME:PORT
  Path output;
  Path token_file;
  WallDuration join_timeout{};  // zero: the coordinator's

  bool launched = false;  // by a coordinator: end with the login, unless it may take over
  Path shipped;           // this program's own file, which is to be removed
};

// Throws InputError if it cannot start.
Outcome run_standby(const StandbyOptions& options);

}  // namespace slowlight
