// Shows what a host's own clock does to programs. Only for emulated runs.
#include <arpa/inet.h>
#include <linux/futex.h>
#include <linux/net_tstamp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <unistd.h>
#include <x86intrin.h>

static const long kSecond = 1000000000;

// Both count from what a true clock shows when the run begins.
static long real_ns(struct timespec time) { return (time.tv_sec - 1893456000) * kSecond + time.tv_nsec; }

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (time.tv_sec - 1000) * kSecond + time.tv_nsec;
}

static long time_of_day_us(void) {
  struct timeval time;
  gettimeofday(&time, NULL);
  return (time.tv_sec - 1893456000) * 1000000 + time.tv_usec;
}

static int socket_to_h1(void) {
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  const struct sockaddr_in to = {AF_INET, htons(9), {inet_addr("198.18.0.2")}};
  if (connect(fd, (const struct sockaddr*)&to, sizeof to) != 0) abort();
  return fd;
}

static void tell(int fd, long number) {
  const long message[2] = {number, now()};
  send(fd, message, sizeof message, 0);
}

// Prints for each datagram: its number, when it was sent and read, and the stack's and the NIC's stamps.
static void sink(void) {
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  const int stamps = SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_RX_SOFTWARE |
                     SOF_TIMESTAMPING_RAW_HARDWARE | SOF_TIMESTAMPING_RX_HARDWARE;
  setsockopt(fd, SOL_SOCKET, SO_TIMESTAMPING, &stamps, sizeof stamps);
  setsockopt(fd, SOL_SOCKET, SO_RCVBUFFORCE, &(int){16 << 20}, sizeof(int));
  const struct sockaddr_in own = {AF_INET, htons(9)};
  if (bind(fd, (const struct sockaddr*)&own, sizeof own) != 0) abort();
  for (;;) {
    long message[2], control[16] = {0};
    struct timespec times[3];
    struct msghdr header = {NULL, 0, &(struct iovec){message, sizeof message}, 1, control, sizeof control};
    if (recvmsg(fd, &header, 0) < 0) abort();
    memcpy(times, CMSG_DATA((struct cmsghdr*)control), sizeof times);
    printf("%ld %ld %ld %ld %ld\n", message[0], message[1], now(), real_ns(times[0]), real_ns(times[2]));
  }
}

// Prints how long each send took, with two clock reads.
static void source(long count, long gap_ns) {
  const int fd = socket_to_h1();
  for (long number = 0; number < count; ++number) {
    const long start = now();
    tell(fd, number);
    printf("%ld\n", now() - start);
    nanosleep(&(struct timespec){0, gap_ns}, NULL);
  }
}

static void do_nothing(int signal) { (void)signal; }

// Waits 100 ms in every way, and tells h1 its real time after each.
static void waits(void) {
  const int fd = socket_to_h1(), timer = timerfd_create(CLOCK_MONOTONIC, 0), poller = epoll_create(1);
  const struct timespec length = {0, kSecond / 10};
  struct timeval short_length = {0, 100000};
  setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &short_length, sizeof short_length);
  signal(SIGALRM, do_nothing);
  for (int way = 0; way <= 9; ++way) {
    struct timespec real;
    clock_gettime(CLOCK_REALTIME, &real);
    tell(fd, real_ns(real));
    real.tv_nsec += length.tv_nsec;
    const struct timespec due = {real.tv_sec + real.tv_nsec / kSecond, real.tv_nsec % kSecond};
    if (way == 0) nanosleep(&length, NULL);
    if (way == 1) clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &due, NULL);
    if (way == 2) poll(NULL, 0, 100);
    if (way == 3) epoll_wait(poller, &(struct epoll_event){0}, 1, 100);
    if (way == 4) syscall(SYS_futex, &(int){0}, FUTEX_WAIT, 0, &length);
    if (way == 5 && (timerfd_settime(timer, 0, &(struct itimerspec){.it_value = length}, NULL) != 0 ||
                     read(timer, &(long){0}, sizeof(long)) < 0))
      abort();
    if (way == 6 && setitimer(ITIMER_REAL, &(struct itimerval){.it_value = short_length}, NULL) == 0) pause();
    if (way == 7) select(0, NULL, NULL, NULL, &short_length);
    if (way == 8) recv(fd, &(char){0}, 1, 0);
  }
}

// Polls each kind of clock for 2 ms. Prints the rounds, the time, and the CPU time.
static void* spin(void* unused) {
  long rounds[3] = {0};
  for (const long end = now() + 2000000; now() < end;) ++rounds[0];
  for (const unsigned long end = __rdtsc() + 5000000; __rdtsc() < end;) ++rounds[1];
  for (const long end = time_of_day_us() + 2000; time_of_day_us() < end;) ++rounds[2];
  struct timespec used;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  printf("%ld %ld %ld %ld %ld\n", rounds[0], rounds[1], rounds[2], now(), used.tv_nsec);
  return unused;
}

static volatile sig_atomic_t has_expired;
static void expire(int signal) { has_expired = signal; }

// Polls until a timer of 5 ms of CPU time expires. Prints the time and the CPU time.
static void profile(void) {
  signal(SIGPROF, expire);
  setitimer(ITIMER_PROF, &(struct itimerval){.it_value = {0, 5000}}, NULL);
  while (!has_expired) sched_yield();
  struct timespec used;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  printf("%ld %ld\n", now(), used.tv_nsec);
}

int main(int count, char** words) {
  setlinebuf(stdout);
  if (strcmp(words[1], "sink") == 0) sink();
  if (strcmp(words[1], "source") == 0) source(strtol(words[2], NULL, 10), strtol(words[3], NULL, 10));
  if (strcmp(words[1], "waits") == 0) waits();
  if (strcmp(words[1], "profile") == 0) profile();
  if (strcmp(words[1], "spin") == 0) {
    pthread_t second = 0;
    if (count > 2) pthread_create(&second, NULL, spin, NULL);
    spin(NULL);
    if (count > 2) pthread_join(second, NULL);
  }
}
