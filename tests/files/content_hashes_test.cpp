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

TEST_F(Hashes, cover_a_gibibyte_and_the_rest_goes_by_its_status) {
  write("lab/1000", Bytes(1 << 20, 'x'));
  if (status_of(root / "lab/1000").st_blocks * S_BLKSIZE < 1 << 20) GTEST_SKIP() << "this disk compresses";
  for (int name = 1001; name <= 2024; ++name)
    fs::create_hard_link(root / "lab/1000", root / "lab" / std::to_string(name));
  launch();
  const Pins record = store->take_new_pins();
  fs::create_hard_link(root / "lab/1000", root / "backup");
  resume(record);
  EXPECT_TRUE(store->content_at("2023"));
  EXPECT_THROW(store->content_at("2024"), ChangedOriginal);
}

}  // namespace
}  // namespace slowlight
