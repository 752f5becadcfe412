// Code that changes, moves or faults. Each case prints what it does on Linux.
#include <asm/prctl.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "cases.h"

#define PAGE 4096L
enum { kRunnable = PROT_READ | PROT_EXEC, kOpen = kRunnable | PROT_WRITE, kConstantBytes = 6 };

static char* map_pages(long count, int flags) {
  return mmap(NULL, count * PAGE, kOpen, flags | MAP_ANONYMOUS, -1, 0);
}

static int call(const char* code) { return ((int (*)(void))code)(); }

// mov $value, %eax; ret
static void put_constant(char* code, int value) {
  code[0] = '\xb8';
  memcpy(code + 1, &value, sizeof value);
  code[5] = '\xc3';
}

// incl 1(%rip), which is the constant of the next instruction.
static void next_instruction(void) {
  char* code = map_pages(1, MAP_PRIVATE);
  memcpy(code, "\xff\x05\x01\0\0", 6);
  put_constant(code + 6, 0);
  for (int round = 0; round < 20; ++round) printf("%d\n", call(code));
}

static void* change_and_wake(void* code) {
  usleep(1000);
  put_constant(code, 9);
  return write(40, "", 1) == 1 ? code : NULL;
}

// A call changes the instruction that follows it, or waits while another thread does.
static void after_a_call(void) {
  char* code = map_pages(1, MAP_PRIVATE);
  memcpy(code, "\x31\xc0\x0f\x05", 5);  // xor %eax, %eax; syscall
  put_constant(code + 4, 0);
  int (*read_and_go_on)(int, void*, size_t) = (void*)code;
  int ends[2];
  char byte = 0;
  if (pipe(ends) != 0 || dup2(ends[1], 40) != 40) return;
  for (int value = 1; value < 4 && write(40, &value, sizeof value) > 0; ++value)
    printf("%d\n", read_and_go_on(ends[0], code + 5, sizeof value));
  pthread_t other;
  pthread_create(&other, NULL, change_and_wake, code + 4);
  printf("%d\n", read_and_go_on(ends[0], &byte, 1));
}

