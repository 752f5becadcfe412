// Cases in which a program watches itself or another: by /proc, CPU-time clocks and their timers.
#include <fcntl.h>
#include <glob.h>
#include <pthread.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <sys/times.h>

#include "cases.h"
#include "transcript.h"

static pthread_t start_thread(void* (*run)(void*), long argument) {
  pthread_t thread;
  pthread_create(&thread, NULL, run, (void*)argument);
  return thread;
}

static void compute(long rounds) {
  for (volatile long i = 0; i < rounds;) i = i + 1;
}

static _Thread_local long worker;
static volatile int samples[3];
static int rest_us;

static void take_sample(int signal) { samples[worker] += signal == SIGPROF; }

static void* work(void* number) {
  worker = (long)number;
  while (samples[0] + samples[1] + samples[2] < 60) {
    const long end = clock_ns(CLOCK_THREAD_CPUTIME_ID) + 130000;
    while (clock_ns(CLOCK_THREAD_CPUTIME_ID) < end) compute(1000);
    if (rest_us) usleep(rest_us);
  }
  return NULL;
}

static void profile(void) {
  signal(SIGPROF, take_sample);
  setitimer(ITIMER_PROF, &(struct itimerval){{0, 1700}, {0, 1700}}, NULL);
  const pthread_t threads[] = {start_thread(work, 1), start_thread(work, 2)};
  for (int i = 0; i < 2; ++i) pthread_join(threads[i], NULL);
  printf("%d %d %d\n", samples[0], samples[1], samples[2]);
}

static void profile_bursts(void) {
  rest_us = 770;
  profile();
}

static void profile_sleeps(void) {
  int cut_short = 0;
  signal(SIGPROF, take_sample);
  setitimer(ITIMER_PROF, &(struct itimerval){{0, 1700}, {0, 1700}}, NULL);
  for (const long end = clock_ns(CLOCK_THREAD_CPUTIME_ID) + 68500000;
       clock_ns(CLOCK_THREAD_CPUTIME_ID) < end;) {
    const long rest = clock_ns(CLOCK_THREAD_CPUTIME_ID) + 133000;
    while (clock_ns(CLOCK_THREAD_CPUTIME_ID) < rest) compute(1000);
    cut_short += usleep(2770) != 0;
  }
  printf("%d %d\n", samples[0], cut_short);
}

static void* spin(void* unused) {
  while (!samples[0]) continue;
  return unused;
}

static void spin_for_days(void) {
  for (int i = 0; i < 64; ++i) start_thread(spin, 0);
  setitimer(ITIMER_PROF, &(struct itimerval){.it_value = {4000L * 3600, 0}}, NULL);
  sleep(48 * 3600 + 1);
  struct itimerval left;
  getitimer(ITIMER_PROF, &left);
  printf("%ld %ld\n", clock_ns(CLOCK_PROCESS_CPUTIME_ID) / 3600000000000, left.it_value.tv_sec / 3600);
}

static void cpu_hours(void) {
  struct rusage usage;
  struct tms ticks;
  wait4(start_child(spin_for_days), NULL, 0, &usage);
  times(&ticks);
  printf("%ld %ld\n", usage.ru_utime.tv_sec / 3600, ticks.tms_cutime / 360000);
}

static long first_number(int fd) {
  char text[32] = "";
  return read(fd, text, sizeof text - 1) > 0 ? atol(text) : -1;
}

static void do_nothing(void) {}

static void first_clock(void) {
  const char* clock = getenv("CLOCK");
  if (clock[0] == '/') first_number(open(clock, O_RDONLY));
  if (strcmp(clock, "sysinfo") == 0) sysinfo(&(struct sysinfo){0});
  if (strcmp(clock, "wait4") == 0) wait4(start_child(do_nothing), NULL, 0, &(struct rusage){0});
  if (strcmp(clock, "touch") == 0) futimens(creat("stamp", 0600), NULL);
  compute(3000000);
  printf("%ld\n", clock_ns(CLOCK_PROCESS_CPUTIME_ID));
}

static void* seek_own_folder(void* unused) {
  char path[40];
  snprintf(path, sizeof path, "/proc/%d/stat", gettid());
  SHOW(first_number(open(path, O_RDONLY)) == gettid());
  snprintf(path, sizeof path, "/proc/*%d", gettid());
  SHOW(glob(path, 0, NULL, &(glob_t){0}) == GLOB_NOMATCH);
  return unused;
}

static void inherited_files(void) {
  const pid_t opener = getpid();
  char folder[40];
  snprintf(folder, sizeof folder, "/proc/%d", opener);
  SHOW(strcmp(realpath("/proc/self", NULL), folder) == 0);
  const int self = open("/proc/self/stat", O_RDONLY), thread = open("/proc/thread-self/stat", O_RDONLY);
  const int numbered = open(folder, O_RDONLY);
  if (fork() == 0) {
    SHOW(first_number(self) == opener);
    SHOW(first_number(thread) == opener);
    SHOW(first_number(openat(numbered, "stat", O_RDONLY)) == opener);
    SHOW(first_number(open("/proc/self/stat", O_RDONLY)) == getpid());
    exit(0);
  }
  wait(NULL);
  pthread_join(start_thread(seek_own_folder, 0), NULL);
}

MAIN_WITH_CASES(CASE(inherited_files), CASE(profile), CASE(profile_bursts), CASE(profile_sleeps),
                CASE(cpu_hours), CASE(first_clock))
