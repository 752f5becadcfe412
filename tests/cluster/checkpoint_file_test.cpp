#include <gmock/gmock.h>

#include "base/random.hpp"
#include "cluster/protocol/checkpoint_fetcher.hpp"
#include "cluster/simulated_disk.hpp"
#include "cluster/store/part_writer.hpp"

namespace slowlight {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

using Memories = std::map<ElementId, Bytes>;
constexpr size_t kPage = PageRef::kBytesMax;

// The parameter is how many bytes may wait in memory.
class CheckpointFile : public testing::TestWithParam<size_t> {
 protected:
  CheckpointFile() {
    folder_.make(disk_);
    folder_.make(copy_);
  }

  Bytes noise(size_t pages) {
    Bytes bytes;
    while (bytes.size() < pages * kPage) bytes += encode(random_.next());
    return bytes;
  }

  PartName name(EpochNumber epoch) const { return {folder_, {epoch, {1, 1}}, 4}; }

  void save(EpochNumber epoch, const Memories& memories, bool stands_apart = false) {
    PageStore& store = writer_.begin(name(epoch).checkpoint, name(epoch - 1).checkpoint, stands_apart);
    Chunks chunks;
    for (const auto& [element, memory] : memories) {
      PageStore::Writer writer(store, element);
      Pages pages;
      writer.put(memory, pages);
      writer.flush();
      chunks[element] = encode(pages);
    }
    writer_.finish(chunks);
  }

  // On the machine of disk_.
  Memories restore(Disk& from, EpochNumber epoch, const std::vector<ElementId>& elements) {
    FetchedCheckpoint fetched(disk_, "scratch", GetParam());
    fetched.fetch(from, name(epoch), elements);
    Memories memories;
    for (const auto& [element, chunk] : fetched.chunks())
      fetched.pages().read(decode<Pages>(chunk), memories[element]);
    return memories;
  }

  std::string page_file(EpochNumber epoch) const { return folder_.pages(name(epoch).checkpoint, 4); }
  size_t pages_written_in(EpochNumber epoch) {
    return disk_.read_whole(page_file(epoch)).value_or("").size() / kPage;
  }
  size_t pages_on(Disk& disk) const {
    size_t bytes = 0;
    for (const auto& file : folder_.page_files(disk)) bytes += disk.read_whole(file.name)->size();
    return bytes / kPage;
  }

