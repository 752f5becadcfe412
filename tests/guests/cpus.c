// What a counted CPU and several cores look like from inside. Times are printed in nanoseconds.
#include <arpa/inet.h>
#include <cpuid.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <x86intrin.h>

#include "cases.h"

enum { kThreadsMax = 8, kMillion = 1000000 };

static void execute(long instructions) {
  long rounds = instructions / 2;
  asm volatile("1: dec %0; jnz 1b" : "+r"(rounds) : : "cc");
}

static int pin(long core) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  return sched_setaffinity(0, sizeof cores, &cores);
}

static long in_threads(long count, void* (*work)(void*)) {
  pthread_t threads[kThreadsMax];
  const long start = clock_ns(CLOCK_MONOTONIC);
  for (long i = 0; i < count; ++i) pthread_create(&threads[i], NULL, work, (void*)i);
  for (long i = 0; i < count; ++i) pthread_join(threads[i], NULL);
  return clock_ns(CLOCK_MONOTONIC) - start;
}

#define SHOW_TIME(name, ...)                                     \
  do {                                                           \
    const long start = clock_ns(CLOCK_MONOTONIC);                \
    __VA_ARGS__;                                                 \
    printf("%s %ld\n", name, clock_ns(CLOCK_MONOTONIC) - start); \
  } while (0)

static char buffer[kMillion];

static void send_many(long count, long bytes) {
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  const struct sockaddr_in to = {AF_INET, htons(9), {inet_addr("198.18.0.2")}};
  for (long i = 0; i < count; ++i) sendto(fd, buffer, bytes, 0, (const void*)&to, sizeof to);
  close(fd);
}

static long time_to_crash(long instructions) {
  const long start = clock_ns(CLOCK_MONOTONIC);
  if (fork() == 0) {
    execute(instructions);
    __builtin_trap();
  }
  wait(NULL);
  return clock_ns(CLOCK_MONOTONIC) - start;
}

static void costs(void) {
  char* to = buffer;
  long bytes = sizeof buffer;
  SHOW_TIME("instructions", execute(kMillion));
  SHOW_TIME("stores", asm volatile("rep stosb" : "+D"(to), "+c"(bytes) : "a"(1) : "memory"));
  SHOW_TIME("calls", for (int i = 0; i < 1000; ++i) getppid());
  SHOW_TIME("clocks", for (int i = 0; i < 1000; ++i) clock_ns(CLOCK_MONOTONIC));
  time_to_crash(2);  // binds its functions
  printf("crash %ld\n", time_to_crash(10002) - time_to_crash(2));
  SHOW_TIME("packets", send_many(1000, 1000));
}

static void* compute(void* unused) {
  execute(10 * kMillion);
  return unused;
}

static void* compute_on_last(void* unused) { return pin(3) == 0 ? compute(unused) : NULL; }
static void compute_alone(void) { compute(NULL); }

static void* send_some(void* unused) {
  send_many(500, 1);
  return unused;
}

static void computing(void) {
  for (long count = 1; count <= kThreadsMax; count *= 2)
    printf("%ld %ld\n", count, in_threads(count, compute));
  printf("pinned %ld\n", in_threads(3, compute_on_last));
  printf("cpu %ld\n", clock_ns(CLOCK_PROCESS_CPUTIME_ID));
  SHOW_TIME("processes", for (int i = 0; i < 4; ++i) start_child(compute_alone);
            while (wait(NULL) > 0) continue);
}

static void sending(void) {
  for (long count = 1; count <= kThreadsMax; count *= 2)
    printf("%ld %ld\n", count, in_threads(count, send_some));
}

static void* show_core(void* unused) {
  unsigned by_call = 0, by_counter = 0, eax = 0, ebx = 0, ecx = 0, edx = 0;
  syscall(SYS_getcpu, &by_call, NULL);
  __rdtscp(&by_counter);
  __cpuid(1, eax, ebx, ecx, edx);
  printf("%d %u %u %u\n", sched_getcpu(), by_call, by_counter, ebx >> 24);
  return unused;
}

