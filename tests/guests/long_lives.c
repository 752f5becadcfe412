// Programs that take, change and give back much of something.
#include <dlfcn.h>
#include <execinfo.h>
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>

#include "cases.h"
#include "transcript.h"

static int recurse(int depth) {
  volatile char frame[1000] = {1};
  return depth == 0 ? 0 : recurse(depth - 1) + frame[0];
}

static void recurse_within(rlim_t limit, int depth) {
  SHOW(setrlimit(RLIMIT_STACK, &(struct rlimit){limit, 64 << 20}));
  SHOW(recurse(depth));
}

static void raised_limit(void) { recurse_within(64 << 20, 20000); }
static void lowered_limit(void) { recurse_within(1 << 20, 4000); }
static void limit_lowered_after_use(void) {
  SHOW(recurse(4000));
  recurse_within(1 << 20, 3000);
}

static void stack_limits(void) {
  setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
  in_child(raised_limit);
  in_child(lowered_limit);
  in_child(limit_lowered_after_use);
}

static void slash_after_link(void) {
  SHOW(mkdir("folder", 0755) + symlink("folder", "link"));
  SHOW(rename("link/", "moved"));
  SHOW(rmdir("link/"));
  SHOW(unlink("link/"));
  SHOW(mkdir("other", 0755) + mkdir("link/inner", 0755) + rmdir("link/inner/"));
  SHOW(rename("other", "link/"));
  SHOW(access("folder", F_OK));
}

static void failed_splice(void) {
  int sockets[2], ends[2];
  signal(SIGPIPE, SIG_IGN);
  SHOW(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets) + pipe(ends));
  SHOW(write(sockets[0], "abc", 3) + close(ends[0]));
  SHOW(splice(sockets[1], NULL, ends[1], NULL, 3, 0));
  SHOW(read(sockets[1], ends, sizeof ends));
}

static void splice_more(void) {
  int ends[2];
  SHOW(pipe(ends) + write(ends[1], "abc", 3));
  SHOW(splice(ends[0], NULL, socket(AF_INET, SOCK_DGRAM, 0), NULL, 3, SPLICE_F_MORE));
}

static volatile int frames;

static void count_frames(int signal) { frames = signal ? backtrace((void* [32]){0}, 32) : 0; }

// The handler, its return, the vDSO, libc, and at least this function and main.
static void unwind_from_clock(void) {
  count_frames(1);
  frames = 0;
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = count_frames}, NULL);
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 100}, NULL);
  while (frames == 0) clock_ns(CLOCK_MONOTONIC);
  SHOW(frames >= 6);
}

static void signal_as_nobody(void) {
  SHOW(setuid(65534));
  SHOW(kill(getppid(), SIGKILL));
  SHOW(kill(getppid(), SIGCONT));
  SHOW(kill(getpid(), 0));
}

static void other_user(void) { in_child(signal_as_nobody); }

static void move_buffers(void) {
  enum { kBytes = 16 << 10, kCount = 4200 };
  static char* buffers[kCount];
  for (int i = 0; i < kCount; ++i) {
    buffers[i] = mmap(NULL, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    buffers[i][0] = 1;
  }
  int sum = 0;
  for (int i = 0; i < kCount; ++i) {
    buffers[i] = mremap(buffers[i], kBytes, 64 * kBytes, MREMAP_MAYMOVE);
    sum += buffers[i][0] + buffers[i][64 * kBytes - 1];
  }
  usleep(1000);
  SHOW(sum);
}

static void reload(void) {
  for (int i = 0; i < 200; ++i) dlclose(dlopen("./plugin.so", RTLD_NOW));
  puts("done");
  sleep_forever();
}

static void write_chunks(void) {
  static char chunk[(1 << 20) + 24] = {1};
  int count = 0;
  for (char name[32]; count < 540; ++count) {
    sprintf(name, "/tmp/%d", count);
    if (write(creat(name, 0644), chunk, sizeof chunk) != sizeof chunk) break;
  }
  SHOW(count);
}

static void write_and_remove(void) {
  static char chunk[1 << 20];
  const int file = creat("/tmp/large", 0644);
  memset(chunk, 1, sizeof chunk);
  for (int i = 0; i < 64; ++i) (void)!write(file, chunk, sizeof chunk);
  usleep(100);
  close(file);
  unlink("/tmp/large");
  sleep_forever();
}

static void map_sparse_file(void) {
  const int file = open("/tmp/sparse", O_RDWR | O_CREAT, 0644);
  if (ftruncate(file, 256 << 20) != 0) return;
  *(char*)mmap(NULL, 256 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0) = 1;
  sleep_forever();
}

MAIN_WITH_CASES(CASE(stack_limits), CASE(slash_after_link), CASE(failed_splice), CASE(splice_more),
                CASE(unwind_from_clock), CASE(other_user), CASE(move_buffers), CASE(reload),
                CASE(write_chunks), CASE(write_and_remove), CASE(map_sparse_file))
