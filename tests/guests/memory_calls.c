// mmap and its relatives. The output must be the same natively and emulated.
#include <fcntl.h>
#include <linux/mempolicy.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "cases.h"
#include "transcript.h"

enum { kPage = 4096, kReadWrite = PROT_READ | PROT_WRITE, kPrivate = MAP_PRIVATE | MAP_ANONYMOUS };

static char* memory;

static char* map_pages(int pages, int flags, int fd) {
  return mmap(NULL, pages * kPage, kReadWrite, flags, fd, 0);
}

// The kernel fills the word if it can be written.
static int is_writable(char* address) { return syscall(SYS_time, address) != -1; }

static void bad_arguments(void) {
  memory = map_pages(2, kPrivate, -1);
  SHOW(mmap(NULL, 0, kReadWrite, kPrivate, -1, 0));
  SHOW(mmap(NULL, kPage, kReadWrite, MAP_ANONYMOUS, -1, 0));
  SHOW(mmap(NULL, kPage, kReadWrite, MAP_PRIVATE, 99, 0));
  SHOW(mmap(NULL, 1L << 60, PROT_NONE, kPrivate, -1, 0));
  SHOW(mmap(memory + 1, kPage, kReadWrite, kPrivate | MAP_FIXED, -1, 0));
  SHOW(mmap(memory, kPage, kReadWrite, kPrivate | MAP_FIXED_NOREPLACE, -1, 0));
  SHOW(map_pages(1, MAP_SHARED, open("/bin/sh", O_RDONLY)));
  SHOW(munmap(memory + 1, kPage));
  SHOW(munmap(memory + kPage, kPage));
  SHOW(munmap(memory + kPage, kPage));
  SHOW(mprotect(memory, 2 * kPage, PROT_READ));
  SHOW(madvise(memory, 2 * kPage, MADV_DONTNEED));
  SHOW(msync(memory, 2 * kPage, MS_SYNC));
  SHOW(mremap(memory + kPage, kPage, 2 * kPage, MREMAP_MAYMOVE));
  SHOW(mprotect(mmap(NULL, kPage, PROT_READ, MAP_SHARED, open("/bin/sh", O_RDONLY), 0), kPage, kReadWrite));
}

static void protection(void) {
  memory = map_pages(3, kPrivate, -1);
  SHOW(mprotect(memory + kPage, 1, PROT_READ));
  for (int page = 0; page < 3; ++page) SHOW(is_writable(memory + page * kPage));
  SHOW(is_writable(memory + kPage - 4));
  memory[100] = 1;
  SHOW(madvise(memory, kPage, MADV_DONTNEED));
  SHOW(memory[100]);
  const unsigned char get_pid[] = {0xb8, SYS_getpid, 0, 0, 0, 0x0f, 0x05, 0xc3};
  memcpy(memory, get_pid, sizeof get_pid);
  SHOW(mprotect(memory, kPage, PROT_READ | PROT_EXEC));
  SHOW(((long (*)(void))memory)() == getpid());
  SHOW((unsigned long)map_pages(1, kPrivate | MAP_32BIT, -1) >> 31);
}

static void advise(char* pages, int count, int advice) {
  for (int page = 0; page < count; page += 2) pages[page * kPage] = 42;
  SHOW(madvise(pages, count * kPage, advice));
  for (int page = 0; page < count; page += 2) SHOW(pages[page * kPage]);
}

static void discard_all(void) { advise(memory, 5, MADV_DONTNEED); }

static void refused_advice(void) {
  advise(map_pages(1, MAP_PRIVATE, open("/bin/sh", O_RDONLY)), 1, MADV_FREE);
  advise(map_pages(1, MAP_SHARED | MAP_ANONYMOUS, -1), 1, MADV_FREE);
  advise(map_pages(1, kPrivate | MAP_LOCKED, -1), 1, MADV_FREE);
  memory = map_pages(5, kPrivate, -1);
  SHOW(mlock(memory + 2 * kPage + 1, 1));
  discard_all();
  in_child(discard_all);
  SHOW(msync(memory, 5 * kPage, MS_INVALIDATE));
  SHOW(munlock(memory, 5 * kPage));
  discard_all();
  SHOW(mlockall(MCL_FUTURE));
  char* later = mremap(map_pages(1, kPrivate, -1), kPage, 3 * kPage, MREMAP_MAYMOVE);
  advise(later + 2 * kPage, 1, MADV_DONTNEED);
  SHOW(munlockall());
  advise(later, 3, MADV_DONTNEED);
  SHOW(munmap(memory + kPage, kPage));
  discard_all();
  SHOW(mlock(memory, 5 * kPage));
  discard_all();
  advise(memory + 2 * kPage, 3, MADV_DONTNEED);
}

