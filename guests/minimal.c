// The least that plays Slowlight's flows: copy it, and put your own protocol in place of its go-back-N.
//
//   cc -O2 -o my-transport minimal.c
//   programs: [{hosts: all, run: [./my-transport, "{index}", "{flows}"]}]
//
// It is an ordinary Linux program. It reads the flow list, sends each flow from its start time, and appends a
// row to completions.csv when one is done. The run ends it with SIGTERM. Elsewhere it exits by itself.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <time.h>
#include <unistd.h>

enum { kPayloadBytesMax = 65536, kBatchPackets = 16, kTimeoutNsMin = 200000 };

// A sender that hears nothing sends a probe behind its data, and goes back only if that finds a gap.
enum { kData, kProbe, kAck, kGap };

struct flow {
  uint32_t id, src, dst;
  struct sockaddr_in receiver;
  int sock;   // while it sends: switches that hash ports give each socket its own path
  int waits;  // for other flows: the list has no start_ns, and the host gives it later
  int64_t bytes, start_ns;
  int64_t done_bytes;  // acknowledged at the sender, or received in order at the receiver
  int64_t rtt_ns;      // of its path, when that is empty
  int64_t rate_bps;    // of its NIC
  int64_t sent_bytes, sent_bytes_max, timeout_ns, probe_ns;
};

struct packet {
  uint32_t flow, kind;
  int64_t offset;  // of the payload; in an acknowledgement, of the first byte that is missing
  char payload[kPayloadBytesMax];
};
enum { kHeaderBytes = sizeof(struct packet) - kPayloadBytesMax, kIpAndUdpBytes = 28 };

static struct flow* flows;  // by start time, and so by id
static size_t flow_count;
static int sock, sender_reports, first_port = 7000, is_on_loopback;
static FILE *completions, *starts;  // the second only if some flow of the run waits
static FILE* new_bytes;             // only under Slowlight
static int64_t payload_bytes = 1400, load_from_ns, load_to_ns;
static _Atomic int64_t carried_bytes;  // received between those times
static _Atomic int64_t retransmissions, out_of_order;

static int64_t hint(const char* name, int64_t otherwise) {
  const char* text = getenv(name);
  return text ? strtol(text, NULL, 10) : otherwise;
}

static int64_t now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

// Hosts that share a machine need a port each.
static in_port_t port_of(uint32_t host) {
  const int64_t port = (int64_t)first_port + (is_on_loopback ? host : 0);
  if (port > UINT16_MAX) errx(2, "--port %d leaves host %u no port", first_port, host);
  return htons(port);
}

static int64_t rtt_ns_to(uint32_t peer, const char* paths) {
  int64_t rtt_ns = hint("SLOWLIGHT_RTT_NS", 100000);
  for (char* row = strchr(paths, '\n'); row && strtoul(row, &row, 10) <= peer && *row == ',';
       row = strchr(row, '\n'))
    rtt_ns = strtol(row + 1, NULL, 10);
  return rtt_ns;
}

static const char* read_paths(void) {
  const char* path = getenv("SLOWLIGHT_PATHS");
  if (!path) return "";
  FILE* file = fopen(path, "r");
  static char* text;
  size_t room = 0;
  if (!file || getdelim(&text, &room, 0, file) < 0) err(1, "%s", path);
  fclose(file);
  return text;
}

// Where hosts have several NICs, the address picks the one that has the same index at both ends.
static int64_t rate_of_nic(const char* line) {
  const char* rest = line;
  for (int column = 0; column < (starts ? 7 : 10) && rest; ++column) rest = strchr(rest + 1, ',');
  unsigned from = 0, to = 0;
  if (rest && sscanf(rest, ",%u,%u", &from, &to) == 2 && from != to)
    errx(1, "src_nic and dst_nic must be equal: %s", line);
  char name[32];
  snprintf(name, sizeof name, "SLOWLIGHT_RATE_BPS_%u", from);
  return hint(name, hint("SLOWLIGHT_RATE_BPS", 1000000000));
}

