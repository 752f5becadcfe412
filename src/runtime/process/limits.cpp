#include "runtime/process/limits.hpp"

#include <algorithm>
#include <cerrno>

#include "runtime/memory/address_space.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint64_t kStackBytesMin = 512 << 10;

// Null unless Linux would hold root to this limit, and the runtime does not.
const char* name_if_ignored(uint32_t resource) {
  switch (resource) {
    case RLIMIT_CPU:
      return "RLIMIT_CPU (is not enforced)";
    case RLIMIT_FSIZE:
      return "RLIMIT_FSIZE (is not enforced)";
    case RLIMIT_DATA:
      return "RLIMIT_DATA (is not enforced)";
    case RLIMIT_AS:
      return "RLIMIT_AS (is not enforced)";
    case RLIMIT_NPROC:
      return "RLIMIT_NPROC (is not enforced)";
    case RLIMIT_SIGPENDING:
      return "RLIMIT_SIGPENDING (is not enforced)";
    default:
      return nullptr;
  }
}

bool looks_unused(const Process& process, uint64_t page) {
  const auto words = guest_readable(GuestPtr<const uint64_t>(page), kPageBytes / sizeof(uint64_t));
  if (!words || std::any_of(words.data, words.data + kPageBytes / sizeof(uint64_t), std::identity()))
    return false;
  for (const Thread& thread : process.threads) {
    if (thread.registers.rsp - page < 2 * kPageBytes) return false;
  }
  return true;
}

// Linux's stack grows as far as the limit of the moment, and keeps what it has. Ours is mapped whole.
void fit_stack(Process& process) {
  if (&process != &this_process())
    return note_unsupported("RLIMIT_STACK of another process (holds from its next exec)");
  AddressSpace& space = *process.space;
  const Mapping* stack = space.find(space.stack_bottom);
  if (!stack || space.has_other_users()) return;
  const uint64_t wanted = layout::stack_top() - stack_bytes(process), old = space.stack_bottom;
  uint64_t bottom = old;
  while (bottom > wanted && space.is_free(bottom - kPageBytes, old)) bottom -= kPageBytes;
  while (bottom < wanted && looks_unused(process, bottom)) bottom += kPageBytes;
  if (bottom < old && space.map({bottom, old, stack->protection}) != 0) return;
  if (bottom > old) space.unmap(old, bottom);
  space.stack_bottom = bottom;
}

long sys_prlimit64(int pid, uint32_t resource, GuestPtr<const rlimit> guest_new, GuestPtr<rlimit> guest_old) {
  Process* process = pid == 0 ? &this_process() : find_process(pid);
  if (!process) return -ESRCH;
  if (resource >= RLIM_NLIMITS) return -EINVAL;
  const rlimit old = process->limits[resource];
  if (guest_new) {
    rlimit wanted;
    if (!read_guest(wanted, guest_new)) return -EFAULT;
    if (wanted.rlim_cur > wanted.rlim_max) return -EINVAL;
    if (resource == RLIMIT_NOFILE) {
      if (wanted.rlim_max > kDescriptorsMax) return -EPERM;
      process->files->descriptors.limit = wanted.rlim_cur;
    }
    if (const char* name = name_if_ignored(resource); name && wanted.rlim_cur < old.rlim_cur)
      note_unsupported(name);
    process->limits[resource] = wanted;
    if (resource == RLIMIT_STACK && wanted.rlim_cur != old.rlim_cur) fit_stack(*process);
  }
  return !guest_old || write_guest(guest_old, old) ? 0 : -EFAULT;
}

long sys_getrlimit(uint32_t resource, GuestPtr<rlimit> limit) {
  return limit ? sys_prlimit64(0, resource, nullptr, limit) : -EFAULT;
}

long sys_setrlimit(uint32_t resource, GuestPtr<const rlimit> limit) {
  return limit ? sys_prlimit64(0, resource, limit, nullptr) : -EFAULT;
}

}  // namespace

uint64_t stack_bytes(const Process& process) {
  return page_floor(
      std::clamp<uint64_t>(process.limits[RLIMIT_STACK].rlim_cur, kStackBytesMin, layout::kStackBytesMax));
}

void set_initial_limits(Process& process) {
  std::ranges::fill(process.limits, rlimit{RLIM_INFINITY, RLIM_INFINITY});
  process.limits[RLIMIT_STACK].rlim_cur = 8 << 20;
  process.limits[RLIMIT_CORE].rlim_cur = 0;
  process.limits[RLIMIT_NOFILE] = {process.files->descriptors.limit, kDescriptorsMax};
  process.limits[RLIMIT_NPROC] = {kThreadsMax, kThreadsMax};
  process.limits[RLIMIT_SIGPENDING] = {kQueuedSignalsMax, kQueuedSignalsMax};
}

SYSCALL(prlimit64, sys_prlimit64);
SYSCALL(getrlimit, sys_getrlimit);
SYSCALL(setrlimit, sys_setrlimit);

}  // namespace slowlight::runtime
