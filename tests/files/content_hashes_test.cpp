#include <csignal>

#include "base/stop_signal.hpp"
#include "files/launcher.hpp"

namespace slowlight {
namespace {

using Hashes = Launcher;

TEST_F(Hashes, of_a_private_file_stay_out_of_the_record_whatever_its_folders_mode) {
  write("lab/pin", "482913");
  fs::permissions(root / "lab/pin", fs::perms(0600));
  fs::permissions(root / "lab", fs::perms(0711));
  launch();
  EXPECT_NE(private_hashes_file(store->take_new_pins()), "");
}

TEST_F(Hashes, cover_more_than_a_gibibyte) {
  write("lab/1000", Bytes(1 << 20, 'x'));
  if (status_of(root / "lab/1000").st_blocks * S_BLKSIZE < 1 << 20) GTEST_SKIP() << "this disk compresses";
  for (int name = 1001; name <= 2024; ++name)
    fs::create_hard_link(root / "lab/1000", root / "lab" / std::to_string(name));
  launch();
  const Pins record = store->take_new_pins();
  fs::create_hard_link(root / "lab/1000", root / "backup");
  resume(record);
  EXPECT_TRUE(store->content_at("2023"));
  EXPECT_TRUE(store->content_at("2024"));
}

TEST_F(Hashes, of_a_launch_end_at_a_signal_but_not_those_that_judge_a_file) {
  write("lab/data", "x");
  stop_signal = SIGTERM;
  EXPECT_FALSE(hashes_for_launch({root / "lab/data"}).at(0));
  EXPECT_TRUE(hash_of_entry(root / "lab/data"));
  stop_signal = 0;
}

}  // namespace
}  // namespace slowlight
