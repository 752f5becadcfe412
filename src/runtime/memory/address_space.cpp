#include "runtime/memory/address_space.hpp"

#include <algorithm>

#include "runtime/exec/pieces.hpp"
#include "runtime/exec/slices.hpp"
#include "runtime/memory/real_memory.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

// For one real process. The rest of kProcessMappingsMax is the runtime's.
constexpr size_t kMappingsMax = 60000;
constexpr size_t kRealMappingsMax = 62000;
static_assert(kRealMappingsMax + KernelConfig::kMappingsMax < kProcessMappingsMax);

// While a host shares its process.
constexpr size_t kSharingMappingsMax = 480;
static_assert(kPackHostsMax * (kSharingMappingsMax + 32) < kProcessMappingsMax);
static_assert(kKeyedHostsMax * (kSharingMappingsMax + 32 + KernelConfig::kMappingsMax) < kProcessMappingsMax);

void leave_if_outside(uint64_t begin, uint64_t end) {
  if (begin < layout::bottom() || end > layout::top()) link::take_own_process();
}

void before_losing_pages(uint64_t begin, uint64_t end) {
  if (Rdma* rdma = current.host->rdma) rdma->keep_pages(begin, end);
  current.space->zeros.unseal(begin, end);
}

void before_losing_all() {
  if (Rdma* rdma = current.host->rdma) rdma->forget_space();
  current.space->zeros = {};
}

bool is_within_limit(size_t mappings) {
  if (mappings <= kMappingsMax) return true;
  note_unsupported("mappings beyond a process's limit of", static_cast<long>(kMappingsMax));
  return false;
}

bool is_alike(const Mapping& first, const Mapping& second) {
  return first.protection == second.protection && first.shared == second.shared &&
         first.is_inherited == second.is_inherited && first.is_locked == second.is_locked &&
         first.is_view == second.is_view && first.is_copy == second.is_copy &&
         first.is_made == second.is_made && first.is_read_only == second.is_read_only &&
         first.file == second.file && first.copied_end == second.copied_end &&
         first.piece_number == second.piece_number && first.is_huge == second.is_huge;
}

bool continues(const Mapping& first, const Mapping& second) {
  return first.end == second.begin && is_alike(first, second) &&
         (!first.file || first.offset + first.bytes() == second.offset);
}

}  // namespace

AddressSpace::AddressSpace(link::ProcessId real_process) : real_process_(real_process), mappings_(arena()) {
  this_host().spaces.push_back(*this);
}

void AddressSpace::adopt_first_process() {
  link::clear_lookup();
  current.space = arena().create<AddressSpace>(link::this_process());
}

AddressSpace* AddressSpace::create() {
  AddressSpace* space = current.space;
  if (space->users_ != 0) {
    space = arena().create<AddressSpace>(link::kNoProcess);
    const auto entry = [](void* argument) {
      current.space = static_cast<AddressSpace*>(argument);
      current.space->drop_uninherited();
      dispatch_threads();
    };
    space->real_process_ = link::fork(entry, space);
    if (space->real_process_ == link::kNoProcess) {
      arena().destroy(space);
      return nullptr;
    }
  }
  space->add_user();
  return space;
}

AddressSpace* AddressSpace::fork() {
  AddressSpace* copy = create();
  if (!copy) return nullptr;
  copy->mappings_.append(mappings_.data(), mappings_.size());
  for (Mapping& mapping : copy->mappings_) {
    if (mapping.file) mapping.file->retain();
    mapping.is_locked = mapping.is_huge = false;  // the parent keeps the reservation
  }
  copy->has_shared_view = has_shared_view;
  copy->has_run_shared_code = has_run_shared_code;
  copy->has_stray_fs_base_ = has_stray_fs_base_;
  copy->is_ordered_ = is_ordered_;
  copy->view_cuts_ = view_cuts_;
  copy->code_cuts_ = code_cuts_;
  copy->made_ = made_;
  copy->zeros = zeros;
  copy->paired_reads = paired_reads;
  copy->heap_end = heap_end;
  copy->stack_bottom = stack_bottom;
  copy->pieces_numbered_ = pieces_numbered_;
  return copy;
}

