// A worker's state folder as a whole: where it lies, who is using it, and what runs have left in it.
#pragma once

#include "cluster/protocol/machine_messages.hpp"
#include "cluster/store/local_disk.hpp"

namespace slowlight {

// It lies where all may write, and outlasts a restart.
Path default_state();

// Makes the folder, or the default if none is given. One that another user has taken gives way to GIVEN-UID.
// Throws InputError.
Path prepare_state(const Path& given);

// The name of the file that holds the folder's id and its lock. It is `id`, unless that is a file of the
// user's own or another user's worker has made it.
std::string id_file(LocalDisk& state);

// A lock that all the live workers of a state folder share, and that keeps tidy() out.
class StateUse {
 public:
  // It begins at once, since a worker that waits may hold a run's only copy. The folder has its id.
  explicit StateUse(LocalDisk& state);
  void begin();
  void end();

 private:
  Fd file_;
  bool is_held_ = false;
};

// The next epoch after the last that each run had here.
std::map<RunId, EpochNumber> runs_in(LocalDisk& state);

message::Tidied tidy(LocalDisk& state, const message::Tidy& order);

}  // namespace slowlight
