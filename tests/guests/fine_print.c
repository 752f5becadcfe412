// Rare uses of instructions, memory, locks and datagram sockets.
#include <arpa/inet.h>
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/shm.h>

#include "cases.h"
#include "transcript.h"

static const long kPage = 4096;

#define AT(ip, port)                                                                \
  (struct sockaddr*)&(struct sockaddr_in){                                          \
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(ip)}}, \
      sizeof(struct sockaddr_in)

static int bound_socket(const char* ip, int port) {
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  if (bind(fd, AT(ip, port)) != 0) abort();
  return fd;
}

static void zero_source(void) {
  const int receiver = bound_socket("127.0.0.1", 9000), sender = bound_socket("127.0.0.5", 0);
  _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof(struct in_pktinfo))] = {0};
  struct msghdr message = {AT("127.0.0.1", 9000), &(struct iovec){"x", 1}, 1, control, sizeof control, 0};
  *CMSG_FIRSTHDR(&message) = (struct cmsghdr){CMSG_LEN(sizeof(struct in_pktinfo)), SOL_IP, IP_PKTINFO};
  SHOW(sendmsg(sender, &message, 0));
  struct sockaddr_in from = {0};
  recvfrom(receiver, control, 1, 0, (struct sockaddr*)&from, &(socklen_t){sizeof from});
  puts(inet_ntoa(from.sin_addr));
}

static void peek_cost(void) {
  static char bytes[60000];
  const int fd = bound_socket("127.0.0.1", 9000);
  sendto(fd, bytes, sizeof bytes, 0, AT("127.0.0.1", 9000));
  for (int peeks = 1; peeks >= 0; --peeks) {
    const long start = clock_ns(CLOCK_MONOTONIC);
    recv(fd, bytes, sizeof bytes, peeks ? MSG_PEEK : 0);
    printf("%ld\n", clock_ns(CLOCK_MONOTONIC) - start);
  }
}

static void knock(void) { sendto(bound_socket("0.0.0.0", 0), "x", 1, 0, AT("198.18.0.1", 8000)); }

static void stopped_by_a_knock(void) {
  const int door = bound_socket("0.0.0.0", 8000), shared = bound_socket("0.0.0.0", 9000);
  char byte = 0;
  const pid_t child = fork();
  if (child == 0) _exit(read(shared, &byte, 1) == 1 ? byte : 0);
  fcntl(door, F_SETOWN, child);
  fcntl(door, F_SETSIG, SIGSTOP);
  fcntl(door, F_SETFL, O_ASYNC);
  waitpid(child, NULL, WUNTRACED);
  sendto(shared, "\1", 1, 0, AT("127.0.0.1", 9000));
  usleep(1000);
  printf("%ld\n", recv(shared, &byte, 1, MSG_DONTWAIT));
  kill(child, SIGCONT);
  sendto(shared, "\2", 1, 0, AT("127.0.0.1", 9000));
  show_child(child, 0);
}

static void protect_across_a_gap(void) {
  char* pages = mmap(NULL, 3 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const int zero = open("/dev/zero", O_RDONLY);
  munmap(pages + kPage, kPage);
  SHOW(mprotect(pages, 3 * kPage, PROT_READ));
  SHOW(mprotect(pages + kPage, 2 * kPage, PROT_READ));
  SHOW(read(zero, pages, 1));
  SHOW(read(zero, pages + 2 * kPage, 1));
}

static void order_of_locks(void) {
  const int fds[] = {creat("locked", 0600), creat("locked", 0600), creat("locked", 0600)};
  const int starts[] = {50, 70, 10, 30, 90};
  for (int i = 0; i < 5; ++i)
    fcntl(fds[i % 2], F_OFD_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = starts[i], .l_len = 5});
  for (int from = 0; from < 100; from += 20) {
    struct flock lock = {.l_type = F_WRLCK, .l_start = from};
    SHOW(fcntl(fds[2], F_OFD_GETLK, &lock) + lock.l_start);
  }
}

static void large_segments(void) {
  for (long mib = 512; mib >= 128; mib /= 2) {
    char* segments[20];
    for (int i = 0; i < 2560 / mib; ++i) {
      const int id = shmget(IPC_PRIVATE, (mib << 20) + i % 2, 0600);
      segments[i] = shmat(id, NULL, 0);
      shmctl(id, IPC_RMID, NULL);
      if (segments[i][0]++ != 0) abort();
    }
    for (int i = 0; i < 2560 / mib; ++i) shmdt(segments[i]);
    printf("%ld\n", mib);
  }
}

// More separate pages than a real process can have mappings for. Then it rewrites some.
static void sparse_code(void) {
  const long slots = 34000, slot_bytes = 3 * kPage;
  char* heap =
      mmap(NULL, slots * slot_bytes, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  long sum = 0;
  for (char* code = heap; code < heap + slots * slot_bytes; code += slot_bytes) {
    static const unsigned char kReturnOne[] = {0xb8, 1, 0, 0, 0, 0xc3};
    memcpy(code, kReturnOne, sizeof kReturnOne);
    sum += ((int (*)(void))code)();
  }
  for (long slot = slots - 1; slot >= 0; slot -= 100) {
    heap[slot * slot_bytes + 1] = 2;
    sum += ((int (*)(void))(heap + slot * slot_bytes))();
  }
  printf("%ld\n", sum);
}

static void print_trap(int signal, siginfo_t* info, void* context) {
  printf("%s %d %lld\n", sigabbrev_np(signal), info->si_code,
         ((ucontext_t*)context)->uc_mcontext.gregs[REG_TRAPNO]);
}

static void interrupts(void) {
  const struct sigaction action = {.sa_sigaction = print_trap, .sa_flags = SA_SIGINFO | SA_RESETHAND};
  sigaction(SIGTRAP, &action, NULL);
  sigaction(SIGSEGV, &action, NULL);
  __asm__ volatile(".byte 0xf1; int $4");
}

static void call_vsyscall(void) { ((long (*)(void*))0xffffffffff600400)(NULL); }
static void vsyscall(void) { in_child(call_vsyscall); }

static void estimate_roots(void) {
  float value = 2;
  for (int i = 0; i < 5000000; ++i) __asm__ volatile("rsqrtss %0, %0" : "+x"(value));
  puts("done");
}

MAIN_WITH_CASES(CASE(interrupts), CASE(vsyscall), CASE(estimate_roots), CASE(zero_source), CASE(peek_cost),
                CASE(knock), CASE(stopped_by_a_knock), CASE(protect_across_a_gap), CASE(order_of_locks),
                CASE(large_segments), CASE(sparse_code))
