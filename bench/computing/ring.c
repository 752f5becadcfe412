// Four threads pass a token round by plain loads and stores, and each works for 1,500 instructions while it
// has it: in a loop, and then in straight code. Prints the microseconds that each way took.
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <time.h>

enum { kThreads = 4, kTurns = 48000 };

static atomic_long serving[2];

static long ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void* take_turns(void* number) {
  const long way = (long)number % 2;
  for (long turn = (long)number / 2; turn < kTurns; turn += kThreads) {
    while (serving[way] != turn) {
    }
    long left = 500, sum = 1;
    if (way == 0) {
      __asm__ volatile("1: crc32q %0, %1; dec %0; jnz 1b" : "+r"(left), "+r"(sum) : : "memory");
    } else {
      __asm__ volatile(".rept 1500; crc32q %0, %0; .endr" : "+r"(sum) : : "memory");
    }
    atomic_store_explicit(serving + way, turn + 1, memory_order_release);
  }
  return NULL;
}

int main(void) {
  for (long way = 0; way < 2; ++way) {
    pthread_t threads[kThreads];
    const long start = ns();
    for (long i = 0; i < kThreads; ++i) {
      if (pthread_create(threads + i, NULL, take_turns, (void*)(2 * i + way)) != 0) return 1;
    }
    for (long i = 0; i < kThreads; ++i) pthread_join(threads[i], NULL);
    printf("%ld\n", (ns() - start) / 1000);
  }
}
