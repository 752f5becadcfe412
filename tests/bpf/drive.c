// Loads programs.bpf.o with libbpf, and sends or takes datagrams whose bytes it checks. It prints JSON.
//   drive send HOST SEED COUNT      to drawn ports
//   drive ask HOST SEED COUNT       likewise, and takes each back
//   drive sieve HOOK PORTS          PORTS has a bit for each that is blocked
//   drive mirror HOOK
//   drive socket WAIT               answers from an AF_XDP socket; WAIT is `poll` or `spin`
#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <errno.h>
#include <linux/if_link.h>
#include <net/if.h>
#include <netdb.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#include <xdp/xsk.h>

#include "datagrams.h"

#define CHECK(condition) \
  ((condition) ? (void)0 : (fprintf(stderr, "line %d: errno %d\n", __LINE__, errno), exit(1)))

enum { kQuietMs = 3, kBurst = 48, kFrames = 2048, kFrameBytes = 2048 };

static struct bpf_object* object;
static const __u32 kZero = 0;

static __u64 now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000ULL + time.tv_nsec;
}

// All follows from its number.
static size_t fill(unsigned char* payload, __u64 number) {
  const size_t bytes = sizeof number + number * 7919 % (kPayloadBytesMax - sizeof number);
  for (size_t i = 0; i < bytes; ++i) payload[i] = i < sizeof number ? number >> 8 * i : number + i * 13;
  return bytes;
}

static int take(int fd, int flags) {
  unsigned char got[kPayloadBytesMax];
  unsigned char wanted[kPayloadBytesMax];
  const ssize_t bytes = recv(fd, got, sizeof got, flags);
  if (bytes < 0) return 0;
  __u64 number = 0;
  memcpy(&number, got, sizeof number);
  CHECK(fill(wanted, number) == (size_t)bytes && memcmp(got, wanted, bytes) == 0);
  return 1;
}

static void print_list(const char* name, const long* counts) {
  printf("\"%s\": [", name);
  for (int port = 0; port < kPorts; ++port) printf("%ld%s", counts[port], port + 1 < kPorts ? ", " : "]");
}

static void send_all(const char* host, unsigned seed, long count, bool awaits_answers) {
  struct addrinfo* found = NULL;
  CHECK(getaddrinfo(host, NULL, &(struct addrinfo){.ai_family = AF_INET}, &found) == 0);
  struct sockaddr_in peer = *(struct sockaddr_in*)found->ai_addr;
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  CHECK(setsockopt(fd, IPPROTO_IP, IP_TOS, &(int){4}, sizeof(int)) == 0);  // marks them in the drop log
  const __u64 first = (__u64)seed << 32;
  long sent[kPorts] = {0};
  long bytes = 0;
  for (long done = 0; done < count;) {
    long burst = 0;
    for (const long most = 1 + rand_r(&seed) % kBurst; burst < most && done < count; ++burst) {
      unsigned char payload[kPayloadBytesMax];
      const int port = rand_r(&seed) % kPorts;
      peer.sin_port = htons(kFirstPort + port);
      const size_t size = fill(payload, first + done++);
      CHECK(sendto(fd, payload, size, 0, (struct sockaddr*)&peer, sizeof peer) > 0);
      ++sent[port];
      bytes += (long)(size + sizeof(struct iphdr) + sizeof(struct udphdr));
    }
    while (awaits_answers && burst-- > 0) CHECK(take(fd, 0));
    usleep(rand_r(&seed) % 40);
  }
  printf("{\"bytes\": %ld, ", bytes);
  print_list("sent", sent);
  puts("}");
}

static int map(const char* name) { return bpf_object__find_map_fd_by_name(object, name); }

static int program(const char* kind, const char* job) {
  char name[32];
  snprintf(name, sizeof name, "%s_%s", kind, job);
  return bpf_program__fd(bpf_object__find_program_by_name(object, name));
}

