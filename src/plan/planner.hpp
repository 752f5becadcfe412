// Says how many machines to use: runs a short sample of the experiment on a few sizes of the given cluster,
// and predicts the whole run on the others.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "fabric/layout.hpp"
#include "plan/cost_model.hpp"
#include "plan/workload.hpp"

namespace slowlight {

struct PlanOptions {
  Duration sample{};  // of virtual time, after the load has started; zero for sample_length()

  // To predict for other machines than those measured, with cores as fast as theirs.
  std::optional<NetworkCosts> network;
  uint32_t threads = 0;  // of each; zero for the same
  uint32_t up_to = 0;    // zero for as many as were measured
};

struct Prediction {
  uint32_t machines = 1;
  double wall_s = 0;
  double dilation = 0;
  double memory_bytes = 0;  // on each machine
  bool fits = true;
  bool sampled = false;
  std::string limited_by;
};

struct Plan {
  Workload workload;
  LoadProfile profile;
  std::vector<Sample> samples;
  NetworkCosts network;
  std::vector<Prediction> predictions;  // by rising size
  std::optional<uint32_t>
      recommended;  // the fewest machines that come close to the best time; none if none fit
};

// A run is placed by its elements' loads over all its length. In one phase of a job, `loads` may be far less
// even.
Partitioning partitioning_of(const Experiment& experiment, const Layout& layout, uint32_t machines,
                             std::span<const double> placed_by, std::span<const double> loads);

// The samples' output goes into `scratch`. Throws Error if one fails.
Plan make_plan(const LoadedExperiment& loaded, Cluster& cluster, const PlanOptions& options,
               const Path& scratch);

}  // namespace slowlight
