// A few helpers for DPDK programs on hosts of one NIC.
#include <rte_eal.h>
#include <rte_ethdev.h>
#include <rte_mbuf.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
#define MUST(x)                                    \
  do {                                             \
    if (!(x)) {                                    \
      printf("SETUP line %d: %s\n", __LINE__, #x); \
      exit(2);                                     \
    }                                              \
  } while (0)
static struct rte_mempool* pool;
static int me;
static long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000L + t.tv_nsec;
}
// Starts the port, and returns at 400 ms.
static void up(void) {
  char name[20];
  gethostname(name, sizeof name);
  me = atoi(name + 1);
  const long go = (now() / 100000000 + 4) * 100000000;
  MUST(rte_eal_init(4, (char*[]){"p", "-l0", "--in-memory", "--no-telemetry"}) >= 0);
  MUST(pool = rte_pktmbuf_pool_create("p", 8191, 0, 0, RTE_MBUF_DEFAULT_BUF_SIZE, 0));
  MUST(!rte_eth_dev_configure(0, 1, 1, &(struct rte_eth_conf){}));
  MUST(!rte_eth_rx_queue_setup(0, 0, 512, 0, 0, pool) && !rte_eth_tx_queue_setup(0, 0, 512, 0, 0) &&
       !rte_eth_dev_start(0) && now() < go);
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){go / 1000000000, go % 1000000000}, 0);
}
// Zeros behind an IPv4 header. Returns the place behind that.
static void* frame(struct rte_mbuf** m, int to, int protocol, int ip_bytes, int frame_bytes) {
  MUST(*m = rte_pktmbuf_alloc(pool));
  char* f = memset(rte_pktmbuf_append(*m, frame_bytes), 0, frame_bytes);
  f[12] = 8;
  struct rte_ipv4_hdr* ip = (void*)(f + 14);
  *ip = (struct rte_ipv4_hdr){.version_ihl = 0x45,
                              .total_length = htons(ip_bytes),
                              .time_to_live = 64,
                              .next_proto_id = protocol,
                              .src_addr = htonl(RTE_IPV4(198, 18, 0, 1) + me),
                              .dst_addr = htonl(RTE_IPV4(198, 18, 0, 1) + to)};
  ip->hdr_checksum = rte_ipv4_cksum(ip);
  return ip + 1;
}
static void send_one(struct rte_mbuf* m) {
  while (!rte_eth_tx_burst(0, 0, &m, 1)) now();
}
// Returns the number of frames that came in that time.
static long drain(long ns) {
  long count = 0;
  struct rte_mbuf* in[32];
  for (const long end = now() + ns; now() < end;) {
    const int n = rte_eth_rx_burst(0, 0, in, 32);
    rte_pktmbuf_free_bulk(in, n);
    count += n;
  }
  return count;
}