static void read_flows(const char* path) {
  const char* paths = read_paths();
  FILE* file = fopen(path, "r");
  char *line = NULL, address[16];
  size_t room = 0;
  if (!file || getline(&line, &room, file) < 0) err(1, "%s", path);
  while (getline(&line, &room, file) > 0) {
    struct flow flow = {.receiver = {.sin_family = AF_INET}, .start_ns = INT64_MAX};
    const int cells = sscanf(line, "%u,%u,%u,%15[^,],%ld,%ld", &flow.id, &flow.src, &flow.dst, address,
                             &flow.bytes, &flow.start_ns);
    if (cells < (starts ? 5 : 6)) errx(1, "bad flow: %s", line);
    flow.waits = cells == 5;
    flow.rate_bps = rate_of_nic(line);
    inet_pton(AF_INET, address, &flow.receiver.sin_addr);
    is_on_loopback |= ntohl(flow.receiver.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
    flow.receiver.sin_port = port_of(flow.dst);
    flow.rtt_ns = rtt_ns_to(flow.dst, paths);
    if (!(flows = reallocarray(flows, flow_count + 1, sizeof flow))) err(1, "flows");
    flows[flow_count++] = flow;
  }
  free(line);
  fclose(file);
}

static int compare_id(const void* id, const void* flow) {
  return (int)(*(const uint32_t*)id - ((const struct flow*)flow)->id);
}

static struct flow* find_flow(uint32_t id) {
  return bsearch(&id, flows, flow_count, sizeof *flows, compare_id);
}

// The host writes a row once it knows when a waiting flow starts. Reading it takes no time.
static void read_starts(void) {
  uint32_t id;
  for (int64_t start_ns; starts && fscanf(starts, "%u,%ld", &id, &start_ns) == 2;)
    find_flow(id)->start_ns = start_ns;
}

static void send_packet(struct flow* flow, uint32_t kind, int64_t size) {
  if (!flow->sock && (flow->sock = socket(AF_INET, SOCK_DGRAM, 0)) < 0) flow->sock = sock;
  static struct packet packet;
  packet.flow = flow->id, packet.kind = kind, packet.offset = flow->sent_bytes;
  if (sendto(flow->sock, &packet, kHeaderBytes + size, 0, &flow->receiver, sizeof flow->receiver) < 0)
    err(1, "sendto");
}

// Sends what the window allows. Returns when the flow next needs attention.
static int64_t send_data(struct flow* flow, int64_t now) {
  if (now >= flow->probe_ns) {
    if (flow->timeout_ns) send_packet(flow, kProbe, 0);
    flow->timeout_ns = MAX(kTimeoutNsMin, 2 * MAX(flow->rtt_ns, flow->timeout_ns));
    flow->probe_ns = now + flow->timeout_ns;
  }
  const int64_t window_bytes =
      flow->rate_bps / 8000 * flow->rtt_ns / 1000000 + 2L * kBatchPackets * payload_bytes;
  for (int count = 0; flow->sent_bytes < MIN(flow->bytes, flow->done_bytes + window_bytes); ++count) {
    if (count == kBatchPackets) return now;  // the other flows' turn
    const int64_t size = MIN(payload_bytes, flow->bytes - flow->sent_bytes);
    send_packet(flow, kData, size);
    if (flow->sent_bytes < flow->sent_bytes_max) ++retransmissions;
    flow->sent_bytes += size;
    flow->sent_bytes_max = MAX(flow->sent_bytes_max, flow->sent_bytes);
  }
  return flow->probe_ns;
}

static void take_packet(const struct packet* packet, int64_t size, struct sockaddr_in from, int64_t now) {
  struct flow* flow = size < 0 ? NULL : find_flow(packet->flow);
  if (!flow) return;

  const int64_t before = flow->done_bytes;
  const int is_sender = packet->kind >= kAck;
  if (is_sender) {
    flow->done_bytes = MAX(before, packet->offset);
    if (packet->kind == kGap || flow->sent_bytes < flow->done_bytes) flow->sent_bytes = flow->done_bytes;
    if (packet->kind == kGap) flow->timeout_ns = flow->probe_ns = 0;
    if (packet->kind == kAck && flow->done_bytes > before) flow->probe_ns = now + flow->timeout_ns;
  } else {
    if (packet->offset == before) flow->done_bytes += size;
    if (packet->kind == kData && packet->offset > before) ++out_of_order;
    carried_bytes += (flow->done_bytes - before) * ((load_from_ns <= now) & (now < load_to_ns));
    if (new_bytes)
      fprintf(new_bytes, "%ld,%u,%u,%u,%ld\n", now, flow->src, ntohs(from.sin_port),
              ntohs(flow->receiver.sin_port), flow->done_bytes - before);
    const int has_gap = packet->kind == kProbe && packet->offset > before;
    static struct packet ack;
    ack.flow = flow->id, ack.kind = has_gap ? kGap : kAck, ack.offset = flow->done_bytes;
    from.sin_port = port_of(flow->src);
    sendto(sock, &ack, kHeaderBytes, 0, &from, sizeof from);
  }
  if (before == flow->bytes || flow->done_bytes < flow->bytes) return;
  if (is_sender && flow->sock != sock) close(flow->sock);
  if (starts || is_sender == sender_reports) {
    fprintf(completions, "%u,%ld\n", flow->id, now);
    fflush(completions);
  }
}

// Each call takes virtual time, so one for each packet would not keep up with a fast link.
static void receive(void) {
  static struct packet packets[kBatchPackets];
  struct sockaddr_in from[kBatchPackets];
  struct iovec parts[kBatchPackets];
  struct mmsghdr messages[kBatchPackets];
  for (int i = 0; i < kBatchPackets; ++i) {
    parts[i] = (struct iovec){&packets[i], sizeof packets[i]};
    messages[i].msg_hdr = (struct msghdr){&from[i], sizeof from[i], &parts[i], 1};
  }
  for (int count = kBatchPackets; count == kBatchPackets;) {
    count = recvmmsg(sock, messages, kBatchPackets, MSG_DONTWAIT, NULL);
    const int64_t now = now_ns();
    for (int i = 0; i < count; ++i)
      take_packet(&packets[i], (int64_t)messages[i].msg_len - kHeaderBytes, from[i], now);
  }
}

static void append_row(const char* file, const char* start, int64_t value) {
  char row[64] = {[63] = '\n'}, *first = &row[63];  // a handler may not use printf
  do *--first = (char)('0' + value % 10);
  while (value /= 10);
  for (size_t left = strlen(start); left;) *--first = start[--left];
  const int fd = open(file, O_WRONLY | O_CREAT | O_APPEND, 0666);
  if (write(fd, first, row + sizeof row - first) < 0) _exit(1);
  close(fd);
}

// Reports the bytes from which the run reckons its carried load, and the counters, to which you can add your
// own. Then it lets the signal end the program.
static void report(int number) {
  close(sock);  // the flows may hold every other descriptor
  append_row("carried.csv", "", carried_bytes);
  append_row("program_counters.csv", "retransmissions,", retransmissions);
  append_row("program_counters.csv", "out_of_order,", out_of_order);
  signal(number, SIG_DFL);
  raise(number);
}

static int has_received_all(uint32_t host) {
  for (size_t i = 0; i < flow_count; ++i)
    if (flows[i].dst == host && flows[i].done_bytes < flows[i].bytes) return 0;
  return 1;
}

static int read_port(const char* text) {
  char* end;
  const int64_t port = strtol(text, &end, 10);
  if (*end || port < 1 || port > UINT16_MAX) errx(2, "--port must be from 1 to 65535, not %s", text);
  return (int)port;
}

int main(int argc, char** argv) {
  const int has_port = argc == 5 && strcmp(argv[3], "--port") == 0;
  if (argc != 3 && !has_port) errx(2, "usage: %s INDEX FLOWS.csv [--port PORT]", argv[0]);
  if (has_port) first_port = read_port(argv[4]);
  const uint32_t host = strtoul(argv[1], NULL, 10);
  const char* rule = getenv("SLOWLIGHT_COMPLETION");
  sender_reports = rule && strcmp(rule, "sender") == 0;
  const int64_t mtu = hint("SLOWLIGHT_MTU", 1500);
  if (mtu > 4200) payload_bytes = mtu - kIpAndUdpBytes - kHeaderBytes;  // jumbo frames, which the ideal fills
  load_from_ns = hint("SLOWLIGHT_LOAD_FROM_NS", 0);
  load_to_ns = hint("SLOWLIGHT_LOAD_TO_NS", 0);
  if (load_to_ns) signal(SIGTERM, report);
  const char* path = getenv("SLOWLIGHT_STARTS");
  if (path && !(starts = fdopen(open(path, O_RDONLY | O_NONBLOCK), "r"))) err(1, "%s", path);
  read_flows(argv[2]);
  if (!(completions = fopen("completions.csv", "a"))) err(1, "completions.csv");
  static char row[256];  // or stdio would make calls for a buffer, which take time
  if (getenv("SLOWLIGHT_GOODPUT_STEP_NS") && (new_bytes = fopen("new_bytes.csv", "a")))
    setvbuf(new_bytes, row, _IOLBF, sizeof row);
  const struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = port_of(host)};
  sock = socket(AF_INET, SOCK_DGRAM, 0);
  if (bind(sock, &address, sizeof address) != 0) err(1, "bind");

  for (size_t oldest = 0;;) {
    const int64_t now = now_ns();
    int64_t wake = now + 1000000000;
    read_starts();
    for (size_t i = oldest; i < flow_count; ++i) {
      struct flow* flow = &flows[i];
      if (flow->src != host || flow->done_bytes == flow->bytes) {
        oldest += i == oldest;
        continue;
      }
      const int64_t next = flow->start_ns > now ? flow->start_ns : send_data(flow, now);
      wake = MIN(wake, next);
      if (flow->start_ns > now && !flow->waits) break;
    }
    struct pollfd readable[] = {{sock, POLLIN, 0}, {starts ? fileno(starts) : -1, POLLIN, 0}};
    const struct timespec timeout = {(wake - now) / 1000000000, (wake - now) % 1000000000};
    const int ready = ppoll(readable, 2, &timeout, NULL);
    if (readable[0].revents) receive();
    if (ready == 0 && !load_to_ns && oldest == flow_count && has_received_all(host)) return 0;
  }
}
