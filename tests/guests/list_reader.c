// Reads its list of flows in the way that its second argument names, and prints a hash of what it saw.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

static uint64_t hash;

static void see(const char* bytes, size_t count) {
  for (size_t i = 0; i < count; ++i) hash = (hash ^ (unsigned char)bytes[i]) * 0x100000001b3;
}

static void require(int condition) {
  if (!condition) abort();
}

// It sleeps on the way, so that it may be moved or restored.
static void see_slowly(const char* text, size_t size) {
  for (size_t at = 0; at < size; at += 30000) {
    see(text + at, size - at < 30000 ? size - at : 30000);
    see(text + at / 2, 1);
    usleep(100);
  }
}

int main(int count, char** arguments) {
  require(count == 3);
  const char* way = arguments[2];
  const int fd = open(arguments[1], O_RDONLY);
  const size_t size = lseek(fd, 0, SEEK_END), half = size / 2 & -4096, whole = (size + 4095) & -4096;
  char* text = mmap(NULL, size, PROT_READ, strcmp(way, "shared") == 0 ? MAP_SHARED : MAP_PRIVATE, fd, 0);
  require(text != MAP_FAILED);
  see(text + half, 5000);
  if (strcmp(way, "read") == 0) {
    static char buffer[70001];
    for (size_t at = 0, step = 1; at < size; at += step, step = step * 3 % sizeof buffer, usleep(10))
      see(buffer, pread(fd, buffer, step, (off_t)at));
  } else if (strcmp(way, "scattered") == 0) {
    for (int i = 0; i < 20000; ++i) see(text + hash % (size - 8), 8);
  } else if (strcmp(way, "call") == 0) {
    require(write(open("copy", O_WRONLY | O_CREAT, 0600), text, size) == (ssize_t)size);
  } else if (strcmp(way, "changed") == 0) {
    require(mprotect(text + half, 4096, PROT_READ | PROT_WRITE) == 0);
    text[half] = '!';
  } else if (strcmp(way, "moved") == 0) {
    char* place = mmap(NULL, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    require((text = mremap(text, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, place)) == place);
    require(madvise(text, size, MADV_DONTNEED) == 0);
  } else if (strcmp(way, "patched") == 0) {  // mremap takes only one mapping, so its parts must join.
    require(mprotect(text, size, PROT_READ) == 0);
    require(mmap(text + half, 4096, PROT_READ, MAP_PRIVATE | MAP_FIXED, fd, (off_t)half) == text + half);
    require(mremap(text, size, size, 0) == text);
  } else if (strcmp(way, "forked") == 0 && fork() != 0) {
    wait(NULL);
  }
  see_slowly(text, whole);
  printf("%zu %016lx\n", size, hash);
}
