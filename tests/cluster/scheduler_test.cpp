// The real scheduler, on a simulated pool. Every order that it gives is checked as it is given.
#include "cluster/scheduled_pool.hpp"

namespace slowlight::scheduled {
namespace {

TEST(Scheduler, runs_of_unequal_length_keep_a_pool_busy) {
  const auto tasks = unequal(500);
  const Pool pool(std::vector<Box>(64), tasks);
  EXPECT_EQ(pool.complete(), 500);
  RecordProperty("busy", std::to_string(total_s(tasks) / 64 / pool.now_s));
  EXPECT_GT(total_s(tasks) / 64 / pool.now_s, 0.95);
}

TEST(Scheduler, faults_cost_little_more_than_the_machines_that_they_take) {
  std::vector<Box> boxes(16);
  boxes[0].speed = 0.1;
  boxes[1].dies_s = 10;
  boxes[2].unfit_from_s = 10;
  boxes[3].joins_s = kNeverS;
  const auto tasks = unequal(60);
  const Pool pool(boxes, tasks);
  EXPECT_EQ(pool.complete(), 60);
  const Pool unmoved(boxes, tasks, {.machines_max = 16, .moves = false});
  RecordProperty("ratio", std::to_string(pool.now_s / (total_s(tasks) / 12.1)));
  RecordProperty("unmoved", std::to_string(unmoved.now_s / (total_s(tasks) / 12.1)));
  EXPECT_LT(pool.now_s, unmoved.now_s / 2);
  EXPECT_LT(pool.now_s, 1.2 * total_s(tasks) / 12.1);
  ASSERT_GT(pool.notes.size(), 1);
  EXPECT_EQ(pool.notes[0], "m2 is left out: the disk is full");
  EXPECT_THAT(std::vector(pool.notes.begin() + 1, pool.notes.end()), Each(HasSubstr("m0 is slow")));
}

TEST(Scheduler, small_runs_share_a_machine_by_its_cores_and_memory) {
  const std::vector<Box> box{{.room = {8, 4 * kGiB, 10'000}}};
  EXPECT_EQ(Pool(box, std::vector<Task>(16)).most_running, 8);
  const Pool large(box, std::vector<Task>(4, {.work_s = 40, .hosts = 400}));
  EXPECT_EQ(large.most_running, 2);
  EXPECT_LT(large.now_s, 22);
  EXPECT_EQ(Pool({{.room = box[0].room, .adds_workers = false}}, std::vector<Task>(16)).complete(), 16);
}

TEST(Scheduler, runs_that_need_most_of_a_machine_go_one_at_a_time) {
  const Pool pool({{.room = {8, 4 * kGiB, 10'000}}}, std::vector<Task>(16, {.memory_bytes = 3 * kGiB}));
  EXPECT_EQ(pool.complete(), 16);
  EXPECT_EQ(pool.most_running, 1);
  EXPECT_EQ(pool.kills + pool.evictions, 0);
}

TEST(Scheduler, runs_that_grow_make_room_for_each_other) {
  const std::vector<Box> box{{.room = {8, 4 * kGiB, 10'000}}};
  const Pool gently(box, std::vector<Task>(8, {.memory_bytes = kGiB / 2, .memory_from_s = 5}));
  EXPECT_EQ(gently.complete(), 8);
  EXPECT_EQ(gently.kills, 0);
  EXPECT_GT(gently.evictions, 0);
  const Pool at_once(box, std::vector<Task>(8, {.memory_bytes = 3 * kGiB, .memory_from_s = 5}));
  EXPECT_EQ(at_once.complete(), 8);
  EXPECT_GT(at_once.kills, 0);
}

TEST(Scheduler, a_run_is_given_up_only_if_the_memory_of_all_does_not_hold_it) {
  const std::vector<Box> boxes(2, {.room = {2, 4 * kGiB, 10'000}});
  EXPECT_EQ(Pool(boxes, {{.memory_bytes = 5 * kGiB}, {}, {}}).complete(), 3);
  EXPECT_EQ(Pool(boxes, {{.memory_bytes = 9 * kGiB}, {}, {}}).complete(), 2);
}

TEST(Scheduler, a_run_that_loses_its_machine_is_not_passed_by_smaller_ones) {
  std::vector<Task> tasks = unequal(40);
  tasks[0] = {.work_s = 60, .hosts = 700};
  const Pool pool(
      {{.room = {1, 8 * kGiB, 10'000}, .dies_s = 20}, {.room = {8, 4 * kGiB, 10'000}, .joins_s = 1}}, tasks);
  EXPECT_THAT(pool.places.at(0), testing::ElementsAre(0, 1));
  EXPECT_LT(pool.last_lent_s.at(0), 20 + 32);  // by when all that were under way have ended
}

TEST(Scheduler, a_slow_run_moves_to_a_spare) {
  std::vector<Box> boxes{{}, {.speed = 0.1}, {}};
  const Pool pool(boxes, std::vector<Task>(6, {.work_s = 30}), {.machines_max = 2});
  EXPECT_LT(pool.now_s, 200);
  EXPECT_THAT(pool.places.at(1), testing::ElementsAre(1, testing::Ne(1)));
}

TEST(Scheduler, so_does_the_slow_part_of_a_run_on_several_machines) {
  const Pool pool({{}, {.speed = 0.25}, {}, {}}, {{.work_s = 60}}, {.machines_max = 2, .each = 2});
  EXPECT_THAT(pool.places.at(0), testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(pool.notes, testing::ElementsAre("m1 is slow, so its run moves to m2"));
}

TEST(Scheduler, a_run_gets_the_machines_that_its_memory_needs) {
  const Pool pool(std::vector<Box>(4), std::vector<Task>(6, {.hosts = 1500}));
  for (const auto& [job, places] : pool.places) EXPECT_EQ(places.size(), 2);
}

TEST(Scheduler, a_run_that_has_begun_goes_to_its_state) {
  std::vector<Box> boxes(4);
  std::vector<Task> tasks(6);
  for (RunId run = 0; run < 4; ++run) {
    tasks[run + 2].run = run;
    boxes[3 - run].joins_s = run;
    boxes[3 - run].runs = {{run, 9}, {(run + 1) % 4, 0}};
  }
  const Pool pool(boxes, tasks);
  for (RunId run = 0; run < 4; ++run) EXPECT_THAT(pool.places.at(run + 2), Each(3 - run));
}

TEST(Scheduler, a_run_that_no_machine_can_take_holds_up_no_other) {
  std::vector<Task> tasks(64);
  tasks[0].is_poison = true;
  const Pool pool(std::vector<Box>(16), tasks);
  EXPECT_EQ(pool.complete(), 63);
  EXPECT_EQ(pool.places.at(0).size(), 2 * 16);  // each alone, and then all at once
  EXPECT_LT(pool.now_s, 60);
}

TEST(Scheduler, it_ends_when_no_machine_is_fit_or_none_joins) {
  EXPECT_EQ(Pool(std::vector<Box>(3, {.unfit_from_s = 0}), std::vector<Task>(9)).complete(), 0);
  EXPECT_NEAR(Pool({{.joins_s = kNeverS}}, std::vector<Task>(2)).now_s, 600, 1);
}

TEST(Scheduler, no_run_is_given_up_while_a_machine_may_yet_join) {
  std::vector<Box> boxes(4, {.joins_s = 25});
  boxes[0] = {.unfit_from_s = 0};
  EXPECT_EQ(Pool(boxes, std::vector<Task>(9)).complete(), 9);
  const Pool pool({{.unfit_from_s = 0}, {.joins_s = kNeverS}}, std::vector<Task>(9));
  EXPECT_NEAR(pool.now_s, 600, 1);
  EXPECT_THAT(pool.notes.back(), HasSubstr("--join-timeout"));
}

TEST(Scheduler, it_waits_for_another_sweep_for_as_long_as_that_takes) {
  const Pool pool({{.others_until_s = 2000}}, std::vector<Task>(2));
  EXPECT_EQ(pool.complete(), 2);
  EXPECT_NEAR(pool.now_s, 2021, 2);
}

TEST(Scheduler, every_sound_run_completes_while_one_machine_is_sound) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto sometimes = [&](double otherwise) { return random() % 4 == 0 ? random() % 40 : otherwise; };
    std::vector<Box> boxes(1 + random() % 8);
    for (Box& box : boxes) {
      box = {.room = {1 + random() % 4, (1 + random() % 4) * kGiB, 10'000},
             .speed = random() % 5 == 0 ? 0.2 : 1,
             .joins_s = sometimes(0),
             .dies_s = sometimes(kNeverS),
             .unfit_from_s = sometimes(kNeverS),
             .others_until_s = sometimes(0),
             .adds_workers = random() % 8 > 0};
    }
    Box& sound = boxes[random() % boxes.size()];
    sound.dies_s = sound.unfit_from_s = kNeverS;
    sound.joins_s = std::min(sound.joins_s, 500.0);
    std::vector<Task> tasks(1 + random() % 20);
    for (Task& task : tasks) task = {1.0 + random() % 10, uint64_t{8} << random() % 8, random() % 10 == 0};
    for (Task& task : tasks) {
      task.memory_bytes = random() % 4 == 0 ? random() % kGiB : 0;
      task.memory_from_s = random() % 4;
    }
    const Pool pool(boxes, tasks,
                    {.machines_max = 1 + static_cast<uint32_t>(random() % 8),
                     .each = static_cast<uint32_t>(random() % 3)});
    for (const auto& [job, status] : pool.ends)
      EXPECT_EQ(status == Status::kComplete, !tasks[job].is_poison) << job;
  }
}

}  // namespace
}  // namespace slowlight::scheduled