// Seeded changes to functions that lie within pages and across their edges, by every way of changing them.
static void at_random(void) {
  enum { kPages = 4, kFunctions = 4 * (kPages - 1) };
  const int file = memfd_create("code", 0);
  int ends[2];
  if (ftruncate(file, kPages * PAGE) != 0 || pipe(ends) != 0) return;
  char* alias = mmap(NULL, kPages * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  char* areas[] = {map_pages(kPages, MAP_PRIVATE), mmap(NULL, kPages * PAGE, kOpen, MAP_SHARED, file, 0)};
  int values[2][kFunctions] = {}, wrong = 0, calls = 0;
  for (int round = 1; round <= 6000; ++round) {
    const long shared = random() % 2, number = random() % kFunctions, way = random() % 16;
    const long offset = (number + 1) * PAGE / 4 - 3;
    char* code = areas[shared] + offset;
    char bytes[kConstantBytes];
    const int value = round * 0x10101;
    put_constant(bytes, value);
    if (way == 0) {
      put_constant(code, value);
    } else if (way == 1) {
      wrong += write(ends[1], bytes, sizeof bytes) != sizeof bytes ||
               read(ends[0], code, sizeof bytes) != sizeof bytes;
    } else if (way == 2) {
      mprotect(areas[shared], kPages * PAGE, PROT_READ | PROT_WRITE);
      put_constant(code, value);
      mprotect(areas[shared], kPages * PAGE, kOpen);
    } else if (way == 3 && shared) {
      put_constant(alias + offset, value);
    } else if (way == 4 && shared) {
      wrong += pwrite(file, bytes, sizeof bytes, offset) != sizeof bytes;
    } else if (way == 5 && values[shared][number] != 0) {
      (shared ? alias + offset : code)[4] ^= 1;  // only beyond the edge, if there is one
      values[shared][number] ^= 1 << 24;
      continue;
    } else {
      calls += values[shared][number] != 0;
      wrong += values[shared][number] != 0 && call(code) != values[shared][number];
      continue;
    }
    values[shared][number] = value;
  }
  printf("%d of %d calls were wrong\n", wrong, calls);
}

extern char own_function[];
asm(".text; .balign 16; own_function: mov $1, %eax; ret");

// Called directly, from the same mapping.
static int call_own_function(void) {
  int value;
  asm volatile("sub $128, %%rsp; call own_function; add $128, %%rsp" : "=a"(value) : : "memory", "cc");
  return value;
}

static void own_text(void) {
  char* page = own_function - (uintptr_t)own_function % PAGE;
  printf("%d\n", call_own_function());
  mprotect(page, PAGE, kOpen);
  put_constant(own_function, 2);
  mprotect(page, PAGE, kRunnable);
  printf("%d\n", call_own_function());
  madvise(page, PAGE, MADV_DONTNEED);
  printf("%d\n", call_own_function());
}

static void moved(void) {
  char *first = map_pages(1, MAP_PRIVATE), *second = map_pages(1, MAP_PRIVATE);
  put_constant(first, 1);
  put_constant(second, 2);
  printf("%d %d\n", call(first), call(second));
  printf("%d\n", call(mremap(first, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, second)));
}

// The parent has changed the page before, and changes it again while the child has yet to run.
static void forked(void) {
  char* code = map_pages(1, MAP_PRIVATE);
  int ends[2];
  char byte = 0;
  if (pipe(ends) != 0) return;
  for (int value = 1; value <= 6; ++value) {
    put_constant(code, value);
    printf("%d\n", call(code));
    if (value == 3 && fork() == 0) exit(read(ends[0], &byte, 1) == 1 ? call(code) : 0);
  }
  int status = 0;
  if (write(ends[1], &byte, 1) == 1 && wait(&status) > 0) printf("%d\n", WEXITSTATUS(status));
}

static char* base;
static sigjmp_buf way_out;

static void show_fault(int signal, siginfo_t* info, void* context) {
  const greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  printf("%s %d at %ld, rip %lld, trap %lld\n", sigabbrev_np(signal), info->si_code,
         info->si_addr ? (char*)info->si_addr - base : -1, registers[REG_RIP] - (greg_t)base,
         registers[REG_TRAPNO]);
  siglongjmp(way_out, 1);
}

static void try_at(long offset) {
  if (sigsetjmp(way_out, 1) == 0) printf("%d\n", call(base + offset));
}

static void faults(void) {
  const int signals[] = {SIGSEGV, SIGILL, SIGFPE, SIGTRAP};
  for (int i = 0; i < 4; ++i)
    sigaction(signals[i], &(struct sigaction){.sa_sigaction = show_fault, .sa_flags = SA_SIGINFO}, NULL);
  base = map_pages(2, MAP_PRIVATE);
  // ud2; a division by zero; int3; a load from 0; hlt; and the trap flag.
  const char* faulting[] = {"\x90\x0f\x0b",     "\x31\xc9\xf7\xf1", "\x90\xcc",
                            "\x31\xc9\x8b\x01", "\x90\xf4\x90",     "\x9c\x80\x4c\x24\x01\x01\x9d\x90\x90"};
  for (int i = 0; i < 6; ++i) {
    memcpy(base, faulting[i], strlen(faulting[i]) + 1);
    try_at(0);
  }
  put_constant(base + PAGE - 2, 7);
  try_at(PAGE - 2);
  mprotect(base + PAGE, PAGE, PROT_READ);
  try_at(PAGE - 2);
  try_at(PAGE + 3);
  munmap(base, 2 * PAGE);
  try_at(PAGE - 2);
}

static void* read_by_gs(void* word) {
  syscall(SYS_arch_prctl, ARCH_SET_GS, word);
  usleep(1000);
  long value;
  asm volatile("mov %%gs:0, %0" : "=r"(value));
  *(long*)word = 10 * value;
  return NULL;
}

static void segments(void) {
  static long words[] = {1, 2};
  pthread_t other;
  pthread_create(&other, NULL, read_by_gs, &words[1]);
  read_by_gs(&words[0]);
  pthread_join(other, NULL);
  printf("%ld %ld\n", words[0], words[1]);
}

// Prints 1 if the carry flag came from the frame.
static void interrupt_return(void) {
  int carried;
  asm volatile(
      "mov %%rsp, %%rdx; sub $128, %%rsp; push $0x2b; push %%rdx; stc; pushf; push $0x33;"
      "lea 1f(%%rip), %%rdx; push %%rdx; xor %0, %0; iretq; ud2; 1: adc $0, %0"
      : "=a"(carried)
      :
      : "rdx", "cc", "memory");
  printf("%d\n", carried);
}

MAIN_WITH_CASES(CASE(next_instruction), CASE(after_a_call), CASE(at_random), CASE(own_text), CASE(moved),
                CASE(forked), CASE(faults), CASE(segments), CASE(interrupt_return))
