// Corners of Linux's behaviour that few programs meet. Each prints the same natively and emulated.
#include <arpa/inet.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "cases.h"
#include "transcript.h"

static char bytes[1 << 18];

static int copy_self(const char* name) {
  const int copy = open(name, O_WRONLY | O_CREAT | O_CLOEXEC, 0755), self = open("/proc/self/exe", O_RDONLY);
  while (sendfile(copy, self, NULL, 1 << 20) > 0) continue;
  return copy;
}

static void rest(void) {
  close(3);
  sleep_forever();
}

// Returns once it runs.
static pid_t start_resting(const char* path, const char* argument) {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) abort();
  const pid_t child = fork();
  if (child == 0) {
    fcntl(dup2(ends[1], 3), F_SETFD, 0);
    exit(execl(path, "rest", "rest", argument, NULL));
  }
  close(ends[1]);
  if (read(ends[0], bytes, 1) != 0) abort();
  return child;
}

static void end(pid_t child) {
  kill(child, SIGKILL);
  show_child(child, 0);
}

static void busy_text(void) {
  const int copy = copy_self("copy");
  SHOW(execl("copy", "copy", NULL));
  close(copy);
  const pid_t child = start_resting("copy", NULL);
  SHOW(open("copy", O_WRONLY));
  SHOW(open("copy", O_RDONLY | O_TRUNC));
  SHOW(truncate("copy", 0));
  SHOW(open("copy", O_RDONLY) > 0);
  end(child);
  SHOW(open("copy", O_WRONLY) > 0);
}

static void show_program_of(pid_t process) {
  char name[32], link[PATH_MAX] = "", folder[PATH_MAX];
  sprintf(name, "/proc/%d/exe", process);
  if (readlink(name, link, sizeof link - 1) < 0 || !getcwd(folder, sizeof folder)) abort();
  puts(strncmp(link, folder, strlen(folder)) == 0 ? link + strlen(folder) : link);
  SHOW(read(open(name, O_RDONLY), bytes, 4));
}

static void deleted_program(void) {
  mkdir("bin", 0755);
  close(copy_self("bin/removed"));
  close(copy_self("old"));
  close(copy_self("new"));
  const pid_t removed = start_resting("bin/removed", NULL), replaced = start_resting("old", NULL);
  SHOW(unlink("bin/removed") + rename("old", "bin/replaced"));
  show_program_of(replaced);
  SHOW(rename("new", "bin/replaced"));
  show_program_of(removed);
  show_program_of(replaced);
  end(removed);
  end(replaced);
}

static void long_command_line(void) {
  char name[32];
  const pid_t child = start_resting("/proc/self/exe", memset(calloc(1, 10001), 'x', 10000));
  sprintf(name, "/proc/%d/cmdline", child);
  SHOW(fread(bytes, 1, sizeof bytes, fopen(name, "r")));
  end(child);
}

static void reaped_process(void) {
  const char* names[] = {"stat", "status", "comm", "cmdline"};
  for (int i = 0; i < 4; i++) {
    char path[32];
    const pid_t child = start_resting("/proc/self/exe", NULL);
    sprintf(path, "/proc/%d/%s", child, names[i]);
    const int file = open(path, O_RDONLY | O_CLOEXEC);
    SHOW(pread(file, bytes, 1, 0));
    end(child);
    SHOW(pread(file, bytes, 1, 0));
    close(file);
  }
}

static void sparse_file(void) {
  const int file = open("sparse", O_RDWR | O_CREAT, 0644);
  struct stat status;
  SHOW(pwrite(file, bytes, sizeof bytes, 64 << 20) + fsync(file) + fstat(file, &status));
  SHOW(status.st_blocks > 0 && status.st_blocks * 512 < 8 << 20);
}

static volatile int received;

static void tell(int signal) { received = signal; }

static void stop_twice(void) {
  signal(SIGHUP, tell);
  raise(SIGSTOP);
  raise(SIGTSTP);  // which does not stop an orphaned group
  SHOW(received);
}

static void leave_stopped_child(void) {
  setpgid(0, 0);
  show_child(start_child(stop_twice), WUNTRACED);
}

static void in_new_session(void) {
  setsid();
  waitpid(start_child(leave_stopped_child), NULL, 0);
}

