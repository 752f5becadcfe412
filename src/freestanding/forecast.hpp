// Cache lines that a host's next activation will probably need. They are listed at the end of this one, when
// the pointers that lead to them are warm, and then fetched all at once instead of one behind another.
//
// No address here is ever followed, so a stale one costs nothing but time.
#pragma once

#include <cstdint>
#include <iterator>
#include <span>

#include "base/prefetch.hpp"

namespace slowlight {

class Forecast {
 public:
  // At most a page.
  void add(const void* begin, uint32_t bytes = 1) {
    if (count_ < std::size(runs_)) [[likely]]
      runs_[count_++] =
          (reinterpret_cast<uintptr_t>(begin) & -kCacheLineBytes) | (bytes - 1) / kCacheLineBytes;
  }

  // And forgets them.
  void prefetch() {
    for (uintptr_t run : std::span(runs_, count_)) {
      for (; run % kCacheLineBytes != 0; run += kCacheLineBytes - 1)
        prefetch_line_to_write(reinterpret_cast<const void*>(run));
      prefetch_line_to_write(reinterpret_cast<const void*>(run));
    }
    count_ = 0;
  }

 private:
  uint32_t count_ = 0;
  uintptr_t runs_[79];  // the first line's address, plus how many lines follow it
};

}  // namespace slowlight
