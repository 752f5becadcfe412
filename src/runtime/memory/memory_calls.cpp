// mmap and its relatives.
#include "runtime/memory/memory_calls.hpp"

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/fs/huge_pages.hpp"
#include "runtime/fs/mapped_files.hpp"
#include "runtime/fs/node_file.hpp"
#include "runtime/memory/lent_pages.hpp"
#include "runtime/memory/real_memory.hpp"
#include "runtime/rdma.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {
namespace {

constexpr int kAnyAccess = PROT_READ | PROT_WRITE | PROT_EXEC;
constexpr int kDontNeedLocked = 24;  // MADV_DONTNEED_LOCKED

AddressSpace& space() { return *this_process().space; }

bool is_range(uint64_t address, uint64_t bytes) {
  return address % kPageBytes == 0 && bytes <= layout::kTop && address <= layout::kTop - bytes;
}

long refuse(std::string_view what, long error) {
  note_unsupported(what);
  return error;
}

// Flags that are not looked at here only say when pages become resident, which takes no virtual time.
long check_flags(int flags) {
  constexpr int kKnown = MAP_TYPE | MAP_FIXED | MAP_ANONYMOUS | MAP_32BIT | MAP_GROWSDOWN | MAP_DENYWRITE |
                         MAP_EXECUTABLE | MAP_LOCKED | MAP_NORESERVE | MAP_POPULATE | MAP_NONBLOCK |
                         MAP_STACK | MAP_HUGETLB | MAP_FIXED_NOREPLACE;
  if ((flags & MAP_HUGETLB) && !has_huge_pages(flags))
    return refuse("mmap MAP_HUGETLB (huge pages)", -ENOMEM);
  if (flags & MAP_GROWSDOWN) note_unsupported("mmap MAP_GROWSDOWN (does not grow)");
  if ((flags & MAP_TYPE) != MAP_SHARED_VALIDATE) return 0;
  return flags & MAP_ANONYMOUS ? -EINVAL : flags & ~kKnown ? -EOPNOTSUPP : 0;
}

uint64_t page_bytes_for(int flags) { return flags & MAP_HUGETLB ? kGuestHugePageBytes : kPageBytes; }

// The address, or a negated errno.
long place(uint64_t hint, uint64_t bytes, int flags) {
  if (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) {
    if (hint % page_bytes_for(flags) != 0) return -EINVAL;
    if (hint < layout::kBottom) return -EPERM;
    if (!is_range(hint, bytes)) return -ENOMEM;
    if (!layout::is_open(hint, hint + bytes))
      return refuse(
          "mmap at a fixed address over a host's state (each lies between 0x1f0000000000 and 0x4f0000000000)",
          -ENOMEM);
    return (flags & MAP_FIXED_NOREPLACE) && !space().is_free(hint, hint + bytes) ? -EEXIST : hint;
  }
  const uint64_t alignment = page_bytes_for(flags), padded = bytes + alignment - kPageBytes;
  hint &= -alignment;
  if (space().is_free(hint, hint + bytes)) return hint;
  const uint64_t address = flags & MAP_32BIT
                               ? space().find_room(padded, layout::kMappingsBottom, uint64_t{1} << 31)
                               : space().find_room(padded);
  return address != 0 ? (address + alignment - 1) & -alignment : -ENOMEM;
}

long find_file(int fd, Mapping& mapping, uint64_t bytes, FileRef& file) {
  file = file_at(fd);
  if (!file || (file->flags & O_PATH)) return -EBADF;
  const bool stores = mapping.shared && (mapping.protection & PROT_WRITE);
  if (!file->readable() || (stores && !file->writable())) return -EACCES;
  if (file->kind == FileKind::kRegisters && !mapping.shared) return -EINVAL;
  if (const long error = file->admit(mapping, bytes)) return error;
  Backing backing;
  if (const long error = file->backing(mapping.offset, stores, backing)) return error;
  struct stat status {};
  file->stat(status);
  if (S_ISCHR(status.st_mode)) file = {};  // /dev/zero
  return 0;
}

// As in hugetlbfs, a file of huge pages is mapped in whole ones, and grows to cover what may be written.
long fit_to_huge_pages(Node* file, const Mapping& mapping, uint64_t& bytes, int& flags) {
  if (!file || !file->data || !file->data->is_huge) return flags & MAP_HUGETLB ? -EINVAL : 0;
  if (mapping.offset % kGuestHugePageBytes != 0) return -EINVAL;
  flags |= MAP_HUGETLB;
  bytes = whole_pages(bytes, flags);
  const bool grows = (mapping.protection & PROT_WRITE) && mapping.offset + bytes > file->size;
  return grows ? resize_file(*file, mapping.offset + bytes) : 0;
}

uint64_t private_huge_pages_in(const AddressSpace& space, uint64_t begin, uint64_t end) {
  uint64_t bytes = 0;
  for (const Mapping& mapping : space.mappings()) {
    if (mapping.is_huge && mapping.begin < end && mapping.end > begin)
      bytes += std::min(mapping.end, end) - std::max(mapping.begin, begin);
  }
  return (bytes + kGuestHugePageBytes - 1) / kGuestHugePageBytes;
}

bool has_room_for_huge_pages(uint64_t hint, uint64_t bytes, int flags) {
  const uint64_t replaced = flags & MAP_FIXED ? private_huge_pages_in(space(), hint, hint + bytes) : 0;
  return are_huge_pages_free(bytes / kGuestHugePageBytes - replaced);
}

long sys_mmap(uint64_t hint, uint64_t bytes, int protection, int flags, int fd, uint64_t offset) {
  const int type = flags & MAP_TYPE;
  if (bytes == 0 || offset % kPageBytes != 0 || type == 0 || type > MAP_SHARED_VALIDATE) return -EINVAL;
  if (const long error = check_flags(flags)) return error;
  if (bytes > layout::kTop) return -ENOMEM;
  bytes = whole_pages(bytes, flags);
  Mapping mapping{.protection = protection & kAnyAccess, .shared = type != MAP_PRIVATE, .offset = offset};
  FileRef file;
  if (!(flags & MAP_ANONYMOUS)) {
    if (const long error = find_file(fd, mapping, bytes, file)) return error;
    if (const long error = fit_to_huge_pages(node_of(file.get()), mapping, bytes, flags)) return error;
  }
  if (!file) {
    const bool commits = (protection & PROT_WRITE) && !(flags & MAP_NORESERVE);
    if (commits && bytes > kHostMemoryBytes) return -ENOMEM;
    if (mapping.shared && bytes > kSharedBytesMax)
      return refuse("anonymous shared mapping over 1 GiB", -ENOMEM);
    const uint64_t huge_pages = flags & MAP_HUGETLB ? bytes / kGuestHugePageBytes : 0;
    if (huge_pages != 0 && !has_room_for_huge_pages(hint, bytes, flags)) return -ENOMEM;
    if (mapping.shared) file = make_shared_memory(bytes, huge_pages);
    mapping.is_huge = huge_pages != 0 && !mapping.shared;
    mapping.offset = 0;
  }
  mapping.file = file.get();
  return place_and_map(mapping, hint, bytes, flags);
}

long sys_munmap(uint64_t address, uint64_t bytes) {
  if (bytes == 0 || !is_range(address, bytes)) return -EINVAL;
  if (!space().may_unmap(address, page_ceil(address + bytes))) return -ENOMEM;
  space().unmap(address, page_ceil(address + bytes));
  return 0;
}

long sys_mprotect(uint64_t address, uint64_t bytes, int protection) {
  if (address % kPageBytes != 0 || (protection & ~(kAnyAccess | PROT_GROWSDOWN))) return -EINVAL;
  if (!is_range(address, bytes)) return -ENOMEM;
  const Mapping* first = space().find(address);
  const uint64_t begin = first && (protection & PROT_GROWSDOWN) ? first->begin : address;
  return space().protect(begin, page_ceil(address + bytes), protection & kAnyAccess);
}

long sys_mremap(uint64_t address, uint64_t old_bytes, uint64_t bytes, int flags, uint64_t destination) {
  const bool fixed = (flags & MREMAP_FIXED) != 0;
  if (flags & MREMAP_DONTUNMAP) return refuse("mremap MREMAP_DONTUNMAP", -EINVAL);
  if (old_bytes == 0) return refuse("mremap of no bytes", -EINVAL);
  if ((flags & ~(MREMAP_MAYMOVE | MREMAP_FIXED)) || (fixed && !(flags & MREMAP_MAYMOVE))) return -EINVAL;
  if (!is_range(address, old_bytes) || !is_range(0, bytes) || bytes == 0) return -EINVAL;
  old_bytes = page_ceil(old_bytes);
  bytes = page_ceil(bytes);
  take_back_idle_pages(address, address + old_bytes);
  const uint64_t kept = std::min(old_bytes, bytes);
  const Mapping* found = space().find(address);
  if (!found || found->end < address + kept) return -EFAULT;
  if (found->is_huge && bytes > kept) return -EINVAL;
  if (bytes - kept > kHostMemoryBytes || !space().may_add(address, address + old_bytes)) return -ENOMEM;
  Mapping growth = *found;
  if (fixed) {
    const bool overlaps = destination < address + old_bytes && address < destination + bytes;
    if (overlaps || place(destination, bytes, MAP_FIXED) < 0) return -EINVAL;
    space().unmap(destination, destination + bytes);
  } else if (bytes == kept || space().is_free(address + kept, address + bytes)) {
    destination = address;
  } else {
    destination = flags & MREMAP_MAYMOVE ? space().find_room(bytes) : 0;
    if (destination == 0) return -ENOMEM;
  }
  const bool stretches = !growth.file && !(growth.protection & PROT_EXEC);
  if (bytes > kept && !stretches) {
    growth.offset += address + kept - growth.begin;
    growth.begin = destination + kept;
    growth.end = destination + bytes;
    if (const long error = space().map(growth)) return error;
  }
  if (old_bytes > kept) space().unmap(address + kept, address + old_bytes);
  if (destination != address) space().move(address, address + kept, destination);
  if (bytes > kept && stretches) space().stretch(destination + kept, destination + bytes);
  return destination;
}

long sys_brk(uint64_t wanted) {
  AddressSpace& memory = space();
  if (wanted < layout::heap() || wanted > layout::heap_top()) return memory.heap_end;
  const uint64_t old_end = page_ceil(memory.heap_end), end = page_ceil(wanted);
  if (end < old_end) memory.unmap(end, old_end);
  const Mapping growth{.begin = old_end,
                       .end = end,
                       .protection = PROT_READ | PROT_WRITE,
                       .is_locked = memory.locks_new_mappings};
  if (end > old_end && (!memory.is_free(old_end, end) || memory.map(growth) != 0)) {
    return memory.heap_end;
  }
  return memory.heap_end = wanted;
}

long check_mapped(uint64_t address, uint64_t bytes) {
  if (address % kPageBytes != 0) return -EINVAL;
  return is_range(address, bytes) && space().is_mapped(address, address + bytes) ? 0 : -ENOMEM;
}

// Of a range that is mapped.
bool permits(uint64_t begin, uint64_t end, int access) {
  while (begin < end && (space().find(begin)->protection & access)) begin = space().find(begin)->end;
  return begin >= end;
}

long advise(const Mapping& piece, int advice) {
  if (advice == MADV_DONTFORK || advice == MADV_DOFORK)
    return space().set_flag(piece.begin, piece.end, &Mapping::is_inherited, advice == MADV_DOFORK);
  if ((piece.is_locked && advice != kDontNeedLocked) || (piece.file && advice == MADV_FREE)) return -EINVAL;
  // MADV_FREE discards at once, so that the contents do not depend on the machine's memory pressure.
  // It is only advice, and Linux never takes a pinned page for it.
  const Rdma* rdma = current.host->rdma;
  if (advice == MADV_FREE && rdma && rdma->pins_any(piece.begin, piece.end)) return 0;
  if (advice != MADV_COLD && advice != MADV_PAGEOUT) space().discard(piece.begin, piece.end);
  return 0;
}

// Linux stops at the first mapping that refuses, but tells of a hole only at the end.
long advise_each(uint64_t address, uint64_t bytes, int advice) {
  const long verdict = check_mapped(address, bytes);
  if (!is_range(address, bytes)) return verdict;
  const uint64_t end = page_ceil(address + bytes);
  // Linux too parts a program from the pinned pages that it discards.
  advice == MADV_DONTNEED || advice == kDontNeedLocked ? take_back_pages(address, end)
                                                       : take_back_idle_pages(address, end);
  while (address < end) {
    const auto mappings = space().mappings();
    const auto next = std::ranges::upper_bound(mappings, address, {}, &Mapping::end);
    if (next == mappings.end() || next->begin >= end) break;
    const Mapping piece = next->part(std::max(address, next->begin), end, next->protection);
    if (const long error = advise(piece, advice)) return error;
    address = piece.end;
  }
  return verdict;
}

long sys_madvise(uint64_t address, uint64_t bytes, int advice) {
  switch (advice) {
    case MADV_DONTNEED:
    case kDontNeedLocked:
    case MADV_FREE:
    case MADV_COLD:
    case MADV_PAGEOUT:
    case MADV_DONTFORK:
    case MADV_DOFORK:
      return advise_each(address, bytes, advice);
    case MADV_NORMAL:  // hints about real speed and core dumps, which no guest can observe
    case MADV_RANDOM:
    case MADV_SEQUENTIAL:
    case MADV_WILLNEED:
    case MADV_HUGEPAGE:
    case MADV_NOHUGEPAGE:
    case MADV_MERGEABLE:
    case MADV_UNMERGEABLE:
    case MADV_DONTDUMP:
    case MADV_DODUMP:
      return check_mapped(address, bytes);
    case MADV_POPULATE_READ:
    case MADV_POPULATE_WRITE:
      if (const long error = check_mapped(address, bytes)) return error;
      return permits(address, address + bytes, advice == MADV_POPULATE_READ ? PROT_READ : PROT_WRITE)
                 ? 0
                 : -EINVAL;
    default:
      note_unsupported("madvise", advice);
      return -EINVAL;
  }
}

long sys_msync(uint64_t address, uint64_t bytes, int flags) {
  if ((flags & ~(MS_ASYNC | MS_SYNC | MS_INVALIDATE)) || ((flags & MS_ASYNC) && (flags & MS_SYNC)))
    return -EINVAL;
  if (const long error = check_mapped(address, bytes)) return error;
  for (const uint64_t end = page_ceil(address + bytes); address < end;) {
    const Mapping piece = space().find(address)->part(address, end, PROT_NONE);
    if (piece.is_locked && (flags & MS_INVALIDATE)) return -EBUSY;
    if (Node* file = node_of(piece.file); file && piece.shared && piece.file->writable())
      flush_stores(*file, piece.offset, piece.bytes());
    address = piece.end;
  }
  return 0;
}

// Touching a page takes no virtual time, so to a guest all its memory is resident.
long sys_mincore(uint64_t address, uint64_t bytes, GuestPtr<uint8_t> resident) {
  if (const long error = check_mapped(address, bytes)) return error;
  const uint64_t pages = page_ceil(bytes) / kPageBytes;
  const auto flags = guest_writable(resident, pages);
  if (!flags) return -EFAULT;
  memset(flags.data, 1, pages);
  return 0;
}

// As far as the first hole.
long set_locked(uint64_t address, uint64_t bytes, bool is_locked) {
  const uint64_t begin = page_floor(address);
  if (!is_range(begin, bytes)) return -ENOMEM;
  const uint64_t end = page_ceil(address + bytes);
  uint64_t reached = begin;
  while (reached < end && space().find(reached)) reached = std::min(end, space().find(reached)->end);
  return space().set_flag(begin, reached, &Mapping::is_locked, is_locked) != 0 || reached < end ? -ENOMEM : 0;
}

long sys_mlock(uint64_t address, uint64_t bytes) { return set_locked(address, bytes, true); }
long sys_munlock(uint64_t address, uint64_t bytes) { return set_locked(address, bytes, false); }

long sys_mlock2(uint64_t address, uint64_t bytes, uint32_t flags) {
  return flags & ~MLOCK_ONFAULT ? -EINVAL : sys_mlock(address, bytes);
}

long sys_mlockall(int flags) {
  if (flags == 0 || flags == MCL_ONFAULT || (flags & ~(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT)))
    return -EINVAL;
  space().locks_new_mappings = flags & MCL_FUTURE;
  if (flags & MCL_CURRENT) space().set_all_locked(true);
  return 0;
}

long sys_munlockall() {
  space().locks_new_mappings = false;
  space().set_all_locked(false);
  return 0;
}

}  // namespace

