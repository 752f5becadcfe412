// Where the copies go, on more machines than the simulation has.
#include "cluster/protocol/checkpoint_copier.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "cluster/all_services.hpp"
#include "cluster/protocol/worker.hpp"
#include "cluster/simulated_disk.hpp"

namespace slowlight::checkpoint_copier_test {
namespace {

class CheckpointCopierTest : public testing::Test, WorkerNetwork, Borrower, Executor, NoServices {
 protected:
  static constexpr uint32_t kWorkers = 256, kCopies = 4;
  static constexpr CheckpointId kCheckpoint{1, {1}};

  CheckpointCopierTest() {
    while (next_ < kWorkers) join();
    workers_.assign(kWorkers);
    checkpoints_.begin(kCheckpoint, kWorkers);
    for (PartitionId part = 0; part < kWorkers; ++part) {
      holders_[part] = {part};
      copier_.on_part_stored({}, part, {kCheckpoint, part});
    }
    obey();
  }

  void join() {
    const MachineInfo machine{
        .address = std::to_string(next_), .boot_id = std::to_string(next_), .disk = next_};
    pool_.on_message(next_, {.body = message::Hello{machine}});
    workers_.add(next_++, machine);
  }

  void obey() {
    for (; !sent_.empty(); sent_.pop_front()) {
      const auto& [worker, message] = sent_.front();
      if (const auto* copy = std::get_if<message::CopyPart>(&message.body)) {
        holders_[copy->part].insert(worker);
        copier_.on_part_stored({}, worker, {kCheckpoint, copy->part});
      } else if (const auto* deposit = std::get_if<message::Deposit>(&message.body)) {
        EXPECT_TRUE(holders_[deposit->part].contains(std::stoul(deposit->holder)));
        holders_[deposit->part].insert(worker);
        copier_.on_deposited(worker, {kCheckpoint, deposit->part});
      }
    }
  }

  void replace(const std::set<WorkerId>& lost) {
    copier_.abandon();
    for (const WorkerId worker : lost) {
      pool_.on_closed(worker, "");
      workers_.remove(worker);
      for (auto& [part, holders] : holders_) holders.erase(worker);
      join();
    }
    std::map<WorkerId, Inventory> found;
    for (const auto& [part, holders] : holders_) {
      for (const WorkerId holder : holders) found[holder][kCheckpoint].push_back(part);
    }
    for (auto& [worker, member] : workers_.members()) member.inventory = found[worker];
    workers_.assign(kWorkers);
    copier_.renew({}, kCheckpoint);
    obey();
  }

  void let_fall_silent(WorkerId silent) {
    pool_.tick(2s);
    for (const WorkerId worker : pool_.ids()) {
      if (worker != silent) pool_.on_heard(worker);
    }
    sent_.clear();
  }

  std::set<WorkerId> draw(size_t count) {
    std::set<WorkerId> drawn;
    while (drawn.size() < count) drawn.insert(workers_.assigned()[random_() % kWorkers]);
    return drawn;
  }

  bool survives(const std::set<WorkerId>& lost) const {
    return std::ranges::none_of(holders_,
                                [&](const auto& part) { return std::ranges::includes(lost, part.second); });
  }

  std::map<PartitionId, std::set<WorkerId>> holders_;

  void send(WorkerId worker, const Message& message) override { sent_.emplace_back(worker, message); }
  void close(WorkerId) override {}
  void notify(const std::string& text) override { told_.push_back(text); }
  WallDuration now() const override { return {}; }
  void run(JobQueue, std::function<void()>, std::function<void(const JobResult&)>) override {}
  void on_message(WorkerId, Message) override {}
  void on_lost(WorkerId, const std::string&, WallDuration) override {}

