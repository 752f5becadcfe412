// Whose clock times an epoch, when the team changes.
#include <gtest/gtest.h>

#include "cluster/scripted_workers.hpp"

namespace slowlight::epoch_times_test {
namespace {

// Each epoch takes a second, and the one shift five more. Worker 0 leaves by it, and does not wait for its
// end.
class EpochTimes : public testing::Test, protected ScriptedWorkers {
 protected:
  EpochTimes() { partitioner_ = &leaving_; }

 private:
  struct Leaving final : slowlight::Partitioner {
    Division divide(std::span<const MachineInfo>) override { return {{3, {0, 1, 2}}}; }
    placement::Remedy review(VirtualTime start, VirtualTime, std::span<const EpochCosts>,
                             const Prospects&) override {
      if (start > kTimeZero) return {};
      return {placement::Placement{3, {1, 1, 2}}};
    }
  };

  EpochCosts costs_of(PartitionId partition, const message::RunEpoch& order) override {
    const double move_s = !order.shift ? 0 : partition == 0 ? 0.5 : 5;
    return {.wall_s = 1 + move_s + (partition == 0 && order.epoch == 2 ? 4.5 : 0), .move_s = move_s};
  }

  Leaving leaving_;
};

TEST_F(EpochTimes, a_shift_is_in_its_epoch_though_the_first_worker_leaves_by_it) {
  start({.workers = 3}, 3);
  pass(2s);
  const Epochs& epochs = coordinator_->history().epochs;
  ASSERT_GT(epochs.size(), 3U);
  for (EpochNumber epoch = 0; epoch < 4; ++epoch) EXPECT_EQ(epochs[epoch].timing.wall_s, epoch == 1 ? 6 : 1);
  EXPECT_EQ(epochs[1].timing.limited_by, "move");
}

}  // namespace
}  // namespace slowlight::epoch_times_test
