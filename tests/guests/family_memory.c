// A tree of processes that write, discard, replace, move and protect the memory that they have inherited, and
// print sums of it.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kPage = 4096, kPages = 96, kWritable = PROT_READ | PROT_WRITE };

static void must(int has_worked) {
  if (!has_worked) abort();
}

static void change(char* area, int file) {
  const size_t pages = 1 + rand() % 24, bytes = pages * kPage;
  char* at = area + rand() % (kPages - pages + 1) * kPage;
  switch (rand() % 8) {
    case 0:
      must(madvise(at, bytes, MADV_DONTNEED) == 0);
      break;
    case 1:
      must(mmap(at, bytes, kWritable, MAP_PRIVATE | MAP_FIXED | MAP_ANONYMOUS, -1, 0) == at);
      break;
    case 2:
    case 3:
      must(mmap(at, bytes, kWritable, MAP_PRIVATE | MAP_FIXED, file, (off_t)(rand() % 4) * kPage) == at);
      break;
    default:
      for (size_t page = 0; page < pages; page += 1 + rand() % 2)
        memset(at + page * kPage, rand() % 3, kPage);
  }
}

int main(int argc, char** argv) {
  const int file = open(argv[argc - 1], O_RDONLY);
  const size_t bytes = (size_t)kPages * kPage;
  char* area = mmap(NULL, bytes, kWritable, MAP_PRIVATE, file, 0);
  size_t heap_bytes = bytes;
  char* heap = mmap(NULL, heap_bytes, kWritable, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  must(area != MAP_FAILED && heap != MAP_FAILED);
  unsigned name = 1;
  for (int round = 0; round < 12; ++round) {
    if (round % 2 == 1 && round < 8) srand(name = 2 * name + (fork() == 0));
    for (int i = 0; i < 4; ++i) change(area, file);
    must((heap = mremap(heap, heap_bytes, heap_bytes + kPage, MREMAP_MAYMOVE)) != MAP_FAILED);
    heap_bytes += kPage;
    heap[rand() % (heap_bytes / kPage) * kPage] = (char)name;
    must(mprotect(area + (size_t)(rand() % 80) * kPage, (size_t)16 * kPage,
                  rand() % 2 ? PROT_READ : PROT_NONE) == 0);
    usleep(1000);
    must(mprotect(area, bytes, kWritable) == 0);
    uint64_t sum = 0;
    for (size_t at = 0; at < bytes; at += 512) sum = sum * 31 + (unsigned char)area[at];
    for (size_t at = 0; at < heap_bytes; at += kPage) sum = sum * 31 + (unsigned char)heap[at];
    dprintf(1, "%u %d %lx\n", name, round, sum);
  }
  for (int status; wait(&status) > 0;) must(status == 0);
}