static void orphaned_group(void) {
  int ends[2];
  SHOW(pipe(ends));
  waitpid(start_child(in_new_session), NULL, 0);
  close(ends[1]);
  SHOW(read(ends[0], bytes, 1));
}

static int connect_to_self(int* accepted) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0), fd = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (bind(listener, (struct sockaddr*)&address, size) != 0 || listen(listener, 1) != 0 ||
      getsockname(listener, (struct sockaddr*)&address, &size) != 0 ||
      connect(fd, (struct sockaddr*)&address, size) != 0)
    abort();
  *accepted = accept(listener, NULL, NULL);
  return fd;
}

static int stuck_socket(void) {
  int accepted;
  const int fd = connect_to_self(&accepted);
  setsockopt(accepted, SOL_SOCKET, SO_RCVBUF, &(int){1 << 16}, sizeof(int));
  while (send(fd, bytes, sizeof bytes, MSG_DONTWAIT) > 0) usleep(100);
  setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 1}, sizeof(struct linger));
  return fd;
}

static void by_dup2(void) { dup2(0, stuck_socket()); }
static void by_close_range(void) {
  const int fd = stuck_socket();
  close_range(fd, fd, 0);
}
static void by_exec(void) {
  stuck_socket();
  execl("/proc/self/exe", "corners", "none", NULL);
}

static void lingering(void) {
  void (*const ways[])(void) = {by_dup2, by_close_range, by_exec};
  for (int way = 0; way < 3; ++way) {
    const long start = clock_ns(CLOCK_MONOTONIC);
    in_child(ways[way]);
    SHOW(clock_ns(CLOCK_MONOTONIC) - start > 900000000);
  }
}

static const struct sockaddr_un kFirst = {AF_UNIX, "first"}, kSecond = {AF_UNIX, "second"};
static int first;

static long send_to(int fd, const struct sockaddr_un* to, int flags) {
  return sendto(fd, bytes, 60000, flags, (const struct sockaddr*)to, sizeof *to);
}

static void read_late(void) {
  usleep(1000);
  while (recv(first, bytes, 1, MSG_DONTWAIT) > 0) continue;
}

static void datagram_senders(void) {
  int fds[4];
  for (int i = 0; i < 4; ++i) fds[i] = socket(AF_UNIX, SOCK_DGRAM, 0);
  const int second = fds[1], hog = fds[2], other = fds[3];
  first = fds[0];
  SHOW(bind(first, (const struct sockaddr*)&kFirst, sizeof kFirst));
  SHOW(bind(second, (const struct sockaddr*)&kSecond, sizeof kSecond));
  for (int i = 2; i < 4; ++i) setsockopt(fds[i], SOL_SOCKET, SO_SNDBUF, &(int){50000}, sizeof(int));
  while (send_to(hog, &kFirst, MSG_DONTWAIT) > 0) continue;
  SHOW(send_to(other, &kFirst, MSG_DONTWAIT));
  SHOW(send_to(hog, &kSecond, MSG_DONTWAIT));
  SHOW(poll(&(struct pollfd){hog, POLLOUT, 0}, 1, 0));
  start_child(read_late);
  SHOW(send_to(hog, &kSecond, 0));
  wait(NULL);
}

static long segments_sent(int fd) {
  uint32_t info[64] = {0};
  getsockopt(fd, IPPROTO_TCP, TCP_INFO, info, &(socklen_t){sizeof info});
  return info[39];  // tcpi_data_segs_out, which libc's header lacks
}

static void splice_more(void) {
  int accepted, ends[2];
  const int fd = connect_to_self(&accepted);
  SHOW(pipe(ends) + write(ends[1], "head+body", 9));
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  SHOW(splice(ends[0], NULL, fd, NULL, 5, SPLICE_F_MORE) + splice(ends[0], NULL, fd, NULL, 4, 0));
  SHOW(recv(accepted, bytes, 9, MSG_WAITALL));
  SHOW(segments_sent(fd));
}

// The file ends where a chunk of sendfile's does, and before the count.
static void sendfile_ends(void) {
  int accepted;
  const int fd = connect_to_self(&accepted), file = open("file", O_RDWR | O_CREAT, 0644);
  SHOW(pwrite(file, bytes, 1 << 16, 0));
  const long start = clock_ns(CLOCK_MONOTONIC);
  SHOW(sendfile(fd, file, NULL, 1 << 20));
  SHOW(recv(accepted, bytes, 1 << 16, MSG_WAITALL));
  SHOW(clock_ns(CLOCK_MONOTONIC) - start < 100000000);
}

