// Divides a run's elements among machines, in proportion to their threads and their measured speed.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "cluster/protocol/run_services.hpp"
#include "experiment/experiment.hpp"
#include "placement/laggard_watch.hpp"
#include "sync/pacing/dilation.hpp"

namespace slowlight {

// Small differences in speed are taken for noise, since a tidy cut along the topology is worth more.
std::vector<double> capacities_of(std::span<const MachineInfo> machines);

class Divider final : public Partitioner {
 public:
  // `experiment` outlives it.
  explicit Divider(const Experiment& experiment);

  Division divide(std::span<const MachineInfo> machines) override;
  std::optional<Division> redivide(VirtualTime start, VirtualTime end, std::span<const EpochCosts> costs,
                                   double move_s) override;
  std::optional<PartitionId> find_laggard(VirtualTime start, VirtualTime end,
                                          std::span<const EpochCosts> costs, double move_s,
                                          const MachineInfo* spare) override;

  // At most once, if causal sync would be much faster.
  std::optional<std::string> advise(std::span<const EpochCosts> costs) override;

  double stride_on(std::span<const MachineInfo> machines) override;

  // For how long the load is likely to stay as it is.
  Duration likely_left(VirtualTime now) const;

 private:
  Division with_bound(placement::Placement placement) const;
  bool suits(std::span<const double> capacities) const;
  double wall_s_left(VirtualTime start, VirtualTime end, std::span<const EpochCosts> costs) const;

  const Experiment& experiment_;
  Topology topology_;
  Layout layout_;
  std::vector<double> loads_;
  std::optional<placement::Rebalancer> rebalancer_;
  placement::LaggardWatch laggards_;
  std::vector<MachineInfo> machines_;
  bool expects_relief_ = false;  // of a slow machine, by a spare
  double causal_strides_ = 1;    // how many of this division's strides a causal one would have
  pacing::CausalAdvisor advisor_;
  std::map<size_t, Duration> strides_;  // by the number of machines
};

}  // namespace slowlight
