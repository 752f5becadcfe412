#include "cluster/store/joined_files.hpp"

#include <gmock/gmock.h>

#include "base/scratch_folder.hpp"
#include "cluster/simulated_disk.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight::joined_files_test {
namespace {

using Contents = std::map<std::string, Bytes>;

Contents contents_of(Disk& disk) {
  Contents found;
  for (const std::string& name : disk.list("")) {
    if (NewFile::is_unfinished(name)) continue;
    EXPECT_TRUE(found.emplace(name, disk.read_or_none(name)).second) << name;
  }
  return found;
}

void add_epochs(Disk& disk, EpochNumber first, EpochNumber end, Contents& stored) {
  for (EpochNumber epoch = first; epoch < end; ++epoch) {
    for (const std::string& name : {segments_file({epoch}), manifest_file(epoch)}) {
      ASSERT_TRUE(store_file(disk, name, "the bytes of " + name));
      stored[name] = "the bytes of " + name;
      disk.join_before(name);
    }
  }
}

TEST(JoinedFiles, are_few_and_behave_as_the_files_that_they_hold) {
  SimulatedEpochDisk disk;
  disk.epochs_per_join = 20;
  Contents stored{{segments_file({1, {2}}), Bytes(600 << 10, 'x')}};
  store_file(disk, stored.begin()->first, stored.begin()->second);
  add_epochs(disk, 0, 400, stored);
  EXPECT_EQ(disk.clone().list("").size(), 2 * 19 + 2 * 40 + 1);
  EXPECT_EQ(contents_of(disk), stored);
  EXPECT_EQ(disk.read(manifest_file(7), 4, 5), "bytes");
  EXPECT_EQ(disk.read(manifest_file(7), 400, 5), "");
  EXPECT_FALSE(store_file(disk, manifest_file(7), "another"));

  for (const EpochNumber epoch : {7, 370}) {  // The second has its own file too.
    mend_file(disk, manifest_file(epoch), stored[manifest_file(epoch)] = "mended");
    disk.remove(manifest_file(epoch + 1));
    stored.erase(manifest_file(epoch + 1));
  }
  EXPECT_EQ(contents_of(disk), stored);
  add_epochs(disk, 400, 450, stored);
  EXPECT_EQ(contents_of(disk), stored);
}

TEST(JoinedFiles, lose_nothing_at_a_power_cut_in_any_write) {
  for (uint32_t changes = 1; changes < 400; ++changes) {
    SimulatedEpochDisk disk;
    Contents stored;
    disk.stop_after(changes);
    try {
      add_epochs(disk, 0, 12, stored);
      stored.erase(manifest_file(1));
      disk.remove(manifest_file(1));
      add_epochs(disk, 12, 40, stored);
    } catch (const Error&) {
    }
    disk.lose_power(changes);
    disk.restart();
    ASSERT_TRUE(std::ranges::includes(contents_of(disk), stored)) << changes;
  }
}

TEST(JoinedFiles, a_backup_that_takes_a_whole_stretch_of_epochs_is_whole) {
  for (EpochNumber listed_at = 1; listed_at < 12; ++listed_at) {
    SimulatedEpochDisk disk, backup;
    Contents stored, later;
    add_epochs(disk, 0, listed_at, stored);
    const std::vector<std::string> names = disk.clone().list("");
    add_epochs(disk, listed_at, listed_at + disk.epochs_per_join, later);
    for (const std::string& name : names) {
      if (const auto bytes = disk.clone().read_whole(name)) backup.append(name, *bytes);
    }
    EXPECT_EQ(contents_of(backup), stored) << listed_at;
  }
}

TEST(JoinedFiles, a_damaged_one_gives_way_to_the_files_beside_it) {
  const ScratchFolder scratch;
  Contents stored;
  EpochDisk writer(scratch.path()), reader(scratch.path());
  writer.epochs_per_join = reader.epochs_per_join = 4;
  add_epochs(writer, 0, 6, stored);
  int damaged = 0;
  for (const Path& path : fs::directory_iterator(scratch.path())) {
    if (path.extension() != ".joined") continue;
    Bytes bytes = read_file(path);
    bytes.back() ^= 1;
    replace_file(path, bytes);
    ++damaged;
  }
  ASSERT_EQ(damaged, 2);
  EXPECT_EQ(contents_of(reader), stored);
  // Neither writing it again nor joining the next may pass the damage on.
  reader.remove(manifest_file(0));
  stored.erase(manifest_file(0));
  add_epochs(reader, 6, 20, stored);
  EXPECT_EQ(contents_of(reader), stored);
}

TEST(JoinedFiles, mending_one_writes_no_other) {
  SimulatedEpochDisk disk;
  Contents stored;
  add_epochs(disk, 0, 10, stored);
  SimulatedDisk plain = disk.clone();
  Contents expected = contents_of(plain);
  mend_file(disk, manifest_file(1), expected[manifest_file(1)] = "mended");
  EXPECT_EQ(contents_of(plain = disk.clone()), expected);
  add_epochs(disk, 10, 20, stored);
  EXPECT_EQ(disk.read_whole(manifest_file(1)), "mended");
}

TEST(JoinedFiles, give_the_records_their_room) {
  struct Tight : SimulatedDisk {
    Room room() override { return {free_bytes, 100'000}; }
    uint64_t free_bytes = 1'000'000;
  };
  Joining<Tight> disk;
  disk.epochs_per_join = 10;
  Contents stored;
  const auto files_after = [&](EpochNumber end) {
    add_epochs(disk, stored.size() / 2, end, stored);
    return disk.clone().list("").size() / 2;
  };
  EXPECT_EQ(files_after(15), 1 + 15);
  disk.free_bytes = 10'000;
  EXPECT_EQ(files_after(16), 1 + 6);
  EXPECT_EQ(files_after(25), 2 + 5);
  disk.free_bytes = 300;
  EXPECT_EQ(files_after(35), 2 + 15);
  disk.free_bytes = 1'000'000;
  EXPECT_EQ(files_after(55), 5 + 15);
  EXPECT_EQ(contents_of(disk), stored);
}

TEST(JoinedFiles, one_that_cannot_be_read_is_not_taken_for_missing_and_can_be_mended) {
  struct Scratched : SimulatedDisk {
    std::optional<Bytes> read(const std::string& name, uint64_t offset, uint64_t bytes_max) override {
      if (name.starts_with(bad)) throw Unreadable("a bad sector");
      return SimulatedDisk::read(name, offset, bytes_max);
    }
    std::string bad = "none";
  };
  Joining<Scratched> disk;
  disk.epochs_per_join = 3;
  Contents stored;
  add_epochs(disk, 0, 10, stored);
  disk.bad = "000000-manifest-";
  disk.list("");
  EXPECT_THROW(disk.read_whole(manifest_file(1)), Unreadable);
  for (const EpochNumber epoch : {0, 1, 2})
    mend_file(disk, manifest_file(epoch), stored[manifest_file(epoch)]);
  EXPECT_EQ(contents_of(disk), stored);
}

TEST(JoinedFiles, a_reader_follows_another_process_and_a_closed_file_stays_closed) {
  const ScratchFolder scratch;
  EpochDisk writer(scratch.path()), reader(scratch.path());
  writer.epochs_per_join = reader.epochs_per_join = 2;
  Contents stored;
  EXPECT_EQ(reader.read_whole(manifest_file(0)), std::nullopt);
  NewFile secret(writer, segments_file({1, {2}}));
  secret.close_to_others();
  secret.append("a secret");
  secret.finish();
  add_epochs(writer, 0, 8, stored);
  EXPECT_EQ(reader.read_whole(manifest_file(0)), stored[manifest_file(0)]);
  EXPECT_EQ(reader.read_whole(segments_file({1, {2}})), "a secret");
  LocalDisk plain(scratch.path());
  EXPECT_EQ(plain.read_whole(segments_file({1, {2}})), std::nullopt);
  for (const auto& [name, bytes] : contents_of(plain))
    EXPECT_TRUE(plain.is_closed(name) || bytes.find("a secret") == bytes.npos) << name;
}

TEST(Epochs, give_back_what_they_have_packed) {
  Epochs epochs;
  for (EpochNumber epoch = 0; epoch < 700; ++epoch)
    epochs.push_back({.epoch = epoch, .previous = mix(epoch), .stands_for = epoch % 2});
  const Epochs before = epochs;
  for (const EpochNumber epoch : {5, 699}) epochs.replace({.epoch = epoch, .previous = 1});
  EpochNumber next = 0;
  for (const Manifest& manifest : before) {
    EXPECT_EQ(std::pair(manifest.previous, manifest.stands_for), std::pair(mix(next), uint64_t{next % 2}));
    EXPECT_EQ(epochs[699 - next].previous, next == 0 || next == 694 ? 1 : mix(699 - next));
    EXPECT_EQ(manifest.epoch, next++);
  }
  for (const size_t count : {641, 640, 129, 128, 1}) {
    epochs.keep_first(count);
    EXPECT_EQ(std::pair(epochs.size(), epochs.back().epoch + size_t{1}), std::pair(count, count));
  }
  epochs.keep_first(0);
  EXPECT_TRUE(epochs.empty());
  EXPECT_EQ(before.size(), 700);
}

TEST(Epochs, outline_names_every_incarnation_and_checkpoint) {
  Random random(1);
  Epochs epochs;
  for (EpochNumber epoch = 0; epoch < 700; ++epoch) {
    const Incarnation incarnation{epoch / 90};
    epochs.push_back({.epoch = epoch, .incarnation = incarnation});
    if (random.below(40) == 0) epochs.back().checkpoints.push_back({{epoch + 1, incarnation}});
  }
  epochs.replace({.epoch = 5, .incarnation = {99}, .checkpoints = {{{3, {99}}}, {{6, {99}}}}});
  EpochNumber next = 0;
  for (const Epochs::Outline& some : epochs.outline()) {
    EXPECT_EQ(some.first, next);
    for (; next < some.end; ++next) {
      const Manifest manifest = epochs[next];
      std::vector<CheckpointId> named;
      for (const Checkpoint& checkpoint : manifest.checkpoints) named.push_back(checkpoint.id);
      EXPECT_EQ(manifest.incarnation, some.incarnation);
      EXPECT_EQ(named, next + 1 == some.end ? some.checkpoints : std::vector<CheckpointId>());
    }
  }
  EXPECT_EQ(next, 700);
  EXPECT_LT(epochs.outline().size(), 50);
}

}  // namespace
}  // namespace slowlight::joined_files_test
