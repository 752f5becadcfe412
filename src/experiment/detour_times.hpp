// How much longer the ways between racks are on the detours that faults bring about.
#pragma once

#include <map>

#include "experiment/experiment.hpp"

namespace slowlight {

class DetourTimes {
 public:
  DetourTimes(const Experiment& experiment, const Topology& topology);

  struct Change {
    VirtualTime time;
    Duration longer{};  // than usual, from then on

    bool operator==(const Change&) const = default;
  };

  // Of the round trip of a full packet and a minimal reply, by the slowest paths. Ascending.
  std::vector<Change> between(NicId from, NicId to) const;

 private:
  using Racks = std::pair<uint32_t, uint32_t>;

  // One way, for a full packet and for a minimal one.
  struct Excess {
    Duration full{}, minimal{};

    bool operator==(const Excess&) const = default;
  };

  std::map<Racks, Excess> find_excesses(const SwitchSettings& switches, std::span<const LinkId> down) const;

  const Topology& topology_;
  std::map<uint32_t, NicId> nics_;  // one of each rack
  std::map<Racks, std::map<VirtualTime, Excess>> histories_;
};

}  // namespace slowlight