  Random random_{1};
  const RunFolder folder_{9};
  SimulatedDisk disk_;
  SimulatedDisk copy_;
  PartWriter writer_{disk_, folder_, 4, GetParam()};
};

TEST_P(CheckpointFile, gives_just_the_elements_asked_for_also_from_a_copy) {
  const Memories memories{{1, "one"}, {2, ""}, {5, noise(2300)}, {6, "six"}};
  save(1, memories);
  copy_part(disk_, copy_, name(1));
  EXPECT_EQ(restore(disk_, 1, {1, 2, 5, 6}), memories);
  EXPECT_EQ(restore(copy_, 1, {1, 2, 5, 6}), memories);
  EXPECT_EQ(restore(copy_, 1, {1, 6}), (Memories{{1, "one"}, {6, "six"}}));
  EXPECT_THROW(restore(copy_, 1, {3}), Error);
  copy_.rename(name(1).file(), name(2).file());
  EXPECT_THROW(restore(copy_, 2, {1}), Error);
  EXPECT_FALSE(disk_.read_whole("scratch"));
}

TEST_P(CheckpointFile, a_restore_that_starts_again_fetches_only_what_it_lacks_or_finds_damaged) {
  const Memories memories{{1, noise(50)}, {2, noise(50)}};
  save(1, memories);
  CheckpointFetcher fetcher(copy_);
  int reached = 0;
  const auto restore = [&](const std::vector<ElementId>& elements) {
    const auto fetched =
        fetcher.fetch(folder_, name(1).checkpoint, std::array{RestoreSource{4, elements, {"a"}}},
                      {fmt::format("scratch{}", reached), GetParam()}, [&](const std::string&) {
                        ++reached;
                        return std::make_unique<SimulatedDisk>(disk_.clone());
                      });
    for (const ElementId element : elements) {
      Bytes memory;
      fetched->pages().read(decode<Pages>(fetched->chunks().at(element)), memory);
      EXPECT_EQ(memory, memories.at(element));
    }
    return reached;
  };
  EXPECT_EQ(restore({1}), 1);
  EXPECT_EQ(restore({1}), 1);
  EXPECT_EQ(restore({1, 2}), 2);
  EXPECT_EQ(restore({2}), 2);
  const bool has_spilled = copy_.read_whole("scratch0").has_value();
  copy_.corrupt("scratch", random_);
  EXPECT_EQ(restore({1, 2}), 2 + has_spilled);
}

TEST_P(CheckpointFile, a_page_is_written_and_copied_once) {
  Memories memories{{1, noise(100)}};
  memories[2] = memories[1] + noise(10);
  save(1, memories);
  copy_part(disk_, copy_, name(1));
  const Memories first = memories;
  memories[1].replace(7 * kPage, 3 * kPage, noise(3));
  save(2, memories);
  EXPECT_EQ(pages_written_in(1), 110);
  EXPECT_EQ(pages_written_in(2), 3);
  EXPECT_EQ(restore(disk_, 1, {1, 2}), first);

  disk_.remove(page_file(1));
  copy_part(disk_, copy_, name(2));
  EXPECT_EQ(restore(copy_, 2, {1, 2}), memories);
}

TEST_P(CheckpointFile, the_room_and_the_files_stay_bounded_however_long_the_run) {
  Memories memories{{1, noise(60)}};
  for (EpochNumber epoch = 1; epoch < 150; ++epoch) {
    memories[1].replace(random_.below(60) * kPage, kPage, noise(1));
    memories[2] = noise(epoch % 50 < 25 ? 40 : 0);
    save(epoch, memories);
    copy_part(disk_, copy_, name(epoch));
    for (SimulatedDisk* disk : {&disk_, &copy_}) {
      prune_checkpoints(*disk, folder_, name(epoch).checkpoint, {name(epoch).checkpoint});
      ASSERT_EQ(restore(*disk, epoch, {1, 2}), memories);
      ASSERT_LE(pages_on(*disk), 5 * 100);
      ASSERT_LE(folder_.page_files(*disk).size(), 33);
    }
  }
}

TEST_P(CheckpointFile, of_two_that_stand_apart_neither_needs_a_file_of_the_other) {
  Memories memories{{1, noise(60)}};
  std::set<std::string> last_files;
  for (EpochNumber epoch = 1; epoch < 80; ++epoch) {
    memories[1].replace(random_.below(60) * kPage, kPage, noise(1));
    memories[2] = noise(epoch % 50 < 25 ? 0 : 40);
    save(epoch, memories, true);
    prune_checkpoints(disk_, folder_, name(epoch).checkpoint,
                      {name(epoch - 1).checkpoint, name(epoch).checkpoint});
    if (epoch > 2 && epoch < 25) {
      ASSERT_LE(pages_written_in(epoch), 2);
    }
    ASSERT_LE(folder_.page_files(disk_).size(), 35);

    SimulatedDisk alone;
    folder_.make(alone);
    copy_part(disk_, alone, name(epoch));
    ASSERT_EQ(restore(alone, epoch, {1, 2}), memories);
    ASSERT_LE(pages_on(alone), 4 * 100);
    const auto others = std::exchange(last_files, {});
    for (const auto& file : folder_.page_files(alone)) {
      ASSERT_FALSE(others.contains(file.name));
      last_files.insert(file.name);
    }
  }
}

TEST_P(CheckpointFile, they_may_begin_and_cease_to_stand_apart_at_any_time) {
  Memories memories{{1, noise(20)}};
  for (EpochNumber epoch = 1; epoch < 80; ++epoch) {
    const Memories last = memories;
    memories[1].replace(random_.below(20) * kPage, kPage, noise(1));
    save(epoch, memories, random_.below(3) > 0);
    prune_checkpoints(disk_, folder_, name(epoch).checkpoint,
                      {name(epoch - 1).checkpoint, name(epoch).checkpoint});
    ASSERT_EQ(restore(disk_, epoch, {1}), memories);
    ASSERT_TRUE(epoch == 1 || restore(disk_, epoch - 1, {1}) == last);
  }
}

TEST_P(CheckpointFile, one_that_stands_apart_copies_no_damage) {
  const Memories memories{{1, noise(20)}};
  save(1, memories, true);
  disk_.corrupt("pages/", random_);
  EXPECT_THROW(save(2, memories, true), Error);
  save(3, memories, true);
  EXPECT_EQ(restore(disk_, 3, {1}), memories);
}

TEST_P(CheckpointFile, one_that_follows_a_failure_builds_on_nothing) {
  const Memories memories{{1, noise(20)}};
  save(1, memories);
  save(3, memories);  // the coordinator did not keep the last
  EXPECT_EQ(pages_written_in(3), 20);
  disk_.remove(page_file(3));
  EXPECT_THROW(save(4, memories), Error);
  save(5, memories);
  EXPECT_EQ(restore(disk_, 5, {1}), memories);
}

TEST_P(CheckpointFile, damaged_pages_are_neither_copied_nor_restored) {
  save(1, {{1, noise(20)}});
  disk_.corrupt("pages/", random_);
  EXPECT_THROW(copy_part(disk_, copy_, name(1)), Error);
  EXPECT_THAT(folder_.list_parts(copy_), IsEmpty());
  EXPECT_THROW(restore(disk_, 1, {1}), Error);
}

TEST_P(CheckpointFile, a_full_disk_is_left_as_it_was) {
  disk_.is_full = true;
  EXPECT_THROW(save(1, {{1, noise(2000)}}), Error);
  EXPECT_THAT(folder_.part_files(disk_), IsEmpty());
  EXPECT_THAT(folder_.page_files(disk_), IsEmpty());
}

TEST_P(CheckpointFile, a_late_prune_spares_checkpoints_begun_since) {
  const Bytes lasting = noise(5);
  save(1, {{1, noise(1)}});
  for (EpochNumber epoch = 2; epoch <= 5; ++epoch) save(epoch, {{1, lasting + noise(1)}});
  prune_checkpoints(disk_, folder_, name(4).checkpoint, {name(3).checkpoint});
  EXPECT_THAT(folder_.list_parts(disk_), ElementsAre(testing::Pair(name(3).checkpoint, ElementsAre(4)),
                                                     testing::Key(name(5).checkpoint)));
  EXPECT_THAT(folder_.page_files(disk_), SizeIs(3));
  for (const EpochNumber epoch : {3, 5}) EXPECT_TRUE(restore(disk_, epoch, {1}).at(1).starts_with(lasting));
}

INSTANTIATE_TEST_SUITE_P(HeldBytes, CheckpointFile, testing::Values(0, 300'000, 1 << 30));

}  // namespace
}  // namespace slowlight