static void remapping(void) {
  memory = map_pages(4, kPrivate, -1);
  memory[kPage] = 7;
  mprotect(memory + 3 * kPage, kPage, PROT_NONE);
  SHOW(mremap(memory, 3 * kPage, 2 * kPage, 0) == memory);
  SHOW(is_writable(memory + 2 * kPage));
  SHOW(mremap(memory, 2 * kPage, 3 * kPage, 0) == memory);
  SHOW(mremap(memory, 3 * kPage, 4 * kPage, 0));
  char* moved = mremap(memory, 3 * kPage, 900 * kPage, MREMAP_MAYMOVE);
  SHOW(moved[kPage] + moved[899 * kPage]);
  SHOW(is_writable(memory));
  SHOW(mremap(moved, 2 * kPage, 2 * kPage, MREMAP_MAYMOVE | MREMAP_FIXED, memory) == memory);
  SHOW(memory[kPage]);
}

static void heap(void) {
  puts("the stream has its buffer");
  char* start = sbrk(3 * kPage);
  start[2 * kPage] = 1;
  const int shrank = sbrk(-3 * kPage) == start + 3 * kPage;
  sbrk(3 * kPage);
  SHOW(shrank + start[2 * kPage]);
  long sum = 0;
  for (size_t bytes = 1000; bytes < 30000000; bytes *= 2) {
    char* grown = realloc(memory, bytes);
    if (!grown) abort();
    memory = grown;
    memory[bytes - 1] = 3;
    if (bytes > 1000) sum += memory[bytes / 2 - 1];
  }
  SHOW(sum);
}

static void increment_last_page(void) { ++memory[2 * kPage]; }

static void sharing(void) {
  const int fd = open("file", O_RDWR | O_CREAT, 0644);
  SHOW(ftruncate(fd, 3 * kPage));
  SHOW(pwrite(fd, "a", 1, 2 * kPage));
  char* const mappings[] = {map_pages(3, kPrivate, -1), map_pages(3, MAP_SHARED | MAP_ANONYMOUS, -1),
                            map_pages(3, MAP_SHARED, open("/dev/zero", O_RDWR)),
                            map_pages(3, MAP_PRIVATE, fd), map_pages(3, MAP_SHARED, fd)};
  for (int i = 0; i < 5; ++i) {
    memory = mappings[i];
    in_child(increment_last_page);
    SHOW(memory[2 * kPage]);
    munmap(memory, 3 * kPage);
  }
  char byte;
  SHOW(pread(fd, &byte, 1, 2 * kPage) + byte);
  SHOW(map_pages(3, MAP_SHARED | MAP_ANONYMOUS, -1)[2 * kPage]);
}

static void touch(void) { SHOW(*(volatile char*)memory); }

// As databases do: a vast mapping of a small file, which then grows.
static void mapping_ahead(void) {
  enum { kFar = 5 << 20 };
  const int fd = open("file", O_RDWR | O_CREAT, 0644);
  char* const start = mmap(NULL, 10L << 30, PROT_READ, MAP_SHARED, fd, 0);
  memory = start + kFar;
  in_child(touch);
  SHOW(write(1, memory, 1));
  SHOW(pwrite(fd, "grown\n", 6, kFar));
  in_child(touch);
  SHOW(write(1, memory, 6));
  SHOW(ftruncate(fd, 3L << 30) + ftruncate(open("other", O_RDWR | O_CREAT, 0644), 1));
  SHOW(is_writable(start + 2 * kFar));
  SHOW(mprotect(start, 10L << 30, kReadWrite));
  memory = start + (2L << 30);
  in_child(increment_last_page);
  SHOW(is_writable(memory) + memory[2 * kPage]);
  char byte = 0;
  SHOW(pread(fd, &byte, 1, (2L << 30) + 2 * kPage) + byte);
  SHOW(pwrite(open("other", O_WRONLY), "x", 1, 0) + unlink("file"));
}

static void wait_by_polling(void) {
  for (const long due = clock_ns(CLOCK_MONOTONIC) + 100000; clock_ns(CLOCK_MONOTONIC) < due;) sched_yield();
}

static void mapping_ahead_of_polling(void) {
  const int fd = open("file", O_RDWR | O_CREAT, 0644);
  SHOW(ftruncate(fd, 3 * kPage));
  memory = map_pages(3, MAP_SHARED, fd);
  wait_by_polling();
  increment_last_page();
  char byte = 0;
  SHOW(pread(fd, &byte, 1, 2 * kPage) + byte);
}

// More in all than a host's files may hold at once.
static void mapped_files_give_their_room_back(void) {
  enum { kBytes = 32 << 20 };
  int failures = 0;
  for (int round = 0; round < 40; ++round) {
    const int fd = round % 2 ? memfd_create("scratch", 0) : open("file", O_RDWR | O_CREAT, 0644);
    unlink("file");
    failures += posix_fallocate(fd, 0, kBytes) != 0;
    munmap(map_pages(kBytes / kPage, MAP_SHARED, fd), kBytes);
    close(fd);
  }
  SHOW(failures);
}

