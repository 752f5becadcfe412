#include "results/slowdown.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "base/scratch_folder.hpp"

namespace slowlight {
namespace {

using testing::ElementsAre;

TEST(Slowdown, rows_split_by_class_and_size_and_count_unfinished_flows_as_infinite) {
  const ScratchFolder scratch;
  Slowdowns flows({"background", "incast"}, scratch / "out");
  for (int i = 0; i < 1000; ++i) flows.add(0, 10'000, i * 7 % 1000 + 1, false);
  flows.add(1, 10'001, 0.5, false);
  flows.add(1, 10'001, INFINITY, true);
  const std::vector<SlowdownRow> rows = flows.rows();
  ASSERT_EQ(rows.size(), 4);
  EXPECT_EQ(rows[0].sizes, "0-10kB");
  EXPECT_THAT(rows[0].percentiles, ElementsAre(500, 950, 990, 999));
  EXPECT_EQ(rows[2].sizes, "10kB-100kB");
  EXPECT_EQ(rows[2].unfinished, 1);
  EXPECT_EQ(rows[1].outlived, 0);
  EXPECT_EQ(rows[3].outlived, 1);
  EXPECT_THAT(rows[2].percentiles, ElementsAre(0.5, INFINITY, INFINITY, INFINITY));
  EXPECT_EQ(rows[1].sizes, "all");
  EXPECT_EQ(rows[1].mean, 500.5);
  EXPECT_THAT(rows[1].percentiles, ElementsAre(500, 950, 990, 999));
}

}  // namespace
}  // namespace slowlight
