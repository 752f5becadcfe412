#include "cluster/protocol/room_asker.hpp"

#include <gtest/gtest.h>

namespace slowlight::room_asker_test {
namespace {

// A write waits whenever it is asked, and the coordinator always finds room.
struct RefusedWrites : WaitingWrites {
  std::string complaint() const override { return "full"; }
  uint64_t refusals() const override { return refused; }
  uint64_t successes() const override { return succeeded; }
  void let_writes_wait(bool may) override { may_wait = may; }

  uint64_t refused = 0, succeeded = 0;
  bool may_wait = true;
};

TEST(RoomAsker, blames_its_own_disk_only_if_no_write_gets_through) {
  for (const bool gets_through : {false, true}) {
    RefusedWrites writes;
    RoomAsker asker;
    for (int answers = 0; answers < 20 && writes.may_wait; ++answers) {
      ++writes.refused;
      writes.succeeded += gets_through;
      if (asker.update(writes, {1})) asker.on_answer(writes, {.was_full = false});
    }
    EXPECT_EQ(writes.may_wait, gets_through);
  }
}

}  // namespace
}  // namespace slowlight::room_asker_test
