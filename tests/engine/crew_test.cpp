#include "engine/crew.hpp"

#include <gtest/gtest.h>

namespace slowlight {
namespace {

constexpr uint64_t kCrewTaskNs = 20'000;

// For so long a span: rounds of one task, of which every `nth` has `more` beside it.
void run_rounds(Crew& crew, uint64_t span_ms, unsigned more, unsigned nth = 1) {
  for (uint64_t round = 0; round < span_ms * 1'000'000 / kCrewTaskNs; ++round) {
    const uint64_t ready_at_ns = crew.span_ns();
    for (unsigned task = 0; task <= (round % nth == 0 ? more : 0); ++task)
      crew.note_finished(ready_at_ns, kCrewTaskNs);
  }
}

TEST(Crew, a_chain_with_a_task_beside_it_now_and_then_gets_one_thread) {
  Crew crew(7);
  EXPECT_EQ(crew.size(), 7);
  run_rounds(crew, 100, 1, 4);
  EXPECT_EQ(crew.size(), 1);
}

TEST(Crew, a_short_lull_sends_nobody_away) {
  Crew crew(7);
  for (int spell = 0; spell < 20; ++spell) {
    run_rounds(crew, 20, 9);
    run_rounds(crew, 30, 0);
    EXPECT_EQ(crew.size(), 7);
  }
}

TEST(Crew, grows_soon_and_leaves_room_for_bursts) {
  Crew crew(32);
  run_rounds(crew, 100, 0);
  run_rounds(crew, 20, 3, 2);
  EXPECT_GE(crew.size(), 4);
  EXPECT_LE(crew.size(), 6);
  run_rounds(crew, 20, 31);
  EXPECT_EQ(crew.size(), 32);
}

TEST(Crew, all_come_for_tasks_that_wait_behind_a_long_one) {
  Crew crew(7);
  run_rounds(crew, 100, 0);
  crew.note_held_up(1'000'000);
  EXPECT_EQ(crew.size(), 1);
  crew.note_held_up(20'000'000);
  EXPECT_EQ(crew.size(), 7);
}

}  // namespace
}  // namespace slowlight
