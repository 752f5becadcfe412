// Threads that wait for each other without blocking.
#include <arpa/inet.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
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

static int sleeps;

// Ends only once the lock has changed hands so often. All calls but the waiter's are made under it.
static void* take_turns(void* self) {
  for (int more = 1; more;) {
    while (atomic_flag_test_and_set(&flag)) sleeps ? usleep(3) : sched_yield();
    const long now = clock_ns(CLOCK_MONOTONIC);
    if (last_holder != (long)self && ++count <= 6) printf("%ld\n", now);
    last_holder = (long)self;
    more = count < 6;
    atomic_flag_clear(&flag);
  }
  return NULL;
}

static void yielding(void) { in_two_threads(take_turns); }

static void sleeping(void) {
  sleeps = 1;
  yielding();
}

static volatile long turn, rung;

__attribute__((noipa)) static long read_turn(void) { return turn; }
static void ring(int signal) { rung = signal; }

// One waits by a call of a function, and the other by an exchange that changes nothing.
static void* pass_turn(void* self) {
  for (int round = 0; round < 2; ++round) {
    if (self) {
      while (read_turn() == 0) continue;
      turn = 0;
    } else {
      while (atomic_flag_test_and_set(&flag)) continue;
    }
    usleep(300000);
    printf("%ld\n", clock_ns(CLOCK_MONOTONIC));
    self ? atomic_flag_clear(&flag) : (void)(turn = 1);
  }
  return NULL;
}

static void bare(void) {
  in_two_threads(pass_turn);
  signal(SIGALRM, ring);
  alarm(1);
  while (!rung) continue;
  printf("%ld\n", clock_ns(CLOCK_MONOTONIC));
}

// Its registers are the same in each round, but its memory is not.
static void* count_down(void* self) {
  static volatile long left = 300000000;
  if (self) printf("%ld\n", left);
  if (!self) asm volatile("1: decq %0; jz 2f; xor %%eax, %%eax; jmp 1b; 2:" : "+m"(left) : : "rax", "cc");
  return NULL;
}

static void counting(void) { in_two_threads(count_down); }

static atomic_long sequence, spins;
static atomic_int is_written;

static void* await_writer(void* unused) {
  while (!is_written) sched_yield();
  return unused;
}

// The writer makes no call while the sequence is odd. Each reader's spin counts, so nothing else could end
// it.
static void* write_or_read(void* self) {
  for (int i = 0; !self && i < 100000; ++i) {
    ++sequence;
    ++count;
    ++sequence;
    clock_ns(CLOCK_MONOTONIC);
  }
  is_written |= !self;
  for (int i = 0; !is_written; ++i) {
    while (sequence % 2 != 0) ++spins;
    i < 2000 ? sched_yield() : clock_ns(CLOCK_MONOTONIC);
  }
  return NULL;
}

static void sequence_lock(void) {
  pthread_t bystander;
  pthread_create(&bystander, NULL, await_writer, NULL);
  in_two_threads(write_or_read);
  pthread_join(bystander, NULL);
  printf("%ld\n", count);
}

__attribute__((noipa)) static long read_under_lock(void) {
  while (atomic_flag_test_and_set(&flag)) continue;
  const long seen = turn;
  atomic_flag_clear(&flag);
  return seen;
}

// As Go's sweeper does: a long round, which changes memory and changes it back.
static void* look_under_lock(void* self) {
  if (self) usleep(10);
  if (self) printf("%d\n", atomic_flag_test_and_set(&flag));
  if (self) atomic_flag_clear(&flag);
  if (self) turn = 1;
  for (long seen = 0; !seen;) {
    for (int i = 0; i < 20; ++i) seen |= read_under_lock();
  }
  return NULL;
}

static void undoing(void) { in_two_threads(look_under_lock); }

static void alone(void) {
  while (!rung) continue;
}

static void* park_or_exit(void* self) {
  while (!self) continue;
  usleep(1000);
  puts("done");
  exit(0);
}

static void parked(void) { in_two_threads(park_or_exit); }

