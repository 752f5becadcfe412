// The part of AddressSpace that keeps the real mappings of written files in line with those files.
#include "runtime/exec/pieces.hpp"
#include "runtime/fs/node_file.hpp"
#include "runtime/memory/real_memory.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

uint64_t AddressSpace::show_extent(const Mapping& view, uint64_t address) {
  leave_if_crowding();
  view_cuts_ += 2;
  return map_extent(view, address);
}

void AddressSpace::show_extents(const Mapping& view) {
  for (uint64_t address = view.begin; view.is_accessible_view() && address < view.end && has_real_room();)
    address = show_extent(view, address);
}

void AddressSpace::hide(const Mapping& view) {
  pieces::forget(view.begin, view.end);
  hide_view(view);
}

void AddressSpace::hide_views() {
  for (const Mapping& mapping : mappings_) {
    if (mapping.is_view) hide(mapping);
  }
  view_cuts_ = 0;
  last_restored_ = 0;
}

void AddressSpace::fill_holes(uint64_t begin, uint64_t last) {
  make_real_room();
  for (uint64_t address = page_floor(begin); address <= last;) {
    const Mapping* mapping = find(address);
    if (!mapping) return;
    if (mapping->is_made) store_made();
    extend_copy(mappings_[first_ending_after(address)]);
    const bool filled = mapping->is_accessible_view() &&
                        mapping->file->fill_hole(mapping->offset + (address - mapping->begin));
    address = filled ? show_extent(*mapping, address) : mapping->end;
  }
}

bool AddressSpace::restore_view(uint64_t address) {
  const Mapping* mapping = find(address);
  if (!mapping || !mapping->is_accessible_view() || !backing_at(*mapping, address).memory) return false;
  if (std::exchange(last_restored_, address) == address) return false;  // the fault has another cause
  view_cuts_ += 2;
  map_extent(*mapping, page_floor(address));
  return true;
}

void update_mappings(const Node& file, FileChange change) {
  for (AddressSpace& space : this_host().spaces) space.note_change(file, change);
  if (change != FileChange::kWritten) current.space->catch_up();
}

void AddressSpace::note_change(const Node& file, FileChange change) {
  // Another process guards its shared code again in any case.
  if (change == FileChange::kWritten && !(this == current.space && has_run_shared_code)) return;
  for (Mapping& mapping : mappings_) {
    if (node_of(mapping.file) != &file) continue;
    if (change == FileChange::kWritten) {
      if (mapping.is_view && (mapping.protection & PROT_EXEC)) hide(mapping);
      continue;
    }
    is_behind_ = true;
    if (mapping.copied_end != Mapping::kNoEnd)
      mapping.copied_end = std::min(mapping.copied_end, page_ceil(file.size));
  }
}

void AddressSpace::catch_up() {
  if (std::exchange(is_behind_, false)) {
    for (Mapping& mapping : mappings_) {
      if (mapping.shared || mapping.copied_end != Mapping::kNoEnd) pieces::forget(mapping.begin, mapping.end);
      if (mapping.shared && !mapping.is_view && !backing_at(mapping, mapping.begin).blob) {
        map_real(mapping);
        has_shared_view = true;
        note_sharing();
      }
      if (Rdma* rdma = current.host->rdma; rdma && mapping.shown_end() != mapping.end)
        rdma->keep_pages(mapping.shown_end(), mapping.end);
      hide_beyond_copy(mapping);
    }
    return hide_views();
  }
  if (!has_run_shared_code) return;
  for (const Mapping& mapping : mappings_) {  // another process may have stored to it
    if (mapping.is_view && (mapping.protection & PROT_EXEC)) hide(mapping);
  }
}

}  // namespace slowlight::runtime
