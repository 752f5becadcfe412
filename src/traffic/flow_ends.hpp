// How patterns choose the ends of their flows. Whoever rebuilds an earlier model's tables gives that model's.
#pragma once

#include "traffic/nic_choice.hpp"

namespace slowlight {

struct FlowEnds {
  virtual ~FlowEnds() = default;

  virtual std::pair<NicId, NicId> between(const NicChoice& nics, HostId source, HostId destination,
                                          uint64_t turn) const {
    return nics.best_between(source, destination, turn);
  }
  virtual NicChoice among(const NicChoice& nics, std::span<const HostId> hosts) const {
    return nics.among(hosts);
  }

  // Swaps a permutation's targets until none is on its rank's host. Both lists are by rank.
  virtual void keep_apart(std::span<const HostId> hosts, std::span<HostId> targets, Random& random) const;
};

inline const FlowEnds kFlowEnds;

}  // namespace slowlight
