#include "files/launcher.hpp"

namespace slowlight {
namespace {

using testing::ElementsAre;
using Visibility = Launcher;

TEST_F(Visibility, the_experiments_folder_is_listed_in_order_without_outputs_or_secrets) {
  for (const char* name :
       {"z", "a", "sub/b", ".ssh/config", "token", "completions.csv", "carried.csv", "program_counters.csv",
        "series.csv", "stdout", "out/x", "old/summary.json", "old/epochs.csv"}) {
    write(Path("lab") / name, name);
  }
  launch();
  EXPECT_THAT(list("/experiment"), ElementsAre("a", "sub", "z"));
  EXPECT_EQ(read("/experiment/sub/b"), "sub/b");
  for (const char* name : {".ssh/config", "token", "out/x", "old/summary.json"}) {
    EXPECT_EQ(read(Path("/experiment") / name), std::nullopt) << name;
    EXPECT_EQ(read(root / "lab" / name), std::nullopt) << name;
  }
}

TEST_F(Visibility, the_token_file_is_hidden_under_every_name) {
  write("lab/key", "secret");
  fs::create_hard_link(root / "lab/key", root / "lab/alias");
  policy.hidden.push_back(root / "lab/key");
  launch();
  EXPECT_FALSE(sees("/experiment/key"));
  EXPECT_FALSE(sees("/experiment/alias"));
}

TEST_F(Visibility, elsewhere_only_programs_and_libraries_can_be_read) {
  write("build/notes.txt", "private");
  fs::copy_file("/bin/true", root / "build/tool");
  write("papers/draft.tex", "");
  launch();
  EXPECT_EQ(read(root / "build/tool"), read_file("/bin/true"));
  EXPECT_EQ(read(root / "build/notes.txt"), std::nullopt);
  EXPECT_THAT(list(root / "build"), ElementsAre("notes.txt", "tool"));
  EXPECT_THAT(list(root / "papers"), ElementsAre());
}

TEST_F(Visibility, an_argument_shows_its_file_but_no_neighbour_or_secret) {
  for (const char* name : {"data/a b", "data/option", "data/other", "data/id_rsa", "data/log"})
    write(name, name);
  policy.words = {"../data/a b", "--in=" + (root / "data/option").string(), "../data/id_rsa",
                  "x > ../data/log"};
  launch();
  EXPECT_EQ(read(root / "data/a b"), "data/a b");
  EXPECT_THAT(list(root / "data"), ElementsAre("a b", "log", "option", "other"));
  for (const char* name : {"data/other", "data/id_rsa", "data/log"}) EXPECT_FALSE(sees(root / name)) << name;
}

TEST_F(Visibility, an_argument_that_goes_up_from_the_short_name_leads_to_no_real_folder) {
  policy.words = {"/experiment/../dev/pts/input"};
  launch();
  EXPECT_FALSE(sees("/dev/pts"));  // as in /tmp, only what the experiment names is there
}

TEST_F(Visibility, show_opens_a_folder) {
  write("data/notes.txt", "shared");
  policy.shown = {root / "data"};
  launch();
  EXPECT_EQ(read(root / "data/notes.txt"), "shared");
}

TEST_F(Visibility, a_worker_gets_nothing_through_links_or_dots) {
  write("private/notes.txt", "private");
  fs::create_directory_symlink(root / "private", root / "lab/folder");
  fs::create_symlink(root / "private/notes.txt", root / "lab/file");
  launch();
  for (const char* path :
       {"/experiment/folder/notes.txt", "/experiment/file", "/experiment/../private/notes.txt",
        "/experiment//../private/notes.txt", "../private/notes.txt", ""}) {
    EXPECT_EQ(read(path), std::nullopt) << path;
  }
}

TEST_F(Visibility, the_machines_own_state_is_absent) {
  launch();
  for (const char* path : {"/etc/shadow", "/etc/hostname", "/proc/self", "/sys/kernel", "/dev/null"}) {
    EXPECT_FALSE(sees(path)) << path;
  }
  EXPECT_TRUE(sees("/usr/bin/env"));
}

}  // namespace
}  // namespace slowlight
