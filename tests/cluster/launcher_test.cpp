#include "cluster/launch/launcher.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <functional>
#include <iterator>

#include "base/scratch_folder.hpp"
#include "cluster/net/event_loop.hpp"

namespace slowlight {
namespace {

constexpr size_t kInputBytes = 4 << 20;
constexpr WallDuration kPatience = 100ms;

// A script stands in for ssh. It first notes its family.
class Logins {
 public:
  explicit Logins(const std::string& script, WallDuration login_patience = 1min)
      : Logins([&](const Path& folder) {
          return Recipe{.name = "the worker",
                        .program = "/bin/sh",
                        .argv = {"sh", "-c",
                                 fmt::format("cd {}; set -- {}; echo $2 >> families; {}", folder.string(),
                                             kFamilyMark, script)},
                        .input = std::make_shared<Bytes>(kInputBytes, 'x'),
                        .patience = kPatience,
                        .login_patience = login_patience};
        }) {}

  explicit Logins(const std::function<Recipe(const Path&)>& recipe_in)
      : launcher(io_, {recipe_in(folder_.path())}) {
    std::signal(SIGPIPE, SIG_IGN);
  }

  std::vector<uint64_t> families() const {
    std::ifstream file(folder_.path() / "families");
    return {std::istream_iterator<uint64_t>(file), {}};
  }

  bool reach(size_t count, WallDuration within = 30s) {
    return run_until([&] { return families().size() >= count; }, within);
  }

  bool make(const char* file) {
    return run_until([&] { return exists(folder_.path() / file); }, 30s);
  }

  bool has(const char* file) const { return exists(folder_.path() / file); }

  void touch(const char* file) const { std::ofstream{folder_.path() / file}; }

 private:
  bool run_until(const std::function<bool()>& holds, WallDuration within) {
    const auto work = asio::make_work_guard(io_);
    for (const WallDuration end = wall_now() + within; !holds() && wall_now() < end; launcher.tick()) {
      io_.restart();
      io_.run_for(5ms);
    }
    return holds();
  }

  ScratchFolder folder_;
  asio::io_context io_;

 public:
  Launcher launcher;
};

TEST(Launcher, starts_again_where_the_upload_stands_still) {
  for (const size_t taken : {kInputBytes * 3 / 4, kInputBytes}) {
    Logins logins(fmt::format("head -c {} > /dev/null; exec sleep 600", taken));
    EXPECT_TRUE(logins.reach(2)) << taken;
  }
}

TEST(Launcher, waits_for_a_login_that_is_not_yet_answered) {
  Logins logins("exec sleep 600");
  ASSERT_TRUE(logins.reach(1));
  EXPECT_FALSE(logins.reach(2, 5 * kPatience));
}

TEST(Launcher, starts_again_where_the_login_is_never_answered) {
  Logins logins("[ -e off ] && exit 255; touch off; exec sleep 600", kPatience);
  ASSERT_TRUE(logins.reach(5));
  EXPECT_TRUE(logins.launcher.hopeless().empty());
}

TEST(Launcher, gives_a_login_that_is_only_slow_the_time_that_it_needs) {
  Logins logins("sleep 0.3; touch done; exec sleep 600", kPatience);
  EXPECT_TRUE(logins.make("done"));
}

TEST(Launcher, gives_a_machine_that_is_only_slow_the_time_that_it_needs) {
  Logins logins("head -c 3000000 > /dev/null; sleep 0.3; touch done; exec sleep 600");
  EXPECT_TRUE(logins.make("done"));
}

TEST(Launcher, does_not_give_a_machine_up_while_the_cut_of_its_upload_lasts) {
  Logins logins("[ -e cut ] && exit 255; head -c 3000000 > /dev/null; touch cut; exec sleep 600");
  ASSERT_TRUE(logins.reach(5));
  EXPECT_TRUE(logins.launcher.hopeless().empty());
}

TEST(Launcher, ends_the_login_of_a_lost_worker_that_had_left_and_come_back) {
  Logins logins("exec sleep 600");
  ASSERT_TRUE(logins.reach(1));
  const uint64_t family = logins.families().front();
  logins.launcher.on_joined(family);
  logins.launcher.on_left(family, /*may_be_cut_off=*/false);
  EXPECT_FALSE(logins.reach(2, 5 * kPatience));
  logins.launcher.on_joined(family);
  logins.launcher.on_left(family, /*may_be_cut_off=*/true);
  EXPECT_TRUE(logins.reach(2));
}

TEST(Launcher, keeps_the_login_of_a_worker_that_has_joined) {
  Logins logins("until [ -e go ]; do sleep 0.01; done; exec cat > /dev/null");
  ASSERT_TRUE(logins.reach(1));
  logins.launcher.on_joined(logins.families().front());
  logins.touch("go");
  EXPECT_FALSE(logins.reach(2, 10 * kPatience));
}

// The real recipe, with an ssh whose shared connection takes a part of one upload, and then stands still.
// `unshared` is what a connection of its own does before it logs in.
Logins behind_shared_connection(const std::string& unshared, WallDuration login_patience) {
  return Logins([&](const Path& folder) {
    std::ofstream(folder / "ssh") << fmt::format(R"(cd {}
case "$*" in
  "-O check "*) exit ;;
  "-S none "*" true") {}; exit ;;
  "-S none "*) touch unshared; exec sleep 600 ;;
esac
[ -e cut ] || {{ touch cut; head -c 3000000 > /dev/null; }}
echo 1 >> families; exec sleep 600)",
                                                 folder.string(), unshared);
    ClusterOptions options;
    options.ssh = "sh " + (folder / "ssh").string();
    Recipe recipe = ssh_recipes(options, {ListedMachine{}}, {}, "secret").front();
    recipe.input = std::make_shared<Bytes>(kInputBytes, 'x');
    recipe.patience = 10 * kPatience;
    recipe.login_patience = login_patience;
    return recipe;
  });
}

TEST(Launcher, goes_past_a_shared_connection_as_soon_as_the_cut_heals) {
  Logins logins = behind_shared_connection(
      "[ -e healed ] || { touch tried; echo Connection timed out >&2; exit 255; }", 10min);
  ASSERT_TRUE(logins.make("tried"));
  EXPECT_FALSE(logins.has("unshared"));
  logins.touch("healed");
  EXPECT_TRUE(logins.make("unshared"));
}

TEST(Launcher, keeps_to_a_shared_connection_that_is_the_only_way_in) {
  Logins logins = behind_shared_connection("touch tried; echo Permission denied >&2; exit 255", kPatience);
  ASSERT_TRUE(logins.make("tried"));
  EXPECT_TRUE(logins.reach(logins.families().size() + 2));
  EXPECT_FALSE(logins.has("unshared"));
}

}  // namespace
}  // namespace slowlight
