#include <gmock/gmock.h>

#include "base/scratch_folder.hpp"
#include "cluster/simulated_disk.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "cluster/store/state_folder.hpp"
#include "cluster/store/stored.hpp"
#include "results/segment.hpp"

namespace slowlight {
namespace {

void commit_next(Disk& ledger, History& history, uint32_t incarnation = 1) {
  const std::vector<Bytes> segments{"first", fmt::format("second of {}", history.epochs.size())};
  Manifest manifest{static_cast<EpochNumber>(history.epochs.size()), {incarnation, 0}, history.head()};
  for (const Bytes& segment : segments) manifest.segments.push_back({segment.size(), checksum(segment)});
  commit_epoch(ledger, manifest, segments);
  history.epochs.push_back(manifest);
}

TEST(Ledger, a_power_cut_at_any_step_leaves_whole_epochs_and_all_that_were_committed) {
  for (uint32_t step = 1; step < 30; ++step) {
    for (uint64_t seed = 0; seed < 20; ++seed) {
      SimulatedDisk disk;
      History history{.run = {.id = 3}};
      store_run(disk, history.run);
      disk.stop_after(step);
      EXPECT_THROW(while (true) commit_next(disk, history), Error);
      disk.restart();
      disk.lose_power(seed);

      History found = load_history(disk).value();
      EXPECT_THAT(found.epochs.size() - history.epochs.size(), testing::AnyOf(0, 1));
      EXPECT_THAT(survey_history(disk)->unproven, testing::IsEmpty())
          << "a manifest was visible before its segments";
      remove_strays(disk, found);
      commit_next(disk, found, 2);
      EXPECT_EQ(load_history(disk)->head(), found.head());
    }
  }
}

TEST(Ledger, a_second_coordinator_cannot_replace_a_manifest) {
  const ScratchFolder folder;
  LocalDisk disk(folder.path());
  History first{.run = {.id = 3}};
  History second = first;
  store_run(disk, first.run);
  commit_next(disk, first);
  EXPECT_THROW(commit_next(disk, second, 2), Error);
  EXPECT_EQ(load_history(disk)->head(), first.head());
}

TEST(Ledger, any_change_of_a_long_file_of_segments_is_found) {
  const ScratchFolder folder;
  EpochDisk disk(folder.path());
  const std::vector<Bytes> segments{Bytes(3 << 19, 'a'), "", "short", Bytes((1 << 20) + 1, 'b')};
  Manifest manifest{0, {1, 0}};
  for (const Bytes& segment : segments) manifest.segments.push_back({segment.size(), checksum(segment)});
  store_segments(disk, manifest, segments);
  EXPECT_TRUE(has_sound_segments(disk, manifest));

  const Path path = folder / segments_file(manifest);
  const Bytes whole = read_file(path);
  std::vector<Bytes> damaged{whole + 'b', whole.substr(0, whole.size() - 1), ""};
  for (const size_t place : {size_t{0}, size_t{1} << 19, segments[0].size(), whole.size() - 1})
    damaged.emplace_back(whole)[place] ^= 1;
  for (const Bytes& content : damaged) {
    replace_file(path, content);
    EXPECT_FALSE(has_sound_segments(disk, manifest));
  }
  remove(path);
  EXPECT_FALSE(has_sound_segments(disk, manifest));
}

TEST(LocalDisk, a_rename_that_finds_its_own_link_has_succeeded) {
  const ScratchFolder folder;
  LocalDisk disk(folder.path());
  disk.append("passing", "ours");
  disk.append("other", "ours");
  create_hard_link(folder / "passing", folder / "placed");
  EXPECT_FALSE(disk.rename("passing", "other"));
  EXPECT_TRUE(disk.rename("passing", "placed"));
  EXPECT_THAT(disk.list(""), testing::UnorderedElementsAre("other", "placed"));
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // which multiply the memory
TEST(Stored, a_record_of_over_2_GiB_is_read_back) {
  constexpr size_t kBytes = (size_t{1} << 31) + 1;
  const std::unique_ptr<char, decltype(&free)> zeros(static_cast<char*>(calloc(kBytes, 1)), free);
  EXPECT_EQ(unseal(seal({zeros.get(), kBytes})).value_or("").size(), kBytes);
}
#endif

TEST(LocalDisk, a_long_write_or_read_counts_as_many_calls_so_that_a_slow_disk_does_not_seem_hung) {
  const ScratchFolder folder;
  LocalDisk disk(folder.path());
  const Bytes bytes(20 << 20, 'x');
  disk.append("file", bytes);
  const uint64_t writes = disk.calls().begun;
  EXPECT_GE(writes, 5);
  EXPECT_TRUE(disk.read_whole("file") == bytes);
  EXPECT_GE(disk.calls().begun - writes, 5);
  EXPECT_EQ(disk.calls().oldest, std::nullopt);
}

TEST(LocalDisk, remove_takes_a_folder_of_many_files) {
  const ScratchFolder folder;
  LocalDisk disk(folder.path());
  disk.make_folder("run");
  disk.make_folder("run/files");
  for (int file = 0; file < 1000; ++file) disk.append(fmt::format("run/files/{}", file), "");
  disk.remove("run");
  EXPECT_TRUE(disk.list("").empty());
  EXPECT_EQ(disk.calls().oldest, std::nullopt);
}

TEST(Ledger, any_flipped_bit_ends_the_history_there) {
  Random random(1);
  for (int trial = 0; trial < 200; ++trial) {
    SimulatedDisk disk;
    History history{.run = {.id = 3}};
    store_run(disk, history.run);
    while (history.epochs.size() < 3) commit_next(disk, history);
    disk.corrupt("000001", random);
    EXPECT_EQ(load_history(disk)->epochs.size(), 1);
  }
}

TEST(Ledger, stand_ins_end_at_whole_nanoseconds) {
  SimulatedDisk disk;
  History history{.run = {.id = 3}};
  store_run(disk, history.run);
  for (const Duration end : {Duration(10ns), Duration(21ns), Duration(30ns)}) {
    const std::vector<Bytes> segments{pack_segment({history.end(), kTimeZero + end})};
    Manifest manifest{
        static_cast<EpochNumber>(history.epochs.size()), {1, 0}, history.head(), kTimeZero + end};
    manifest.segments = {{segments[0].size(), checksum(segments[0])}};
    commit_epoch(disk, history.epochs.emplace_back(manifest), segments);
  }
  disk.remove(manifest_file(0));
  disk.remove(manifest_file(1));
  const History found = survey_history(disk).value();
  EXPECT_EQ(found.epochs[0].end, kTimeZero + 10ns);
  EXPECT_EQ(found.epochs[1].end, kTimeZero + 21ns);
}

TEST(LocalDisk, one_holder_has_the_lock_and_a_replaced_folder_is_out_of_reach) {
  const ScratchFolder folder;
  const Path path = folder.path() / "out";
  create_directory(path);
  LocalDisk old(path);
  ASSERT_TRUE(old.try_lock());
  EXPECT_TRUE(LocalDisk(path).is_locked());
  EXPECT_FALSE(LocalDisk(path).try_lock());

  remove_all(path);
  create_directory(path);
  EXPECT_FALSE(old.is_in_place());
  EXPECT_THROW(store_file(old, "late", "x"), Error);
  EXPECT_TRUE(is_empty(path));
}

}  // namespace
}  // namespace slowlight
