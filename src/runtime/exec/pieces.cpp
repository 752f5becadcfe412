#include "runtime/exec/pieces.hpp"

#include <algorithm>

#include "base/prefetch.hpp"
#include "runtime/exec/code_pages.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime::pieces {
namespace {

using translation::Directory, translation::Piece, translation::Request;

// A page that has changed so often holds data beside its code, as a stack with trampolines does. After each
// further change it runs by steps, until those have cost about as much as translating it again would.
constexpr uint16_t kRestlessChanges = 8, kRestlessSteps = 256;

struct FilePiece {
  Region place;
  Piece piece;
};

struct GeneratedPage {
  uint64_t address;
  Piece piece;  // as it was last translated
  uint16_t changes;
  uint16_t steps_left;
};

struct KnownStep {
  uint64_t address;
  uint64_t generation;         // of the worker's cache
  uint64_t bytes[2], mask[2];  // of its instruction
  bool checks_fs;
  Step step;
};

// In the order in which they were first needed, which is how a proof needs them again. A step follows from
// its bytes alone, so the hosts of a process share these, and a wait cannot make one wrong.
constinit KnownStep known_steps[4096] = {};
constinit uint32_t steps_added = 0;
constexpr size_t kStepsAhead = 3;  // that are prefetched

// Their numbers, by their addresses within a page and their first bytes. The newest come first.
constinit uint16_t step_numbers[4096][4] = {};

struct Code {
  Directory directory;
  uint32_t files_added;
  FilePiece files[128];
};

// All zeros is empty.
struct Lookup : Code {
  GeneratedPage pages[Directory::kEntries];
  Code noting;  // only of files
};
static_assert(sizeof(Lookup) <= link::kLookupBytes);

constinit bool distrusts_files = false;  // only in a replay, whose host never changes its process

Lookup& lookup() { return *static_cast<Lookup*>(link::lookup()); }

GeneratedPage& slot_of(uint64_t page) { return lookup().pages[page / kPageBytes % Directory::kEntries]; }

const Directory::Entry& entry_in(const Code& code, uint64_t address) {
  return code.directory.entries[address / kPageBytes % Directory::kEntries];
}

bool is_listed(uint64_t address, const Code& code = lookup()) {
  return entry_in(code, address).not_page == ~(address / kPageBytes);
}

bool may_be_one_piece(const Mapping& mapping) {
  return mapping.file && !mapping.is_view && !mapping.is_copy && !mapping.was_writable;
}

// For a piece that lies at `origin`.
std::optional<translation::Reply> ask_for(Request request, uint64_t origin, std::string_view bytes = {}) {
  request.is_confined = true;
  request.orders_accesses = current.space->is_ordered();
  request.stops_at_copies = this_host().is_counted;
  request.checks_fs = current.space->has_stray_fs_base();
  request.is_clear = request.kind != Request::Kind::kStep &&
                     origin + request.bytes + translation::kClearBytes <= layout::top();
  return link::ask_translator(request, bytes);
}

void list(Code& known, uint64_t address, Piece piece, uint64_t origin) {
  const auto offset = static_cast<uint32_t>(address - origin);
  if (entry_of(piece, offset) == 0 && !link::ask_translator({Request::Kind::kMore, offset, piece})) return;
  known.directory.add(address, piece, origin);
}

bool provide_from_file(Code& known, uint64_t address) {
  const Mapping& mapping = *current.space->find(address);
  if (!may_be_one_piece(mapping) || distrusts_files) return false;
  FilePiece* file = std::ranges::find_if(
      known.files, [&](const FilePiece& other) { return address - other.place.offset < other.place.bytes; });
  if (file == std::end(known.files)) {
    const Backing backing = backing_at(mapping, mapping.begin);
    if (!backing.blob) return false;
    const uint64_t bytes = std::min(mapping.bytes(), page_ceil(backing.blob_bytes) - mapping.offset);
    if (bytes > translation::kPieceBytesMax) return false;
    const auto reply = ask_for({.kind = Request::Kind::kFile,
                                .offset = static_cast<uint32_t>(address - mapping.begin),
                                .bytes = static_cast<uint32_t>(bytes),
                                .blob = backing.blob,
                                .blob_offset = mapping.offset,
                                .notes_accesses = &known == &lookup().noting},
                               mapping.begin);
    if (!reply) return true;
    file = &known.files[known.files_added++ % std::size(known.files)];
    *file = {{mapping.begin, bytes}, reply->piece};
  }
  if (file->piece == Piece::kNone) return false;
  list(known, address, file->piece, file->place.offset);
  return true;
}

void watch_writes(uint64_t page) {
  for_each_view(page, [](uint64_t view) {
    if (!(current.space->find(view)->protection & PROT_WRITE)) return;
    current.space->note_cut_for_code();
    protect_page(view, PROT_WRITE | PROT_EXEC);
  });
}

bool provide_generated(uint64_t address) {
  const uint64_t page = page_floor(address);
  GeneratedPage& known = slot_of(page);
  if (known.address != page) known = {page};
  if (known.steps_left != 0) {
    --known.steps_left;
    return false;
  }
  if (known.piece == Piece::kNone || !is_listed(page)) {
    if (!current.space->has_real_room()) {
      current.space->make_real_room();
      return true;
    }
    const bool overhangs =
        allows(page + kPageBytes, PROT_EXEC) && !current.space->find(page + kPageBytes)->is_view;
    const uint32_t bytes = kPageBytes + (overhangs ? translation::kOverhangBytes : 0);
    watch_writes(page);
    if (overhangs) watch_writes(page + kPageBytes);
    const auto reply =
        ask_for({Request::Kind::kPage, static_cast<uint32_t>(address - page), known.piece, bytes}, page,
                {bytes_at(page), bytes});
    if (!reply) return true;
    known.piece = reply->piece;
  }
  list(lookup(), address, known.piece, page);
  return true;
}

void note_write(uint64_t page) {
  GeneratedPage& known = slot_of(page);
  if (known.address != page || !is_listed(page)) return;
  lookup().directory.forget(page);
  if (known.changes < kRestlessChanges) {
    ++known.changes;
  } else {
    known.steps_left = kRestlessSteps;
  }
}

// The neighbours too: the one before may overhang, and either may be about to merge with what changes.
void forget_in(Code& known, uint64_t begin, uint64_t end) {
  const std::span<const Mapping> all = current.space->mappings();
  for (auto mapping = std::ranges::lower_bound(all, begin, {}, &Mapping::end);
       mapping != all.end() && mapping->begin <= end; ++mapping) {
    if (!(mapping->protection & PROT_EXEC)) continue;
    if (mapping->begin < end && mapping->end > begin) current.space->executor().forget_proofs();
    const bool is_whole = may_be_one_piece(*mapping);
    const uint64_t from = is_whole || begin <= mapping->begin ? mapping->begin : begin - kPageBytes;
    const uint64_t to = is_whole ? mapping->end : std::min(end, mapping->end);
    for (uint64_t page = from; page < std::min(to, from + Directory::kEntries * kPageBytes);
         page += kPageBytes) {
      const uint64_t listed =
          ~known.directory.entries[page / kPageBytes % Directory::kEntries].not_page * kPageBytes;
      if (listed >= from && listed < to) known.directory.forget(listed);
    }
    for (FilePiece& file : known.files) {
      if (file.place.offset >= from && file.place.offset < to) file = {};
    }
  }
}

}  // namespace

