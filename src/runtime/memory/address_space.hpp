// The memory of one real process, as its guest knows it. The runtime chooses every address, from this record
// alone, so a guest's layout is the same on every machine, whoever shares its process.
//
// From the top: the vDSO, the main stack, the heap of brk, and then everything else, downwards.
// They lie close together because each distant region costs three page tables.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <span>

#include "contract/kernel_config.hpp"
#include "freestanding/list.hpp"
#include "freestanding/vector.hpp"
#include "runtime/exec/executor.hpp"
#include "runtime/fd/file.hpp"
#include "runtime/fs/mapped_files.hpp"
#include "runtime/link/link.hpp"
#include "runtime/link/window.hpp"
#include "runtime/memory/sealed_zeros.hpp"
#include "runtime/time/calibration.hpp"

namespace slowlight::runtime {

namespace layout {

inline constexpr uint64_t kBottom = kGuestAddresses.offset;  // of any guest
inline constexpr uint64_t kTop = kGuestAddresses.end() - 2 * link::window::kStepBytes;
inline constexpr uint64_t kStackBytesMax = 255 << 20;

// The host's own range, outside which a mapping needs a process of its own.
inline uint64_t bottom() { return plot::guest_range(link::port().config.id).offset; }
inline uint64_t top() {
  const HostConfig& config = link::port().config;
  return plot::guest_range(config.id).end() - (config.kernel ? plot::kKernelRoomBytes : 0);
}
// No guest has the addresses from top() up to this.
inline uint64_t runtime_top() {
  return plot::of(link::port().config.id).end() + 2 * link::window::kStepBytes;
}
inline uint64_t vdso() { return top() - kPageBytes; }
inline uint64_t stack_top() { return vdso() - kPageBytes; }
inline uint64_t heap_top() { return top() - (256 << 20); }  // beyond it, malloc turns to mmap
inline uint64_t heap() { return heap_top() - (512 << 20); }
inline uint64_t mappings_top() { return heap() - (32 << 20) - (256 << 10); }
inline constexpr uint64_t kMappingsBottom = 2 << 20;

// Whether a guest may have memory there.
inline bool is_open(uint64_t begin, uint64_t end) {
  return begin >= kBottom && begin < end && end <= kTop && (end <= top() || begin >= runtime_top());
}

}  // namespace layout

struct Mapping {
  uint64_t begin = 0;
  uint64_t end = 0;
  int protection = PROT_NONE;
  bool shared = false;
  File* file = nullptr;  // held while mapped; null for private anonymous memory
  uint64_t offset = 0;   // of `begin` in the file
  // It shows a written file's own pages in the block. A private one does so until it may be written or run.
  bool is_view = false;
  bool is_copy = false;       // of a blob, made when it was mapped
  bool is_made = false;       // of a blob that is made as it is read: see made_mappings.cpp
  bool is_lent = false;       // private memory that is shared with the kernel: see lent_pages.hpp
  bool was_writable = false;  // or some of it, at any time
  bool is_inherited = true;   // by a child of fork
  bool is_locked = false;     // by mlock, which only keeps it from being discarded
  bool is_attached = false;   // by shmat
  bool is_huge = false;       // private anonymous memory that takes from host.huge_pages
  bool is_read_only = false;  // for good, though its file is writable: attached with SHM_RDONLY
  // Of a private copy of a written file: where the file ended. The pages from there on are really PROT_NONE.
  uint64_t copied_end = kNoEnd;
  // Linux keeps neighbours apart that differ in this: anonymous memory that mremap has moved, here as in the
  // real process, and the pieces of an attachment.
  uint32_t piece_number = 0;

  static constexpr uint64_t kNoEnd = UINT64_MAX;

  uint64_t bytes() const { return end - begin; }
  // From `from`, which lies within it, to `to` at most.
  Mapping part(uint64_t from, uint64_t to, int new_protection) const {
    Mapping piece = *this;
    piece.begin = from;
    piece.end = std::min(to, end);
    piece.protection = new_protection;
    piece.offset += from - begin;
    return piece;
  }
  // The address at which `copied_end` lies, as far as the mapping goes.
  uint64_t shown_end() const { return begin + std::min(bytes(), copied_end - std::min(copied_end, offset)); }
  bool is_accessible_view() const { return is_view && protection != PROT_NONE; }
  bool is_of_device() const { return file && file->kind == FileKind::kRegisters; }
  bool may_have_holes() const {
    return (is_view || is_made || copied_end != kNoEnd) && protection != PROT_NONE;
  }
};

// What is shown of a space's made mappings, at most.
struct MadeWindows {
  static constexpr uint64_t kBlockBytes = 32 << 10;

  // Returns the window to show for a fault.
  Region add(uint64_t address, Region& dropped);
  size_t real_cuts() const { return bytes_shown == 0 ? 0 : 2 * (blocks.size() + pages.size()); }

  std::array<uint64_t, 3> blocks{};  // their addresses, or 0
  std::array<uint64_t, 24> pages{};
  uint32_t blocks_added = 0, pages_added = 0;
  uint64_t bytes_shown = 0;  // ever
};

// Addresses and sizes are whole pages. Results are 0 or a negated errno. Methods that change memory are for
// the real process that the space belongs to.
class AddressSpace : public ListNode<> {
 public:
  explicit AddressSpace(link::ProcessId real_process);

