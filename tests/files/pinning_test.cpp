#include "base/random.hpp"
#include "files/launcher.hpp"
#include "files/transfer.hpp"

namespace slowlight {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Pinning = Launcher;

TEST_F(Pinning, a_file_and_a_miss_keep_their_first_answer_after_a_resume) {
  write("lab/input", "old");
  launch();
  EXPECT_EQ(read("/experiment/input"), "old");
  EXPECT_FALSE(sees("/experiment/late"));
  const Pins pins = store->take_new_pins();
  EXPECT_TRUE(store->take_new_pins().empty());
  write("lab/input", "new");
  write("lab/late", "new");
  resume(pins, "another");
  EXPECT_EQ(read("/experiment/input"), "old");
  EXPECT_FALSE(sees("/experiment/late"));
}

TEST_F(Pinning, a_change_before_first_use_is_named) {
  for (const char* name : {"lab/edited", "lab/removed", "lab/seen"}) write(name, "old");
  launch();
  EXPECT_TRUE(sees("/experiment/seen"));
  for (const char* name : {"lab/edited", "lab/seen", "lab/added"}) write(name, "new");
  fs::remove(root / "lab/removed");
  for (const std::string name : {"edited", "removed", "seen", "added"}) {
    EXPECT_THAT([&] { read("/experiment/" + name); },
                ThrowsMessage<Error>(HasSubstr("lab/" + name + " has changed")));
  }
}

TEST_F(Pinning, a_file_server_whose_clock_runs_ahead_causes_no_alarm) {
  write("lab/data/input", "just edited");
  fs::create_symlink("data/input", root / "lab/link");
  policy.launch_ns = (std::time(nullptr) - 60) * 1'000'000'000;
  resume({});
  resume(store->take_new_pins(), "another");
  EXPECT_TRUE(sees("/experiment/link"));
  EXPECT_EQ(read("/experiment/data/input"), "just edited");
}

TEST_F(Pinning, files_that_come_and_go_during_the_launch_do_not_stop_it) {
  const std::jthread other_job([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (const char* name : {"lab/a/b/c/log", "lab/d/log", "lab/log"}) write(name, "busy");
      for (const char* name : {"lab/a", "lab/d", "lab/log"}) fs::remove_all(root / name);
    }
  });
  for (int round = 0; round < 300; ++round) ASSERT_NO_THROW(resume({}));
}

TEST_F(Pinning, programs_their_libraries_and_named_inputs_are_pinned_at_launch) {
  fs::copy_file("/bin/ls", root / "lab/program");
  write("lab/settings", "old");
  policy.programs = {root / "lab/program"};
  policy.words = {"--config=settings"};
  launch();
  write("lab/program", "rebuilt");
  write("lab/settings", "new");
  EXPECT_THAT(store->take_new_pins(), testing::Contains(testing::Field(
                                          &Pin::blob, blob_id(read_file("/lib64/ld-linux-x86-64.so.2")))));
  EXPECT_EQ(read("/experiment/program"), read_file("/bin/ls"));
  EXPECT_EQ(read(root / "lab/program"), read_file("/bin/ls"));
  EXPECT_EQ(read("/experiment/settings"), "old");
}

TEST_F(Pinning, a_scripts_interpreter_is_pinned_at_launch) {
  write("lab/script", "#! /bin/true -e\n");
  policy.programs = {root / "lab/script"};
  launch();
  EXPECT_THAT(store->take_new_pins(),
              testing::Contains(testing::Field(&Pin::blob, blob_id(read_file("/bin/true")))));
}

