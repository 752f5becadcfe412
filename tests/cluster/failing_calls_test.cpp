// A resume, a standby and a worker that takes a leaver's copies, on real folders with three epochs to a join.
// Each of their disk calls fails in turn: that one alone, or as in a kill, with all that follow.
#include <gmock/gmock.h>

#include "base/model.hpp"
#include "base/scratch_folder.hpp"
#include "cluster/run/folder_mark.hpp"
#include "cluster/seeds.hpp"
#include "cluster/simulated_disk.hpp"
#include "cluster/standby/ledger_copy.hpp"
#include "cluster/store/history_import.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/replacements.hpp"
#include "cluster/store/second_copy.hpp"
#include "results/segment.hpp"

namespace slowlight::failing_calls_test {
namespace {

const RunRecord kRun{.id = 3};
const RunFolder kFolder(kRun.id);
constexpr EpochNumber kEpochs = 11;

struct Fault {
  int calls_before = -1;  // negative: none
  bool kills = false;
  bool has_struck = false;
};

// Its syncs are only counted, since nothing here loses power.
template <class Plain>
class Fallible : public Plain {
 public:
  using Plain::Plain;

  std::optional<Bytes> read(const std::string& name, uint64_t offset, uint64_t bytes_max) override {
    return strike(), Plain::read(name, offset, bytes_max);
  }
  std::vector<std::string> list(const std::string& folder) override { return strike(), Plain::list(folder); }
  void append(const std::string& name, ByteView bytes) override {
    strike(), Plain::append_in_haste(name, bytes);
  }
  void sync(const std::string&) override { strike(); }
  bool rename(const std::string& from, const std::string& to) override {
    return strike(), Plain::rename(from, to);
  }
  void rename_over(const std::string& from, const std::string& to) override {
    strike(), Plain::rename_over(from, to);
  }
  void remove(const std::string& name) override { strike(), Plain::remove(name); }

  Fault fault;

