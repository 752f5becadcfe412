#include "cluster/inputs/stored_inputs.hpp"

#include <gtest/gtest.h>

namespace slowlight {
namespace {

TEST(StoredInputs, a_kernel_of_an_earlier_model_gives_way_to_todays) {
  StoredInputs stored;
  stored.inputs.experiment.host.kernel.emplace().built.image = "stored";
  EXPECT_EQ(stored.with_stored_parts({}, {.image = "today's"}).image, "stored");
  for (stored.inputs.model = 2; stored.inputs.model < kModel; ++stored.inputs.model)
    EXPECT_EQ(stored.with_stored_parts({}, {.image = "today's"}).image, "today's");
}

}  // namespace
}  // namespace slowlight