void AddressSpace::remove_user() {
  if (--users_ != 0) return;
  before_losing_all();
  // At the run's end the real process is about to die, which frees its memory far more cheaply.
  now() < link::port().terminate ? clear() : forget(0, layout::kTop);
}

void AddressSpace::leave_if_abandoned() {
  List<AddressSpace>& spaces = this_host().spaces;
  if (current.space->users_ != 0 || spaces.front() == spaces.back()) return;
  arena().destroy(current.space);
  link::exit_to(spaces.front()->real_process_);
}

size_t AddressSpace::first_ending_after(uint64_t address) const {
  return std::ranges::upper_bound(mappings_, address, {}, &Mapping::end) - mappings_.begin();
}

const Mapping* AddressSpace::find(uint64_t address) const {
  const size_t index = first_ending_after(address);
  return index < mappings_.size() && mappings_[index].begin <= address ? &mappings_[index] : nullptr;
}

uint64_t AddressSpace::first_gap(uint64_t begin, uint64_t end) const {
  while (begin < end) {
    const Mapping* mapping = find(begin);
    if (!mapping) return begin;
    begin = mapping->end;
  }
  return end;
}

bool AddressSpace::is_mapped(uint64_t begin, uint64_t end) const { return first_gap(begin, end) == end; }

bool AddressSpace::is_free(uint64_t begin, uint64_t end) const {
  if (!layout::is_open(begin, end)) return false;
  const size_t index = first_ending_after(begin);
  return index == mappings_.size() || mappings_[index].begin >= end;
}

uint64_t AddressSpace::find_room(uint64_t bytes, uint64_t floor, uint64_t ceiling) const {
  for (size_t index = mappings_.size(); index-- > 0;) {
    const Mapping& below = mappings_[index];
    if (below.end <= ceiling && ceiling - below.end >= bytes) break;
    ceiling = std::min(ceiling, below.begin);
  }
  return ceiling >= floor + bytes ? ceiling - bytes : 0;
}

uint64_t AddressSpace::find_room(uint64_t bytes) const {
  const uint64_t below = find_room(bytes, layout::kMappingsBottom, layout::mappings_top());
  return below != 0 ? below : find_room(bytes, layout::runtime_top(), layout::kTop);
}

// Returns the index of the first mapping that begins at or after `address`.
size_t AddressSpace::split_at(uint64_t address) {
  const size_t index = first_ending_after(address);
  if (index == mappings_.size() || mappings_[index].begin >= address) return index;
  Mapping upper = mappings_[index];
  upper.offset += address - upper.begin;
  upper.begin = mappings_[index].end = address;
  if (upper.file) upper.file->retain();
  mappings_.insert(index + 1, upper);
  return index + 1;
}

void AddressSpace::forget(uint64_t begin, uint64_t end) {
  const size_t first = split_at(begin);
  const size_t last = split_at(end);
  for (size_t index = first; index < last; ++index) {
    if (File* file = mappings_[index].file) file->release();
  }
  mappings_.erase(first, last - first);
}

void AddressSpace::merge_around(size_t index) {
  for (const size_t upper : {index + 1, index}) {
    if (upper == 0 || upper == mappings_.size()) continue;
    const Mapping &first = mappings_[upper - 1], &second = mappings_[upper];
    if (first.is_made != second.is_made && first.file == second.file && first.end == second.begin)
      store_made();  // or they could never join
    extend_copy(mappings_[upper - 1]);
    extend_copy(mappings_[upper]);
    if (!continues(first, second)) continue;
    mappings_[upper - 1].was_writable |= mappings_[upper].was_writable;
    mappings_[upper - 1].end = mappings_[upper].end;
    if (File* file = mappings_[upper].file) file->release();
    mappings_.erase(upper);
  }
}

