// Threads that wait for each other without blocking.
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>

#include "cases.h"

static pthread_spinlock_t spin_lock;
static long count;

static void in_two_threads(void* (*work)(void*)) {
  pthread_t thread;
  pthread_spin_init(&spin_lock, 0);
  pthread_create(&thread, NULL, work, (void*)1);
  work(NULL);
  pthread_join(thread, NULL);
}

static void* count_under_lock(void* unused) {
  for (int i = 0; i < 1000; ++i) {
    pthread_spin_lock(&spin_lock);
    clock_ns(CLOCK_MONOTONIC);
    if (i % 300 == 0) usleep(20);
    ++count;
    pthread_spin_unlock(&spin_lock);
  }
  return unused;
}

static void pausing(void) {
  in_two_threads(count_under_lock);
  printf("%ld\n", count);
}

static atomic_flag flag = ATOMIC_FLAG_INIT;
static long last_holder;

// Ends only once the lock has changed hands so often. All calls but sched_yield are made under it.
static void* take_turns(void* self) {
  for (int more = 1; more;) {
    while (atomic_flag_test_and_set(&flag)) sched_yield();
    const long now = clock_ns(CLOCK_MONOTONIC);
    if (last_holder != (long)self && ++count <= 6) printf("%ld\n", now);
    last_holder = (long)self;
    more = count < 6;
    atomic_flag_clear(&flag);
  }
  return NULL;
}

static void yielding(void) { in_two_threads(take_turns); }

// The jump to its stub has no room, so this pause traps.
static void* await_count(void* self) {
  if (self) usleep(10);
  if (self) count = 1;
  asm volatile("jmp 2f; 1: pause; 2: cmpq $0, %0; je 1b" : : "m"(count) : "memory", "cc");
  return NULL;
}

static void trapping(void) {
  in_two_threads(await_count);
  puts("seen");
}

MAIN_WITH_CASES(CASE(pausing), CASE(yielding), CASE(trapping))