// Random changes to a range, after which the same pages must be mapped and writable.
static void random_changes(void) {
  enum { kPages = 64 };
  memory = map_pages(kPages, kPrivate, -1);
  unsigned state = 1;
  for (int round = 0; round < 20; ++round) {
    for (int change = 0; change < 30; ++change) {
      const int first = rand_r(&state) % (kPages - 6), pages = 1 + rand_r(&state) % 6,
                action = rand_r(&state) % 4;
      char* address = memory + first * kPage;
      if (action == 0) munmap(address, pages * kPage);
      if (action == 1)
        memory = (char*)mmap(address, pages * kPage, kReadWrite, kPrivate | MAP_FIXED, -1, 0) - first * kPage;
      if (action >= 2 && msync(address, pages * kPage, MS_ASYNC) == 0)
        mprotect(address, pages * kPage, action == 2 ? PROT_READ : kReadWrite);
    }
    for (int page = 0; page < kPages; ++page) {
      putchar(is_writable(memory + page * kPage)               ? 'w'
              : msync(memory + page * kPage, 1, MS_ASYNC) == 0 ? 'r'
                                                               : '.');
    }
    putchar('\n');
  }
}

static void show_segment(int id) {
  struct shmid_ds status;
  if (SHOW(shmctl(id, IPC_STAT, &status)) == 0)
    printf("%zu bytes, %lu attached, mode %o\n", status.shm_segsz, status.shm_nattch, status.shm_perm.mode);
}

static void segments(void) {
  const key_t key = 0x51000000 + getpid();
  SHOW(shmget(key, kPage, 0600));
  SHOW(shmget(key, 0, IPC_CREAT | 0600));
  const int id = shmget(key, 2 * kPage + 1, IPC_CREAT | 0600);
  SHOW(shmget(key, kPage, 0) == id);
  SHOW(shmget(key, kPage, IPC_CREAT | IPC_EXCL));
  SHOW(shmget(key, 4 * kPage, 0));
  memory = shmat(id, NULL, 0);
  SHOW(shmctl(id, IPC_RMID, NULL));
  SHOW(shmget(key, kPage, 0));
  SHOW(shmat(id, memory, 0));
  SHOW(shmat(id, memory + 1, SHM_RND | SHM_REMAP) == memory);
  char* second = shmat(id, NULL, SHM_RDONLY);
  SHOW(is_writable(second));
  SHOW(mprotect(second, 3 * kPage, PROT_NONE));
  SHOW(mprotect(second, 3 * kPage, PROT_READ | PROT_WRITE));
  SHOW(mprotect(second, 3 * kPage, PROT_READ));
  if (fork() == 0) {
    memory[2 * kPage] = 7;
    _exit(0);
  }
  wait(NULL);
  SHOW(second[2 * kPage]);
  show_segment(id);
  SHOW(mprotect(memory + kPage, kPage, PROT_READ | PROT_WRITE));
  show_segment(id);
  for (int round = 0; round < 2; ++round) {
    SHOW(mprotect(memory + kPage, kPage, PROT_READ));
    SHOW(mprotect(memory, 3 * kPage, PROT_READ | PROT_WRITE));
    show_segment(id);
  }
  SHOW(mprotect(memory + kPage, kPage, PROT_READ));
  SHOW(shmdt(memory + kPage));
  SHOW(shmdt(memory));
  SHOW(is_writable(memory + 2 * kPage));
  show_segment(id);
  SHOW(shmdt(second));
  show_segment(id);
}

static void policies(void) {
  unsigned long first = 1, absent = 1UL << 62, mask[2] = {9, 9};
  int mode = -1;
  memory = map_pages(2, kPrivate, -1);
  munmap(memory + kPage, kPage);
  SHOW(syscall(SYS_mbind, memory, kPage, MPOL_BIND, &first, 64, 0));
  SHOW(syscall(SYS_mbind, memory, kPage, MPOL_BIND, &absent, 64, 0));
  SHOW(syscall(SYS_mbind, memory, 2 * kPage, MPOL_BIND, &first, 64, 0));
  SHOW(syscall(SYS_mbind, memory + 1, kPage, MPOL_BIND, &first, 64, 0));
  SHOW(syscall(SYS_get_mempolicy, NULL, NULL, 0, NULL, 0));
  SHOW(syscall(SYS_set_mempolicy, MPOL_DEFAULT, &first, 64));
  SHOW(syscall(SYS_set_mempolicy, MPOL_INTERLEAVE, &first, 64));
  SHOW(syscall(SYS_get_mempolicy, &mode, mask, 128, NULL, 0));
  printf("%d %lu %lu\n", mode, mask[0], mask[1]);
  SHOW(access("/sys/devices/system/node/node0/cpumap", R_OK));
}

MAIN_WITH_CASES(CASE(policies), CASE(bad_arguments), CASE(protection), CASE(refused_advice), CASE(remapping),
                CASE(heap), CASE(sharing), CASE(mapping_ahead), CASE(mapping_ahead_of_polling),
                CASE(mapped_files_give_their_room_back), CASE(random_changes), CASE(segments))
