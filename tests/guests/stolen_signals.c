// A signal to the process wakes its oldest thread, and another is running.
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <sys/time.h>

#include "cases.h"

static volatile int taker;

static void note_taker(int signal) { taker = signal != 0 && gettid() == getpid() ? 1 : 2; }

static void* signal_and_take(void* unused) {
  sigset_t none;
  sigemptyset(&none);
  usleep(90000);
  kill(getpid(), SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &none, NULL);
  return unused;
}

// Prints how long each wait of 100 ms took.
static void timeouts(void) {
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = note_taker}, NULL);
  const struct timespec limit = timespec_of(100000000);
  sigset_t other;
  sigemptyset(&other);
  sigaddset(&other, SIGUSR2);
  for (int kind = 0, word = 0; kind < 5; ++kind) {
    pthread_t thread;
    pthread_create(&thread, NULL, signal_and_take, NULL);
    const long start = clock_ns(CLOCK_MONOTONIC);
    if (kind == 0) poll(NULL, 0, 100);
    if (kind == 1) nanosleep(&limit, NULL);
    if (kind == 2) epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 100);
    if (kind == 3) syscall(SYS_futex, &word, FUTEX_WAIT, 0, &limit);
    if (kind == 4) sigtimedwait(&other, NULL, &limit);
    printf("%ld ms, taken by %d\n", (clock_ns(CLOCK_MONOTONIC) - start) / 1000000, taker);
    pthread_join(thread, NULL);
  }
}

static void* read_clock(void* unused) {
  while (taker == 0) clock_ns(CLOCK_MONOTONIC);
  return unused;
}

static void tick(void) {
  taker = 0;
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = note_taker}, NULL);
  pthread_t thread;
  pthread_create(&thread, NULL, read_clock, NULL);
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 5}, NULL);
  usleep(50);
  pthread_join(thread, NULL);
  printf("taken by %d\n", taker);
}

static void ticks(void) {
  for (int i = 0; i < 20; ++i) tick();
}

MAIN_WITH_CASES(CASE(timeouts), CASE(ticks))
