// What a guest can learn about its machine and its CPUs, and the settings of a thread on it.
#include <asm/prctl.h>
#include <linux/membarrier.h>
#include <linux/rseq.h>
#include <linux/securebits.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "runtime/bpf.hpp"
#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

long sys_uname(GuestPtr<utsname> guest_names) {
  utsname names{};
  std::ranges::copy("Linux", names.sysname);
  std::ranges::copy((Text() << "h" << this_host().port->config.id).view(), names.nodename);
  std::ranges::copy(has_bpf() ? kReleaseWithBpf : kKernelRelease, names.release);
  std::ranges::copy("#1 SMP Slowlight", names.version);
  std::ranges::copy("x86_64", names.machine);
  std::ranges::copy("(none)", names.domainname);
  return write_guest(guest_names, names) ? 0 : -EFAULT;
}

long sys_sysinfo(GuestPtr<struct sysinfo> guest_info) {
  struct sysinfo info;
  memset(&info, 0, sizeof info);
  info.uptime = std::chrono::ceil<std::chrono::seconds>(since_boot()).count();
  for (size_t i = 0; i < std::size(info.loads); ++i)
    info.loads[i] = (load_average().loads()[i] << SI_LOAD_SHIFT) / LoadAverage::kOne;
  info.totalram = info.freeram = kHostMemoryBytes;
  info.mem_unit = 1;
  info.procs = this_host().processes.count();
  return write_guest(guest_info, info) ? 0 : -EFAULT;
}

long sys_getrandom(GuestPtr<void> guest_bytes, size_t count, uint32_t flags) {
  if (flags & ~(GRND_NONBLOCK | GRND_RANDOM | GRND_INSECURE)) return -EINVAL;
  if ((flags & GRND_RANDOM) && (flags & GRND_INSECURE)) return -EINVAL;
  count = std::min<size_t>(count, INT32_MAX);
  const auto bytes = guest_writable(guest_bytes, count);
  if (!bytes) return -EFAULT;
  fill_random(bytes.data, count);
  return count;
}

long sys_getcpu(GuestPtr<uint32_t> cpu, GuestPtr<uint32_t> node) {
  return (!cpu || write_guest(cpu, this_thread().core)) && (!node || write_guest(node, 0U)) ? 0 : -EFAULT;
}

// See sched/restartable.hpp.
long sys_rseq(GuestPtr<struct rseq> area, uint32_t bytes, int flags) {
  if (bytes < sizeof(struct rseq) || area.address() % alignof(struct rseq) != 0) return -EINVAL;
  if (flags & ~RSEQ_FLAG_UNREGISTER) return -EINVAL;
  this_thread().restartable_sequence =
      flags != 0 ? nullptr : area.as<const uint64_t>(offsetof(struct rseq, rseq_cs));
  const auto core = static_cast<int32_t>(this_thread().core);
  const int32_t start_and_cpu[] = {flags != 0 ? 0 : core, flags != 0 ? RSEQ_CPU_ID_UNINITIALIZED : core};
  return write_guest(area.as<int32_t>(), start_and_cpu) ? 0 : -EFAULT;
}

// One thread acts at a time, so every barrier of memory holds already.
long sys_membarrier(int command, uint32_t flags) {
  constexpr int kCommands = 2 * MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_RSEQ - 1;
  if (flags != 0 || (command & ~kCommands) || (command & (command - 1))) return -EINVAL;
  if (command == MEMBARRIER_CMD_PRIVATE_EXPEDITED_RSEQ) {
    for (Thread& thread : this_core().runnable) disturb_sequence(thread);
  }
  return command == MEMBARRIER_CMD_QUERY ? kCommands : 0;
}

