// How a program times its own work: the rate of rdtsc, and its share of a core.
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <x86intrin.h>

#include "cases.h"

static void execute(long instructions) {
  long rounds = instructions / 2;
  asm volatile("1: dec %0; jnz 1b" : "+r"(rounds) : : "cc");
}

// STEPS has two reads of each kind, if the rate matters: r for rdtsc, and c for a clock or t for the time of
// day. Between them w works, b works briefly, i for an instant, s sleeps, p makes a call, and l loops on the
// clock. 0 forgets earlier reads. Prints the rate in MHz.
static void calibrating(void) {
  long cycles = 0, ns = 0;
  for (const char* step = getenv("STEPS"); *step; ++step) {
    struct timeval day;
    if (*step == 'r') cycles = (long)__rdtsc() - cycles;
    if (*step == 'c') ns = clock_ns(CLOCK_MONOTONIC) - ns;
    if (*step == 't' && gettimeofday(&day, NULL) == 0) ns = (day.tv_sec * 1000000 + day.tv_usec) * 1000 - ns;
    if (*step == 'w') execute(10000000);
    if (*step == 'b') execute(300000);
    if (*step == 'i') execute(5000);
    if (*step == '0') cycles = ns = 0;
    if (*step == 's') usleep(5000);
    if (*step == 'p') getppid();
    if (*step != 'l') continue;
    for (const long end = clock_ns(CLOCK_MONOTONIC) + 2000000; clock_ns(CLOCK_MONOTONIC) < end;) {
    }
  }
  printf("%.1f\n", 1e3 * (double)cycles / (double)ns);
}

static sem_t is_stamped;
static volatile long stamp;

static void* take_stamp(void* unused) {
  sem_wait(&is_stamped);
  printf("%ld\n", (long)__rdtsc() - stamp);
  return unused;
}

// Prints how many ticks a stamp takes to another thread, after what looks like a calibration.
static void handing_over(void) {
  pthread_t other;
  sem_init(&is_stamped, 0, 0);
  pthread_create(&other, NULL, take_stamp, NULL);
  usleep(100);
  clock_ns(CLOCK_MONOTONIC);
  getpid(), getppid();
  stamp = (long)__rdtsc();
  execute(10000);
  stamp = (long)__rdtsc();
  sem_post(&is_stamped);
  pthread_join(other, NULL);
}

enum { kThreadsMax = 8 };
static long rounds_of[kThreadsMax], niceness_of[kThreadsMax], begin_ns, end_ns;

static void* work_nicely(void* number) {
  setpriority(PRIO_PROCESS, 0, (int)niceness_of[(long)number]);
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME,
                  &(struct timespec){begin_ns / 1000000000, begin_ns % 1000000000}, NULL);
  long rounds = 0;
  for (; clock_ns(CLOCK_MONOTONIC) < end_ns; ++rounds) execute(2000);
  rounds_of[(long)number] = rounds;
  return NULL;
}

// A thread for each number in NICENESS works for MICROSECONDS. Prints their rounds.
static void sharing(void) {
  pthread_t threads[kThreadsMax];
  begin_ns = clock_ns(CLOCK_MONOTONIC) + 1000000;
  end_ns = begin_ns + 1000 * strtol(getenv("MICROSECONDS"), NULL, 10);
  long count = 0;
  for (char* rest = getenv("NICENESS"); *rest; ++count) {
    niceness_of[count] = strtol(rest, &rest, 10);
    pthread_create(&threads[count], NULL, work_nicely, (void*)count);
  }
  for (long i = 0; i < count; ++i) {
    pthread_join(threads[i], NULL);
    printf("%ld\n", rounds_of[i]);
  }
}

MAIN_WITH_CASES(CASE(calibrating), CASE(handing_over), CASE(sharing))
