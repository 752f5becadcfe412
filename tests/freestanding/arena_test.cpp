#include "freestanding/arena.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <vector>

#include "base/random.hpp"
#include "freestanding/vector.hpp"

namespace slowlight {
namespace {

class ArenaTest : public testing::Test {
 protected:
  struct alignas(64) Line {
    char bytes[64];
  };
  static constexpr size_t kBytes = 32 << 20;

  std::vector<Line> memory_{kBytes / sizeof(Line)};
  Arena arena_{memory_.data(), kBytes, [] { exit(9); }};
  Random random_{1};
};

TEST_F(ArenaTest, allocations_are_aligned_and_never_overlap) {
  std::vector<std::span<char>> live(200);
  for (int step = 0; step < 20000; ++step) {
    const size_t index = random_.below(live.size());
    const auto mark = static_cast<char>(index);
    ASSERT_EQ(std::ranges::count(live[index], mark), live[index].size());
    arena_.free(live[index].data(), live[index].size());
    const size_t bytes = random_.below(4 << random_.below(13)) * (step % 3 == 0 ? 4 : 1);
    live[index] = {static_cast<char*>(arena_.allocate(bytes)), bytes};
    ASSERT_EQ(reinterpret_cast<uintptr_t>(live[index].data()) % (bytes % 64 == 0 && bytes != 0 ? 64 : 16), 0)
        << bytes;
    std::ranges::fill(live[index], mark);
  }
}

TEST_F(ArenaTest, freed_memory_is_reused_most_recent_first) {
  void* first = arena_.allocate(1000);
  void* second = arena_.allocate(1000);
  const size_t used = arena_.high_water_bytes();
  arena_.free(first, 1000);
  arena_.free(second, 1000);
  EXPECT_EQ(arena_.allocate(1010), second);
  EXPECT_EQ(arena_.allocate(990), first);
  EXPECT_EQ(arena_.high_water_bytes(), used);
}

TEST_F(ArenaTest, what_one_size_has_freed_serves_any_other) {
  for (size_t round = 0; round < 40; ++round) {
    const size_t bytes = 48 + random_.below(64 << random_.below(15));
    std::vector<std::span<char>> live(kBytes * 7 / 10 / bytes);
    for (size_t i = 0; i < live.size(); ++i) {
      live[i] = {static_cast<char*>(arena_.allocate(bytes)), bytes};
      std::ranges::fill(live[i], static_cast<char>(i));
    }
    for (size_t i = 0; i < live.size(); ++i) {
      ASSERT_EQ(std::ranges::count(live[i], static_cast<char>(i)), bytes);
      arena_.free(live[i].data(), bytes);
    }
  }
}

TEST_F(ArenaTest, exhaustion_calls_the_handler) {
  EXPECT_EXIT(arena_.allocate(kBytes + 1), testing::ExitedWithCode(9), "");
  EXPECT_EXIT(arena_.allocate(SIZE_MAX), testing::ExitedWithCode(9), "");
}

TEST_F(ArenaTest, vector_matches_the_standard_one) {
  Vector<int> ours(arena_);
  std::vector<int> standard;
  for (int step = 0; step < 3000; ++step) {
    const size_t index = random_.below(standard.size() + 1);
    if (step % 100 == 99) {
      ours.resize(index + 10);
      standard.resize(index + 10);
    } else if (step % 3 == 0 && index < standard.size()) {
      ours.erase(index);
      standard.erase(standard.begin() + index);
    } else {
      ours.insert(index, step);
      standard.insert(standard.begin() + index, step);
    }
    ASSERT_TRUE(std::ranges::equal(ours, standard));
  }
}

}  // namespace
}  // namespace slowlight