static void attach(const char* hook, const char* job) {
  enum { kTcxIngress = 46 };
  const int device = (int)if_nametoindex("eth0");
  object = bpf_object__open("programs.bpf.o");
  CHECK(object && bpf_object__load(object) == 0);
  CHECK(bpf_map_update_elem(map("stages"), &kZero, &(int){program("xdp", "stage")}, 0) == 0);
  CHECK(bpf_obj_pin(map("stages"), "/sys/fs/bpf/stages") == 0);  // or Linux empties it when this ends
  if (strcmp(hook, "xdp") == 0 || strcmp(hook, "generic") == 0) {
    const int mode = *hook == 'x' ? XDP_FLAGS_DRV_MODE : XDP_FLAGS_SKB_MODE;
    CHECK(bpf_xdp_attach(device, program("xdp", job), mode, NULL) == 0);
  } else if (strcmp(hook, "link") == 0) {
    CHECK(bpf_link_create(program("xdp", job), device, BPF_XDP, NULL) >= 0);
  } else if (strcmp(hook, "tcx") == 0) {
    CHECK(bpf_link_create(program("tc", job), device, (enum bpf_attach_type)kTcxIngress, NULL) >= 0);
  } else {
    LIBBPF_OPTS(bpf_tc_hook, place, .ifindex = device,
                .attach_point = strcmp(hook, "egress") == 0 ? BPF_TC_EGRESS : BPF_TC_INGRESS);
    LIBBPF_OPTS(bpf_tc_opts, filter, .prog_fd = program("tc", job));
    CHECK(bpf_tc_hook_create(&place) == 0 && bpf_tc_attach(&place, &filter) == 0);
  }
}

static long events, latest_event_ns;

static int on_event(void* unused, void* data, size_t bytes) {
  const struct Event* event = data;
  const __u64 terms = event->number % 16;
  CHECK(bytes == sizeof *event && 2 * event->sum + terms == terms * terms);
  const long delay_ns = (long)(now_ns() - event->time_ns);
  if (delay_ns > latest_event_ns) latest_event_ns = delay_ns;
  ++events;
  return unused != NULL;
}

static void report_maps(const struct Counts* counts) {
  long lost[kPorts] = {0};
  for (__u32 port = 0; port < kPorts; ++port)
    bpf_map_lookup_elem(map("blocked"), &(__u32){kFirstPort + port}, &lost[port]);
  long noted = 0;
  for (__u64 key = 0; bpf_map_get_next_key(map("numbers"), noted ? &key : NULL, &key) == 0;) ++noted;
  __u64 each[64];
  memset(each, 0xff, sizeof each);
  CHECK(bpf_map_lookup_elem(map("bytes"), &kZero, each) == 0);
  for (int core = 1; core < libbpf_num_possible_cpus(); ++core) each[0] += each[core];
  printf("{\"passed\": %llu, \"dropped\": %llu, \"lost_events\": %llu, \"unnoted\": %llu, \"ticks\": %llu, ",
         counts->passed, counts->dropped, counts->lost_events, counts->unnoted, counts->ticks);
  printf("\"events\": %ld, \"latest_event_ns\": %ld, \"noted\": %ld, \"bytes\": %llu, ", events,
         latest_event_ns, noted, each[0]);
  print_list("lost", lost);
}

static void sieve(const char* hook, long ports) {
  attach(hook, "sieve");
  const struct Counts* counts = mmap(NULL, sizeof *counts, PROT_READ, MAP_SHARED, map(".bss"), 0);
  struct ring_buffer* ring = ring_buffer__new(map("events"), on_event, NULL, NULL);
  const char* data = mmap(NULL, 2UL * kRingBytes, PROT_READ, MAP_SHARED, map("events"), 2L * 4096);
  CHECK(counts != MAP_FAILED && ring && data != MAP_FAILED);
  struct pollfd doors[kPorts + 1] = {[kPorts] = {ring_buffer__epoll_fd(ring), POLLIN}};
  for (__u32 port = 0; port < kPorts; ++port) {
    doors[port] = (struct pollfd){socket(AF_INET, SOCK_DGRAM, 0), POLLIN};
    const struct sockaddr_in own = {AF_INET, htons(kFirstPort + port)};
    CHECK(bind(doors[port].fd, (const struct sockaddr*)&own, sizeof own) == 0);
    if (ports >> port & 1)
      CHECK(bpf_map_update_elem(map("blocked"), &(__u32){kFirstPort + port}, &(__u64){0}, 0) == 0);
  }
  long received[kPorts] = {0};
  while (poll(doors, kPorts + 1, kQuietMs) > 0) {
    if (doors[kPorts].revents)
      CHECK(memcmp(data, data + kRingBytes, kRingBytes) == 0 && ring_buffer__poll(ring, 0) >= 0);
    for (int port = 0; port < kPorts; ++port)
      while (doors[port].revents && take(doors[port].fd, MSG_DONTWAIT)) ++received[port];
  }
  report_maps(counts);
  print_list("received", (printf(", "), received));
  puts("}");
}

