// How many groups a partition's elements form, and when that should change.
//
// Many groups keep many threads busy and each batch within the cache, but every task costs a few microseconds
// under the one lock. With little to do that cost is all there is, so the number of a stage's groups follows
// the recent work in a pass: one run of each of them. A change stops all threads for a moment. It comes at
// once when there is more work, and only after a good while when there is less, or one group has too much.
#pragma once

#include <array>
#include <bitset>
#include <chrono>
#include <optional>
#include <vector>

#include "fabric/layout.hpp"

namespace slowlight {

class Grouping;

inline constexpr size_t kStages = static_cast<size_t>(Stage::kTorDown) + 1;

// Groups that cannot reach each other within a window need no horizons (shards.hpp). Others have one each, or
// share one in a band (bands.hpp).
enum class Coupling : uint8_t { kByHorizons, kNone, kByBands };

struct GroupCounts {
  std::array<size_t, kStages> by_stage{};  // 0 for as many as a busy network needs
  std::bitset<kStages> by_work;            // these share out the recent work, and not just the ports
};

// How many groups a stage needs when all of its ports are busy.
size_t groups_when_busy(Stage stage, size_t ports, unsigned threads, Coupling coupling);

class GroupTuner {
 public:
  using Clock = std::chrono::steady_clock;

  // `grouping` outlives the tuner. Making it took `cost`.
  GroupTuner(const Grouping& grouping, unsigned threads, Clock::duration cost);

  // A group has run to `horizon`, and finished at `now`. Returns the counts to change to, if any.
  std::optional<GroupCounts> note(uint32_t group, VirtualTime horizon, uint64_t took_ns,
                                  Clock::time_point now);

 private:
  struct StageLoad {
    VirtualTime front;  // where the last pass that was counted ended
    Duration gap{};     // a horizon this much later starts another pass

    uint64_t ns = 0, passes = 0;            // since the last review
    uint64_t long_ns = 0, long_passes = 0;  // since the last long review
    size_t wanted_max = 0;                  // by any review since then
  };

  size_t wanted(size_t stage) const;
  std::optional<GroupCounts> review();
  std::optional<GroupCounts> review_long();
  bool is_hot(uint32_t group) const;

  const Grouping& grouping_;
  unsigned threads_;
  Clock::duration long_period_;
  Clock::time_point next_review_, next_long_review_;
  std::array<StageLoad, kStages> stages_;
  std::vector<uint64_t> long_ns_;  // by group
  std::vector<bool> was_hot_;      // by group, at the last long review
};

}  // namespace slowlight
