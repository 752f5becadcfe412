// A host has one memory node, so every policy of placement has the same effect.
#include <linux/mempolicy.h>

#include <cerrno>

#include "runtime/memory/address_space.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {
namespace {

// Linux takes `places` for one more than the bits of the mask.
long check_policy(int mode, GuestPtr<const uint64_t> guest_mask, uint64_t places) {
  const uint64_t bits = places == 0 ? 0 : places - 1;
  uint64_t mask = 0;
  if (guest_mask && bits != 0 && !read_guest(mask, guest_mask)) return -EFAULT;
  if (bits < 64) mask &= (1ULL << bits) - 1;
  switch (mode & ~MPOL_MODE_FLAGS) {
    case MPOL_DEFAULT:
    case MPOL_LOCAL:
      return mask == 0 ? 0 : -EINVAL;
    case MPOL_PREFERRED:
      return mask == 0 || mask & 1 ? 0 : -EINVAL;
    case MPOL_BIND:
    case MPOL_INTERLEAVE:
    case MPOL_PREFERRED_MANY:
      return mask & 1 ? 0 : -EINVAL;
    default:
      return -EINVAL;
  }
}

long sys_set_mempolicy(int mode, GuestPtr<const uint64_t> mask, uint64_t places) {
  if (const long error = check_policy(mode, mask, places)) return error;
  this_thread().memory_policy = mode;
  return 0;
}

long sys_mbind(uint64_t address, uint64_t bytes, int mode, GuestPtr<const uint64_t> mask, uint64_t places,
               uint32_t flags) {
  if (address % kPageBytes != 0 || bytes > layout::kTop || address > layout::kTop - bytes ||
      flags & ~(MPOL_MF_STRICT | MPOL_MF_MOVE | MPOL_MF_MOVE_ALL))
    return -EINVAL;
  if (const long error = check_policy(mode, mask, places)) return error;
  return this_process().space->is_mapped(address, page_ceil(address + bytes)) ? 0 : -EFAULT;
}

// A range of memory keeps no policy of its own.
long sys_get_mempolicy(GuestPtr<int> guest_mode, GuestPtr<uint64_t> guest_mask, uint64_t places,
                       uint64_t address, uint32_t flags) {
  if (flags > MPOL_F_MEMS_ALLOWED || (guest_mask && (places == 0 || places > 8 * kPageBytes))) return -EINVAL;
  if (flags & MPOL_F_ADDR && !this_process().space->find(address)) return -EFAULT;
  const int mode = flags == 0 ? this_thread().memory_policy : MPOL_DEFAULT;  // which also stands for node 0
  if (guest_mode && !write_guest(guest_mode, mode)) return -EFAULT;
  const bool has_node = flags == MPOL_F_MEMS_ALLOWED || (mode != MPOL_DEFAULT && mode != MPOL_LOCAL);
  for (uint64_t word = 0; guest_mask && 64 * word < places - 1; ++word) {
    const GuestPtr<uint64_t> place(guest_mask.address() + word * sizeof(uint64_t));
    if (!write_guest(place, uint64_t{word == 0 && has_node})) return -EFAULT;
  }
  return 0;
}

}  // namespace

SYSCALL(set_mempolicy, sys_set_mempolicy);
SYSCALL(get_mempolicy, sys_get_mempolicy);
SYSCALL(mbind, sys_mbind);

}  // namespace slowlight::runtime