// A frame is sent from where it came, and is then filled again.
static void answer_from_socket(bool spins) {
  struct xsk_ring_prod empty = {0};
  struct xsk_ring_prod leaving = {0};
  struct xsk_ring_cons arrived = {0};
  struct xsk_ring_cons gone = {0};
  struct xsk_umem* umem = NULL;
  struct xsk_socket* own = NULL;
  const size_t bytes = (size_t)kFrames * kFrameBytes;
  char* memory = aligned_alloc(4096, bytes);
  memory[bytes - 1] = 'x';
  attach("xdp", "to_socket");
  const struct xsk_umem_config shape = {kFrames, kFrames, kFrameBytes};
  CHECK(xsk_umem__create(&umem, memory, bytes, &empty, &gone, &shape) == 0 && memory[bytes - 1] == 'x');
  const struct xsk_socket_config rings = {kFrames, kFrames, {XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD}};
  CHECK(xsk_socket__create(&own, "eth0", 0, umem, &arrived, &leaving, &rings) == 0);
  CHECK(xsk_socket__update_xskmap(own, map("sockets")) == 0);
  __u32 at = 0;
  CHECK(xsk_ring_prod__reserve(&empty, kFrames, &at) == kFrames);
  for (__u64 frame = 0; frame < kFrames; ++frame)
    *xsk_ring_prod__fill_addr(&empty, at++) = frame * kFrameBytes;
  xsk_ring_prod__submit(&empty, kFrames);
  long answered = 0;
  long refilled = 0;
  struct pollfd door = {xsk_socket__fd(own), POLLIN};
  while (spins && xsk_cons_nb_avail(&arrived, 1) == 0) continue;  // with no call at all
  for (__u64 heard_ns = now_ns(); now_ns() - heard_ns < kQuietMs * 1000000ULL;) {
    if (!spins && refilled == answered) poll(&door, 1, kQuietMs);
    for (; xsk_ring_cons__peek(&arrived, 1, &at) == 1; ++answered, heard_ns = now_ns()) {
      const struct xdp_desc frame = *xsk_ring_cons__rx_desc(&arrived, at);
      xsk_ring_cons__release(&arrived, 1);
      turn_round((struct Headers*)(memory + frame.addr));
      CHECK(xsk_ring_prod__reserve(&leaving, 1, &at) == 1);
      *xsk_ring_prod__tx_desc(&leaving, at) = frame;
      xsk_ring_prod__submit(&leaving, 1);
    }
    if (refilled != answered && !spins) poll(&(struct pollfd){door.fd, POLLOUT}, 1, 0);  // which sends
    if (refilled != answered && spins)
      CHECK(sendto(door.fd, NULL, 0, MSG_DONTWAIT, NULL, 0) == 0 || errno == EAGAIN);
    for (; xsk_ring_cons__peek(&gone, 1, &at) == 1; ++refilled) {
      const __u64 frame = *xsk_ring_cons__comp_addr(&gone, at);
      xsk_ring_cons__release(&gone, 1);
      CHECK(xsk_ring_prod__reserve(&empty, 1, &at) == 1);
      *xsk_ring_prod__fill_addr(&empty, at) = frame;
      xsk_ring_prod__submit(&empty, 1);
    }
  }
  xsk_socket__delete(own);
  CHECK(xsk_umem__delete(umem) == 0);
  usleep(1000);
  memset(memory, 0, bytes);
  free(memory);
  printf("{\"answered\": %ld, \"refilled\": %ld}\n", answered, refilled);
}

int main(int count, char** words) {
  CHECK(count >= 3);
  if (count == 5) {
    send_all(words[2], strtol(words[3], NULL, 0), strtol(words[4], NULL, 0), strcmp(words[1], "ask") == 0);
  } else if (count == 4) {
    sieve(words[2], strtol(words[3], NULL, 0));
  } else if (strcmp(words[1], "mirror") == 0) {
    attach(words[2], "mirror");
  } else {
    answer_from_socket(strcmp(words[2], "spin") == 0);
  }
}
