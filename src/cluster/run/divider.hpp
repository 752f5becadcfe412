// Divides a run's elements among machines, in proportion to their threads and their measured speed. The
// Selector says which of them take part, and the Balancer, which knows only those, evens out their shares.
// Among many separate machines the Leveller does both, once the run has started. The Bearing has the last
// word.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "base/random.hpp"
#include "cluster/protocol/run_services.hpp"
#include "cluster/run/bearing.hpp"
#include "cluster/run/capacities.hpp"
#include "experiment/experiment.hpp"
#include "placement/leveller.hpp"
#include "sync/pacing/dilation.hpp"

namespace slowlight {

class Divider final : public Partitioner {
 public:
  // `experiment` outlives it.
  Divider(const Experiment& experiment, bool picks_team);

  Division divide(std::span<const MachineInfo> machines) override;
  placement::Balancer::Remedy review(VirtualTime start, VirtualTime end, std::span<const EpochCosts> costs,
                                     const Prospects& prospects) override;
  void on_shifted(const placement::Placement& placement) override;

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
  void spread(Spreading way) override { spread_ = way; }
  bool end_spread() override;

  // At most once, if causal sync would be much faster.
  std::optional<std::string> advise(std::span<const EpochCosts> costs) override;

  double stride_on(std::span<const MachineInfo> machines) override { return size_of(machines).stride; }
  bool can_work_ahead_on(std::span<const MachineInfo> machines) override {
    return size_of(machines).can_work_ahead;
  }

  // For how long the load is likely to stay as it is.
  Duration likely_left(VirtualTime now) const;

 private:
  Division with_bound(placement::Placement placement) const;
  std::vector<double> as_known(std::span<const MachineInfo> machines, std::vector<double> claimed);
  void note_rounds(Duration length, std::span<const EpochCosts> costs);
  pacing::Size size_of(std::span<const MachineInfo> machines);
  Duration round_cost(size_t machines) const;
  std::vector<placement::Selector::Candidate> candidates() const;
  placement::Selector::Grain grain_of(const placement::Placement& placement) const;
  placement::Placement place_on(const placement::Team& team) const;
  placement::Placement place_on_all() const;
  placement::Placement first_placement();
  void start_balancer();
  std::optional<placement::Placement> regroup(const placement::Team& team) const;
  placement::Balancer::Remedy balance(std::span<const EpochCosts> costs, const Prospects& prospects,
                                      double left_s);
  void select(Duration length, std::span<const EpochCosts> costs, const Prospects& prospects, double left_s,
              placement::Balancer::Remedy& remedy);
  std::optional<placement::Placement> with_shares(std::span<const double> shares,
                                                  std::span<const double> loads) const;
  void level(std::span<const EpochCosts> all, std::span<const EpochCosts> costs, const Prospects& prospects,
             double left_s, placement::Balancer::Remedy& remedy);
  void name_idle_laggards(const EpochCosts& any, std::vector<placement::Laggard>& laggards);
  placement::Balancer::Remedy drawn_remedy();
  placement::Balancer::Remedy checked(placement::Balancer::Remedy remedy) const;
  void keep_needed(std::vector<placement::Laggard>& laggards, std::span<const EpochCosts> costs,
                   std::span<const MachineInfo> spares);
  double wall_s_left(VirtualTime start, VirtualTime end, std::span<const EpochCosts> costs) const;

  const Experiment& experiment_;
  Topology topology_;
  Layout layout_;
  std::vector<double> loads_;
  Bearing bearing_{experiment_, layout_};
  placement::Balancer balancer_{layout_, loads_};
  placement::Selector selector_;
  placement::Leveller leveller_{loads_};
  const bool picks_team_;
  bool levels_ = false;
  std::optional<Spreading> spread_;
  bool is_outdated_ = false;  // the placement, though the machines are the same
  std::vector<MachineInfo> machines_;
  std::vector<double> claimed_, known_;  // their capacities; the Balancer knows better of the team
  std::vector<double> calm_;             // what each has shown, without what it was robbed of
  bool is_warm_ = false;                 // the placement has had an epoch
  std::vector<double> idle_stalls_s_;    // what each has cost the run while it sat out, less some noise
  placement::Placement placement_;
  placement::Team team_;
  double causal_strides_ = 1;     // how many of this division's strides a causal one would have
  double lone_round_cost_s_ = 0;  // the virtual time that one machine could compute while a round takes place
  std::optional<Random> draws_;   // SLOWLIGHT_TEST_SHIFTS=SEED has elements shift at random
  pacing::CausalAdvisor advisor_;
  std::map<size_t, pacing::Size> sizes_;  // by the number of machines
};

}  // namespace slowlight
