// Switches that are split while they promise, on whole simulated partitions. tests/engine/forms_test.cpp
// tries many more networks.
#include "sync/partition_simulation.hpp"

namespace slowlight::simulated {
namespace {

TEST(FormKeeper, changes_of_form_change_no_result_under_any_schedule) {
  std::set<std::string> seen;
  for (uint64_t seed = 0; seed < seeds_or(24) && !HasFailure(); ++seed) {
    const std::set<std::string> now =
        expect_promises_kept(random_scenario(seed, Features::kPromising), seed, 1);
    if (now.contains("joined again")) seen.insert(now.begin(), now.end());
  }
  EXPECT_THAT(seen, testing::IsSupersetOf(
                        {"restore", "one step", "several steps", "reordering", "overlap", "planes"}));
}

}  // namespace
}  // namespace slowlight::simulated