static int sender, receiver, source[2];

static void* reset_amid_data(void* unused) {
  recv(receiver, bytes, 1, 0);
  close(receiver);
  return unused;
}

static void reset_sendfile(void) {
  pthread_t thread;
  const int file = open("file", O_RDWR | O_CREAT, 0644);
  signal(SIGPIPE, SIG_IGN);
  sender = connect_to_self(&receiver);
  SHOW(ftruncate(file, 64 << 20) + pthread_create(&thread, NULL, reset_amid_data, NULL));
  const long sent = sendfile(sender, file, NULL, 64 << 20);
  SHOW(sent > 0 && send(sender, "more", 4, 0) == -1 && errno == EPIPE);
}

static void* tick(void* unused) {
  while (usleep(10) == 0) continue;
  return unused;
}

static void* send_file(void* unused) {
  const int file = open("file", O_RDWR | O_CREAT, 0644);
  if (ftruncate(file, 16 << 20) == 0) sendfile(sender, file, NULL, 16 << 20);
  usleep(100000);
  send(sender, "end", 3, 0);  // wakes a splice from a thread that is amid none
  close(sender);
  return unused;
}

static void waits_beside_a_thread(void) {
  pthread_t thread;
  sender = connect_to_self(&receiver);
  SHOW(pipe(source) + pthread_create(&thread, NULL, tick, NULL) +
       pthread_create(&thread, NULL, send_file, NULL));
  long all = 0, moved;
  while ((moved = splice(receiver, NULL, source[1], NULL, sizeof bytes, 0)) > 0)
    all += read(source[0], bytes, moved);
  SHOW(moved);
  SHOW(all);
}

static void splice_four(void) { splice(source[0], NULL, sender, NULL, 4, 0); }

// The first of three is killed while it waits for room.
static void rival_splices(void) {
  int pair[2];
  SHOW(pipe(source) + socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
  SHOW(write(source[1], "AAAABBBB", 8));
  sender = pair[0];
  long filled = 0;
  for (long sent; (sent = send(sender, bytes, 4096, MSG_DONTWAIT)) > 0;) filled += sent;
  pid_t children[3];
  for (int i = 0; i < 3; ++i) {
    children[i] = start_child(splice_four);
    usleep(1000);
  }
  kill(children[0], SIGKILL);
  show_child(children[0], 0);
  while (filled > 0) filled -= read(pair[1], bytes, filled < 4096 ? filled : 4096);
  SHOW(recv(pair[1], bytes, 8, MSG_WAITALL));
  puts(bytes);
}

static int shared_pipe[2];

static void splice_all(void) {
  for (long left = 60000, moved; left > 0; left -= moved > 0 ? moved : 0) {
    if ((moved = splice(source[0], NULL, shared_pipe[1], NULL, left, 0)) < 0) usleep(100);
  }
}

// Both children find room, and then wait for their sockets.
static void splices_into_one_pipe(void) {
  static char data[60000];
  int feeds[2];
  SHOW(pipe(shared_pipe) + fcntl(shared_pipe[1], F_SETFL, O_NONBLOCK));
  for (int i = 0; i < 2; ++i) {
    SHOW(socketpair(AF_UNIX, SOCK_STREAM, 0, source));
    feeds[i] = source[1];
    start_child(splice_all);
  }
  close(shared_pipe[1]);
  usleep(1000);
  for (int i = 0; i < 2; ++i) SHOW(write(feeds[i], data, sizeof data));
  usleep(1000);
  long total = 0;
  for (long got; (got = read(shared_pipe[0], data, sizeof data)) > 0;) total += got;
  printf("%ld\n", total);
}

MAIN_WITH_CASES(CASE(splices_into_one_pipe), CASE(rest), CASE(busy_text), CASE(deleted_program),
                CASE(long_command_line), CASE(sparse_file), CASE(orphaned_group), CASE(lingering),
                CASE(datagram_senders), CASE(splice_more), CASE(sendfile_ends), CASE(waits_beside_a_thread),
                CASE(rival_splices), CASE(reaped_process), CASE(reset_sendfile))
