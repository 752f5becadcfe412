// System V shared memory.
#include <sys/mman.h>
#include <sys/shm.h>

#include <algorithm>
#include <cerrno>

#include "runtime/fs/file_system.hpp"
#include "runtime/fs/huge_pages.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/memory/memory_calls.hpp"
#include "runtime/memory/real_memory.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

struct SharedSegment : ListNode<> {
  FileRef memory;
  int id = 0;
  int page_flags = 0;  // as for mmap
  shmid_ds status{};
};

namespace {

SharedSegment* find_segment(const auto& is_wanted) {
  for (SharedSegment& segment : file_system().segments) {
    if (is_wanted(segment)) return &segment;
  }
  return nullptr;
}

// One that is removed lasts, and can be attached, for as long as it is mapped.
void free_removed_segments() {
  while (SharedSegment* unused = find_segment([](const SharedSegment& segment) {
           return (segment.status.shm_perm.mode & SHM_DEST) && segment.memory->has_one_holder();
         })) {
    unused->unlink();
    arena().destroy(unused);
  }
}

SharedSegment* segment_with(int id) {
  free_removed_segments();
  return find_segment([id](const SharedSegment& segment) { return segment.id == id; });
}

long sys_shmget(int key, uint64_t bytes, int flags) {
  free_removed_segments();
  if (key != IPC_PRIVATE) {
    const SharedSegment* known =
        find_segment([key](const SharedSegment& segment) { return segment.status.shm_perm.__key == key; });
    if (known && (flags & IPC_CREAT) && (flags & IPC_EXCL)) return -EEXIST;
    if (known) return bytes <= known->status.shm_segsz ? known->id : -EINVAL;
    if (!(flags & IPC_CREAT)) return -ENOENT;
  }
  if (bytes > kSharedBytesMax) note_unsupported("System V segment over 1 GiB");
  if (bytes == 0 || bytes > kSharedBytesMax) return -EINVAL;
  const int page_flags = flags & SHM_HUGETLB ? MAP_HUGETLB : 0;
  const uint64_t huge_pages = page_flags ? whole_pages(bytes, page_flags) / kGuestHugePageBytes : 0;
  if (page_flags && !has_huge_pages(flags)) {
    note_unsupported("shmget SHM_HUGETLB (huge pages)");
    return -ENOMEM;
  }
  if (page_flags && !are_huge_pages_free(huge_pages)) return -ENOMEM;
  SharedSegment& segment = *arena().create<SharedSegment>();
  segment.page_flags = page_flags;
  segment.memory = make_shared_memory(whole_pages(bytes, page_flags), huge_pages);
  segment.id = file_system().segments_made++;
  segment.status.shm_perm = {
      key, effective_user(), effective_group(), effective_user(), effective_group(), flags & 0777U};
  segment.status.shm_segsz = bytes;
  segment.status.shm_cpid = this_process().pid;
  file_system().segments.push_back(segment);
  return segment.id;
}

long sys_shmat(int id, uint64_t address, int flags) {
  SharedSegment* segment = segment_with(id);
  if (!segment || (address == 0 && (flags & SHM_REMAP))) return -EINVAL;
  const int protection =
      PROT_READ | (flags & SHM_RDONLY ? 0 : PROT_WRITE) | (flags & SHM_EXEC ? PROT_EXEC : 0);
  const int placing = address == 0 ? 0 : flags & SHM_REMAP ? MAP_FIXED : MAP_FIXED_NOREPLACE;
  const Mapping attachment{.protection = protection,
                           .shared = true,
                           .file = segment->memory.get(),
                           .is_attached = true,
                           .is_read_only = (flags & SHM_RDONLY) != 0};
  const long result = place_and_map(attachment, flags & SHM_RND ? page_floor(address) : address,
                                    whole_pages(segment->status.shm_segsz, segment->page_flags),
                                    placing | segment->page_flags);
  if (result >= 0) segment->status.shm_lpid = this_process().pid;
  return result == -EEXIST ? -EINVAL : result;
}

// mprotect and munmap may have cut it into parts.
long sys_shmdt(uint64_t address) {
  long result = -EINVAL;
  for (SharedSegment& segment : file_system().segments) {
    for (size_t i = current.space->mappings().size(); i-- > 0;) {
      const Mapping part = current.space->mappings()[i];
      if (part.file != segment.memory.get() || part.begin - part.offset != address) continue;
      current.space->unmap(part.begin, part.end);
      segment.status.shm_lpid = this_process().pid;
      result = 0;
    }
  }
  free_removed_segments();
  return result;
}

long sys_shmctl(int id, int command, GuestPtr<shmid_ds> guest) {
  if (command != IPC_RMID && command != IPC_STAT) {
    note_unsupported("shmctl command", command);
    return -EINVAL;
  }
  SharedSegment* segment = segment_with(id);
  if (!segment) return -EINVAL;
  if (command == IPC_RMID) {
    segment->status.shm_perm.__key = IPC_PRIVATE;
    segment->status.shm_perm.mode |= SHM_DEST;
    free_removed_segments();
    return 0;
  }
  shmid_ds status = segment->status;
  for (const AddressSpace& space : this_host().spaces)
    status.shm_nattch += std::ranges::count(space.mappings(), segment->memory.get(), &Mapping::file);
  return write_guest(guest, status) ? 0 : -EFAULT;
}

}  // namespace

void remove_shared_segments() {
  while (SharedSegment* segment = file_system().segments.pop_front()) arena().destroy(segment);
}

SYSCALL(shmget, sys_shmget);
SYSCALL(shmat, sys_shmat);
SYSCALL(shmdt, sys_shmdt);
SYSCALL(shmctl, sys_shmctl);

}  // namespace slowlight::runtime
