#include "cluster/protocol/commit_copier.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "cluster/simulated_disk.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

// Three workers have committed a history, in two incarnations.
class CommitCopierTest : public testing::Test, Executor {
 protected:
  CommitCopierTest() {
    for (WorkerId id = 0; id < disks_.size(); ++id) {
      workers_.add(id, {.boot_id = std::to_string(id), .disk = id});
      folder_.make(disks_[id]);
    }
    workers_.assign(disks_.size());
  }

  void commit(EpochNumber epochs) {
    for (EpochNumber epoch = history_.epochs.size(); epoch < epochs; ++epoch) {
      Manifest& manifest = history_.epochs.emplace_back(Manifest{epoch, {epoch < 5 ? 1U : 2U}});
      const std::vector<Bytes> segments{"a", "b", "c"};
      for (PartitionId part = 0; part < segments.size(); ++part) {
        manifest.segments.push_back({1, checksum(segments[part])});
        store_file(disks_[part], folder_.segment(epoch, manifest.incarnation, part), segments[part]);
        if (part < 2)
          store_file(disks_[part], folder_.manifests({manifest.incarnation, epoch, epoch + 1}), "");
      }
      commit_epoch(ledger_, manifest, segments);
    }
  }

  // Returns the bytes that went either way.
  size_t recover() {
    size_t bytes = 0;
    std::deque<std::pair<PartitionId, Message>> sent;
    CommitCopier copier(
        history_, ledger_, *this,
        [&](PartitionId to, Message message) { sent.emplace_back(to, std::move(message)); }, [](size_t) {});
    for (copier.start({3}, workers_); !sent.empty(); sent.pop_front()) {
      const auto& [to, message] = sent.front();
      bytes += encode(message).size();
      if (const auto* hold = std::get_if<message::Hold>(&message.body)) {
        for (const auto& copy : hold->segments) segments_.emplace_back(copy.id.epoch, copy.bytes);
        for (const auto& [manifest, model] : hold->manifests) manifests_.emplace_back(manifest.epoch, to);
        copier.on_held(to);
      } else {
        const message::Holdings holdings{folder_.list_segments(disks_[to]),
                                         folder_.list_manifests(disks_[to])};
        bytes += encode(holdings).size();
        copier.on_holdings(to, holdings);
      }
    }
    return bytes;
  }

  const RunFolder folder_{1};
  std::array<SimulatedDisk, 3> disks_;
  std::vector<std::pair<EpochNumber, Bytes>> segments_;         // that were sent
  std::vector<std::pair<EpochNumber, PartitionId>> manifests_;  // and to whom
  size_t reads_ = 0;

 private:
  WallDuration now() const override { return {}; }
  void run(JobQueue, std::function<void()> work, std::function<void(const JobResult&)> done) override {
    ++reads_;
    work();
    done({});
  }

  History history_;
  SimulatedDisk ledger_;
  RunWorkers workers_;
};

TEST_F(CommitCopierTest, a_recovery_that_lost_no_disk_costs_the_same_however_long_the_history) {
  commit(10);
  const size_t early = recover();
  commit(300);
  EXPECT_EQ(recover(), early);
  EXPECT_EQ(reads_, 0);
}

TEST_F(CommitCopierTest, only_what_is_missing_is_sent) {
  commit(100);
  disks_[2].remove(folder_.segment(4, {1}, 2));
  disks_[0].remove(folder_.segment(50, {2}, 0));
  disks_[1].remove(folder_.manifests({{2}, 7, 8}));
  recover();
  EXPECT_EQ(segments_, (decltype(segments_){{50, "a"}, {4, "c"}}));
  EXPECT_EQ(manifests_, (decltype(manifests_){{7, 1}}));
}

TEST_F(CommitCopierTest, a_keeper_with_a_new_disk_gets_all_that_the_old_one_had) {
  commit(100);
  disks_[1] = SimulatedDisk();
  recover();
  ASSERT_EQ(segments_.size(), 100);
  ASSERT_EQ(manifests_.size(), 100);
  for (EpochNumber epoch = 0; epoch < 100; ++epoch) {
    EXPECT_EQ(segments_[epoch], std::pair(epoch, Bytes("b")));
    EXPECT_EQ(manifests_[epoch], std::pair(epoch, PartitionId(1)));
  }
}

}  // namespace
}  // namespace slowlight