  std::vector<std::string> told_;
  std::mt19937 random_{1};
  WorkerId next_ = 0;
  std::deque<std::pair<WorkerId, Message>> sent_;
  WorkerPool pool_{*this, 10s};
  RunWorkers workers_;
  Checkpoints checkpoints_{{}, {}};
  RunServices services_ = services();
  CheckpointCopier copier_{1, std::nullopt, {pool_, workers_, checkpoints_, services_, *this}, *this};
};

TEST_F(CheckpointCopierTest, all_hold_as_much_and_half_of_the_ring_may_be_lost) {
  std::map<WorkerId, int> held;
  for (const auto& [part, holders] : holders_) {
    for (const WorkerId holder : holders) ++held[holder];
  }
  for (WorkerId first = 0; first < kWorkers; ++first) {
    EXPECT_EQ(held[first], kCopies);
    std::set<WorkerId> lost;
    while (lost.size() < kWorkers / 2) lost.insert((first + lost.size()) % kWorkers);
    EXPECT_TRUE(survives(lost));
  }
}

TEST_F(CheckpointCopierTest, two_are_lost_again_and_again_and_then_eight) {
  for (int losses = 0; losses < 300; ++losses) {
    replace(draw(2));
    for (const auto& [part, holders] : holders_) ASSERT_EQ(holders.size(), kCopies);
  }
  int survived = 0;
  for (int draws = 0; draws < 10'000; ++draws) survived += survives(draw(8));
  fmt::print("{} of 10,000 losses of eight leave the checkpoint whole\n", survived);
  EXPECT_GE(survived, 9900);
}

TEST_F(CheckpointCopierTest, workers_that_share_a_folder_hold_one_copy) {
  copier_.abandon();
  for (const WorkerId worker : pool_.ids()) {
    pool_.on_closed(worker, "");
    workers_.remove(worker);
  }
  const Inventory held{{kCheckpoint, {0}}};
  for (const DiskId disk : {1, 1, 1, 2}) {  // of other runs, but for the last
    const MachineInfo machine{
        .address = std::to_string(next_), .boot_id = std::to_string(next_), .disk = disk};
    pool_.on_message(next_, {.body = message::Hello{machine}});
    disk == 1 ? copier_.on_listed(next_, held) : workers_.add(next_, machine);
    ++next_;
  }
  workers_.members().begin()->second.inventory = held;
  workers_.assign(1);
  copier_.renew({}, kCheckpoint);
  EXPECT_EQ(told_.back(), "the checkpoint has 2 copies; 0 of its parts were copied again");
}

TEST(CopyGroups, hold_as_much_each_and_survive_the_loss_of_a_tenth_or_of_any_half_of_the_ring) {
  std::mt19937 random(1);
  for (const uint32_t workers : {6, 7, 8, 11, 32, 62, 65, 67, 319, 321, 324, 999, 1000}) {
    std::vector<std::vector<PartitionId>> holders;
    std::vector<size_t> held(workers), ring(workers);
    for (PartitionId part = 0; part < workers; ++part) {
      holders.push_back(copy_group(part, workers));
      holders.back().resize(copies_among(workers));
      ASSERT_EQ(holders.back().front(), part);
      for (const PartitionId holder : holders.back()) ++held.at(holder);
      ring[part] = part;
    }
    EXPECT_EQ(held, std::vector(workers, copies_among(workers)));
    // Those whose places in the ring come first are lost.
    const auto survives = [&](size_t lost) {
      return std::ranges::all_of(holders, [&](const auto& some) {
        return std::ranges::any_of(some, [&](PartitionId holder) { return ring[holder] >= lost; });
      });
    };
    for (uint32_t turn = 0; turn < workers; ++turn, std::rotate(ring.begin(), ring.begin() + 1, ring.end()))
      ASSERT_TRUE(survives(workers / 2 - 1)) << workers;
    int survived = 0;
    for (int draw = 0; draw < 10'000; ++draw) {
      std::ranges::shuffle(ring, random);
      survived += survives(workers / 10);
    }
    if (workers == 1000) fmt::print("{} of 10,000 losses of 100 leave the checkpoint whole\n", survived);
    EXPECT_GE(survived, workers < 1000 ? 9850 : 9900) << workers;
  }
}

TEST_F(CheckpointCopierTest, copies_are_renewed_in_the_roll_call_and_go_on_unless_their_source_is_lost) {
  checkpoints_.on_valid({kCheckpoint});
  ASSERT_TRUE(copier_.conclude({}));
  const auto lose = [this](WorkerId worker, uint32_t incarnation) {
    sent_.clear();
    pool_.on_closed(worker, "");
    workers_.remove(worker);
    for (auto& [part, holders] : holders_) holders.erase(worker);
    copier_.abandon(/*goes_on=*/true);
    copier_.carry_over({incarnation});
    const size_t carried = sent_.size();
    copier_.follow_pool({incarnation});
    return carried;
  };
  EXPECT_EQ(lose(7, 2), 0);
  ASSERT_EQ(sent_.size(), kCopies);
  const WorkerId source = std::stoul(std::get<message::Deposit>(sent_.front().second.body).holder);
  EXPECT_EQ(lose(8, 3), kCopies);
  EXPECT_EQ(lose(source, 4), kCopies);
  obey();
  for (const auto& [part, holders] : holders_) EXPECT_EQ(holders.size(), kCopies);
  EXPECT_EQ(copier_.whole_without({0, 64, 128}), kCheckpoint);
  EXPECT_EQ(copier_.whole_without(holders_[0]), std::nullopt);
}

TEST_F(CheckpointCopierTest, a_move_waits_for_copies_only_if_the_last_checkpoint_still_lacks_them) {
  checkpoints_.on_valid({kCheckpoint});
  for (const CheckpointId move : {CheckpointId{2, {1}}, CheckpointId{3, {1}}}) {
    EXPECT_TRUE(copier_.conclude({}));
    sent_.clear();
    checkpoints_.begin(move, kWorkers);
    for (PartitionId part = 0; part < kWorkers; ++part) copier_.on_part_stored({}, part, {move, part}, true);
    checkpoints_.on_valid({move});
    EXPECT_EQ(sent_.empty(), move.epoch == 2);
  }
  EXPECT_FALSE(copier_.conclude({}));  // which would prune the only one that has copies
}

TEST_F(CheckpointCopierTest, an_understudy_gets_the_part_from_a_worker_that_answers) {
  join();
  let_fall_silent(7);
  workers_.members().at(kWorkers).understudies = 7;
  copier_.on_understudy({}, 7);
  ASSERT_EQ(sent_.size(), 1);
  EXPECT_NE(std::get<message::Deposit>(sent_.front().second.body).holder, "7");
  obey();
  EXPECT_TRUE(holders_[7].contains(kWorkers));
}

TEST_F(CheckpointCopierTest, a_paused_spare_is_not_waited_for_nor_pruned_until_its_copy_is_made) {
  join();
  checkpoints_.on_valid({kCheckpoint});
  workers_.members().at(kWorkers).understudies = 7;
  copier_.on_understudy({}, 7);
  EXPECT_FALSE(copier_.conclude({}));
  let_fall_silent(kWorkers);
  copier_.follow_pool({});
  EXPECT_TRUE(copier_.conclude({}));
  EXPECT_EQ(sent_.size(), kWorkers);
  for (const auto& [worker, message] : sent_) EXPECT_NE(worker, kWorkers);
}

TEST_F(CheckpointCopierTest, a_spare_whose_copy_failed_is_asked_for_the_next_checkpoint) {
  join();
  workers_.members().at(kWorkers).understudies = 7;
  copier_.on_understudy({}, 7);
  copier_.on_deposited(kWorkers, {kCheckpoint, 7, "no answer"});
  checkpoints_.on_valid({kCheckpoint});
  ASSERT_TRUE(copier_.conclude({}));
  sent_.clear();
  checkpoints_.begin({2, {1}}, kWorkers);
  copier_.on_part_stored({}, 7, {{2, {1}}, 7});
  EXPECT_EQ(sent_.front().first, kWorkers);
}

TEST_F(CheckpointCopierTest, a_checkpoint_is_said_to_lack_a_second_copy_only_once_all_have_failed) {
  const CheckpointId next{2, {1}};
  checkpoints_.on_valid({kCheckpoint});
  ASSERT_TRUE(copier_.conclude({}));
  sent_.clear();
  checkpoints_.begin(next, kWorkers);
  copier_.on_part_stored({}, 7, {next, 7});
  ASSERT_EQ(sent_.size(), 3);
  copier_.on_deposited(sent_[2].first, {next, 7, "three are left"});
  copier_.on_part_stored({}, sent_[0].first, {.checkpoint = next, .part = 7, .problem = "full"});
  copier_.on_deposited(sent_[1].first, {next, 7, "full too"});
  EXPECT_EQ(told_, (std::vector<std::string>{"a checkpoint's third copy was skipped: full",
                                             "a checkpoint has no second copy: full too"}));
}

// It has no disk to copy from, and says so if it gets as far as to look for one.
struct LoneWorker : Worker::Machine, Executor {
  WallDuration now() const override { return {}; }
  void run(JobQueue queue, std::function<void()> work, std::function<void(const JobResult&)>) override {
    if (queue == JobQueue::kDepot) copy = std::move(work);
  }
  std::unique_ptr<ReadableDisk> reach(const std::string&, const std::atomic<bool>&) override {
    has_looked = true;
    throw Error("no disk");
  }
  void send(const Message&) override {}
  void disconnect(const std::string&) override {}
  std::unique_ptr<Session> open_session(const Briefing&, Incarnation, PartitionId) override { return {}; }
  void probe(const std::string&, std::function<void()>) override {}
  void exit(bool) override {}

  std::function<void()> copy;
  bool has_looked = false;
  SimulatedDisk disk;
  Worker worker{{}, disk, *this, *this};
};

TEST(CheckpointDepot, a_roll_call_cancels_only_the_copies_of_another_incarnation) {
  for (const uint32_t caller : {1, 2}) {
    LoneWorker spare;
    spare.worker.on_message({{1}, message::Deposit{.run = 5}});
    spare.worker.on_message({{caller}, message::RollCall{.run = 5}});
    EXPECT_THROW(spare.copy(), Error);
    EXPECT_EQ(spare.has_looked, caller == 1);
  }
}

TEST(CheckpointDepot, a_copy_that_is_ordered_again_goes_on_through_the_roll_call) {
  LoneWorker spare;
  spare.worker.on_message({{1}, message::Deposit{.run = 5}});
  const auto first = std::exchange(spare.copy, nullptr);
  spare.worker.on_message({{2}, message::Deposit{.run = 5}});
  spare.worker.on_message({{2}, message::RollCall{.run = 5}});
  EXPECT_FALSE(spare.copy);
  EXPECT_THROW(first(), Error);
  EXPECT_TRUE(spare.has_looked);
}

}  // namespace
}  // namespace slowlight::checkpoint_copier_test