bool is_executable(uint64_t address) {
  const Mapping* mapping = current.space->find(address);
  if (!mapping || !(mapping->protection & PROT_EXEC)) return false;
  current.space->has_run_shared_code |= mapping->is_view;
  if (!may_be_one_piece(*mapping)) return may_read(GuestPtr<const void>(address), 1);
  // Reading it would make the real kernel map the page, which then is never used.
  const Backing backing = backing_at(*mapping, address);
  return backing.blob ? mapping->offset + (page_floor(address) - mapping->begin) < backing.blob_bytes
                      : may_read(GuestPtr<const void>(address), 1);
}

bool is_fixed(uint64_t address) {
  const Mapping& mapping = *current.space->find(address);
  return !mapping.is_view && !(mapping.protection & PROT_WRITE);
}

bool provide(uint64_t address) { return provide_from_file(lookup(), address) || provide_generated(address); }

const Directory* provide_noting(uint64_t address) {
  Code& known = lookup().noting;
  const Directory::Entry& entry = entry_in(known, address);
  const bool is_there = is_listed(address, known) &&
                        entry_of(entry.piece, static_cast<uint32_t>(address + entry.minus_origin)) != 0;
  return is_there || (is_executable(address) && provide_from_file(known, address)) ? &known.directory
                                                                                   : nullptr;
}

