#include "engine/regrouper.hpp"

#include <cstdlib>

namespace slowlight {
namespace {

std::optional<Random> jitter_from(uint64_t seed) {
  const char* variable = std::getenv("SLOWLIGHT_JITTER");
  if (seed == 0 && variable != nullptr) seed = std::strtoull(variable, nullptr, 10);
  return seed == 0 ? std::nullopt : std::optional(Random(seed));
}

}  // namespace

Regrouper::Regrouper(Partition& partition)
    : partition_(partition),
      tuner_(std::in_place, *partition.grouping, partition.options.threads, GroupTuner::Clock::duration{}),
      jitter_(jitter_from(partition.options.jitter)) {}

VirtualTime Regrouper::jitter(VirtualTime from, VirtualTime horizon) {
  constexpr uint64_t kCallsPerRegrouping = 200, kGroupsMax = 8;
  if (!jitter_) return horizon;
  Random& random = *jitter_;
  if (random.below(kCallsPerRegrouping) == 0) {
    new_counts_ = {.by_work = random.next()};
    for (size_t& groups : new_counts_->by_stage) groups = random.below(kGroupsMax);
  }
  return random.below(2) == 0 ? horizon : horizon - Duration(random.below(to_ps(horizon - from)));
}

std::optional<unsigned> Regrouper::jitter_crew() {
  constexpr uint64_t kCallsPerSize = 20;
  if (!jitter_ || jitter_->below(kCallsPerSize) != 0) return std::nullopt;
  return 1 + jitter_->below(partition_.options.threads);
}

void Regrouper::regroup() {
  const auto start = GroupTuner::Clock::now();
  partition_.regroup(*std::exchange(new_counts_, std::nullopt));
  tuner_.emplace(*partition_.grouping, partition_.options.threads, GroupTuner::Clock::now() - start);
}

}  // namespace slowlight