void AddressSpace::record(const Mapping& mapping) {
  if (mapping.file) mapping.file->retain();
  forget(mapping.begin, mapping.end);
  const size_t index = first_ending_after(mapping.begin);
  mappings_.insert(index, mapping);
  mappings_[index].was_writable |= (mapping.protection & PROT_WRITE) != 0;
  const size_t unmerged = mappings_.size();
  merge_around(index);
  seams_ += mappings_.size() + 2 == unmerged && seams_ < kSharingMappingsMax;
}

// Linux moves the border between two pieces of an attachment, but never makes one of two.
void AddressSpace::record_change(Mapping piece) {
  if (!piece.is_attached) return record(piece);
  const Mapping& old = *find(piece.begin);
  if (is_alike(old, piece)) return;
  for (const Mapping* neighbour : {find(piece.begin - 1), find(piece.end)}) {
    if (!neighbour || piece.bytes() == old.bytes()) continue;
    piece.piece_number = neighbour->piece_number;
    if (continues(*neighbour, piece) || continues(piece, *neighbour)) return record(piece);
  }
  piece.piece_number = ++pieces_numbered_;
  record(piece);
}

bool AddressSpace::cuts_at(uint64_t address) const {
  const Mapping* mapping = find(address);
  return mapping && mapping->begin != address;
}

bool AddressSpace::may_add(uint64_t begin, uint64_t end) const {
  return is_within_limit(mappings_.size() + cuts_at(begin) + cuts_at(end) + 1);
}

bool AddressSpace::may_unmap(uint64_t begin, uint64_t end) const {
  return !cuts_at(begin) || find(begin)->end <= end || is_within_limit(mappings_.size() + 1);
}

bool AddressSpace::has_real_room() const {
  return mappings_.size() + view_cuts_ + code_cuts_ < kRealMappingsMax;
}

void AddressSpace::leave_if_crowding() const {
  if (mappings_.size() + view_cuts_ + made_.real_cuts() + seams_ >= kSharingMappingsMax)
    link::take_own_process();
}

void AddressSpace::make_real_room() {
  leave_if_crowding();
  if (has_real_room()) return;
  hide_views();
  if (std::exchange(code_cuts_, 0) == 0) return;
  for (Mapping& mapping : mappings_) {
    if (mapping.is_view || !(mapping.protection & PROT_EXEC) || !(mapping.protection & PROT_WRITE)) continue;
    zeros.unseal(mapping.begin, mapping.end);
    pieces::forget(mapping.begin, mapping.end);
    protect_real(mapping);
  }
}

long AddressSpace::map(Mapping mapping) {
  if (!may_add(mapping.begin, mapping.end)) return -ENOMEM;
  leave_if_outside(mapping.begin, mapping.end);
  make_real_room();
  before_losing_pages(mapping.begin, mapping.end);
  const long error = map_real(mapping);
  if (error != 0) return error;
  pieces::forget(mapping.begin, mapping.end);
  has_shared_view |= mapping.shared && mapping.is_view;
  if (has_shared_view) note_sharing();
  record(mapping);
  show_extents(mapping);
  return 0;
}

void AddressSpace::unmap(uint64_t begin, uint64_t end) {
  before_losing_pages(begin, end);
  make_real_room();
  pieces::forget(begin, end);
  for (const Mapping& mapping : mappings().subspan(first_ending_after(begin))) {
    if (mapping.begin >= end) break;
    unmap_real(std::max(begin, mapping.begin), std::min(end, mapping.end));
  }
  forget(begin, end);
}

void AddressSpace::discard(uint64_t begin, uint64_t end) {
  before_losing_pages(begin, end);
  pieces::forget(begin, end);
  while (begin < end) {
    const Mapping& whole = *find(begin);
    const Mapping piece = whole.part(begin, end, whole.protection);
    discard_real(piece);
    begin = piece.end;
  }
}

