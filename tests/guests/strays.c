// Touches memory that is not its own, in one of several ways, and prints what became of that.
#include <asm/prctl.h>
#include <errno.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdint.h>
#include <sys/syscall.h>

#include "cases.h"

static const uint64_t kPlotBytes = 48UL << 30, kStagger = 37 * 4096UL, kBlockBytes = 4UL << 30;
static const uint64_t kNearBytes = 2 << 20, kKernelRoomBytes = 2UL << 30;
static const uint64_t kPlotsTop = 0x4f0000000000, kRuntime = 0x700038080000, kStaging = 0x70003a000000;

static volatile uint64_t own_word;
static uint64_t target;

// It may have lost its thread pointer.
static void say_and_exit(const char* text, long bytes) {
  long call = SYS_write;
  asm volatile("syscall" : "+a"(call) : "D"(1), "S"(text), "d"(bytes) : "rcx", "r11", "memory");
  asm volatile("syscall" : : "a"(SYS_exit_group), "D"(0));
}

static void on_fault(int signal, siginfo_t* info, void* context) {
  (void)signal, (void)context;
  if (info->si_code == SEGV_MAPERR && (uint64_t)info->si_addr == target) say_and_exit("unmapped\n", 9);
  say_and_exit("another fault\n", 14);
}

__attribute__((constructor)) static void aim(void) {
  static char stack[1 << 16];
  sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = sizeof stack}, NULL);
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_ONSTACK},
            NULL);
  const uint64_t own = (uint64_t)&own_word, plot_end = own + (kPlotsTop - own) % kPlotBytes;
  const uint64_t host = (kPlotsTop - own) / kPlotBytes;
  const char* name = getenv("TARGET") ?: "";
  target = strcmp(name, "block") == 0       ? plot_end - kBlockBytes
           : strcmp(name, "block_end") == 0 ? plot_end - kNearBytes + host % 32 * 4096 - 8
           : strcmp(name, "kernel") == 0    ? plot_end - kBlockBytes - kKernelRoomBytes
           : strcmp(name, "runtime") == 0   ? kRuntime
           : strcmp(name, "staging") == 0   ? kStaging
                                            : own - (kPlotBytes - kStagger);
  usleep(10);
}

static void load(void) { own_word = *(volatile uint64_t*)target; }
static void store(void) { *(volatile uint64_t*)target = 1; }
static void indexed(void) {
  asm volatile("incq (%0, %1)" : : "r"(&own_word), "r"(target - (uint64_t)&own_word));
}
static void string(void) {
  asm volatile("mov %0, %%rdi; mov $8, %%ecx; rep stosb" : : "r"(target), "a"(1) : "rdi", "rcx");
}
static void stack(void) { asm volatile("xchg %0, %%rsp; push $1; mov %0, %%rsp" : : "r"(target + 8)); }
static void stack_in_loop(void) {
  asm volatile("1: lea (%0, %1), %%rsp; sub $8, %1; jnz 1b; push $1" : : "r"(target), "r"(800L));
}
static void stack_over_call(void) {
  asm volatile("mov %0, %%rsp; syscall; push $1" : : "b"(target + 8), "a"(SYS_getpid));
}
static void return_astray(int signal, siginfo_t* info, void* context) {
  (void)signal, (void)info;
  ((ucontext_t*)context)->uc_mcontext.gregs[REG_RSP] = (greg_t)target + 8;
}
static void stack_from_handler(void) {
  sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = return_astray, .sa_flags = SA_SIGINFO}, NULL);
  asm volatile("int3; push $1");
}
static void jump(void) { ((void (*)(void))target)(); }
static void bit(void) {
  asm volatile("btsq %1, (%0)" : : "r"(&own_word), "r"(8 * (target - (uint64_t)&own_word)));
}
static void thread_offset(void) {
  asm volatile("incq %%fs:(%0)" : : "r"(target - (uint64_t)__builtin_thread_pointer()));
}
static void gs_base(void) { asm volatile("wrgsbase %0; incq %%gs:0" : : "r"(target)); }
static void fs_base(void) { asm volatile("wrfsbase %0; incq %%fs:0" : : "r"(target)); }

static void fs_base_by_call(void) {
  long call = SYS_arch_prctl;
  asm volatile("syscall; incq %%fs:0" : "+a"(call) : "D"(ARCH_SET_FS), "S"(target) : "rcx", "r11");
  if (call == -EPERM) say_and_exit("unmapped\n", 9);  // above all of a guest's addresses
}

static void gather(void) {
  asm volatile("vmovddup %0, %%xmm1; vpcmpeqq %%xmm2, %%xmm2, %%xmm2; vpgatherqq %%xmm2, (, %%xmm1), %%xmm0"
               :
               : "m"(target)
               : "xmm0", "xmm1", "xmm2");
}

// Only the last lane strays, by a negative index.
static void last_lane(void) {
  const long indices[] = {0, 0, 0, (long)(target - (uint64_t)&own_word) / 8};
  asm volatile(
      "vmovdqu %0, %%ymm9; vpcmpeqd %%xmm10, %%xmm10, %%xmm10; vpgatherqd %%xmm10, (%1, %%ymm9, 8), %%xmm0"
      :
      : "m"(indices), "r"(&own_word)
      : "xmm0", "xmm9", "xmm10");
}

// The same lane is harmless while the mask leaves it out.
static void scatter(void) {
  const long indices[] = {0, 0, 0, 0, 0, 0, 0, (long)(target - (uint64_t)&own_word)};
  for (int mask = 0x7f; mask <= 0xff; mask += 0x80) {
    asm volatile("vmovdqu64 %0, %%zmm25; kmovw %2, %%k3; vpscatterqq %%zmm0, (%1, %%zmm25)%{%%k3%}"
                 :
                 : "m"(indices), "r"(&own_word), "r"(mask)
                 : "memory");
    puts("masked");
    fflush(stdout);
  }
}

static void frames(void) { asm volatile("mov %0, %%rbp; enter $0, $2" : : "r"(target + 8)); }

static void by_call(void) {
  if (syscall(SYS_getrandom, target, 8, 0) < 0 && syscall(SYS_write, 1, target, 1) < 0 && errno == EFAULT)
    puts("unmapped");
}

static void by_socket(void) {
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  const struct sockaddr_in nobody = {AF_INET, htons(9), {htonl(INADDR_LOOPBACK)}, {0}};
  if (connect(fd, (const struct sockaddr*)&nobody, sizeof nobody) == 0 && send(fd, (void*)target, 1, 0) < 0 &&
      write(fd, (void*)target, 1) < 0 && errno == EFAULT)
    puts("unmapped");
}

static void bystander(void) {
  usleep(100);
  puts(own_word == 0 ? "unharmed" : "harmed");
}

MAIN_WITH_CASES(CASE(load), CASE(store), CASE(indexed), CASE(string), CASE(stack), CASE(jump), CASE(bit),
                CASE(thread_offset), CASE(gs_base), CASE(fs_base), CASE(fs_base_by_call), CASE(gather),
                CASE(last_lane), CASE(scatter), CASE(frames), CASE(by_call), CASE(by_socket), CASE(bystander),
                CASE(stack_in_loop), CASE(stack_over_call), CASE(stack_from_handler))
