// Counts the rounds of a polling loop in a shared mapping, as DPDK's drivers do, for so many microseconds.
// With `twice`, the loop also ends by what a second mapping of the counter shows.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static long now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

int main(int argc, char** argv) {
  const int fd = memfd_create("counter", 0);
  if (argc != 3 || ftruncate(fd, 8192) != 0) return 1;
  volatile long* words = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  volatile long* seen =
      strcmp(argv[1], "twice") == 0 ? mmap(NULL, 4096, PROT_READ, MAP_SHARED, fd, 4096) : words;
  for (const long end = now_ns() + 1000 * strtol(argv[2], NULL, 10); now_ns() < end && *seen < 1500000;)
    ++words[512];
  printf("%ld\n", words[512]);
}
