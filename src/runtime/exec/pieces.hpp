// Which of the worker's translations the running address space's code has.
//
// A mapping of a file that could never be written is one piece. All other code is *generated*, and each of
// its pages is a piece. Such a page is really read-only while it is in the directory, through each of its
// views, so a write faults and takes it out. No guest can tell any of this, and all of it may be forgotten at
// any time.
#pragma once

#include <cstdint>

#include "contract/translation.hpp"

namespace slowlight::runtime::pieces {

// Whether the guest may execute this address. May fill a hole.
bool is_executable(uint64_t address);

// Whether the code at an executable address can change only with its mapping.
bool is_fixed(uint64_t address);

// Makes the directory lead to a translation of an executable address, unless the cache is emptied meanwhile.
// False if it had better be stepped. May pause.
bool provide(uint64_t address);

// Likewise, but for code that notes all its accesses, which has a directory of its own. Null if the address
// is not in a file's piece.
const contract::translation::Directory* provide_noting(uint64_t address);

struct Step {
  uint32_t entry;           // in the cache
  uint8_t length;           // of the instruction; 0 if it is not all executable
  contract::Effect effect;  // a constant that it only moves may be out of date
};

// For the instruction at an executable address. Its length is 0 if it would have to pause, and may not.
Step step_at(uint64_t address, bool may_pause = true);

// Before a change to these mappings.
void forget(uint64_t begin, uint64_t end);

// For code that a debugger may have changed. From now on all code counts as generated.
void distrust_files();
bool are_files_distrusted();

// After a write to a generated page has faulted. True if the piece that starts at `origin` is now void.
bool allow_write(uint64_t page, uint64_t origin);

}  // namespace slowlight::runtime::pieces
