#include "results/host_folders.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"
#include "base/scratch_folder.hpp"

namespace slowlight {
namespace {

using enum FileOp::Kind;

class HostFoldersTest : public testing::Test {
 protected:
  void apply(const std::vector<FileOp>& ops) { apply_file_ops(root_.path(), ops); }
  ScratchFolder root_;
};

TEST_F(HostFoldersTest, writes_land_at_their_offsets) {
  apply({{1, kWrite, "a/b", 0, "hello"},
         {1, kWrite, "a/b", 5, " w"},
         {1, kWrite, "a/b", 1, "E"},
         {1, kAppend, "a/b", 0, "!"},
         {2, kAppend, "a/b", 0, "other"},
         {2, kResize, "a/b", 2}});
  EXPECT_EQ(read_file(root_ / "h1/a/b"), "hEllo w!");
  EXPECT_EQ(read_file(root_ / "h2/a/b"), "ot");
}

TEST_F(HostFoldersTest, many_hosts_take_turns_and_none_waits_long) {
  constexpr size_t kHosts = 700;
  DerivedFiles files(root_.path());
  HostFolders folders(files, kHosts);
  const auto bytes_of = [&](size_t host) {
    const Path file = root_ / fmt::format("hosts/h{}/log", host);
    return exists(file) ? file_size(file) : 0;
  };
  Segment records;
  for (size_t host = 0; host < kHosts; ++host)
    records.file_ops.push_back({HostId(host), kAppend, "log", 0, Bytes(host == 600 ? 20'000 : 1, 'x')});
  for (size_t epochs = 1; epochs <= 7; ++epochs) {
    folders.add_epoch({epochs - 1, records, {}});
    EXPECT_EQ(bytes_of(600), epochs * 20'000);
    size_t whole = 0;
    for (size_t host = 0; host < kHosts; ++host) {
      EXPECT_GE(bytes_of(host) + 2, epochs);
      whole += bytes_of(host) == epochs;
    }
    EXPECT_EQ(whole, epochs == 1 ? kHosts - 1 : 256);
  }
  folders.catch_up();
  for (size_t host = 0; host < 600; ++host) EXPECT_EQ(bytes_of(host), 7);
}

TEST_F(HostFoldersTest, a_new_series_does_not_wait_for_its_turn) {
  constexpr size_t kHosts = 700;
  DerivedFiles files(root_.path());
  HostFolders folders(files, kHosts);
  for (const char* name : {"log", "nic-series.csv"}) {
    Segment records;
    for (size_t host = 0; host < kHosts; ++host)
      records.file_ops.push_back({HostId(host), kAppend, name, 0, "x"});
    folders.add_epoch({0, records, {}});
  }
  for (size_t host = 0; host < kHosts; ++host)
    EXPECT_TRUE(exists(root_ / fmt::format("hosts/h{}/nic-series.csv", host)));
}

TEST_F(HostFoldersTest, as_in_earlier_models_a_file_that_is_cut_to_nothing_goes) {
  apply({{1, kAppend, "a/b", 0, "x"},
         {1, kResize, "a/b", 0},
         {1, kAppend, "c", 0, "x"},
         {1, kRename, "a/b", 0, "c"}});
  EXPECT_TRUE(is_empty(root_.path()));
}

TEST_F(HostFoldersTest, rename_moves_a_folder_with_its_files) {
  apply({{1, kAppend, "a/b", 0, "x"}, {1, kRename, "a", 0, "c/d"}});
  EXPECT_EQ(read_file(root_ / "h1/c/d/b"), "x");
  EXPECT_FALSE(exists(root_ / "h1/a"));
}

TEST_F(HostFoldersTest, no_operation_goes_through_a_link) {
  const ScratchFolder outside;
  replace_file(outside / "file", "kept");
  apply({{1, kLink, "a/out", 0, outside.path()}, {1, kLink, "file", 0, outside / "file"}, {1, kCreate, "x"}});
  for (const FileOp::Kind kind : {kWrite, kAppend, kResize, kRemove, kRename, kCreate, kFolder, kLink})
    EXPECT_THROW(apply({{1, kind, "a/out/file", 1, "y"}}), Error);
  for (const FileOp::Kind kind : {kWrite, kAppend, kResize, kCreate})
    EXPECT_THROW(apply({{1, kind, "file", 1, "y"}}), Error);
  EXPECT_THROW(apply({{1, kRename, "x", 0, "a/out/file"}}), Error);
  apply({{1, kRename, "x", 0, "file"}, {1, kRemove, "a/out"}});
  EXPECT_EQ(read_file(outside / "file"), "kept");
}

TEST_F(HostFoldersTest, paths_cannot_leave_the_folder) {
  for (const char* path : {"../h2/x", "a/../../x", "", "."}) {
    EXPECT_THROW(apply({{1, kAppend, path, 0, "x"}}), Error) << path;
    EXPECT_THROW(apply({{1, kRename, "a", 0, path}}), Error) << path;
  }
  EXPECT_THROW(apply({{1, kAppend, root_ / "absolute", 0, "x"}}), Error);
  EXPECT_TRUE(is_empty(root_.path()));
}

TEST_F(HostFoldersTest, a_file_that_cannot_be_looked_up_is_not_taken_for_missing) {
  const Experiment experiment = parse_experiment(
      "{topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}, programs: [{run: [/bin/true]}]}",
      root_ / "experiment.yaml");
  DerivedFiles files{root_.path()};
  const OutputContext context{files, experiment, Topology(experiment.topology)};
  const auto visit_all = [&] {
    for_each_host_file(context, "rows", [](HostId, const Path&, const Bytes&) {});
  };
  EXPECT_NO_THROW(visit_all());
  fs::create_directory(root_ / "hosts");
  fs::create_symlink("h1", root_ / "hosts/h1");
  EXPECT_THROW(visit_all(), Error);
}

}  // namespace
}  // namespace slowlight
