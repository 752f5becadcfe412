// The pages of the running address space, as an executor looks at them.
#pragma once

#include "runtime/cpu/probe.hpp"
#include "runtime/memory/real_memory.hpp"

namespace slowlight::runtime {

inline const char* bytes_at(uint64_t address) { return reinterpret_cast<const char*>(address); }

// A debugger will put back what one hides.
inline bool is_breakpoint(uint64_t address) { return *bytes_at(address) == '\xcc'; }

// A hole of a shared mapping is not.
inline bool is_readable(uint64_t address) {
  return current.space->find(address) && probe_pages<false>(address, address);
}

// Whether the guest has these bytes, and they can be read with no further ado, such as filling a hole.
inline bool is_at_hand(Region place) {
  const Region own = link::own_addresses, state = link::window::own_state;
  return place.offset - own.offset < own.bytes && place.offset - state.offset >= state.bytes &&
         probe_pages<false>(place.offset, place.end() - 1);
}

// Gives a page its guest's protection, less `withheld`.
inline void protect_page(uint64_t page, int withheld) {
  link::protect(page, kPageBytes, (current.space->find(page)->protection & ~withheld) | PROT_READ);
}

inline bool allows(uint64_t address, int protection) {
  const Mapping* mapping = current.space->find(address);
  return mapping && (mapping->protection & protection) && is_readable(address);
}

// Each address in this process that shows the same memory as `page`, itself included.
void for_each_view(uint64_t page, auto visit) {
  const Mapping& mapping = *current.space->find(page);
  const char* memory = mapping.shared ? backing_at(mapping, page).memory : nullptr;
  if (!memory) return visit(page);
  const uint64_t offset = mapping.offset + (page - mapping.begin);
  for (const Mapping& other : current.space->mappings()) {
    const uint64_t view = other.begin + (offset - other.offset);
    if (other.shared && offset - other.offset < other.bytes() && is_readable(view) &&
        backing_at(other, view).memory == memory)
      visit(view);
  }
}

}  // namespace slowlight::runtime
