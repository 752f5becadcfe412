#include "base/side_by_side.hpp"

#include <gtest/gtest.h>
#include <pthread.h>

#include <thread>
#include <vector>

namespace slowlight {
namespace {

// No thread can start, since none gets its stack.
class WithoutThreads : public testing::Test {
 protected:
  WithoutThreads() {
    pthread_getattr_default_np(&usual_);
    pthread_attr_t huge;
    pthread_attr_init(&huge);
    pthread_attr_setstacksize(&huge, size_t{1} << 60);
    pthread_setattr_default_np(&huge);
    pthread_attr_destroy(&huge);
  }
  ~WithoutThreads() override {
    pthread_setattr_default_np(&usual_);
    pthread_attr_destroy(&usual_);
  }

 private:
  pthread_attr_t usual_;
};

TEST_F(WithoutThreads, work_keeps_what_it_owns) {
  auto result = on_thread_or_later(
      [owned = std::vector<int>(7)] { return std::pair(owned.size(), std::this_thread::get_id()); });
  EXPECT_EQ(result.get(), std::pair(size_t{7}, std::this_thread::get_id()));
}

TEST_F(WithoutThreads, a_shared_loop_takes_every_index_once) {
  std::vector<int> calls(20);
  side_by_side(
      calls.size(), [&](size_t index) { ++calls[index]; }, 4);
  EXPECT_EQ(calls, std::vector<int>(20, 1));
}

}  // namespace
}  // namespace slowlight