 private:
  void strike() {
    if (fault.has_struck && fault.kills) throw Error("killed");
    if (fault.calls_before-- != 0) return;
    fault.has_struck = true;
    throw Unreadable("Input/output error");
  }
};

class Folder : public Joining<Fallible<LocalDisk>> {
 public:
  explicit Folder(const Path& path) : Joining((create_directories(path), path)) { epochs_per_join = 3; }
};

// Goes on from the first `shared` epochs of `history`.
History commit(Disk& ledger, Disk& worker, History history, EpochNumber shared, EpochNumber end,
               uint32_t nonce) {
  history.epochs.keep_first(shared);
  kFolder.make(worker);
  store_run(ledger, kRun);
  for (EpochNumber epoch = 0; epoch < end; ++epoch) {
    const std::vector<Bytes> segments{pack_segment({kTimeZero + epoch * 1us, kTimeZero + (epoch + 1) * 1us})};
    if (epoch >= shared) {
      Manifest manifest{epoch, {nonce, nonce}, history.head(), kTimeZero + (epoch + 1) * 1us};
      manifest.segments = {{segments[0].size(), checksum(segments[0])}};
      manifest.seams = {{history.end()}, {manifest.end}};
      history.epochs.push_back(manifest);
    }
    const Manifest manifest = history.epochs[epoch];
    store_file(worker, kFolder.segment(epoch, manifest.incarnation, 0), segments[0]);
    worker.join_before(kFolder.segment(epoch, manifest.incarnation, 0));
    keep_manifests(worker, kFolder, std::array{ManifestCopy{manifest, kModel}});
    commit_epoch(ledger, manifest, segments);
  }
  return history;
}

// Flips a bit of some joined file and of any other, or removes that one.
void damage(const Path& folder, Random& random) {
  for (const bool is_joined : {true, false}) {
    std::vector<Path> files;
    for (const Path& file : fs::directory_iterator(folder)) {
      if ((file.extension() == ".joined") == is_joined) files.push_back(file);
    }
    std::ranges::sort(files);
    const Path file = files.at(random.below(files.size()));
    Bytes bytes = read_file(file);
    bytes[bytes.size() - 1 - random.below(bytes.size() / 3)] ^= 1;
    is_joined || random.below(2) == 0 ? replace_file(file, bytes) : void(fs::remove(file));
  }
}

// Of that history's manifests and segments, wherever they lie.
std::set<std::string> readable(const Path& path, const History& history) {
  Folder ledger(path);
  const std::vector<Manifest> aside = load_manifests_set_aside(ledger);
  std::set<std::string> names;
  if (load_run(ledger)) names.insert(kRunFile);
  for (const Manifest& manifest : history.epochs) {
    const auto is_it = [&](ByteView copy) {
      return parse_record<Manifest>(copy).value_or(Manifest{}).identity() == manifest.identity();
    };
    if (load_segments(ledger, manifest)) names.insert(segments_file(manifest));
    if (ledger.read_accepted(manifest_file(manifest.epoch), is_it) ||
        std::ranges::count(aside, manifest.identity(), &Manifest::identity) > 0)
      names.insert(manifest_file(manifest.epoch));
  }
  return names;
}

// Calls `act` on a new copy of `original` for every fault, and then `check`.
void fail_each_call(const Path& original, const std::function<void(Folder&)>& act,
                    const std::function<void(const Path&)>& check) {
  const Path copy = original.parent_path() / "out" / kLedgerFolder;
  for (const bool kills : {false, true}) {
    for (int call = 0, has_struck = true; has_struck && !testing::Test::HasFailure(); ++call) {
      SCOPED_TRACE(fmt::format("call {}{}", call, kills ? " and all after it" : ""));
      remove_all(copy);
      create_directories(copy);
      fs::copy(original, copy, fs::copy_options::recursive);
      Folder disk(copy);
      disk.fault = {call, kills};
      try {
        act(disk);
      } catch (const Error&) {
        ASSERT_TRUE(disk.fault.has_struck);
      }
      has_struck = disk.fault.has_struck;
      check(copy);
    }
  }
}

// As far as it gets, and then it is refused. Returns what was readable once the workers could leave.
std::set<std::string> resume(Folder& ledger, ReadableDisk& worker, const History& whole) {
  LocalDisk plain(ledger.path());
  FolderMark mark(ledger.path().parent_path(), plain, {}, {});
  ledger.on_written = [&](const std::string& name) { mark.note_written(name); };
  std::set<std::string> taken;
  try {
    const bool is_lost = !load_run(ledger);
    import_history(std::array{Holder{"w", &worker}}, ledger, survey_history(ledger, kRun), is_lost, false);
    taken = readable(ledger.path(), whole);
    mark.begin_attempt();
    store_incarnation(ledger, 9);
    Replacements replacements;
    for (const Manifest& manifest : whole.epochs)
      replacements.add(ledger, manifest, {9, 9}, {}, *manifest.seams, std::array{Bytes("another model's")});
  } catch (const Error&) {
    EXPECT_TRUE(ledger.fault.has_struck);
  }
  if (!ledger.fault.has_struck || !ledger.fault.kills) mark.restore();
  ledger.on_written = {};
  return taken;
}

TEST(FailingCalls, a_refused_resume_keeps_all_that_the_folder_had_or_has_taken) {
  const auto [first, count] = seeds(1);
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const ScratchFolder scratch;
    SimulatedEpochDisk lost, worker, gone;
    Folder backup(scratch / "backup");
    const History whole = commit(lost, worker, {kRun}, 0, kEpochs, 1);
    commit(backup, gone, whole, 7, 7, 1);
    damage(backup.path(), random);
    const std::set<std::string> before = readable(backup.path(), whole);
    std::set<std::string> taken;
    const auto check = [&](const Path& path) {
      const std::set<std::string> after = readable(path, whole);
      EXPECT_THAT(after, testing::IsSupersetOf(before));
      EXPECT_THAT(after, testing::IsSupersetOf(taken));
      Folder ledger(path);
      import_history(std::array{Holder{"w", &worker}}, ledger, survey_history(ledger, kRun),
                     !load_run(ledger), false);
      EXPECT_EQ(load_history(ledger).value().head(), whole.head());
    };
    fail_each_call(
        backup.path(), [&](Folder& ledger) { taken = resume(ledger, worker, whole); }, check);
  }
}

TEST(FailingCalls, a_refused_attempt_joins_nothing_and_leaves_nothing) {
  const ScratchFolder scratch;
  SimulatedEpochDisk worker;
  Folder ledger(scratch / kLedgerFolder);
  ledger.epochs_per_join = 1000;  // as a release did that joined none
  const History whole = commit(ledger, worker, {kRun}, 0, kEpochs, 1);
  const std::vector<std::string> before = LocalDisk(ledger.path()).list("");
  ledger.epochs_per_join = 3;
  resume(ledger, worker, whole);
  EXPECT_THAT(LocalDisk(ledger.path()).list(""), testing::UnorderedElementsAreArray(before));
}

TEST(FailingCalls, a_rebuild_and_a_new_standby_need_no_file_for_every_epoch) {
  SimulatedEpochDisk lost, worker, rebuilt, standby;
  commit(lost, worker, {kRun}, 0, 90, 1);
  for (SimulatedEpochDisk* disk : {&rebuilt, &standby}) {
    disk->on_append = [disk] {
      const auto is_single = [](const std::string& name) { return name.ends_with(".segments"); };
      EXPECT_LT(std::ranges::count_if(disk->SimulatedDisk::list(""), is_single), 9);
    };
  }
  import_history(std::array{Holder{"w", &worker}}, rebuilt, History{kRun}, true, false);
  LedgerReceiver receiver(standby);
  LedgerSender sender(rebuilt, receiver.begin());
  for (sender.add_missing(); sender.has_more();) receiver.store(sender.take_batch());
  EXPECT_EQ(load_history(standby).value().epochs.size(), 90);
}

TEST(FailingCalls, a_standby_keeps_all_that_it_had_when_it_follows_another_branch) {
  const auto [first, count] = seeds(1);
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const ScratchFolder scratch;
    SimulatedEpochDisk worker;
    Folder standby(scratch / "standby"), coordinator(scratch / "coordinator");
    const History own = commit(standby, worker, {kRun}, 0, 7, 1);
    const History other = commit(coordinator, worker, own, 2, 7, 2);
    damage(standby.path(), random);
    damage(coordinator.path(), random);
    store_run(coordinator, kRun);
    const std::set<std::string> before = readable(standby.path(), own);
    const auto follow = [&](Folder& ledger) {
      LedgerReceiver receiver(ledger);
      LedgerSender sender(coordinator, receiver.begin());
      for (sender.add_missing(); sender.has_more();) receiver.store(sender.take_batch());
    };
    const std::set<std::string> offered = readable(coordinator.path(), other);
    fail_each_call(standby.path(), follow, [&](const Path& path) {
      EXPECT_THAT(readable(path, own), testing::IsSupersetOf(before));
      Folder ledger(path);
      follow(ledger);
      EXPECT_THAT(readable(path, own), testing::IsSupersetOf(before));
      EXPECT_THAT(readable(path, other), testing::IsSupersetOf(offered));
    });
  }
}

