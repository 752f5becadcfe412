#include "sync/window/reduction.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace slowlight {
namespace {

// Runs one round in which each partition sends data to one other, holding the marks back until last.
// Returns how many messages the schedule took.
size_t check_round(window::Shape shape, uint32_t count) {
  SCOPED_TRACE(fmt::format("{} on {}", shape.name(), count));
  Random random(count);
  std::vector<window::Schedule> schedules;
  std::vector<window::Reduction> reductions;
  for (PartitionId id = 0; id < count; ++id) {
    schedules.push_back(window::make_schedule(shape, id, count));
    reductions.emplace_back(id, count);
  }
  std::vector<std::pair<PartitionId, window::Reduction::Message>> open, marks;
  const auto collect = [&](PartitionId id) {
    for (auto& message : reductions[id].take_messages())
      (message.notice.step == window::Notice::kMark ? marks : open).emplace_back(id, message);
  };
  window::Share expected;
  for (PartitionId id = 0; id < count; ++id) {
    if (const PartitionId peer(random.below(count)); peer != id)
      reductions[id].sent_data(schedules[id], peer);
    const window::Share share{.next = time_from_ps(random.below(1 << 30)),
                              .last_report = time_from_ps(random.below(1 << 30))};
    expected.merge(share);
    reductions[id].post(schedules[id], share);
    collect(id);
  }
  size_t messages = 0;
  for (; !open.empty(); ++messages) {
    std::swap(open[random.below(open.size())], open.back());
    const auto [from, message] = open.back();
    open.pop_back();
    reductions[message.peer].receive(from, message.notice);
    collect(message.peer);
  }
  for (const auto& [from, mark] : marks) {
    EXPECT_FALSE(reductions[mark.peer].finish());
    reductions[mark.peer].receive(from, mark.notice);
  }
  for (window::Reduction& reduction : reductions) EXPECT_EQ(reduction.finish(), expected);
  return messages;
}

TEST(Reduction, every_shape_reaches_everyone_and_awaits_the_marks_at_any_size) {
  for (uint32_t count = 1; count <= 70; ++count) {
    for (const window::Shape& shape : window::candidate_shapes(count, 3)) check_round(shape, count);
  }
  for (const uint32_t count : {257, 997}) {
    for (const window::Shape& shape : window::candidate_shapes(count, count / 16)) check_round(shape, count);
  }
}

TEST(Reduction, shapes_take_the_messages_that_they_promise) {
  using enum window::Shape::Kind;
  EXPECT_EQ(check_round({kAllToAll}, 64), 64U * 63);
  EXPECT_EQ(check_round({kGrid, 8}, 64), 64U * 14);
  EXPECT_EQ(check_round({kStar}, 64), 2U * 63);
  EXPECT_EQ(check_round({kTree, 8}, 64), 2U * 56 + 8 * 7);
}

TEST(Reduction, peers_straggle_only_if_few_are_awaited_and_another_has_gone_on) {
  const window::Schedule schedule = window::make_schedule({}, 2, 6);
  for (const bool goes_on_early : {false, true}) {
    window::Reduction reduction(2, 6);
    reduction.post(schedule, {});
    reduction.receive(5, {.step = 0});
    if (goes_on_early) reduction.receive(5, {.round = 1, .step = 0});
    for (const PartitionId peer : {0, 4, 1}) {
      EXPECT_TRUE(reduction.stragglers().empty());
      reduction.receive(peer, {.step = 0});
    }
    EXPECT_EQ(reduction.stragglers().empty(), !goes_on_early);
    reduction.receive(4, {.round = 1, .step = 0});
    EXPECT_EQ(reduction.stragglers(), std::vector<PartitionId>{3});
    EXPECT_EQ(reduction.leader(), goes_on_early ? 5U : 4U);
    reduction.receive(3, {.step = 0});
    EXPECT_TRUE(reduction.stragglers().empty());
    EXPECT_TRUE(reduction.finish());
  }
}

TEST(Reduction, a_notice_that_cannot_be_of_this_run_is_refused) {
  window::Reduction reduction(0, 4);
  EXPECT_THROW(reduction.receive(1, {.round = 2}), transport::WireError);
  EXPECT_THROW(reduction.receive(1, {.step = 100}), transport::WireError);
  EXPECT_THROW(reduction.receive(1, {.step = 0, .marks = {{4, 1}}}), transport::WireError);
}

}  // namespace
}  // namespace slowlight
