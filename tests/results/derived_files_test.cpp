#include "results/derived_files.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/scratch_folder.hpp"

namespace slowlight {
namespace {

class DerivedFilesTest : public testing::Test {
 protected:
  ScratchFolder folder_;
  DerivedFiles files_{folder_.path()};
};

TEST_F(DerivedFilesTest, its_own_changes_are_no_damage_and_are_listed) {
  files_.append("a/grown", "ab");
  files_.write("a/grown", 2, "c");
  files_.append("a/over,written", "xbcd");
  files_.write("a/over,written", 0, "a");
  files_.resize("a/over,written", 3);
  files_.create("a.b", "abc");
  files_.create("b/replaced", "x");
  files_.rename("a", "b");
  EXPECT_EQ(files_.find_damaged(true), std::nullopt);
  files_.write_list();
  EXPECT_EQ(read_file(folder_ / kFileListName),
            "path,bytes,xxh64\n"
            "a.b,3,44bc2cf5ad770999\n"
            "b/grown,3,44bc2cf5ad770999\n"
            "b/over%2Cwritten,3,44bc2cf5ad770999\n");
}

TEST_F(DerivedFilesTest, a_loss_is_remembered_though_a_later_write_restores_the_size) {
  files_.append("a/b", "lost");
  remove_all(folder_ / "a");
  files_.write("a/b", 4, "more");
  EXPECT_EQ(files_.find_damaged(true), "a/b");
}

TEST_F(DerivedFilesTest, a_loss_follows_a_rename) {
  files_.append("a", "lost");
  remove(folder_ / "a");
  files_.rename("a", "b");
  EXPECT_EQ(files_.find_damaged(true), "b");
}

TEST_F(DerivedFilesTest, a_wrong_time_is_no_damage_unless_the_bytes_are_wrong_too) {
  files_.append("a", "abc");
  last_write_time(folder_ / "a", std::filesystem::file_time_type{});
  files_.append("a", "d");
  EXPECT_EQ(files_.find_damaged(true), std::nullopt);
  replace_file(folder_ / "a", "abcx");
  EXPECT_EQ(files_.find_damaged(false), "a");
}

TEST(DerivedFiles, nothing_changes_in_a_folder_that_has_taken_the_place_of_its_own) {
  const ScratchFolder scratch;
  const Path path = scratch / "out";
  DerivedFiles files(path);
  files.create("table", "ours");
  fs::rename(path, scratch / "aside");
  fs::create_directories(path / "theirs");
  replace_file(path / "table", "theirs");

  files.append("table", " too");
  files.create("new/" + std::string(250, 'n'), "row");
  files.make_link("link", "table");
  files.remove("theirs");
  files.rename("table", "renamed");
  EXPECT_THROW(files.write_list(), Error);
  EXPECT_EQ(read_file(scratch / "aside/renamed"), "ours too");
  EXPECT_EQ(read_file(path / "table"), "theirs");
  EXPECT_EQ(std::distance(fs::recursive_directory_iterator(path), {}), 2);
}

}  // namespace
}  // namespace slowlight
