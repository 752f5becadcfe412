// Files that change while they are mapped. The working folder must hold `input`, of at least three pages.
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include "cases.h"
#include "transcript.h"

enum { kPage = 4096, kBytes = 3 * kPage, kWritable = PROT_READ | PROT_WRITE };

static sigjmp_buf back;

static void jump_back(int signal) { siglongjmp(back, signal); }

static void look(const char* name, const volatile char* byte) {
  signal(SIGBUS, jump_back);
  if (sigsetjmp(back, 1) == 0) {
    printf("%s: %d\n", name, *byte);
  } else {
    printf("%s: SIGBUS\n", name);
  }
}

static void an_input_is_written(void) {
  const char* view = mmap(NULL, kBytes, PROT_READ, MAP_SHARED, open("input", O_RDONLY), 0);
  look("before", view + kPage);
  SHOW(pwrite(open("input", O_WRONLY), "n", 1, kPage));
  look("after", view + kPage);
}

static void store_and_cut(void) {
  char* view = mmap(NULL, kBytes, kWritable, MAP_SHARED, open("input", O_RDWR), 0);
  view[1] = 'c';
  SHOW(truncate("input", 10));
}

static void an_input_is_changed_by_a_child(void) {
  const char* view = mmap(NULL, kBytes, PROT_READ, MAP_SHARED, open("input", O_RDONLY), 0);
  look("before", view + 1);
  in_child(store_and_cut);
  look("after", view + 1);
  look("beyond", view + kPage);
}

static void cut(void) { SHOW(truncate("data", 100)); }

static void shrinks(int by_child) {
  const int file = open("data", O_RDWR | O_CREAT, 0644);
  SHOW(ftruncate(file, 4 * kPage));
  char* shared = mmap(NULL, 4 * kPage, kWritable, MAP_SHARED, file, 0);
  char* own = mmap(NULL, 5 * kPage, kWritable, MAP_PRIVATE, file, 0);
  shared[2 * kPage] = own[2 * kPage] = own[0] = 'a';
  look("never within", own + 4 * kPage);
  by_child ? in_child(cut) : cut();
  SHOW(mprotect(own, 5 * kPage, PROT_READ));
  look("shared", shared + 2 * kPage);
  look("private", own + 2 * kPage);
  SHOW(pwrite(file, "b", 1, 2 * kPage + 1));
  for (int at = 0; at < 2; ++at) {
    look("shared again", shared + 2 * kPage + at);
    look("private again", own + 2 * kPage + at);
  }
  look("still beyond", shared + 3 * kPage);
  look("kept", own);
}

static void a_file_shrinks(void) { shrinks(0); }
static void a_child_shrinks_a_file(void) { shrinks(1); }

// The output must follow a page that returns to what it was at an earlier msync.
static void stores_and_writes_alternate(void) {
  const int file = open("data", O_RDWR | O_CREAT, 0644);
  SHOW(ftruncate(file, kBytes));
  char* view = mmap(NULL, kBytes, kWritable, MAP_SHARED, file, 0);
  view[0] = view[2 * kPage] = 'a';
  SHOW(msync(view, kBytes, MS_SYNC));
  SHOW(pwrite(file, "b", 1, 0));
  SHOW(ftruncate(file, kPage) + ftruncate(file, kBytes));
  view[0] = view[2 * kPage] = 'a';
}

// Over a gigabyte in all, if each open file were to record all of it.
static void many_map_one_file(void) {
  enum { kLarge = 16 << 20 };
  for (int i = 0; i < 80; ++i) {
    const int file = open("data", O_RDWR | O_CREAT, 0644);
    if (ftruncate(file, kLarge) != 0) return;
    char* view = mmap(NULL, kLarge, kWritable, MAP_SHARED, file, 0);
    memset(view + i, i + 1, i == 0 ? kLarge : 1);
    if (i == 79) SHOW(msync(view, kPage, MS_SYNC));
  }
}

static int has_old_time(const char* name) {
  struct stat status;
  return stat(name, &status) == 0 && status.st_mtime == 1000;
}

static void a_store_changes_the_time(void) {
  const int file = open("input", O_RDWR);
  const struct timespec old[] = {{1000, 0}, {1000, 0}};
  SHOW(pwrite(file, "w", 1, 5));
  char* view = mmap(NULL, kBytes, kWritable, MAP_SHARED, file, 0);
  SHOW(futimens(file, old) + msync(view, kBytes, MS_SYNC) + has_old_time("input"));
  view[kPage] = 's';
  SHOW(msync(view, kBytes, MS_SYNC) + has_old_time("input"));
  view[2 * kPage] = 's';
  SHOW(futimens(file, old) + munmap(view, kBytes) + close(file));
  SHOW(has_old_time("input"));
}

static void store_beyond_the_end(void) {
  *(volatile char*)mmap(NULL, kPage, PROT_READ, MAP_SHARED, open("data", O_RDWR | O_CREAT, 0644), 0) = 1;
}

static void protection_comes_before_the_end(void) {
  setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
  in_child(store_beyond_the_end);
}

MAIN_WITH_CASES(CASE(an_input_is_written), CASE(an_input_is_changed_by_a_child), CASE(a_file_shrinks),
                CASE(a_child_shrinks_a_file), CASE(stores_and_writes_alternate), CASE(many_map_one_file),
                CASE(a_store_changes_the_time), CASE(protection_comes_before_the_end))
