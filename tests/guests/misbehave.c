// Does one thing, named by its first argument, that the emulator must survive or report.
#include <arpa/inet.h>
#include <cpuid.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/ucontext.h>
#include <unistd.h>
#include <x86intrin.h>

static const char* argument;

__attribute__((noipa)) static void store_to(volatile int* place) { *place = 1; }

__attribute__((noipa)) static void crash(void) {
  usleep(50);
  puts("about to");
  fflush(stdout);
  store_to(NULL);
  puts("survived");
}

// Its instructions are so slow that the worker's own watchdog comes before their count's.
static void spin_slowly(void) {
  for (;;) asm volatile("clflush (%rsp); mfence; orb $0, (%rsp)");
}

__attribute__((noipa)) static void spin(void) {
  for (;;) __asm__ volatile("");
}

static void babble(void) {
  while (write(STDOUT_FILENO, "more\n", 5) > 0) {
  }
}

static void doze(void) {
  for (int i = 0; i < 10; ++i) usleep(20);
  puts("awake");
}

static struct sockaddr_in address_of(int host, int port) {
  return (struct sockaddr_in){AF_INET, htons(port), {htonl(0xc6120001 + host)}};
}

static void send_to(int fd, int host, int port, int number) {
  const struct sockaddr_in to = address_of(host, port);
  sendto(fd, &number, sizeof number, 0, (const struct sockaddr*)&to, sizeof to);
}

// Writes over the emulator's state for h2: the port's head and lists, the pool's flags, or the runtime's own.
static void scribble(void) {
  static const struct {
    size_t offset, bytes;
  } kPlaces[] = {{0, 64}, {0, 2048}, {4096, 8192}, {128, 64}, {1344 << 10, 4096}, {1342 << 10, 65536}};
  unsigned char* block = (unsigned char*)0x4f0000000000 - (2 * 48 + 4L) * (1 << 30) - (2 << 20);
  const int seed = (int)strtol(argument, NULL, 10);
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  srand(seed);
  for (int round = 0; round < 20; ++round) {
    send_to(fd, 0, 9, round);
    const size_t offset = kPlaces[seed % 6].offset;
    for (size_t i = 0; i <= kPlaces[seed % 6].bytes / 64; ++i)
      block[offset + rand() % kPlaces[seed % 6].bytes] = rand();
    usleep(3);
  }
}

__attribute__((target("rdrnd,rdseed,rdpid,xsave"))) static void unstable(void) {
  unsigned long long random = 0;
  unsigned seed = 0;
  unsigned cpu = 0;
  unsigned leaf[4];
  _rdrand64_step(&random);
  _rdseed32_step(&seed);
  const unsigned long long counter = __rdtscp(&cpu);
  __cpuid_count(7, 0, leaf[0], leaf[1], leaf[2], leaf[3]);
  printf("rdrand %llx rdseed %x rdpid %u rdtscp %llu %u cpuid %x %x xcr0 %llx\n", random, seed, _rdpid_u32(),
         counter, cpu, leaf[1], leaf[2], (unsigned long long)_xgetbv(0));
}

// Prints what differs between CPU models, from fxsave with each form of address.
static void saved_vectors(void) {
  static _Alignas(16) unsigned char area[5][512];
  register unsigned char* r13 asm("r13") = area[3] + 32;
  register long r12 asm("r12") = 2 * 512 / 8;
  asm volatile(
      "fld1; fstp %%st; movq %3, %%xmm9; fxsave %0; fxsave64 512(%1); fxsave (%1, %4, 8);"
      "fxsave -32(%2); fxsave64 1024(%1, %4, 8)"
      :
      : "m"(area), "r"(area), "r"(r13), "r"(0x5eedL), "r"(r12)
      : "memory", "xmm9");
  for (int i = 0; i < 5; ++i) {
    const struct _libc_fpstate* saved = (void*)area[i];
    printf("mask %x ip %lx xmm9 %x\n", saved->mxcr_mask, saved->rip, saved->_xmm[9].element[0]);
  }
}

// Runs machine code that is made at run time.
static unsigned run_generated(const char* bytes) {
  static void* code;
  if (!code) code = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(code, bytes, strlen(bytes));
  return ((unsigned (*)(void))code)();
}

static void generated_rdtsc(void) {
  for (int i = 0; i < 10; ++i, usleep(20)) printf("%u\n", run_generated("\x0f\x31\xc3"));
}

// Prints a word's address and value every millisecond, so that a test can change it from outside.
static void show_word(void) {
  static volatile long word;
  for (;; usleep(1000)) {
    printf("%p %ld\n", (void*)&word, word);
    fflush(stdout);
  }
}

// Prints a random number every millisecond, from an rdrand that is hidden inside another instruction.
static void gamble(void) {
  static const char kHidden[] =
      "PXPXPXPXPXPXPXPXPXPXPXPXPXPX"                          // push %rax; pop %rax
      "\x48\x8d\x05\xf9\xff\xff\xff\x48\x83\xc0\x0e\xff\xd0"  // call a computed address, within...
      "\xb9\x0f\xc7\xf0\xc3\xc3";                             // ...this constant
  for (;; usleep(1000)) {
    printf("%x\n", run_generated(kHidden));
    fflush(stdout);
  }
}

static void flood(void) {
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  for (int i = 0; i < 6000; ++i) send_to(fd, 1, i < 5000 ? 7000 : 7001, i);
}

// Queues megabytes at once, and then sends at a trickle.
static void burst(void) {
  static const char kBytes[4000];
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  const struct sockaddr_in to = address_of(1, 9);
  for (int i = 0; i < 10000; ++i) {
    sendto(fd, kBytes, sizeof kBytes, 0, (const struct sockaddr*)&to, sizeof to);
    if (i > 800) usleep(1);
  }
}

static void count(void) {
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  const struct sockaddr_in here = address_of(1, 7000);
  if (bind(fd, (const struct sockaddr*)&here, sizeof here) != 0) exit(1);
  int seen = 0;
  for (int number = 0; seen < 5000 && recv(fd, &number, sizeof number, 0) > 0 && number == seen;) ++seen;
  printf("%d in order\n", seen);
}

// Makes processes until it may not, each of which sleeps.
static void multiply(void) {
  int made = 0;
  for (pid_t child; (child = fork()) >= 0; ++made) {
    if (child == 0) _exit(usleep(100000));
  }
  printf("%d made\n", made);
}

int main(int words, char** word) {
  static const struct {
    const char* name;
    void (*act)(void);
  } kActs[] = {{"crash", crash},
               {"abort", abort},
               {"spin", spin},
               {"spin_slowly", spin_slowly},
               {"babble", babble},
               {"doze", doze},
               {"scribble", scribble},
               {"flood", flood},
               {"count", count},
               {"burst", burst},
               {"unstable", unstable},
               {"saved_vectors", saved_vectors},
               {"gamble", gamble},
               {"show_word", show_word},
               {"generated_rdtsc", generated_rdtsc},
               {"multiply", multiply}};
  argument = word[words - 1];
  for (size_t i = 0; words > 1 && i < sizeof kActs / sizeof *kActs; ++i) {
    if (strcmp(word[1], kActs[i].name) != 0) continue;
    kActs[i].act();
    return 0;
  }
  return 2;
}