uint64_t whole_pages(uint64_t bytes, int flags) {
  return (bytes + page_bytes_for(flags) - 1) & -page_bytes_for(flags);
}

uint64_t private_huge_pages() {
  uint64_t pages = 0;
  for (const AddressSpace& each : this_host().spaces) pages += private_huge_pages_in(each, 0, layout::kTop);
  return pages;
}

long place_and_map(Mapping mapping, uint64_t hint, uint64_t bytes, int flags) {
  const long address = place(hint, bytes, flags);
  if (address < 0) return address;
  mapping.begin = address;
  mapping.end = address + bytes;
  mapping.is_locked = (flags & MAP_LOCKED) || space().locks_new_mappings;
  const long error = space().map(mapping);
  return error != 0 ? error : address;
}

SYSCALL(mmap, sys_mmap);
SYSCALL(munmap, sys_munmap);
SYSCALL(mprotect, sys_mprotect);
SYSCALL(mremap, sys_mremap);
SYSCALL(brk, sys_brk);
SYSCALL(madvise, sys_madvise);
SYSCALL(msync, sys_msync);
SYSCALL(mincore, sys_mincore);
SYSCALL(mlock, sys_mlock);
SYSCALL(mlock2, sys_mlock2);
SYSCALL(munlock, sys_munlock);
SYSCALL(mlockall, sys_mlockall);
SYSCALL(munlockall, sys_munlockall);

}  // namespace slowlight::runtime
