// Tells a later coordinator of the checkpoints that were taken in a replay. Otherwise only the next commit
// would, and a run whose jobs all end before their replay does would start from the same place for ever.
//
// The note lies with the coordinator's own copies, and like them is only a cache.
#pragma once

#include "cluster/protocol/executor.hpp"
#include "cluster/store/state_folder.hpp"

namespace slowlight {

class ReplayNotes {
 public:
  // They outlive it.
  ReplayNotes(const History& history, Disk& disk, Executor& executor)
      : history_(history), disk_(disk), executor_(executor) {}

  // Gives those that follow an epoch of this history.
  void load(std::function<void(const std::vector<Checkpoint>&)> take);
  bool is_loading() const { return is_loading_; }

  void store(const std::vector<Checkpoint>& checkpoints);

 private:
  using Note = std::vector<std::pair<Checkpoint, uint64_t>>;  // each with the identity of the epoch before it

  std::string name() const { return RunFolder(history_.run.id).root() + "/replayed"; }

  const History& history_;
  Disk& disk_;
  Executor& executor_;
  bool is_loading_ = false;
};

}  // namespace slowlight
