// Cache lines that a host's next activation will probably need. They are listed at the end of this one, when
// the pointers that lead to them are warm, and then fetched all at once instead of one behind another.
//
// No address here is ever followed, so a stale one costs nothing but time.
#pragma once

#include <cstdint>
#include <iterator>

#include "base/prefetch.hpp"

namespace slowlight {

class Forecast {
 public:
  void add(const void* line) {
    if (count_ < std::size(lines_)) lines_[count_++] = line;
  }
  void add(const void* begin, uint32_t bytes) {
    for (uint32_t at = 0; at < bytes; at += 64) add(static_cast<const char*>(begin) + at);
  }

  // And forgets them.
  void prefetch() {
    for (uint32_t i = 0; i < count_; ++i) prefetch_line_to_write(lines_[i]);
    count_ = 0;
  }

 private:
  uint32_t count_ = 0;
  const void* lines_[159];
};

}  // namespace slowlight
