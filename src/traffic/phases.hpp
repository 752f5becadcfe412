// Jobs of several collectives, one after another: the hierarchical forms, and a training step.
#pragma once

#include "traffic/collective.hpp"

namespace slowlight {

// The phases of `flat`'s hierarchical form, in all its iterations. Each host has `host_ranks` adjacent ranks.
std::vector<CollectivePhase> hierarchical_phases(const CollectiveSettings& flat, uint32_t host_ranks);

// Ranks are numbered by stage of the pipeline, then by replica, then by slice of the tensors.
struct TrainingShape {
  struct Parallelism {
    uint32_t ranks = 1;
    uint64_t bytes = 0;  // zero if it makes no flows

    bool has_flows() const { return ranks > 1 && bytes != 0; }
  };

  Parallelism tensor, pipeline, data;
  Parallelism expert;  // among adjacent replicas
  uint32_t microbatches = 1;
  uint32_t layers = 1;  // of a stage
  uint32_t iterations = 1;
  Duration forward{}, backward{};  // of a microbatch through a stage, in whole nanoseconds

  // No fewer than it has.
  double phases_max() const;
};

std::vector<CollectivePhase> training_phases(const TrainingShape& shape);

// `phases` must outlive it. A piece is a byte.
std::unique_ptr<CollectiveSchedule> schedule_of(const std::vector<CollectivePhase>& phases);

// How often its flows wait for others, judged by the first and the last flow of each phase.
double expected_waits(const std::vector<CollectivePhase>& phases);

}  // namespace slowlight
