// Private memory that the host's Linux uses while any process runs, or none. Its pages move into the host's
// block, and the program gets a shared mapping of them at the same addresses.
//
// A loan may end in any process, and in the middle of an unmapping. So the pages become private again only
// before a call that could tell the difference.
#pragma once

#include "runtime/memory/address_space.hpp"

namespace slowlight::runtime {

// Of private pages that may be written. 0, or a negated errno.
long lend_pages(uint64_t begin, uint64_t end);

// While one exists, the pages stay in the block.
class Loan {
 public:
  Loan() = default;
  explicit Loan(const Mapping& mapping);  // empty unless that is lent
  Loan(const Loan& other);
  Loan& operator=(Loan other) noexcept;
  ~Loan();

 private:
  FileRef pages_;
};

// Make the lent pages of a range private. The first passes over those that have a Loan.
void take_back_idle_pages(uint64_t begin, uint64_t end);
void take_back_pages(uint64_t begin, uint64_t end);

// As on Linux, the child gets a copy of lent pages, and the parent keeps those that the kernel uses.
AddressSpace* fork_own_space();

}  // namespace slowlight::runtime