static void signalled_by_packet(void) {
  const int socket_fd = socket(AF_INET, SOCK_DGRAM, 0);
  const struct sockaddr_in address = {AF_INET, htons(9)};
  if (bind(socket_fd, (const void*)&address, sizeof address) != 0) return;
  signal(SIGIO, ring);
  fcntl(socket_fd, F_SETOWN, getpid());
  fcntl(socket_fd, F_SETFL, O_ASYNC);
  alone();
  puts("arrived");
}

static long numbers[8];

// Loops in which the registers but for the vectors stay as they are. Taken for spins, they would let time
// pass.
#define VECTOR_LOOP(step, test)                                                                          \
  asm volatile(                                                                                          \
      "vpxor %%xmm0, %%xmm0, %%xmm0; vmovdqu %%ymm0, (%0); vmovdqu 32(%0), %%ymm1; vpslld $28, %%ymm1, " \
      "%%ymm2; 1:" step "; " test "; vzeroall"                                                           \
      :                                                                                                  \
      : "D"(numbers)                                                                                     \
      : "xmm0", "xmm1", "xmm2", "memory", "cc")

static void* count_in_vectors(void* self) {
  if (self) usleep(10);
  if (self) printf("%ld\n", count);
  if (self) return NULL;
  numbers[7] = 1;
  VECTOR_LOOP("vpaddq %%ymm1, %%ymm0, %%ymm0", "vptest %%ymm2, %%ymm0; jz 1b");
  VECTOR_LOOP("vpaddq (%0), %%ymm1, %%ymm0; vmovdqu %%ymm0, (%0)",
              "vptest %%ymm2, %%ymm0; vpxor %%xmm0, %%xmm0, %%xmm0; jz 1b");
  count = 1;
  return NULL;
}

static void counting_in_vectors(void) { in_two_threads(count_in_vectors); }

// As the reader of a sequence lock copies a struct, with SSE and with AVX.
static void* copy_until_set(void* self) {
  for (int i = 0; self && i < 2; ++i) {
    usleep(10);
    ++turn;
  }
  while (turn < 1)
    asm volatile("movups (%0), %%xmm0; movups %%xmm0, 32(%0)" : : "r"(numbers) : "xmm0", "memory");
  while (turn < 2)
    asm volatile("vmovdqu (%0), %%ymm9; vpshufb %%ymm9, %%ymm9, %%ymm9; vmovdqu %%ymm9, 32(%0); vzeroupper"
                 :
                 : "r"(numbers)
                 : "xmm9", "memory");
  return NULL;
}

static void copying(void) {
  in_two_threads(copy_until_set);
  puts("copied");
}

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

static atomic_int is_held;

#define RUN(instruction) \
  asm volatile("mov $0, %%eax; " instruction : : : "rax", "rbx", "rcx", "rdx", "xmm0", "memory")

static void* count_among_emulated(void* unused) {
  for (int i = 0; i < 20000; ++i) {
    while (atomic_exchange(&is_held, 1)) {
      RUN("pause");
      RUN("cpuid");
      RUN("rcpss %%xmm0, %%xmm0");
    }
    RUN("rdtsc");
    ++count;
    is_held = 0;
  }
  return unused;
}

static void emulated(void) {
  pthread_t third;
  pthread_create(&third, NULL, count_among_emulated, NULL);
  in_two_threads(count_among_emulated);
  pthread_join(third, NULL);
  printf("%ld\n", count);
}

static volatile long rounds_waited, is_awaited;

static void* count_rounds(void* self) {
  if (self) is_awaited = 1;
  while (!is_awaited) ++rounds_waited;
  return NULL;
}

static void counting_rounds(void) {
  in_two_threads(count_rounds);
  printf("%ld\n", rounds_waited);
}

// Says how far it has come, for ever.
static void reporting(void) {
  for (;;) {
    if (++rounds_waited % 1000000 == 0) printf("%ld\n", rounds_waited / 1000000);
  }
}

MAIN_WITH_CASES(CASE(pausing), CASE(yielding), CASE(trapping), CASE(sleeping), CASE(bare), CASE(counting),
                CASE(sequence_lock), CASE(undoing), CASE(alone), CASE(emulated), CASE(parked),
                CASE(signalled_by_packet), CASE(counting_in_vectors), CASE(copying), CASE(counting_rounds),
                CASE(reporting))