long AddressSpace::protect(uint64_t begin, uint64_t end, int protection) {
  // As in Linux, what lies before a gap is changed.
  if (const uint64_t gap = first_gap(begin, end); gap != end)
    return gap == begin ? -ENOMEM : protect(begin, gap, protection) ?: -ENOMEM;
  zeros.unseal(begin, end);
  const size_t cuts = cuts_at(begin) + cuts_at(end);
  if (cuts != 0 && !is_within_limit(mappings_.size() + cuts)) return -ENOMEM;
  make_real_room();
  pieces::forget(begin, end);
  while (begin < end) {
    if (find(begin)->is_made) store_made();
    Mapping piece = find(begin)->part(begin, end, protection);
    if (piece.shared && (protection & PROT_WRITE) && (piece.is_read_only || !piece.file->writable()))
      return -EACCES;
    protect_real(piece);
    record_change(piece);
    show_extents(piece);
    begin = piece.end;
  }
  return 0;
}

long AddressSpace::set_flag(uint64_t begin, uint64_t end, bool Mapping::*flag, bool value) {
  if (!may_add(begin, end)) return -EAGAIN;
  while (begin < end) {
    Mapping piece = find(begin)->part(begin, end, find(begin)->protection);
    piece.*flag = value;
    record_change(piece);
    begin = piece.end;
  }
  return 0;
}

void AddressSpace::set_all_locked(bool is_locked) {
  for (Mapping& mapping : mappings_) mapping.is_locked = is_locked;
  for (size_t index = mappings_.size(); index-- > 0;) merge_around(index);
}

void AddressSpace::drop_uninherited() {
  for (size_t index = mappings_.size(); index-- > 0;) {
    if (!mappings_[index].is_inherited) unmap(mappings_[index].begin, mappings_[index].end);
  }
}

void AddressSpace::move(uint64_t begin, uint64_t end, uint64_t destination) {
  if (Rdma* rdma = current.host->rdma) rdma->move_pages(begin, end, destination);
  zeros.unseal(begin, end);
  Mapping moved = *find(begin);
  moved.offset += begin - moved.begin;
  moved.begin = destination;
  moved.end = destination + (end - begin);
  leave_if_outside(moved.begin, moved.end);
  leave_if_crowding();
  pieces::forget(begin, end);
  pieces::forget(moved.begin, moved.end);
  move_real(begin, end, destination);
  if (moved.file) moved.file->retain();
  if (!moved.file && !(moved.protection & PROT_EXEC)) moved.piece_number = ++pieces_numbered_;
  forget(begin, end);
  record(moved);
  if (moved.file) moved.file->release();
}

void AddressSpace::stretch(uint64_t end, uint64_t new_end) {
  leave_if_outside(end, new_end);
  zeros.unseal(end - 1, end);
  Mapping growth = *find(end - 1);
  growth.begin = end;
  growth.end = new_end;
  stretch_real(end, new_end);
  record(growth);
}

void AddressSpace::admit_fs_base(uint64_t address) {
  if (address == 0) return;
  layout::is_open(address, address + 1) ? leave_if_outside(address, address + 1) : note_stray_fs_base();
}

void AddressSpace::note_stray_fs_base() {
  if (!std::exchange(has_stray_fs_base_, true)) link::clear_lookup();
}

void AddressSpace::note_sharing() {
  const contract::CpuSettings& cpu = link::port().config.cpu;
  if (cpu.is_counted() && cpu.cores > 1 && !std::exchange(is_ordered_, true)) link::clear_lookup();
}

void AddressSpace::clear() {
  before_losing_all();
  unmap_real(link::own_addresses.offset, layout::top());
  if (link::port().solitary) unmap_real(layout::runtime_top(), layout::kTop);
  forget(0, layout::kTop);
  executor_.forget_proofs();
  link::clear_lookup();
  translation::state().count = -kSliceInstructions;
  locks_new_mappings = has_shared_view = has_run_shared_code = has_stray_fs_base_ = is_ordered_ = false;
  view_cuts_ = code_cuts_ = seams_ = 0;
  made_ = {};
  paired_reads = {};
  heap_end = layout::heap();
}

}  // namespace slowlight::runtime
