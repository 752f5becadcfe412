// A thread's weight in the share of a core, by its niceness.
#pragma once

#include <sys/resource.h>

#include <cstdint>

namespace slowlight::runtime {

inline constexpr int64_t kUsualWeight = 1024, kLeastWeight = 15;

// Linux's: each step is about 1.25 times the next.
inline int64_t weight_of_niceness(int nice) {
  static constexpr int32_t kWeights[PRIO_MAX - PRIO_MIN] = {
      88761, 71755, 56483, 46273, 36291, 29154, 23254, 18705, 14949, 11916, 9548, 7620, 6100, 4904,
      3906,  3121,  2501,  1991,  1586,  1277,  1024,  820,   655,   526,   423,  335,  272,  215,
      172,   137,   110,   87,    70,    56,    45,    36,    29,    23,    18,   15};
  return kWeights[nice - PRIO_MIN];
}

}  // namespace slowlight::runtime
