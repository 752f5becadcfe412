// Two committed histories of one run, whose epochs end at different times.
#include "cluster/store/history_import.hpp"

#include <gmock/gmock.h>

#include "cluster/simulated_disk.hpp"
#include "cluster/standby/ledger_copy.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/second_copy.hpp"
#include "cluster/store/stored.hpp"
#include "cluster/store/stored_blob.hpp"
#include "files/blob_folder.hpp"
#include "results/segment.hpp"

namespace slowlight {
namespace {

using testing::HasSubstr;

const RunRecord kImportedRun{.id = 3};

// A program prints a letter of `text` in each nanosecond.
void commit(Disk& ledger, Disk& worker, uint32_t nonce, const std::string& text, size_t epoch_ns,
            uint64_t input = 1, uint64_t first_stands_for = 0, bool has_seams = true) {
  const RunFolder folder(kImportedRun.id);
  folder.make(worker);
  store_run(ledger, kImportedRun);
  for (History history{kImportedRun}; history.epochs.size() * epoch_ns < text.size();) {
    const auto epoch = static_cast<EpochNumber>(history.epochs.size());
    Segment segment{history.end(), history.end() + static_cast<int64_t>(epoch_ns) * 1ns};
    segment.file_ops = {
        {HostId(0), FileOp::Kind::kAppend, "stdout", 0, text.substr(epoch * epoch_ns, epoch_ns)}};
    segment.hosts = {{.digest = checksum(text.substr(0, (epoch + 1) * epoch_ns))}};
    const std::vector<Bytes> segments{pack_segment(segment)};
    Manifest manifest{epoch, {1, nonce}, history.head(), segment.end};
    manifest.segments = {{segments[0].size(), checksum(segments[0])}};
    const auto seam = [&](VirtualTime time) { return Seam{time, checksum(text.substr(0, to_ns(time)))}; };
    if (has_seams) manifest.seams = {seam(segment.start), seam(segment.end)};
    if (!has_seams && epoch == 2) manifest.ending = "reached the stop time";
    manifest.pins = {{.path = "in", .size = input}};
    if (epoch == 0) manifest.stands_for = first_stands_for;
    store_file(worker, folder.segment(epoch, manifest.incarnation, 0), segments[0]);
    keep_manifests(worker, folder, std::array{ManifestCopy{manifest}});
    commit_epoch(ledger, history.epochs.emplace_back(manifest), segments);
  }
}

class Fork : public testing::Test {
 protected:
  Fork() { commit(ledger, other_worker, 1, "abcdefgh", 1); }
  Findings meet(const std::string& text, uint64_t input = 1) {
    commit(other_ledger, worker, 2, text, 3, input);
    return take();
  }
  Findings take() {
    return import_history(std::array{Holder{"w", &worker}}, ledger, survey_history(ledger).value(), false,
                          false);
  }
  // As a standby does, when its coordinator has that history.
  Findings follow(const std::string& text) {
    commit(other_ledger, other_worker, 2, text, 3);
    copy(other_ledger);
    return take();
  }
  void copy(Disk& from) {
    LedgerReceiver standby(ledger);
    LedgerSender coordinator(from, standby.begin());
    for (coordinator.add_missing(); coordinator.has_more();) standby.store(coordinator.take_batch());
  }
  int64_t reach_ns() { return to_ns(load_history(ledger)->end()); }