Step step_at(uint64_t address, bool may_pause) {
  const uint64_t in_page = kPageBytes - address % kPageBytes;
  if (!may_pause && in_page < translation::kInstructionBytesMax && !is_listed(address + in_page)) return {};
  const bool is_whole = in_page >= translation::kInstructionBytesMax || is_executable(address + in_page);
  const std::string_view bytes(bytes_at(address), is_whole ? translation::kInstructionBytesMax : in_page);
  uint64_t words[2] = {};
  if (is_whole) {
    __builtin_memcpy(&words[0], bytes.data(), 8);
    __builtin_memcpy(&words[1], bytes.data() + 7, 8);
    words[1] >>= 8;
  } else {
    bytes.copy(reinterpret_cast<char*>(words), bytes.size());
  }
  const bool checks_fs = current.space->has_stray_fs_base();
  auto& numbers = step_numbers[(address + static_cast<uint8_t>(words[0]) * 1543) % std::size(step_numbers)];
  const auto find = [&]() -> const Step* {
    for (const uint16_t number : numbers) {
      const KnownStep& known = known_steps[number];
      if ((words[0] & known.mask[0]) == known.bytes[0] && (words[1] & known.mask[1]) == known.bytes[1] &&
          known.step.length != 0 && known.step.length <= bytes.size() &&
          known.generation == translation::cache_header().generation && known.checks_fs == checks_fs)
        return &known.step;
    }
    return nullptr;
  };
  if (const Step* step = find()) {
    prefetch_bytes(reinterpret_cast<const char*>(step) + kStepsAhead * sizeof(KnownStep), sizeof(KnownStep));
    return *step;
  }
  if (!may_pause) return {};

  // Steps that the worker must be asked for save nothing, unless the page has changed yet again.
  if (GeneratedPage& page = slot_of(address); page.steps_left != 0)
    page.steps_left = known_steps[numbers[0]].address == address ? kRestlessSteps : 0;
  std::optional<translation::Reply> reply;
  while (!reply)
    reply =
        ask_for({.kind = Request::Kind::kStep, .bytes = static_cast<uint32_t>(bytes.size())}, address, bytes);
  if (const Step* step = find()) return *step;  // another host has asked meanwhile
  std::shift_right(std::begin(numbers), std::end(numbers), 1);
  numbers[0] = steps_added++ % std::size(known_steps);
  KnownStep& known = known_steps[numbers[0]];
  known.address = address;
  known.generation = translation::cache_header().generation;
  known.checks_fs = checks_fs;
  known.mask[0] = known.mask[1] = 0;
  __builtin_memset(known.mask, 0xff, std::min<size_t>(reply->fixed_bytes, sizeof known.mask));
  for (const size_t i : {0, 1}) known.bytes[i] = words[i] & known.mask[i];
  return known.step = {reply->entry, static_cast<uint8_t>(reply->length), reply->effect};
}

void forget(uint64_t begin, uint64_t end) {
  forget_in(lookup(), begin, end);
  if (lookup().noting.files_added != 0) forget_in(lookup().noting, begin, end);
}

void distrust_files() {
  link::clear_lookup();
  distrusts_files = true;
}

bool are_files_distrusted() { return distrusts_files; }

bool allow_write(uint64_t page, uint64_t origin) {
  bool voids_origin = false;
  for_each_view(page, [&](uint64_t view) {
    protect_page(view, PROT_EXEC);
    note_write(view - kPageBytes);
    note_write(view);
    voids_origin |= origin == view || origin == view - kPageBytes;
  });
  return voids_origin;
}

}  // namespace slowlight::runtime::pieces
