// The runtime's first process. It empties its address space, fences itself in, and then forks a process for
// each request of the worker. So all have the runtime at one address, and share one copy of the seccomp
// filter.
#include <linux/audit.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <cstring>

#include "contract/registers.hpp"
#include "runtime/link/keys.hpp"
#include "runtime/link/self.hpp"
#include "runtime/link/window.hpp"

extern "C" {
extern void (*const runtime_constructors_begin[])();
extern void (*const runtime_constructors_end[])();
extern char slowlight_signal_stack[];
void slowlight_signal_return();
}

namespace slowlight::runtime::link {

[[gnu::section(".data.hot")]] constinit Self self{};

namespace {

using protocol::kSocketFd;

constexpr uint64_t kSignalStackBytes = 64 << 10;  // as in start.S

void answer(int result) { real_syscall(SYS_write, kSocketFd, &result, sizeof result); }

void must(long result) {
  if (result >= 0) return;
  answer(static_cast<int>(result));
  exit_process(protocol::kCannotStart);
}

struct Attached {
  unsigned count;
  int fds[protocol::kFdsPerMessageMax];
};

// Exits when the worker has gone.
Attached receive(void* message, size_t bytes) {
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(Attached::fds))];
  iovec part{message, bytes};
  msghdr header{.msg_iov = &part, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  if (real_syscall(SYS_recvmsg, kSocketFd, &header, 0) <= 0) exit_process(0);
  if (header.msg_flags & MSG_CTRUNC) must(-EMFILE);
  Attached attached{};
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&header)) {
    attached.count = (rights->cmsg_len - CMSG_LEN(0)) / sizeof(int);
    memcpy(attached.fds, CMSG_DATA(rights), attached.count * sizeof(int));
  }
  return attached;
}

// The kernel's stack and vDSO lie at random addresses, and the vDSO tells the real time.
void unmap_all_but_runtime() {
  constexpr uint64_t kUserEnd = 0x7fff'ffff'f000;
  constexpr uint64_t kEnd = abi::kCodeAddress + abi::kCodeCopy.bytes;
  // A kernel may seal its vDSO. No guest is told where it is, so that does no harm.
  real_syscall(SYS_munmap, 0, abi::kRuntimeAddress);
  real_syscall(SYS_munmap, kEnd, kUserEnd - kEnd);
}

// The same bytes at the same addresses, so this code can run on.
void map_code_as_huge_page() {
  constexpr int kExecutableFd = 1;
  must(real_syscall(SYS_mmap, abi::kCodeAddress, abi::kCodeCopy.bytes, PROT_READ | PROT_EXEC,
                    MAP_SHARED | MAP_FIXED, kExecutableFd, abi::kCodeCopy.offset));
  real_syscall(SYS_madvise, abi::kCodeAddress, abi::kCodeCopy.bytes, MADV_HUGEPAGE);
  real_syscall(SYS_close, kExecutableFd);
}

void handle_signal(int signal, siginfo_t* info, void* context) {
  // Linux leaves the guest's alignment check on. Other flags must stay, as it does not restore them all.
  __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() & ~kAlignmentCheckFlag);
  keys::regain();
  on_trap(signal, *info, *static_cast<ucontext_t*>(context));
}

void catch_traps() {
  constexpr uint64_t kHasRestorer = 0x04000000;
  const struct {
    decltype(&handle_signal) handler = handle_signal;
    uint64_t flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER | kHasRestorer;
    void (*restorer)() = slowlight_signal_return;
    uint64_t mask = 0;
  } action;
  const stack_t stack{.ss_sp = slowlight_signal_stack, .ss_size = kSignalStackBytes};
  must(real_syscall(SYS_sigaltstack, &stack, nullptr));
  for (int signal : {SIGSYS, SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGXCPU}) {
    must(real_syscall(SYS_rt_sigaction, signal, &action, nullptr, sizeof action.mask));
  }
}

long start_dispatch() {
  return real_syscall(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, abi::kRuntimeAddress,
                      abi::kRuntimeBytes, nullptr);
}