TEST_F(Pinning, blobs_come_back_from_a_worker_when_the_output_folder_is_lost) {
  Bytes large(2 * kPieceBytes, '\0');
  Random random(1);
  for (char& byte : large) byte = static_cast<char>(random.next());
  write("lab/large", large);
  launch();
  ask(FileQuestion::kContent, "/experiment/large");
  const Pins pins = store->take_new_pins();
  cache->keep(pins);
  fs::remove_all(root / "lab");

  resume(pins, "another");
  EXPECT_THAT([&] { store->recover_blobs([](BlobId) { return std::nullopt; }); },
              ThrowsMessage<Error>(HasSubstr("/experiment")));
  store->recover_blobs([&](BlobId blob) { return BlobFolder(root / "worker").read(blob); });
  EXPECT_EQ(read("/experiment/large"), large);
}

TEST_F(Pinning, a_worker_asks_once_and_replaces_a_damaged_copy) {
  write("lab/input", "whole");
  launch();
  write(Path("worker") / blob_id("whole").name().data(), "wh");
  for (HostId host = 0; host < 100; ++host) EXPECT_EQ(read("/experiment/input", host), "whole");
  EXPECT_EQ(questions, 2);
}

TEST_F(Pinning, a_restored_host_gets_its_flows_on_another_worker) {
  launch();
  const BlobId blob = ask(FileQuestion::kContent, std::string(kFlowsPath), 7).blob;
  resume(store->take_new_pins(), "another");
  EXPECT_EQ(read_file(cache->fetch(7, blob)), "flows of 7");
}

TEST_F(Pinning, small_blobs_are_served_as_bytes_and_short_flows_need_no_file) {
  write("lab/long", Bytes(contract::kSmallBlobBytesMax + 1, 'x'));
  launch();
  const auto bytes_of = [&](BlobId blob) {
    const contract::FileRequest request{FileQuestion::kBytes, blob, 0, contract::kSmallBlobBytesMax};
    return cache->serve(7, {reinterpret_cast<const char*>(&request), sizeof request})
        .substr(sizeof(contract::FileReply));
  };
  const BlobId flows = ask(FileQuestion::kContent, std::string(kFlowsPath), 7).blob;
  EXPECT_EQ(bytes_of(flows), "flows of 7");
  EXPECT_FALSE(cache->blobs().holds(flows));
  EXPECT_THROW(bytes_of(ask(FileQuestion::kContent, "/experiment/long").blob), DecodeError);
  resume(store->take_new_pins(), "another");
  EXPECT_EQ(bytes_of(flows), "flows of 7");
}

TEST_F(Pinning, a_long_list_is_made_as_it_is_read_on_any_worker_and_stored_only_on_demand) {
  launch();
  cache->store_lists_up_to(0);
  const contract::FileReply list = ask(FileQuestion::kContent, std::string(kFlowsPath), 7);
  const Bytes text = "flows of 7";
  EXPECT_TRUE(list.is_made);
  EXPECT_EQ(std::pair(list.blob, list.size), std::pair(blob_id(text), text.size()));
  resume(store->take_new_pins(), "another");
  cache->store_lists_up_to(0);
  const auto read_part = [&](HostId host, uint64_t offset, uint32_t bytes) {
    const contract::FileRequest request{FileQuestion::kBytes, list.blob, offset, bytes, true};
    return cache->serve(host, {reinterpret_cast<const char*>(&request), sizeof request})
        .substr(sizeof(contract::FileReply));
  };
  for (uint64_t offset = 0; offset <= text.size(); ++offset) {
    for (uint32_t bytes = 1; bytes < 12; ++bytes)
      EXPECT_EQ(read_part(7, offset, bytes), text.substr(offset, bytes));
  }
  EXPECT_THROW(read_part(8, 0, 1), Error);
  EXPECT_FALSE(cache->blobs().holds(list.blob));
  EXPECT_EQ(read_file(cache->fetch(7, list.blob)), text);
}

TEST_F(Pinning, a_blob_that_is_not_pinned_is_not_served) {
  launch();
  const BlobId stray = BlobFolder(root / "lab/out/files").put("stray");
  EXPECT_THROW(cache->fetch(0, stray), Error);
  EXPECT_THROW(cache->serve(0, "short"), DecodeError);
}

}  // namespace
}  // namespace slowlight
