// Tells a share that was too large from a machine that is unfit.
//
// The run chooses its shares for speed, and guests may outgrow them at any time. So when a worker fails at
// its work, the run first tries whatever gives it less: all live workers evenly, or by their memory, or by
// their process ids. Each is tried once, and only then is the worker blamed. The hosts stay spread for a
// while, and four times as long each further time, since what they use between two epochs' ends is not seen.
//
// Those ways take all hosts for alike. So before the run gives up, it deals them out one by one, and each
// further failure tells it more of which are the large ones.
#pragma once

#include <map>

#include "cluster/protocol/run_services.hpp"
#include "cluster/protocol/run_workers.hpp"

namespace slowlight {

class Widener {
 public:
  // The references outlive it.
  Widener(WallDuration first_stay, RunWorkers& workers, Partitioner& partitioner, RunLog& log)
      : stay_s_(to_seconds(first_stay)), workers_(workers), partitioner_(partitioner), log_(log) {}

  struct Failure {
    WorkerId worker = 0;
    const placement::Team& team;
    bool is_in_shift = false;  // which may itself be what it could not bear
  };

  // Returns whether there is something left to try, on at `most` so many workers.
  bool widen(const Failure& failure, uint32_t most, RunWorkers::Recall recall);

  // As a last resort. Returns whether there is something left to try. Others may be away with one that
  // `is_lost`.
  bool part_hosts(WorkerId failed, uint32_t most, bool is_lost);
  bool is_parting() const { return partings_ > 0; }

  // Before a division among `wanted`. Returns whether those are known to be too few, and there are more.
  bool make_room(uint32_t wanted, uint32_t most);

  // The run has got past what was tried.
  void forget_tries() {
    tries_.clear();
    partings_ = 0;
  }

  // The run has other workers, or the same again. So each way may help after all, the least tried first.
  void allow_tries_again() {
    for (auto& [way, tries] : tries_) tries.is_spent = false;
  }

  // So nothing may move for the sake of speed.
  bool is_spread() const { return left_s_ > 0; }

  // After an epoch of new work. Returns whether the run should now be divided afresh.
  bool on_epoch(double wall_s);

 private:
  struct Tries {
    uint32_t count = 0;
    bool is_spent = false;
  };

  void spread(std::span<const WorkerId> live, Spreading way);
  std::vector<MachineInfo> machines_of(std::span<const WorkerId> ids) const;

  double stay_s_;
  RunWorkers& workers_;
  Partitioner& partitioner_;
  RunLog& log_;
  double left_s_ = 0;
  uint32_t partings_ = 0;
  std::map<std::pair<size_t, Spreading>, Tries> tries_;  // among so many
};

}  // namespace slowlight
