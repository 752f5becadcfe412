#include "cluster/inputs/stored_inputs.hpp"

#include <gmock/gmock.h>

#include "base/scratch_folder.hpp"
#include "cluster/run/run_contents.hpp"

namespace slowlight {
namespace {

TEST(StoredInputs, a_kernel_of_an_earlier_model_gives_way_to_todays) {
  StoredInputs stored;
  stored.inputs.experiment.host.kernel.emplace().built.image = "stored";
  EXPECT_EQ(stored.with_stored_parts({}, {.image = "today's"}).image, "stored");
  for (stored.inputs.model = 2; stored.inputs.model < kModel; ++stored.inputs.model)
    EXPECT_EQ(stored.with_stored_parts({}, {.image = "today's"}).image, "today's");
}

TEST(StoredInputs, an_unfinished_run_cannot_go_on_with_such_a_kernel) {
  Experiment experiment;
  EXPECT_EQ(what_is_not_todays(experiment, {}), "");
  experiment.host.kernel.emplace();
  EXPECT_THAT(what_is_not_todays(experiment, {}), testing::HasSubstr("Linux"));
}

TEST(StoredInputs, what_an_earlier_model_read_from_above_its_folder_is_in_the_working_folder) {
  StoredInputs stored;
  const ScratchFolder scratch;
  Originals machine(scratch.path() / "blobs", Survey(0));
  stored.inputs.policy.experiment_folder = "/project/exp";
  for (const char* path : {"/project/exp/state", "/project/exp2"})
    stored.pins.push_back({.path = path, .kind = EntryKind::kFile});
  EXPECT_EQ(stored.pins_under(stored.inputs.policy, machine, false), stored.pins);

  stored.inputs.model = 5;
  EXPECT_THAT(stored.pins_under(stored.inputs.policy, machine, false),
              testing::ElementsAre(Pin{.path = "/experiment/state", .kind = EntryKind::kFile}, stored.pins[0],
                                   stored.pins[1]));
}

}  // namespace
}  // namespace slowlight
