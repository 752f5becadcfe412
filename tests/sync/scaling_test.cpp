#include "sync/pacing/scaling.hpp"

#include <gtest/gtest.h>

namespace slowlight::pacing {
namespace {

constexpr Size kPods{.machines = 16, .threads = 64, .stride = 12};

TEST(Pace, a_finer_cut_pays_for_its_shorter_stride) {
  const Pace pods{.compute = 400, .latency = 300};
  const Pace whole = pods.scaled(kPods, {.machines = 64, .threads = 256, .stride = 12});
  const Pace planes = pods.scaled(kPods, {.machines = 64, .threads = 256, .stride = 6});
  EXPECT_LT(whole.compute, pods.compute / 3);
  EXPECT_DOUBLE_EQ(planes.latency, 2 * whole.latency);
}

TEST(Pace, only_on_machines_of_its_own_does_the_wait_for_the_slowest_shrink_with_the_share) {
  const Size many{.machines = 256, .threads = 1024, .stride = 12};
  EXPECT_GE((Pace{400, 100}.scaled(kPods, many).chance), 100);
  EXPECT_LT((Pace{400, 100}.scaled(kPods, many, Tenancy::kOwn).chance), 70);
}

}  // namespace
}  // namespace slowlight::pacing
