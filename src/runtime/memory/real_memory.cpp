#include "runtime/memory/real_memory.hpp"

#include <algorithm>

#include "runtime/exec/pieces.hpp"
#include "runtime/fs/blobs.hpp"
#include "runtime/fs/node_file.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/kernel.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {
namespace {

using link::real_syscall;

constexpr uint64_t kCopiedBytesMax = 64 << 10;

void require(long result) {
  if (result == -EINVAL || result == -EFAULT || result == -EBADF || result == -EOVERFLOW) {
    fail_host("its record of memory is damaged, by a stray write of a guest or by a bug in Slowlight");
  }
  if (result < 0) link::exhausted("map a guest's memory", -result);
}

// A guest's own code never runs, but must be read.
int real_protection(int protection) {
  return protection == PROT_NONE ? PROT_NONE : (protection | PROT_READ) & ~PROT_EXEC;
}

void map_zeros(uint64_t begin, uint64_t end, int protection, int flags = 0) {
  require(link::map_zeros(begin, end - begin, protection, flags));
}

// Watching it for writes cuts it into any number of real mappings.
void expect_generated_code() { link::take_own_process(); }

void map_blob(const Mapping& mapping, BlobId blob) {
  if ((mapping.protection & PROT_EXEC) && (mapping.protection & PROT_WRITE)) expect_generated_code();
  fetch_blob(blob);
  require(link::map_blob(blob, mapping.begin, mapping.bytes(), real_protection(mapping.protection),
                         mapping.offset));
}

bool may_be_view(const Mapping& mapping) {
  return mapping.shared || !(mapping.protection & (PROT_WRITE | PROT_EXEC));
}

void set_protection(const Mapping& mapping) {
  require(real_syscall(SYS_mprotect, mapping.begin, mapping.shown_end() - mapping.begin,
                       real_protection(mapping.protection)));
}

// Holes of the file are left untouched, and so take no memory.
void map_copy(const Mapping& mapping) {
  constexpr int kWritable = PROT_READ | PROT_WRITE;
  const uint64_t end = mapping.shown_end();
  hide_beyond_copy(mapping);
  if (end == mapping.begin) return;
  map_zeros(mapping.begin, end, kWritable, mapping.bytes() <= kCopiedBytesMax ? MAP_POPULATE : 0);
  for (uint64_t at = mapping.begin; at < end;) {
    const Backing backing = backing_at(mapping, at);
    const uint64_t bytes = backing.bytes == 0 ? end - at : std::min(backing.bytes, end - at);
    if (backing.blob || backing.memory)
      read_exactly(*mapping.file, reinterpret_cast<void*>(at), bytes, mapping.offset + (at - mapping.begin));
    at += bytes;
  }
  if (mapping.protection != kWritable) set_protection(mapping);
}

uint64_t end_of_file(const Mapping& mapping) { return page_ceil(node_of(mapping.file)->size); }

// Pages beyond a file's end must fault, which only a real mapping of it does.
bool is_within(const Mapping& mapping, uint64_t blob_bytes) {
  const uint64_t end = page_ceil(blob_bytes);
  return mapping.offset < end && mapping.bytes() <= end - mapping.offset;
}

// A program's data is copied at once: the kernel would copy it page by page, under a lock that all hosts
// share.
bool is_best_copied(const Mapping& mapping, uint64_t blob_bytes) {
  const bool is_short = blob_bytes <= kSmallBlobBytesMax ||
                        ((mapping.protection & PROT_WRITE) && mapping.bytes() <= kCopiedBytesMax);
  return is_short && !(mapping.protection & PROT_EXEC) && is_within(mapping, blob_bytes);
}

// A debugger reads the real process's memory.
bool is_best_made(const Mapping& mapping, uint64_t blob_bytes) {
  return node_of(mapping.file)->is_made && mapping.protection == PROT_READ &&
         is_within(mapping, blob_bytes) && !this_host().debugged;
}

class SharedMemory final : public File {
 public:
  SharedMemory(uint64_t bytes, uint64_t huge_pages)
      : File(FileKind::kOther, O_RDWR),
        bytes_(bytes),
        huge_pages_(huge_pages),
        pages_(static_cast<char*>(arena().allocate_pages(page_ceil(bytes)))) {
    current.host->files->used_huge_pages += huge_pages_;
    punch();
  }

  ~SharedMemory() override {
    current.host->files->used_huge_pages -= huge_pages_;
    punch();
    arena().free_pages(pages_, page_ceil(bytes_));
  }

  long backing(uint64_t offset, bool, Backing& backing) override {
    if (offset < bytes_) backing = {.memory = pages_ + offset, .bytes = bytes_ - offset};
    return 0;
  }

  bool fill_hole(uint64_t offset) override { return offset < bytes_; }

 private:
  void punch() { require(real_syscall(SYS_madvise, pages_, bytes_, MADV_REMOVE)); }

  uint64_t bytes_, huge_pages_;
  char* pages_;
};

}  // namespace

