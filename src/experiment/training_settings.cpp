#include "experiment/training_settings.hpp"

#include "experiment/limits.hpp"

namespace slowlight {
namespace {

TrainingShape::Parallelism read_parallelism(const Setting& section, uint32_t ranks, bool needs_size) {
  if (!section) return {};
  section.allow_keys({"ranks", "size"});
  TrainingShape::Parallelism parallelism{static_cast<uint32_t>(section["ranks"].integer(1, ranks))};
  if (section["size"] || (needs_size && parallelism.ranks > 1))
    parallelism.bytes = section["size"].bytes(1, kFlowBytesMax);
  return parallelism;
}

TrainingShape::Parallelism read_replicas(const Setting& section, uint32_t ranks, uint64_t replica_ranks) {
  if (ranks % replica_ranks != 0) {
    section.fail(
        "has {} ranks, which is no multiple of the {} that tensor.ranks and pipeline.ranks give a "
        "replica.\nChange those, or its hosts or nics.",
        ranks, replica_ranks);
  }
  const uint64_t replicas = ranks / replica_ranks;
  const Setting data = section["data"].or_map();
  data.allow_keys({"ranks", "size"});
  if (data["ranks"] && data["ranks"].integer(1, UINT32_MAX) != replicas) {
    data["ranks"].fail("is {}, but {} ranks make {} replicas of {}.\nRemove it, or change the job's hosts.",
                       data["ranks"].text(), ranks, replicas, replica_ranks);
  }
  return {static_cast<uint32_t>(replicas),
          replicas > 1 || data["size"] ? data["size"].bytes(1, kFlowBytesMax) : 0};
}

Duration read_pass(const Setting& time) {
  return std::chrono::ceil<std::chrono::nanoseconds>(time.duration());
}

}  // namespace

TrainingShape read_training_shape(const Setting& section, uint32_t ranks) {
  TrainingShape shape{.tensor = read_parallelism(section["tensor"], ranks, false),
                      .pipeline = read_parallelism(section["pipeline"], std::min(ranks, kStagesMax), true),
                      .expert = read_parallelism(section["expert"], ranks, true)};
  shape.data = read_replicas(section, ranks, uint64_t{shape.tensor.ranks} * shape.pipeline.ranks);
  if (shape.tensor.ranks == ranks && !shape.tensor.has_flows())
    section["tensor"]["size"].fail("is missing, and the step has no other flows.\nAdd it.");
  if (shape.data.ranks % shape.expert.ranks != 0) {
    section["expert"]["ranks"].fail(
        "is {}, which does not divide the {} replicas.\nChoose a number that does.", shape.expert.ranks,
        shape.data.ranks);
  }
  shape.microbatches = section["microbatches"].or_default("1").integer(1, kPhasesMax);
  shape.layers = section["layers"].or_default("1").integer(1, 1000);
  shape.iterations = section["iterations"].or_default("1").integer(1, kPhasesMax);
  shape.forward = read_pass(section["forward"]);
  shape.backward = section["backward"] ? read_pass(section["backward"]) : 2 * shape.forward;
  if (shape.phases_max() > kPhasesMax) {
    section.fail(
        "has {:.0f} passes and collectives, but the limit is {}.\nLower its microbatches, layers or "
        "iterations.",
        shape.phases_max(), kPhasesMax);
  }
  const int64_t passes = int64_t{shape.iterations} * (shape.microbatches + shape.pipeline.ranks - 1);
  if (shape.forward + shape.backward > kDurationMax / passes)
    section.fail("computes for more than 30 days.\nCheck the units of forward and backward.");
  return shape;
}

}  // namespace slowlight