  // Gives the host's first real process its record.
  static void adopt_first_process();

  // These return a space with one user, or null if the host has too many processes.
  // A new space holds leftovers until it is cleared.
  static AddressSpace* create();
  AddressSpace* fork();

  void add_user() { ++users_; }
  void remove_user();
  bool has_other_users() const { return users_ > 1; }

  // Ends the calling real process if no guest uses it, unless it is the last: that one runs the network
  // stack.
  static void leave_if_abandoned();

  link::ProcessId real_process() const { return real_process_; }
  Executor& executor() { return executor_; }
  std::span<const Mapping> mappings() const { return {mappings_.data(), mappings_.size()}; }  // ascending
  const Mapping* find(uint64_t address) const;
  bool is_mapped(uint64_t begin, uint64_t end) const;  // all of it
  bool is_free(uint64_t begin, uint64_t end) const;    // and open to guests

  // The highest free range between the two, or 0.
  uint64_t find_room(uint64_t bytes, uint64_t floor, uint64_t ceiling) const;
  // Below the heap, or failing that above the host's plot.
  uint64_t find_room(uint64_t bytes) const;

  long map(Mapping mapping);  // replaces what is there
  void unmap(uint64_t begin, uint64_t end);
  void discard(uint64_t begin, uint64_t end);  // as MADV_DONTNEED
  // Whether the limit on mappings leaves room to cut at both ends of this range, and for one more.
  bool may_add(uint64_t begin, uint64_t end) const;
  bool may_unmap(uint64_t begin, uint64_t end) const;
  long protect(uint64_t begin, uint64_t end, int protection);
  long set_flag(uint64_t begin, uint64_t end, bool Mapping::*flag, bool value);  // of a mapped range
  void set_all_locked(bool is_locked);

  // Each extent of a file that a view shows takes a real mapping, and a view may be far longer than the
  // host's block. So real mappings are only a cache of the views: extents are added on a fault, and all are
  // dropped when the real process nears its limit. No guest can tell.
  //
  // After a fault, this adds the pages from `begin` to the byte `last`, as far as the file goes.
  void fill_holes(uint64_t begin, uint64_t last);

  // After a guest's own fault. Does nothing unless that was in a made mapping.
  void show_made(uint64_t address);
  // From now on, they are mappings of real files.
  void store_made();

  // A real process has only so many mappings. Making room hides views, and stops watching generated code.
  bool has_real_room() const;
  void make_real_room();
  void note_cut_for_code() { code_cuts_ += 2; }
  // For a fault of the runtime itself: brings back a page that was dropped after it had been checked.
  bool restore_view(uint64_t address);

  // A process can change only its own real mappings. So a change of a file is noted in every space, and each
  // catches up before its guest runs again.
  void note_change(const Node& file, FileChange change);
  void catch_up();
  bool is_up_to_date() const { return !is_behind_ && !has_run_shared_code; }

  void move(uint64_t begin, uint64_t end, uint64_t destination);  // part of one mapping, to a free range
  void stretch(uint64_t end, uint64_t new_end);                   // anonymous memory, over a free range
  void clear();

  // Call this before a thread gets this FS base. May pause.
  void admit_fs_base(uint64_t address);
  // From now on, each access through FS is checked.
  void note_stray_fs_base();
  bool has_stray_fs_base() const { return has_stray_fs_base_; }

  // From now on, several threads may use some of its memory. See sched/memory_order.hpp.
  void note_sharing();
  bool is_ordered() const { return is_ordered_; }

  uint64_t heap_end = layout::heap();  // brk's; any byte
  uint64_t stack_bottom = 0;           // of the main stack
  bool locks_new_mappings = false;
  bool has_shared_view = false;      // or has had
  bool has_run_shared_code = false;  // so the executor must learn of every write to a view
  SealedZeros zeros;
  PairedReads paired_reads;

 private:
  size_t first_ending_after(uint64_t address) const;
  size_t split_at(uint64_t address);
  void forget(uint64_t begin, uint64_t end);
  void drop_uninherited();
  void record(const Mapping& mapping);
  void record_change(Mapping piece);  // of all or a part of one mapping
  void merge_around(size_t index);
  uint64_t first_gap(uint64_t begin, uint64_t end) const;  // or `end`
  bool cuts_at(uint64_t address) const;
  void leave_if_crowding() const;
  uint64_t show_extent(const Mapping& view, uint64_t address);
  void show_extents(const Mapping& view);
  void hide(const Mapping& view);
  void hide_views();

  link::ProcessId real_process_;
  uint32_t users_ = 0;
  uint32_t view_cuts_ = 0;  // at most this many real mappings have been added by cutting views into extents
  uint32_t code_cuts_ = 0;  // likewise, by protecting single pages of generated code
  uint32_t pieces_numbered_ = 0;
  uint32_t seams_ =
      0;  // at most this many more, where a mapping has joined two that the real kernel keeps apart
  uint64_t last_restored_ = 0;
  MadeWindows made_;
  bool has_stray_fs_base_ = false, is_ordered_ = false;
  bool is_behind_ = false;  // some file
  Vector<Mapping> mappings_;
  Executor executor_;
};

}  // namespace slowlight::runtime