long map_real(Mapping& mapping) {
  const int protection = real_protection(mapping.protection);
  Backing backing;
  if (mapping.file) {
    const long error =
        mapping.file->backing(mapping.offset, mapping.shared && mapping.file->writable(), backing);
    if (error != 0) return error;
  }
  if (!backing.blob && (mapping.protection & PROT_EXEC)) expect_generated_code();
  mapping.is_view = mapping.file && !backing.blob && may_be_view(mapping);
  mapping.is_made = backing.blob && is_best_made(mapping, backing.blob_bytes);
  mapping.is_copy = backing.blob && !mapping.is_made && is_best_copied(mapping, backing.blob_bytes);
  mapping.copied_end =
      mapping.file && !backing.blob && !mapping.is_view ? end_of_file(mapping) : Mapping::kNoEnd;
  if (backing.blob && !mapping.is_copy && !mapping.is_made) {
    map_blob(mapping, backing.blob);
  } else if (!mapping.file) {
    map_zeros(mapping.begin, mapping.end, protection);
  } else if (mapping.is_view || mapping.is_made) {
    hide_view(mapping);
  } else {
    map_copy(mapping);
  }
  return 0;
}

Backing backing_at(const Mapping& mapping, uint64_t address) {
  Backing backing;
  mapping.file->backing(mapping.offset + (page_floor(address) - mapping.begin), false, backing);
  return backing;
}

uint64_t map_extent(const Mapping& mapping, uint64_t address) {
  const Backing backing = backing_at(mapping, address);
  if (backing.bytes == 0) return mapping.end;
  const uint64_t bytes = std::min<uint64_t>(backing.bytes, mapping.end - address);
  const int protection = real_protection(mapping.protection) &
                         ~(current.space->has_run_shared_code || mapping.is_of_device() ? PROT_WRITE : 0);
  if (backing.memory) require(link::map_block(address, bytes, protection, backing.memory));
  return address + bytes;
}

void map_window(const Mapping& part) {
  map_zeros(part.begin, part.end, PROT_READ | PROT_WRITE, MAP_POPULATE);
  read_made(node_of(part.file)->blob, reinterpret_cast<void*>(part.begin), part.bytes(), part.offset);
  set_protection(part);
}

void map_stored(Mapping& mapping) {
  mapping.is_made = false;
  map_blob(mapping, node_of(mapping.file)->blob);
}

void unmap_real(uint64_t begin, uint64_t end) { require(real_syscall(SYS_munmap, begin, end - begin)); }

void hide_view(const Mapping& view) { map_zeros(view.begin, view.end, PROT_NONE); }

void protect_real(Mapping& mapping) {
  const bool is_vdso = mapping.begin == layout::vdso() && mapping.protection == (PROT_READ | PROT_EXEC);
  if ((mapping.protection & PROT_EXEC) && !is_vdso) expect_generated_code();
  if (!mapping.is_view) return set_protection(mapping);
  if (may_be_view(mapping)) return hide_view(mapping);
  mapping.is_view = false;
  mapping.copied_end = end_of_file(mapping);
  map_copy(mapping);
}

void lift_protection(const Mapping& mapping) {
  if (mapping.protection & PROT_EXEC) pieces::forget(mapping.begin, mapping.end);
  require(real_syscall(SYS_mprotect, mapping.begin, mapping.bytes(), PROT_READ | PROT_WRITE));
}

void restore_protection(const Mapping& mapping) {
  require(real_syscall(SYS_mprotect, mapping.begin, mapping.bytes(), real_protection(mapping.protection)));
}

void extend_copy(Mapping& mapping) {
  if (mapping.copied_end == Mapping::kNoEnd || mapping.copied_end == end_of_file(mapping)) return;
  const uint64_t from = mapping.shown_end();
  mapping.copied_end = end_of_file(mapping);
  if (from < mapping.shown_end()) map_copy(mapping.part(from, mapping.end, mapping.protection));
}

void hide_beyond_copy(const Mapping& mapping) {
  if (mapping.shown_end() != mapping.end) map_zeros(mapping.shown_end(), mapping.end, PROT_NONE);
}

// The kernel moves one of its own mappings at a time, and may see several where our record has one.
void move_real(uint64_t begin, uint64_t end, uint64_t destination) {
  const uint64_t bytes = end - begin;
  const long result =
      real_syscall(SYS_mremap, begin, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, destination);
  if (result != -EFAULT || bytes == kPageBytes) return require(result);
  const uint64_t half = page_floor(bytes / 2);
  move_real(begin, begin + half, destination);
  move_real(begin + half, end, destination + half);
}

// A mapping of its own would stay apart from one that has been moved.
void stretch_real(uint64_t end, uint64_t new_end) {
  require(real_syscall(SYS_mremap, end - kPageBytes, kPageBytes, kPageBytes + (new_end - end), 0));
}

void discard_real(const Mapping& mapping) {
  if (mapping.is_view || mapping.is_made) return;
  if (mapping.is_copy || (mapping.file && !backing_at(mapping, mapping.begin).blob)) return map_copy(mapping);
  require(real_syscall(SYS_madvise, mapping.begin, mapping.bytes(), MADV_DONTNEED));
}

FileRef make_shared_memory(uint64_t bytes, uint64_t huge_pages) {
  return FileRef(new SharedMemory(bytes, huge_pages));
}

}  // namespace slowlight::runtime
