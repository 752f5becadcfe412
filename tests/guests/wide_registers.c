// Keeps a pattern of its own in AVX-512's registers across calls, other threads and signals, as code does
// that was built for the real CPU. The argument seeds the pattern.
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <sys/syscall.h>

#include "cases.h"

struct registers {
  uint64_t vectors[32][8];
  uint64_t masks[8];
};

#define EACH_VECTOR(code)                                                                               \
  ".irp i,0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31\n" code \
  "\n.endr\n"
#define EACH_MASK(code) ".irp i,0,1,2,3,4,5,6,7\n" code "\n.endr\n"

static int survives(uint64_t seed, long call, long first, long second) {
  struct registers before, after;
  for (size_t i = 0; i < sizeof before / 8; ++i)
    ((uint64_t*)&before)[i] = (seed + 1) * 0x9e3779b97f4a7c15 + i;
  asm volatile(EACH_VECTOR("vmovdqu64 64*\\i(%1), %%zmm\\i") EACH_MASK(
                   "kmovq 2048+8*\\i(%1), %%k\\i") "syscall\n" EACH_VECTOR("vmovdqu64 %%zmm\\i, 64*\\i(%2)")
                   EACH_MASK("kmovq %%k\\i, 2048+8*\\i(%2)")
               : "+a"(call)
               : "r"(&before), "r"(&after), "D"(first), "S"(second)
               : "rcx", "r11", "memory", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7",
                 "xmm8", "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
  return memcmp(&before, &after, sizeof before) == 0;
}

static void* sleep_often(void* seed) {
  const struct timespec nap = timespec_of(10000);
  long lost = 0;
  for (int i = 0; i < 100; ++i) lost += !survives((uint64_t)seed + i, SYS_nanosleep, (long)&nap, 0);
  return (void*)lost;
}

static void overwrite(int signal) { survives(signal, SYS_getpid, 0, 0); }

int main(int argc, char** argv) {
  const long seed = 1000 * atol(argv[argc - 1]);
  printf("alone %ld\n", (long)sleep_often((void*)seed));
  pthread_t thread;
  pthread_create(&thread, NULL, sleep_often, (void*)(seed + 500));
  printf("with a thread %ld\n", (long)sleep_often((void*)seed));
  pthread_join(thread, NULL);
  signal(SIGUSR1, overwrite);
  printf("with a signal %d\n", !survives(seed, SYS_kill, getpid(), SIGUSR1));
}
