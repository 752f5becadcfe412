#include "runtime/exec/observers.hpp"

#include <gtest/gtest.h>

#include <string>

namespace slowlight::runtime {

struct Thread {
  std::string seen;
};

namespace {

struct Noting {
  bool is_on() const { return on; }
  bool before_step(Thread& thread, const NextStep&) {
    thread.seen += name + "< ";
    return waits-- <= 0;
  }
  void after_step(Thread& thread) {
    thread.seen += name + "> ";
    if (ends) ends->on = false;
  }
  void interrupt() { ++interruptions; }

  std::string name;
  bool on = true;
  int waits = 0, interruptions = 0;
  Noting* ends = nullptr;
};

struct Passive : Noting {
  bool wants_steps() const { return wants; }
  bool wants = false;
};

class ObserversTest : public testing::Test {
 protected:
  Thread thread_;
  contract::Effect effect_{};
  const NextStep step_{effect_, 0, true};
  Noting first_{"a"}, last_{"c"};
  Passive middle_{{"b"}};
  Observers<Noting, Passive, Noting, Noting> all_{&first_, &middle_, nullptr, &last_};
};

TEST_F(ObserversTest, see_a_step_in_their_order) {
  EXPECT_TRUE(all_.before_step(thread_, step_));
  all_.after_step(thread_);
  EXPECT_EQ(thread_.seen, "a< b< c< a> b> c> ");
}

TEST_F(ObserversTest, one_that_waits_hides_the_try_from_those_behind_it) {
  middle_.waits = 1;
  EXPECT_FALSE(all_.before_step(thread_, step_));
  EXPECT_TRUE(all_.before_step(thread_, step_));
  EXPECT_EQ(thread_.seen, "a< b< a< b< c< ");
}

TEST_F(ObserversTest, one_that_is_off_sees_nothing_but_interruptions) {
  first_.on = false;
  first_.waits = 1;
  EXPECT_TRUE(all_.before_step(thread_, step_));
  all_.after_step(thread_);
  all_.interrupt();
  EXPECT_EQ(thread_.seen, "b< c< b> c> ");
  EXPECT_EQ(first_.interruptions + middle_.interruptions + last_.interruptions, 3);
}

TEST_F(ObserversTest, one_that_another_ends_sees_no_more_of_that_step) {
  first_.ends = &last_;
  all_.after_step(thread_);
  EXPECT_EQ(thread_.seen, "a> b> ");
}

TEST_F(ObserversTest, steps_are_wanted_by_any_that_is_on_unless_it_says_otherwise) {
  first_.on = false;
  EXPECT_TRUE(all_.want_steps());
  last_.on = false;
  EXPECT_FALSE(all_.want_steps());
  middle_.wants = true;
  EXPECT_TRUE(all_.want_steps());
  middle_.on = false;
  EXPECT_FALSE(all_.want_steps());
}

}  // namespace
}  // namespace slowlight::runtime
