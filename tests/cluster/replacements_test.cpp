// What `resume` does to a damaged ledger, cut short at every step.
#include "cluster/store/replacements.hpp"

#include <gmock/gmock.h>

#include "base/model.hpp"
#include "cluster/simulated_disk.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"
#include "results/segment.hpp"

namespace slowlight {
namespace {

constexpr EpochNumber kEpochs = 6;
constexpr Incarnation kFirst{1, 0};

VirtualTime end_of(EpochNumber epoch) { return kTimeZero + (epoch + 1) * 1us; }

void commit_next(Disk& ledger, History& history, Incarnation incarnation) {
  const auto epoch = static_cast<EpochNumber>(history.epochs.size());
  const std::vector<Bytes> segments{pack_segment({history.end(), end_of(epoch)})};
  Manifest manifest{epoch, incarnation, history.head(), end_of(epoch)};
  if (epoch + 1 == kEpochs) manifest.ending = "done";
  manifest.segments = {{segments[0].size(), checksum(segments[0])}};
  commit_epoch(ledger, manifest, segments);
  history.epochs.push_back(manifest);
}

// The steps of a coordinator that has two workers, where the first had one.
void resume(Disk& ledger) {
  History history = survey_history(ledger).value();
  const Incarnation incarnation{history.incarnations + 1, 7};
  store_incarnation(ledger, incarnation.number);
  Replacements replacements;
  for (const EpochNumber epoch : history.unproven) {
    const VirtualTime start = epoch == 0 ? kTimeZero : history.epochs[epoch - 1].end;
    const std::vector<Bytes> segments(2, pack_segment({start, history.epochs[epoch].end}));
    replacements.add(ledger, history.epochs[epoch], incarnation, {}, {{start}, {history.epochs[epoch].end}},
                     segments);
  }
  if (!history.unproven.empty())
    history.take_replacements(replacements.commit(ledger, incarnation, {}, history.damaged_records));
  remove_strays(ledger, history);
  while (!history.is_complete()) commit_next(ledger, history, incarnation);
  remove_strays(ledger, history);
}

void expect_whole(Disk& ledger) {
  const History history = load_history(ledger).value();
  ASSERT_TRUE(history.is_complete());
  VirtualTime end;
  for (const Manifest& manifest : history.epochs) {
    const Segment epoch = load_epoch(ledger, manifest);
    EXPECT_EQ(std::exchange(end, epoch.end), epoch.start);
  }
  EXPECT_EQ(end, end_of(kEpochs - 1));
}

// Five epochs of six are committed. Bit 2e of `damage` spoils epoch e's manifest, and the next its segments.
// Returns the files of the sound epochs.
std::map<std::string, Bytes> make_damaged(SimulatedDisk& disk, uint32_t damage) {
  History history{.run = {.id = 3}};
  store_run(disk, history.run);
  store_incarnation(disk, kFirst.number);
  std::map<std::string, Bytes> sound;
  while (history.epochs.size() + 1 < kEpochs) commit_next(disk, history, kFirst);
  for (EpochNumber epoch = 0; epoch + 1 < kEpochs; ++epoch, damage >>= 2) {
    const std::string names[] = {fmt::format("{:06}.manifest", epoch), name_of(epoch, kFirst) + ".segments"};
    for (const int file : {0, 1}) {
      if ((damage & 3) == 0) sound[names[file]] = disk.read_whole(names[file]).value();
      if ((damage >> file & 1) == 0) continue;
      disk.remove(names[file]);
      if (epoch % 2 == 0) store_file(disk, names[file], "garbage");
    }
  }
  disk.sync("");
  return sound;
}

TEST(Replacements, any_damage_is_mended_and_no_sound_epoch_is_touched) {
  for (uint32_t damage = 0; damage < 1 << 10; ++damage) {
    SCOPED_TRACE(damage);
    SimulatedDisk disk;
    const auto sound = make_damaged(disk, damage);
    resume(disk);
    expect_whole(disk);
    for (const auto& [name, bytes] : sound) ASSERT_EQ(disk.read_whole(name), bytes) << name;
  }
}

TEST(Replacements, a_power_cut_at_any_step_leaves_every_sound_epoch_and_all_or_none_of_the_new) {
  for (const uint32_t damage : {0b10, 0b100, 0b1'0111'00, 0b01'00'10'00'10}) {
    for (uint32_t step = 0, is_done = false; !is_done; ++step) {
      for (uint64_t seed = 0; seed < 5; ++seed) {
        SCOPED_TRACE(fmt::format("damage {:b}, step {}, seed {}", damage, step, seed));
        SimulatedDisk disk;
        const auto sound = make_damaged(disk, damage);
        const auto unproven = survey_history(disk)->unproven;
        disk.stop_after(step);
        try {
          resume(disk);
          is_done = true;
        } catch (const Error&) {
          ASSERT_TRUE(disk.has_stopped());
        }
        disk.restart();
        disk.lose_power(seed);
        for (const auto& [name, bytes] : sound) ASSERT_EQ(disk.read_whole(name), bytes) << name;
        EXPECT_THAT(survey_history(disk)->unproven, testing::AnyOf(unproven, testing::IsEmpty()));
        resume(disk);
        expect_whole(disk);
      }
    }
  }
}

TEST(Replacements, a_damaged_record_of_them_casts_doubt_on_every_epoch) {
  SimulatedDisk disk;
  make_damaged(disk, 0b1000);
  resume(disk);
  EXPECT_EQ(load_history(disk)->model, kModel);
  disk.append("2.replaced", "x");
  EXPECT_EQ(survey_history(disk)->unproven.size(), kEpochs);
  resume(disk);
  expect_whole(disk);
}

}  // namespace
}  // namespace slowlight