TEST(FailingCalls, a_worker_keeps_its_own_copies_when_it_is_given_a_leavers) {
  const auto [first, count] = seeds(1);
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const ScratchFolder scratch;
    SimulatedEpochDisk ledger, other_ledger, leaver;
    Folder worker(scratch / "state");
    const History whole = commit(ledger, leaver, {kRun}, 0, kEpochs, 1);
    commit(other_ledger, worker, whole, 7, 7, 1);
    damage(worker.path() / kFolder.segments(), random);
    const auto name = [](const Manifest& each) { return kFolder.segment(each.epoch, each.incarnation, 0); };
    const auto sound = [&](const Path& path) {
      Folder state(path);
      std::set<std::string> names;
      for (const Manifest& each : whole.epochs) {
        if (state.read_accepted(name(each), std::bind_front(matches, each.segments[0])))
          names.insert(name(each));
      }
      for (const RunFolder::Listed& file : kFolder.manifest_files(state)) {
        if (!load_kept_manifests(state, file).empty()) names.insert(file.name);
      }
      return names;
    };
    const std::set<std::string> before = sound(worker.path());
    const auto hold = [&](Folder& state) {
      for (const Manifest& each : whole.epochs) {
        keep_segment(state, name(each), leaver.read_or_none(name(each)));
        keep_manifests(state, kFolder, std::array{ManifestCopy{each, kModel}});
      }
    };
    fail_each_call(worker.path(), hold, [&](const Path& path) {
      EXPECT_THAT(sound(path), testing::IsSupersetOf(before));
      Folder state(path);
      hold(state);
      EXPECT_EQ(sound(path).size(), 2 * kEpochs);
    });
  }
}

}  // namespace
}  // namespace slowlight::failing_calls_test