long sys_arch_prctl(int code, uint64_t address) {
  constexpr int kAskAboutShadowStack = 0x3001;  // glibc does, and Linux 6.1 does not know it either
  if (code != ARCH_SET_FS && code != ARCH_SET_GS && code != ARCH_GET_FS && code != ARCH_GET_GS) {
    if (code != kAskAboutShadowStack) note_unsupported("arch_prctl", static_cast<uint32_t>(code));
    return -EINVAL;
  }
  ResidentState& state = this_thread().resident;
  state.save();
  uint64_t& base = code == ARCH_SET_FS || code == ARCH_GET_FS ? state.fs_base : state.gs_base;
  if (code == ARCH_GET_FS || code == ARCH_GET_GS)
    return write_guest(GuestPtr<void>(address), base) ? 0 : -EFAULT;
  if (address >= layout::kTop) return -EPERM;
  if (code == ARCH_SET_FS) current.space->admit_fs_base(address);
  base = address;
  state.load();
  return 0;
}

long set_name(GuestString guest_name) {
  std::string_view name;
  if (view_guest_string(guest_name, kNameBytes - 1, name) == -EFAULT) return -EFAULT;
  std::ranges::fill(this_thread().name, '\0');
  memcpy(this_thread().name, name.data(), name.size());
  return 0;
}

long sys_prctl(int option, uint64_t argument) {
  Process& process = this_process();
  const GuestPtr<void> pointer(argument);
  switch (option) {
    case PR_SET_NAME:
      return set_name(pointer.as<char>());
    case PR_GET_NAME:
      return write_guest(pointer, this_thread().name) ? 0 : -EFAULT;
    case PR_SET_PDEATHSIG:
      if (argument > kSignals) return -EINVAL;
      process.parent_death_signal = argument;
      return 0;
    case PR_GET_PDEATHSIG:
      return write_guest(pointer, process.parent_death_signal) ? 0 : -EFAULT;
    case PR_CAPBSET_READ:
      return argument <= CAP_CHECKPOINT_RESTORE ? 1 : -EINVAL;
    case PR_SET_KEEPCAPS:
      if (argument > 1) return -EINVAL;
      process.credentials.keeps_capabilities = argument != 0;
      return 0;
    case PR_GET_KEEPCAPS:
      return process.credentials.keeps_capabilities;
    case PR_SET_NO_NEW_PRIVS:
      if (argument != 1) return -EINVAL;
      process.credentials.no_new_privileges = true;
      return 0;
    case PR_GET_NO_NEW_PRIVS:
      return process.credentials.no_new_privileges;
    case PR_SET_DUMPABLE:  // there are no core dumps, and no huge pages, either way
      if (argument > 1) return -EINVAL;
      process.credentials.dumpable = argument != 0;
      return 0;
    case PR_GET_DUMPABLE:
      return process.credentials.dumpable;
    case PR_SET_THP_DISABLE:
      process.without_huge_pages = argument != 0;
      return 0;
    case PR_GET_THP_DISABLE:
      return process.without_huge_pages;
    case PR_SET_TIMERSLACK:  // nanoseconds by which a timer may be late: none is
      if (argument > 1) note_unsupported("prctl PR_SET_TIMERSLACK (timers stay exact)");
      return 0;
    case PR_GET_TIMERSLACK:
      return 1;
    case PR_GET_SECUREBITS:
      return process.credentials.keeps_capabilities ? SECBIT_KEEP_CAPS : 0;
    default:
      note_unsupported("prctl", static_cast<uint32_t>(option));
      return -EINVAL;
  }
}

// Addresses are never randomized.
long sys_personality(uint32_t wanted) {
  constexpr uint32_t kQuery = ~0U, kNoRandomization = 0x40000;
  if (wanted == kQuery || (wanted & ~kNoRandomization) == 0) return kNoRandomization;
  note_unsupported("personality", wanted);
  return -EINVAL;
}

}  // namespace

SYSCALL(uname, sys_uname);
SYSCALL(sysinfo, sys_sysinfo);
SYSCALL(getrandom, sys_getrandom);
POLLING_SYSCALL(getcpu, sys_getcpu);
SYSCALL(rseq, sys_rseq);
SYSCALL(membarrier, sys_membarrier);
SYSCALL(arch_prctl, sys_arch_prctl);
SYSCALL(prctl, sys_prctl);
SYSCALL(personality, sys_personality);

}  // namespace slowlight::runtime
