// Makes placements of what the Decider chooses, as far as the Bearing allows.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "base/random.hpp"
#include "cluster/protocol/run_services.hpp"
#include "cluster/run/bearing.hpp"
#include "cluster/run/capacities.hpp"
#include "experiment/experiment.hpp"
#include "placement/decider.hpp"
#include "sync/pacing/dilation.hpp"

namespace slowlight {

class Divider final : public Partitioner {
 public:
  // `experiment` outlives it.
  Divider(const Experiment& experiment, bool picks_team);

  Division divide(std::span<const MachineInfo> machines) override;
  placement::Remedy review(VirtualTime start, VirtualTime end, std::span<const EpochCosts> costs,
                           const Prospects& prospects) override;
  void on_shifted(const placement::Placement& placement) override { placement_ = placement; }

  void note_use(std::span<const EpochCosts> costs) override { bearing_.note_use(placement_, costs); }
  bool can_hold(std::span<const MachineInfo> machines, double margin) override {
    return bearing_.can_hold(machines, margin);
  }
  bool is_tight(PartitionId partition) const override {
    return bearing_.is_tight(placement_, partition, machines_[partition]);
  }
  bool lightens(PartitionId partition, Spreading way, std::span<const MachineInfo> machines,
                PartitionId place) override {
    const auto next = bearing_.spread(machines, way);
    return next && bearing_.weight_of(*next, place) < bearing_.weight_of(placement_, partition);
  }
  bool suspect_hosts_of(PartitionId partition) override { return bearing_.suspect(placement_, partition); }
  void spread(Spreading way) override { spread_ = way; }
  bool end_spread() override;

  // At most once, if causal sync would be much faster.
  std::optional<std::string> advise(std::span<const EpochCosts> costs) override;

  double stride_on(std::span<const MachineInfo> machines) override;

  // For how long the load is likely to stay as it is.
  Duration likely_left(VirtualTime now) const;

 private:
  Division with_bound(placement::Placement placement) const;
  void note_rounds(Duration length, std::span<const EpochCosts> costs);
  Duration round_cost(size_t machines) const;
  placement::Decider::Grain grain_of(const placement::Placement& placement) const;
  placement::Placement place_by(std::span<const double> shares) const;
  placement::Placement first_placement();
  std::optional<placement::Placement> mend(std::span<const MachineInfo> before) const;
  std::optional<placement::Placement> with_shares(std::span<const double> shares,
                                                  std::span<const double> loads) const;
  std::optional<placement::Placement> drawn_shares();
  std::optional<placement::Placement> checked(std::optional<placement::Placement> next) const;
  void keep_needed(std::vector<placement::Laggard>& laggards, std::span<const EpochCosts> costs,
                   std::span<const MachineInfo> spares);
  double wall_s_left(VirtualTime start, VirtualTime end, std::span<const EpochCosts> costs) const;

  const Experiment& experiment_;
  Topology topology_;
  Layout layout_;
  std::vector<double> loads_;
  Bearing bearing_{experiment_, layout_};
  placement::Decider decider_;
  std::optional<Spreading> spread_;
  bool is_outdated_ = false;  // the placement, though the machines are the same
  std::vector<MachineInfo> machines_;
  placement::Placement placement_;
  double causal_strides_ = 1;     // how many of this division's strides a causal one would have
  double lone_round_cost_s_ = 0;  // the virtual time that one machine could compute while a round takes place
  std::optional<Random> draws_;   // SLOWLIGHT_TEST_SHIFTS=SEED has elements shift at random
  pacing::CausalAdvisor advisor_;
  std::map<size_t, double> strides_;  // by the number of machines
};

}  // namespace slowlight
