// What each machine can hold. Every start, recovery, shift and move is checked here.
//
// A share must pass the check that its worker will make (supervisor/process/machine.hpp), on the limits that
// the worker has reported. It must also leave room for the memory and the processes that its hosts were last
// seen to use, times a `margin`. What guests will take later cannot be known: see widener.hpp.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "cluster/protocol/run_services.hpp"

namespace slowlight {

class Bearing {
 public:
  using Machines = std::span<const MachineInfo>;

  // Both outlive it.
  Bearing(const Experiment& experiment, const Layout& layout);

  // Each host is taken to use an equal part of what its worker does.
  void note_use(const placement::Placement& placement, std::span<const EpochCosts> costs);

  bool fits(const placement::Placement& placement, Machines machines, double margin) const;
  bool allows_shift(const placement::Placement& from, const placement::Placement& to,
                    Machines machines) const;
  // In some placement.
  bool can_hold(Machines machines, double margin);
  // Its memory would not allow it to be given this share.
  bool is_tight(const placement::Placement& placement, PartitionId id, const MachineInfo& machine) const;

  // The fastest that fits, or the one that follows that way of spreading most closely.
  std::optional<placement::Placement> fastest(Machines machines, std::span<const double> capacities,
                                              std::span<const double> loads);
  std::optional<placement::Placement> spread(Machines machines, Spreading way);
  // What spreading divides: the hosts that run programs.
  double weight_of(const placement::Placement& placement, PartitionId id) const;
  // For Spreading::kApart. Returns whether that partition has any host.
  bool suspect(const placement::Placement& placement, PartitionId id);

 private:
  struct Use {
    double bytes = 0;
    double forks = 0;
  };

  std::vector<std::vector<HostId>> shares_of(const placement::Placement& placement) const;
  Use use_of(std::span<const HostId> hosts) const;
  static bool holds(const MachineInfo& machine, supervisor::MachineNeeds needs, Use use, double margin);
  bool holds(Machines machines, PartitionId id, std::span<const HostId> hosts, Use use, double margin) const;
  std::vector<double> hosts_max(Machines machines, double margin);
  std::optional<placement::Placement> fitted(Machines machines, std::span<const double> capacities,
                                             std::span<const double> loads, placement::Aim aim);

  const Experiment& experiment_;
  const Layout& layout_;
  std::vector<HostId> hosts_;      // all
  std::vector<double> weights_;    // by element
  std::vector<double> suspected_;  // the same, raised at each suspicion
  IdTable<HostId, Use> uses_;
  std::map<std::pair<size_t, uint32_t>, supervisor::MachineNeeds> needs_;  // of so many hosts and threads
};

}  // namespace slowlight
