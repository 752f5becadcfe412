#include <algorithm>

#include "files/launcher.hpp"

namespace slowlight {
namespace {

class Reserve : public Launcher {
 protected:
  void put_by(const std::vector<Path>& ways = {}, uint64_t bytes_max = UINT64_MAX) {
    record = store->take_new_pins();
    resume(record);
    failures = store->pin_reserve(ways, bytes_max);
    reserve = store->take_new_pins();
  }

  void take_over() {
    record.push_back(Survey::elsewhere_pin());
    store = std::make_unique<FileStore>(policy, root / "lab/out/files", record, nullptr, reserve);
  }

  Pins record, reserve;
  std::vector<std::string> failures;
};

TEST_F(Reserve, follows_links_and_libraries_and_outlasts_a_removed_file) {
  write("store/late", "as at the launch");
  write("store/unused", "");
  write("lab/own", "its own");
  fs::create_symlink("store", root / "traces");
  policy.shown = {root / "store", "/usr/bin/grep"};
  launch();
  fs::remove(root / "store/unused");
  put_by({root / "lab/../traces"});
  for (const char* name : {"store", "traces", "lab/own"}) fs::remove_all(root / name);
  take_over();
  EXPECT_TRUE(failures.empty());
  EXPECT_EQ(store->content_at("../traces/late"), blob_id("as at the launch"));
  EXPECT_EQ(store->content_at(root / "lab/own"), blob_id("its own"));
  EXPECT_TRUE(store->content_at("/lib/x86_64-linux-gnu/libc.so.6"));
}

TEST_F(Reserve, keeps_to_its_room_and_a_lost_copy_matters_only_when_it_is_read) {
  write("lab/small", "small");
  write("lab/large", Bytes(1000, 'x'));
  launch();
  put_by({}, 100);
  const BlobFolder blobs(root / "lab/out/files");
  EXPECT_FALSE(blobs.holds(blob_id(Bytes(1000, 'x'))));
  EXPECT_TRUE(fs::remove(blobs.path(blob_id("small"))));
  fs::remove(root / "lab/small");
  take_over();
  store->recover_blobs([](BlobId) { return std::nullopt; });
  EXPECT_THROW(store->content_at("small"), ChangedOriginal);
}

TEST_F(Reserve, tells_of_a_file_that_it_could_not_copy) {
  write("lab/late", "late");
  launch();
  fs::create_directory(BlobFolder(root / "lab/out/files").path(blob_id("late")));
  put_by();
  EXPECT_EQ(failures.size(), 1U);
}

TEST_F(Reserve, does_not_vouch_for_the_lack_of_a_file_that_a_stored_run_saw) {
  write("settings/late", "tuned");
  policy.shown = {root / "settings"};
  launch();
  const Pins first = store->take_new_pins();
  const Survey earlier(policy.launch_ns, first);
  fs::remove(root / "settings/late");
  policy.launch_ns = INT64_MAX;
  const auto today = std::make_shared<Originals>(root / "lab/out/files", Survey(policy.launch_ns));
  store = std::make_unique<FileStore>(policy, root / "lab/out/files", first, today);
  store->take_over(root / "lab/out/files", earlier);
  put_by();
  take_over();
  EXPECT_THROW(store->content_at("../settings/late"), Error);
}

TEST_F(Reserve, is_not_needed_for_a_later_run_of_a_sweep_to_know_what_was_withheld) {
  for (const char* name : {"lab/.env", "lab/params.env", "lab/series.csv", "lab/unwanted.env"})
    write(name, "42");
  policy.to_miss = {root / "lab/unwanted.env"};
  policy.launch_ns = INT64_MAX;
  const auto shared = std::make_shared<Originals>(root / "lab/out/files", Survey(policy.launch_ns));
  const FileStore first(policy, root / "lab/out/files", {}, shared);
  shared->end_launch();
  record = FileStore(policy, root / "lab/out/files", {}, shared).take_new_pins();
  for (const char* name : {".env", "params.env", "series.csv", "unwanted.env"})
    fs::remove(root / "lab" / name);
  take_over();
  const auto stops = [&](const char* name) {
    return is_withheld(store->ask(FileQuestion::kEntry, Path(kWorkingFolder) / name));
  };
  for (const char* name : {".env", "params.env", "series.csv"}) EXPECT_TRUE(stops(name)) << name;
  for (const char* name : {"unwanted.env", "never.env", "token"}) EXPECT_FALSE(stops(name)) << name;
}

}  // namespace
}  // namespace slowlight
