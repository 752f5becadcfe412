// How much longer the ways between racks are on the detours that faults bring about.
//
// Links may flap many thousand times, and few of those changes move any rack away from another. So the ways
// to a rack are found when they are first asked for, and looked at again only when a link changes that they
// need.
#pragma once

#include <map>
#include <mutex>

#include "experiment/experiment.hpp"
#include "experiment/link_outages.hpp"

namespace slowlight {

// Safe to call from any thread. What it is made from must outlive it.
class DetourTimes {
 public:
  DetourTimes(const Experiment& experiment, const Topology& topology);

  struct Change {
    VirtualTime time;
    Duration longer{};  // than usual, from then on

    bool operator==(const Change&) const = default;
  };

  // Of the round trip of a full packet and a minimal reply, by the slowest paths. Ascending.
  std::vector<Change> between(NicId from, NicId to);

 private:
  // One way, for a full packet and for a minimal one.
  struct Excess {
    Duration full{}, minimal{};

    bool operator==(const Excess&) const = default;
  };

  // Of the ways to one rack, by the rack that they start from.
  using Excesses = std::map<uint32_t, Excess>;
  using Histories = std::map<uint32_t, std::map<VirtualTime, Excess>>;

  struct Finding {
    Excesses excesses;
    std::vector<LinkId> links;  // the detours stay as they are until one of these changes
  };

  struct Rack {
    NicId nic;  // any of its own
    std::once_flag finding;
    Histories ways_in;
  };

  const Histories& ways_into(uint32_t rack);
  Histories find_histories(NicId to) const;
  Finding find_detours(std::span<const LinkId> down, std::span<const uint32_t> sources, NicId to) const;

  const Experiment& experiment_;
  const Topology& topology_;
  const LinkOutages outages_;
  std::vector<Rack> racks_;
};

}  // namespace slowlight
