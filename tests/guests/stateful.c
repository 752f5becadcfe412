// stateful INDEX HOSTS: keeps state in every place that a checkpoint must cover, stirs it with packets from
// the previous host, and prints a running sum of it all. A second thread and a second process do likewise.
#include <arpa/inet.h>
#include <fcntl.h>
#include <fenv.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kRounds = 40, kPage = 4096, kPort = 7000, kBurst = 12 };

static __thread uint64_t thread_sum = 1;
static uint64_t* shared;   // between the processes
static uint64_t* sparse;   // a gigabyte, mostly untouched, and closed between rounds
static uint64_t* in_file;  // a private copy of this program's first page
static uint64_t* written;  // a file that it made
static volatile uint64_t from_thread;

static void require(int condition) {
  if (!condition) abort();
}

static void* map(size_t bytes, int flags, int fd) {
  void* memory = mmap(NULL, bytes, PROT_READ | PROT_WRITE, flags, fd, 0);
  require(memory != MAP_FAILED);
  return memory;
}

// Sleeps with a value that lives only in the upper half of a vector register.
__attribute__((target("avx2"))) static uint64_t sleep_holding(uint64_t value, long ns) {
  const struct timespec time = {0, ns};
  long call = SYS_nanosleep;
  __asm__ volatile(
      "vmovq %1, %%xmm9; vpermq $0, %%ymm9, %%ymm9; syscall; vpermq $0xff, %%ymm9, %%ymm9; vmovq %%xmm9, %1"
      : "+a"(call), "+b"(value)
      : "D"(&time), "S"(0)
      : "rcx", "r11", "xmm9", "memory");
  return value;
}

static void stir(uint64_t value) { thread_sum = (thread_sum ^ value) * 0x9e3779b97f4a7c15 + fegetround(); }

static void* run_thread(void* unused) {
  fesetround(FE_UPWARD);
  for (int round = 0; round < kRounds; ++round) {
    stir(sleep_holding(thread_sum, 7100) + *shared);
    from_thread = thread_sum;
  }
  return unused;
}

static void run_child(void) {
  for (int round = 0; round < kRounds / 2; ++round) {
    stir(sleep_holding(thread_sum, 9300));
    *shared += thread_sum;
  }
  _exit(0);
}

// A burst takes the NIC some microseconds, so checkpoints find packets queued on both sides.
static void exchange(int fd, const struct sockaddr_in* next) {
  uint64_t packet[500];
  for (int i = 0; i < kBurst; ++i) {
    for (size_t word = 0; word < 500; ++word) packet[word] = thread_sum + word * i;
    sendto(fd, packet, i % 3 ? sizeof packet : 64, 0, (const struct sockaddr*)next, sizeof *next);
  }
  stir(sleep_holding(thread_sum, 11000));
  for (ssize_t got; (got = recv(fd, packet, sizeof packet, MSG_DONTWAIT)) > 0;)
    stir(packet[0] + packet[got / 8 - 1]);
}

// Every host uses the same key, and nothing holds the segment between rounds.
static void stir_segment(int round) {
  static uint64_t left_there;
  uint64_t* segment = shmat(shmget(kPort, kPage, round == 0 ? IPC_CREAT | IPC_EXCL | 0600 : 0), NULL, 0);
  require(segment != MAP_FAILED && *segment == left_there);
  *segment = left_there = thread_sum;
  require(shmdt(segment) == 0);
}

static void stir_memory(int round) {
  require(mprotect(sparse, 1 << 30, PROT_READ | PROT_WRITE) == 0);
  stir(sparse[(size_t)(round + 7) % 8 << 24] + in_file[0] + in_file[1] + *written + *shared + from_thread);
  sparse[(size_t)round % 8 << 24] = *written = thread_sum;
  in_file[0] = round % 2 ? thread_sum : 0;
  require(mprotect(sparse, 1 << 30, PROT_NONE) == 0);
}

int main(int count, char** words) {
  require(count == 3);
  const uint32_t next_host = (strtoul(words[1], NULL, 10) + 1) % strtoul(words[2], NULL, 10);
  const struct sockaddr_in here = {AF_INET, htons(kPort)};
  const struct sockaddr_in next = {AF_INET, htons(kPort), {htonl(0xc6120001 + next_host)}};
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  require(bind(fd, (const struct sockaddr*)&here, sizeof here) == 0);

  const int file = open("state", O_RDWR | O_CREAT, 0644);
  require(ftruncate(file, kPage) == 0);
  written = map(kPage, MAP_SHARED, file);
  in_file = map(kPage, MAP_PRIVATE, open(words[0], O_RDONLY));
  shared = map(kPage, MAP_SHARED | MAP_ANONYMOUS, -1);
  sparse = map(1 << 30, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1);
  stir(next_host);

  const pid_t child = fork();
  if (child == 0) run_child();
  pthread_t thread;
  require(child > 0 && pthread_create(&thread, NULL, run_thread, NULL) == 0);
  for (int round = 0; round < kRounds; ++round) {
    exchange(fd, &next);
    stir_memory(round);
    stir_segment(round);
    printf("%d %lx\n", round, thread_sum);
  }
  int status = 1;
  require(pthread_join(thread, NULL) == 0 && waitpid(child, &status, 0) == child && status == 0);
  puts("done");
  return 0;
}
