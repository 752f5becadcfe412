#pragma once

#include <gtest/gtest.h>

#include <cinttypes>

namespace slowlight {

// The first schedule and their number, unless SLOWLIGHT_SEEDS=FIRST:COUNT chooses others.
inline std::pair<uint64_t, uint64_t> seeds(uint64_t count) {
  uint64_t first = 0;
  if (const char* chosen = std::getenv("SLOWLIGHT_SEEDS")) {
    EXPECT_EQ(std::sscanf(chosen, "%" SCNu64 ":%" SCNu64, &first, &count), 2);
  }
  return {first, count};
}

}  // namespace slowlight
