// What programs do at the SIGTERM that ends a run.
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <sys/mman.h>

#include "cases.h"

static void await_end(void) {
  sigset_t term;
  sigemptyset(&term);
  sigaddset(&term, SIGTERM);
  sigprocmask(SIG_BLOCK, &term, NULL);
  sigwaitinfo(&term, NULL);
  puts("half");
}

static void crash(void) {
  await_end();
  raise(SIGSEGV);
}

static void give_up(void) {
  await_end();
  exit(3);
}

static void linger(void) {
  await_end();
  sleep(3);
  puts("whole");
}

static void stay(void) {
  await_end();
  sleep_forever();
}

static void poll_on(void) {
  await_end();
  for (;;) {
    const long start = clock_ns(CLOCK_MONOTONIC);
    while (clock_ns(CLOCK_MONOTONIC) < start + 500000000) sched_yield();
    puts("on");
  }
}

static void ignore(void) {
  signal(SIGTERM, SIG_IGN);
  for (;; usleep(4000)) puts("on");
}

static void loop(void) {
  await_end();
  for (;;) asm volatile("");
}

// Dies of the signal, with stores in many mappings of one file.
static void trace(void) {
  enum { kBytes = 16 << 20 };
  for (int i = 0; i < 80; ++i) {
    const int file = open("trace", O_RDWR | O_CREAT, 0644);
    if (ftruncate(file, kBytes) != 0) return;
    memset(mmap(NULL, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), 't', i == 0 ? kBytes : 1);
  }
  sleep_forever();
}

MAIN_WITH_CASES(CASE(crash), CASE(give_up), CASE(linger), CASE(stay), CASE(poll_on), CASE(ignore), CASE(loop),
                CASE(trace))
