// Untouched ranges of an address space that are really read-only, although the guest may write them. Until
// the fault of a first write they are known to hold zeros, without a look or a system call. No guest can
// tell.
#pragma once

#include <sys/mman.h>

#include <algorithm>

#include "runtime/link/link.hpp"

namespace slowlight::runtime {

class SealedZeros {
 public:
  bool contains(uint64_t begin, uint64_t end) const {
    return std::ranges::any_of(ranges_,
                               [&](Region range) { return range.offset <= begin && end <= range.end(); });
  }

  // Of whole pages of private, anonymous memory that can be read and written. Does nothing if there are too
  // many.
  void seal(uint64_t begin, uint64_t end) {
    unseal(begin, end);
    Region* vacant = std::ranges::find(ranges_, 0, &Region::bytes);
    if (vacant == std::end(ranges_)) return;
    *vacant = {begin, end - begin};
    link::protect(begin, end - begin, PROT_READ);
  }

  // Gives up all of each range that meets these addresses. Returns whether there was one.
  bool unseal(uint64_t begin, uint64_t end) {
    bool was_sealed = false;
    for (Region& range : ranges_) {
      if (range.offset >= end || range.end() <= begin) continue;
      link::protect(range.offset, range.bytes, PROT_READ | PROT_WRITE);
      range = {};
      was_sealed = true;
    }
    return was_sealed;
  }

 private:
  Region ranges_[8] = {};  // each may take two more real mappings
};

}  // namespace slowlight::runtime
