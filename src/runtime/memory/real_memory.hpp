// Brings the real process's memory into line with an AddressSpace's record. What a guest may do has been
// decided from the record, so a refusal by the real kernel is never an error that the guest gets to see.
#pragma once

#include "runtime/memory/address_space.hpp"

namespace slowlight::runtime {

// 0, or the file's negated errno if it cannot be mapped, in which case nothing has changed.
// Decides whether it is a view, which starts with no extent shown.
long map_real(Mapping& mapping);
// What lies behind the page of a file's mapping that holds `address`.
Backing backing_at(const Mapping& mapping, uint64_t address);
// Maps as much of a view from `address` on as lies together in the block. Returns where that ends.
uint64_t map_extent(const Mapping& mapping, uint64_t address);
// Of a made mapping: the first fills a part of it, and the second puts a real file in its place.
void map_window(const Mapping& part);
void map_stored(Mapping& mapping);
void unmap_real(uint64_t begin, uint64_t end);
void hide_view(const Mapping& view);
// A view is left with no extent shown, or becomes a private copy.
void protect_real(Mapping& mapping);
// Between these two, the runtime can read and write a private mapping whatever its guest may do.
void lift_protection(const Mapping& mapping);
void restore_protection(const Mapping& mapping);
// These two do nothing unless it is a private copy of a written file, which may have grown, or has shrunk.
void extend_copy(Mapping& mapping);
void hide_beyond_copy(const Mapping& mapping);
void move_real(uint64_t begin, uint64_t end, uint64_t destination);
void stretch_real(uint64_t end, uint64_t new_end);
void discard_real(const Mapping& mapping);  // as MADV_DONTNEED

// Zeroed pages in the block, for an anonymous mapping that is shared with children. While they last, they
// take `huge_pages` from the host's pool.
FileRef make_shared_memory(uint64_t bytes, uint64_t huge_pages = 0);

}  // namespace slowlight::runtime