void install_filter(const sock_filter* instructions, size_t length) {
  const sock_fprog program{static_cast<uint16_t>(length), const_cast<sock_filter*>(instructions)};
  must(real_syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program));
}

// For kernels without Syscall User Dispatch. No code above the runtime's makes a call.
void trap_calls_by_seccomp() {
  static constexpr sock_filter kTrapOutsideRuntime[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, instruction_pointer) + 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, abi::kRuntimeAddress >> 32, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, instruction_pointer)),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, static_cast<uint32_t>(abi::kRuntimeAddress), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
  };
  install_filter(kTrapOutsideRuntime, std::size(kTrapOutsideRuntime));
}

void set_up() {
  protocol::Setup setup;
  const Attached attached = receive(&setup, sizeof setup);
  must(real_syscall(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1));
  must(real_syscall(SYS_mmap, staging::kAddress, setup.staging_bytes, PROT_READ, MAP_SHARED | MAP_FIXED,
                    attached.fds[1], 0));
  must(real_syscall(SYS_mmap, translation::kCacheAddress, translation::kCacheBytes, PROT_READ | PROT_EXEC,
                    MAP_SHARED | MAP_FIXED, attached.fds[2], 0));
  must(window::map_probes());
  if (setup.has_keys) must(keys::allocate());
  if (attached.count > 3) must(real_syscall(SYS_landlock_restrict_self, attached.fds[3], 0));
  for (unsigned i = 1; i < attached.count; ++i) real_syscall(SYS_close, attached.fds[i]);
  for (uint32_t received = 0; received < setup.threads;) {
    char nothing = 0;
    received += receive(&nothing, 1).count;
  }

  const rlimit no_core{};
  must(real_syscall(SYS_setrlimit, RLIMIT_CORE, &no_core));
  // Each of these is a gain where it works. Huge pages would cost each guest megabytes, and a batch process
  // that is woken lets its waker go to sleep first.
  if (setup.refuse_huge_pages) real_syscall(SYS_prctl, PR_SET_THP_DISABLE, 1);
  real_syscall(SYS_madvise, staging::kAddress, setup.staging_bytes, MADV_HUGEPAGE);
  const sched_param priority{};
  real_syscall(SYS_sched_setscheduler, 0, SCHED_BATCH, &priority);

  catch_traps();
  self.threads = setup.threads;
  self.streams = setup.streams;
  self.use_dispatch = setup.use_dispatch && start_dispatch() == 0;
  if (!self.use_dispatch) trap_calls_by_seccomp();
  install_filter(setup.fence.instructions, setup.fence.length);
}

[[noreturn]] void become_pack(const protocol::Spawn& spawn, const Attached& attached) {
  adopt_process();
  real_syscall(SYS_close, kSocketFd);
  self.process = spawn.process;
  serve_pack(spawn, {attached.fds, attached.count});
}

}  // namespace

void adopt_process() {
  real_syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (real_syscall(SYS_getppid) != self.worker_pid) exit_process(0);
  if (self.use_dispatch && start_dispatch() < 0) exit_process(protocol::kCannotStart);
}

extern "C" [[noreturn]] void slowlight_zygote_main() {
  map_code_as_huge_page();
  self.worker_pid = static_cast<int>(real_syscall(SYS_getppid));
  adopt_process();
  real_syscall(SYS_prctl, PR_SET_NAME, "slowlight-zygote");
  unmap_all_but_runtime();
  set_up();
  for (const auto* construct = runtime_constructors_begin; construct != runtime_constructors_end;
       ++construct) {
    (*construct)();
  }
  answer(0);

  for (;;) {
    protocol::Spawn spawn;
    const Attached attached = receive(&spawn, sizeof spawn);
    // The worker becomes the parent, so that it alone learns of every death.
    int child = 0;
    const long pid = real_syscall(SYS_clone, protocol::kCloneFlags, 0, &child);
    if (pid == 0) become_pack(spawn, attached);
    answer(static_cast<int>(pid));
    for (const int fd : std::span(attached.fds, attached.count)) real_syscall(SYS_close, fd);
  }
}

}  // namespace slowlight::runtime::link