static void pinning(void) {
  pin(2);
  show_core(NULL);
  pin(39);
  in_threads(1, show_core);
  printf("%d\n", pin(40));
}

static void start_up(void) {
  execute(100 * kMillion);
  close(open("/dev/null", O_RDONLY));
  printf("first %ld\n", clock_ns(CLOCK_MONOTONIC));
  SHOW_TIME("later", execute(kMillion));
}

static void untimed(void) { execute(kMillion); }

enum { kRecords = 50, kRecordBytes = 10000, kWriters = 4 };
static int common_socket;

static void* write_records(void* self) {
  char record[kRecordBytes];
  memset(record, (int)(long)self, sizeof record);
  for (int i = 0; i < kRecords; ++i) send(common_socket, record, sizeof record, 0);
  return NULL;
}

// Returns the other end. All records fit the buffers, so no write waits for room.
static int connect_common_socket(void) {
  const struct sockaddr_in place = {AF_INET, htons(80), {htonl(INADDR_LOOPBACK)}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0), room = kWriters * kRecords * kRecordBytes;
  common_socket = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(common_socket, SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
  if (bind(listener, (const void*)&place, sizeof place) != 0 || listen(listener, 1) != 0 ||
      connect(common_socket, (const void*)&place, sizeof place) != 0)
    abort();
  return accept(listener, NULL, NULL);
}

static void* write_byte(void* unused) { return send(common_socket, "", 1, 0) == 1 ? unused : NULL; }

static void one_way(void) {
  const int reader = connect_common_socket();
  pthread_t writer;
  SHOW_TIME("byte", pthread_create(&writer, NULL, write_byte, NULL); recv(reader, buffer, 1, 0));
}

static void sharing_a_stream(void) {
  const int reader = connect_common_socket();
  in_threads(kWriters, write_records);
  close(common_socket);
  int whole = 0;
  while (recv(reader, buffer, kRecordBytes, MSG_WAITALL) == kRecordBytes)
    whole += memcmp(buffer, buffer + 1, kRecordBytes - 1) == 0;
  printf("whole %d\n", whole);
}

static _Atomic long datagrams_sent;

static void* send_until_closed(void* self) {
  const struct sockaddr_in to = {AF_INET, htons(9), {inet_addr("198.18.0.2")}};
  while (sendto(common_socket, buffer, 4000, 0, (const void*)&to, sizeof to) > 0) {
    if (++datagrams_sent == 3000) close(common_socket);
  }
  return self;
}

static void closing_amid_sends(void) {
  common_socket = socket(AF_INET, SOCK_DGRAM, 0);
  in_threads(kThreadsMax, send_until_closed);
  printf("%ld\n", datagrams_sent);
}

static volatile long rang, shared;

static void ring(int signal) { rang = signal; }

static void* spin(void* unused) {
  while (!rang) continue;
  return unused;
}

static void profiling(void) {
  signal(SIGPROF, ring);
  setitimer(ITIMER_PROF, &(struct itimerval){.it_value = {0, 40000}}, NULL);
  printf("wall %ld\n", in_threads(4, spin));
  printf("cpu %ld\n", clock_ns(CLOCK_PROCESS_CPUTIME_ID));
}

static void* race(void* self) {
  for (long round = 0; !rang; ++round) {
    shared = (long)((unsigned long)shared * 31 + (unsigned long)self);
    if (round % 5000 == 0) send_many(1, shared & 1023);
  }
  return NULL;
}

// What it prints and sends depends on the exact order of all its threads' instructions.
static void racing(void) {
  signal(SIGALRM, ring);
  ualarm(2000, 0);
  printf("%ld ", in_threads(3, race));
  printf("%ld\n", shared);
}

MAIN_WITH_CASES(CASE(costs), CASE(computing), CASE(sending), CASE(pinning), CASE(start_up), CASE(untimed),
                CASE(profiling), CASE(one_way), CASE(sharing_a_stream), CASE(closing_amid_sends),
                CASE(racing))