  SimulatedDisk ledger, worker, other_ledger, other_worker;
};

TEST_F(Fork, a_longer_history_with_fewer_epochs_is_adopted) {
  EXPECT_EQ(meet("abcdefghijkl").conflict, "");
  EXPECT_EQ(reach_ns(), 12);
}

TEST_F(Fork, sound_epochs_give_way_only_to_records_that_reach_as_far) {
  commit(other_ledger, worker, 2, "abcdefghijkl", 3);
  const std::string third = RunFolder(kImportedRun.id).segment(2, {1, 2}, 0);
  const Bytes segment = worker.read_or_none(third);
  worker.remove(third);
  EXPECT_EQ(take().conflict, "");
  EXPECT_THAT(survey_history(ledger)->unproven, testing::IsEmpty());
  EXPECT_EQ(reach_ns(), 8);
  store_file(worker, third, segment);
  take();
  EXPECT_EQ(reach_ns(), 12);
}

TEST_F(Fork, records_without_their_manifests_say_how_far_a_worker_reaches) {
  commit(other_ledger, worker, 2, "abcdefghijklmnopqrstuvwxyz0123", 3);
  worker.remove(RunFolder(kImportedRun.id).manifests());
  EXPECT_EQ(to_ns(take().reaches.at(&worker)), 30 - 3 * kUnsettledMax);
  worker = other_worker.clone();
  EXPECT_THAT(take().reaches, testing::IsEmpty());
}

TEST_F(Fork, a_standby_takes_no_damaged_epoch_for_its_own_sound_one) {
  other_ledger = ledger.clone();
  const Manifest third = load_manifest(ledger, 2).value();
  other_ledger.append(segments_file(third), "damage");
  other_ledger.append(manifest_file(4), "damage");
  set_record_aside(ledger, manifest_file(2));
  copy(other_ledger);
  EXPECT_EQ(reach_ns(), 8);
}

TEST_F(Fork, a_shorter_one_is_compared_once) {
  EXPECT_THAT(meet("abcdef").notes, testing::ElementsAre(HasSubstr("the two agree")));
  EXPECT_EQ(reach_ns(), 8);
  EXPECT_TRUE(take().notes.empty());
}

TEST_F(Fork, a_finished_one_that_lacks_a_manifest_does_not_differ_from_an_unfinished_one) {
  commit(other_ledger, worker, 2, "abcdefghijkl", 3);
  const RunFolder folder(kImportedRun.id);
  Manifest last = load_manifest(other_ledger, 3).value();
  last.ending = "reached the stop time";
  keep_manifests(worker, folder, std::array{ManifestCopy{last}});
  worker.remove(folder.manifests({last.incarnation, 1, 2}));
  EXPECT_EQ(take().conflict, "");
  EXPECT_EQ(reach_ns(), 8);
}

TEST_F(Fork, a_shorter_one_that_printed_something_else_is_a_conflict) {
  EXPECT_THAT(meet("abcdeX").conflict, HasSubstr("h0 printed something else"));
}

TEST_F(Fork, a_longer_one_that_read_another_file_is_not_adopted) {
  EXPECT_THAT(meet("abcdefghijkl", 2).conflict, HasSubstr("read another in"));
  EXPECT_EQ(reach_ns(), 8);
}

TEST_F(Fork, what_follows_a_rerun_is_joined_to_the_original_only_if_the_two_agree) {
  for (const std::string original : {"a", "X"}) {
    ledger = SimulatedDisk();
    worker = SimulatedDisk();
    SimulatedDisk lost_ledger, lost_worker;
    commit(ledger, lost_worker, 1, original, 1);
    commit(lost_ledger, worker, 2, "abc", 1, 1, load_history(ledger)->head());
    EXPECT_EQ(take().conflict.empty(), original == "a");
    EXPECT_EQ(reach_ns(), original == "a" ? 3 : 1);
  }
}

TEST_F(Fork, what_follows_an_original_is_joined_to_its_rerun_only_if_the_two_agree) {
  const uint64_t name = load_manifest(ledger, 0)->identity();
  for (const std::string rerun : {"a", "X"}) {
    SimulatedDisk rebuilt, lost_ledger, late;
    commit(lost_ledger, late, 2, rerun, 1, 1, name);
    const Findings findings = import_history(std::array{Holder{"w", &other_worker}, Holder{"late", &late}},
                                             rebuilt, History{kImportedRun}, true, false);
    EXPECT_EQ(findings.conflict.empty(), rerun == "a");
    EXPECT_EQ(load_history(rebuilt).has_value(), rerun == "a");
  }
}

TEST_F(Fork, an_earlier_models_history_is_reopened_if_it_may_go_on_from_either_of_two_attempts) {
  for (const bool was_rerun : {false, true}) {
    SimulatedDisk rebuilt, lost_ledger, first, second_ledger, second;
    commit(lost_ledger, first, 1, "abc", 1, 1, 0, false);
    if (was_rerun)
      commit(second_ledger, second, 2, "X", 1, 1, load_manifest(lost_ledger, 0)->identity(), false);
    import_history(std::array{Holder{"w", &first}, Holder{"late", &second}}, rebuilt, History{kImportedRun},
                   true, false);
    EXPECT_EQ(load_history(rebuilt)->is_complete(), !was_rerun);
  }
}

TEST_F(Fork, an_epoch_of_the_folder_that_does_not_join_the_one_before_is_unproven) {
  Manifest rerun = load_manifest(ledger, 2).value();
  rerun.stands_for = rerun.identity();
  ++rerun.seams->end.hosts;
  commit_replacements(ledger, 2, std::array{rerun});
  EXPECT_THAT(survey_history(ledger)->unproven, testing::ElementsAre(3));
}

TEST_F(Fork, a_standby_compares_what_it_had_mirrored_with_what_took_its_place) {
  EXPECT_THAT(follow("abcdefgXijkl").conflict, HasSubstr("h0 printed something else"));
}

TEST_F(Fork, a_standby_goes_on_from_what_it_had_mirrored_if_that_is_longer) {
  EXPECT_EQ(follow("abcdef").conflict, "");
  EXPECT_EQ(reach_ns(), 8);
}

TEST_F(Fork, a_standby_that_is_ahead_can_restore_as_much_after_a_power_cut_at_any_step) {
  commit(other_ledger, other_worker, 2, "abcdef", 3);
  const SimulatedDisk before = ledger.clone();
  for (uint32_t step = 1; step < 60; ++step) {
    ledger = before.clone();
    ledger.stop_after(step);
    try {
      copy(other_ledger);
    } catch (const Error&) {
      ASSERT_TRUE(ledger.has_stopped());
    }
    ledger.restart();
    ledger.lose_power(step);
    EXPECT_EQ(take().conflict, "");
    EXPECT_EQ(reach_ns(), 8);
  }
}

TEST_F(Fork, a_large_input_is_proven_and_mended_without_being_read_whole) {
  const Bytes input((5 << 20) + 1, 'x');
  const std::string blob = fmt::format("{}/{}", kBlobFolder, blob_id(input).name().data());
  ledger.make_folder(kBlobFolder);
  store_file(ledger, blob, input);
  other_ledger = ledger.clone();
  EXPECT_EQ(LedgerReceiver(ledger).begin().files.at(blob), note::Holds::kProven);
  Random random(1);
  ledger.corrupt("files/", random);
  copy(other_ledger);
  EXPECT_LE(ledger.largest_read, 1 << 20);
  EXPECT_LE(other_ledger.largest_read, 1 << 20);
  EXPECT_TRUE(ledger.read_whole(blob) == input);
}

TEST_F(Fork, a_standby_is_sent_what_it_has_damaged_and_keeps_what_the_coordinator_has) {
  const std::string blob = fmt::format("{}/{}", kBlobFolder, blob_id("input").name().data());
  ledger.make_folder(kBlobFolder);
  store_file(ledger, blob, "input");
  const SimulatedDisk sound = ledger.clone();
  for (const char* part : {".segments", "files/", "run"}) {
    for (SimulatedDisk* damaged : {&ledger, &other_ledger}) {
      ledger = sound.clone();
      other_ledger = sound.clone();
      Random random(1);
      damaged->corrupt(part, random);
      copy(other_ledger);
      EXPECT_EQ(reach_ns(), 8) << part;
      EXPECT_EQ(ledger.read_or_none(blob), "input");
    }
  }
}

TEST_F(Fork, a_standby_is_not_sent_a_torn_input_but_the_whole_one_when_an_epoch_reads_it) {
  const Pin input{.path = "in", .blob = blob_id("input")};
  other_ledger = ledger.clone();
  other_ledger.make_folder(kBlobFolder);
  store_file(other_ledger, blob_file(input.blob), "inp");
  LedgerReceiver standby(ledger);
  LedgerSender coordinator(other_ledger, standby.begin());
  for (coordinator.add_missing(); coordinator.has_more();) standby.store(coordinator.take_batch());
  EXPECT_EQ(ledger.read_whole(blob_file(input.blob)), std::nullopt);
  mend_file(other_ledger, blob_file(input.blob), "input");
  for (coordinator.add_epoch({.epoch = 8, .pins = {input}}, ""); coordinator.has_more();)
    standby.store(coordinator.take_batch());
  EXPECT_EQ(ledger.read_whole(blob_file(input.blob)), "input");
}

TEST_F(Fork, one_mirrored_epoch_may_never_have_been_committed_and_decides_nothing) {
  ledger = SimulatedDisk();
  commit(ledger, other_worker, 3, "X", 1);
  const Findings findings = follow("abcdef");
  EXPECT_EQ(findings.conflict, "");
  EXPECT_THAT(findings.notes, testing::ElementsAre(HasSubstr("another attempt")));
}

TEST_F(Fork, a_power_cut_at_any_step_leaves_one_history_or_the_other) {
  commit(other_ledger, worker, 2, "abcdefghijkl", 3);
  const SimulatedDisk before = ledger.clone();
  for (uint32_t step = 1; step < 60; ++step) {
    ledger = before.clone();
    ledger.stop_after(step);
    try {
      take();
    } catch (const Error&) {
      ASSERT_TRUE(ledger.has_stopped());
    }
    ledger.restart();
    ledger.lose_power(step);
    EXPECT_THAT(reach_ns(), testing::AnyOf(8, 12));
    take();
    EXPECT_EQ(reach_ns(), 12);
  }
}

}  // namespace
}  // namespace slowlight
