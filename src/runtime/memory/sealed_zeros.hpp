// Untouched ranges of an address space that are really read-only, although the guest may write them. Until
// the fault of a first write they are known to hold zeros, without a look or a system call. No guest can
// tell.
#pragma once

#include <sys/mman.h>

#include <algorithm>

#include "contract/rdma_port.hpp"
#include "runtime/link/link.hpp"

namespace slowlight::runtime {

class SealedZeros {
 public:
  // Null if no range has all of them.
  const Region* around(uint64_t begin, uint64_t end) const {
    const Region* found = std::ranges::find_if(
        ranges_, [&](Region range) { return range.offset <= begin && end <= range.end(); });
    return found != std::end(ranges_) ? found : nullptr;
  }
  bool contains(uint64_t begin, uint64_t end) const { return around(begin, end) != nullptr; }

  // The worker is to believe none of what it was told. See contract::rdma::Sealed.
  static void take_back_hints() {
    contract::rdma::RdmaPort& port = contract::rdma::RdmaPort::of(link::port());
    port.has_unsealed = 1;
    port.blanks_known = 0;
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
      take_back_hints();
      was_sealed = true;
    }
    return was_sealed;
  }

 private:
  Region ranges_[8] = {};  // each may take two more real mappings
};

}  // namespace slowlight::runtime
