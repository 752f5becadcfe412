// Switches that are split while they promise, on whole simulated partitions. tests/engine/forms_test.cpp
// tries many more networks.
#include "sync/partition_simulation.hpp"

namespace slowlight::simulated {
namespace {

TEST(FormKeeper, changes_of_form_change_no_result_under_any_schedule) {
  std::set<std::string> seen;
  const auto is_all =
      testing::IsSupersetOf({"restore", "one step", "several steps", "reordering", "overlap", "planes"});
  // Any change to what is sent draws the schedules anew, so further seeds run until all has been seen.
  const auto seeds = [&] { return seeds_or(24) * (testing::Matches(is_all)(seen) ? 1 : 4); };
  for (uint64_t seed = 0; seed < seeds() && !HasFailure(); ++seed) {
    const std::set<std::string> now =
        expect_promises_kept(random_scenario(seed, Features::kPromising), seed, 1);
    if (now.contains("joined again")) seen.insert(now.begin(), now.end());
  }
  EXPECT_THAT(seen, is_all);
}

}  // namespace
}  // namespace slowlight::simulated
