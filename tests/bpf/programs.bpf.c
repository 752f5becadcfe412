// A sieve for datagrams, for XDP and for tc, and programs that send them back or to a socket.
#include <linux/bpf.h>
#include <linux/in.h>
#include <linux/pkt_cls.h>

#include "datagrams.h"
// These need the types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#define MAP(name, kind, entries, Key, Value, flags) \
  struct {                                          \
    __uint(type, BPF_MAP_TYPE_##kind);              \
    __uint(max_entries, entries);                   \
    __uint(map_flags, flags);                       \
    __type(key, Key);                               \
    __type(value, Value);                           \
  } name SEC(".maps")

struct Clock {
  struct bpf_timer timer;
};

MAP(blocked, HASH, kPorts, __u32, __u64, 0);                  // how many each port has lost
MAP(numbers, HASH, 1 << 16, __u64, __u8, BPF_F_NO_PREALLOC);  // of all datagrams
MAP(bytes, PERCPU_ARRAY, 1, __u32, __u64, 0);                 // of their IP packets
MAP(stages, PROG_ARRAY, 1, __u32, __u32, 0);
MAP(clock, ARRAY, 1, __u32, struct Clock, 0);
MAP(sockets, XSKMAP, 1, __u32, __u32, 0);
struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, kRingBytes);
} events SEC(".maps");

struct Counts counts;
static const __u32 kZero = 0;

// Null unless it is a datagram for one of the ports, with its number.
static __always_inline struct Headers* headers_in(__u64 begin, __u64 end) {
  struct Headers* headers = (void*)begin;
  if ((void*)(headers + 1) + sizeof(__u64) > (void*)end || headers->ip.protocol != IPPROTO_UDP) return 0;
  return (__u16)(bpf_ntohs(headers->udp.dest) - kFirstPort) < kPorts ? headers : 0;
}

static long add_index(__u32 index, __u64* sum) { return *sum += index, 0; }

static int tick(void* map, __u32* key, struct Clock* own) {
  if (++counts.ticks < 10) bpf_timer_start(&own->timer, 50000, 0);
  return 0;
}

static __always_inline void start_clock(void) {
  struct Clock* own = bpf_map_lookup_elem(&clock, &kZero);
  if (!own || bpf_timer_init(&own->timer, &clock, 1) != 0) return;
  bpf_timer_set_callback(&own->timer, tick);
  bpf_timer_start(&own->timer, 50000, 0);
  bpf_printk("the first came at %llu", bpf_ktime_get_ns());
}

static __noinline int drops(struct Headers* headers) {
  const __u32 port = bpf_ntohs(headers->udp.dest);
  const __u64 number = *(__u64*)(headers + 1);
  __u64* total = bpf_map_lookup_elem(&bytes, &kZero);
  if (total) *total += bpf_ntohs(headers->ip.tot_len);
  counts.unnoted += bpf_map_update_elem(&numbers, &number, &(__u8){0}, BPF_NOEXIST) != 0;
  start_clock();
  __u64* lost = bpf_map_lookup_elem(&blocked, &port);
  if (!lost) return ++counts.passed, 0;
  ++*lost, ++counts.dropped;
  __u64 sum = 0;
  bpf_loop(number % 16, add_index, &sum, 0);
  struct Event event = {bpf_ktime_get_ns(), number, sum};
  counts.lost_events += bpf_ringbuf_output(&events, &event, sizeof event, 0) != 0;
  return 1;
}

SEC("xdp") int xdp_stage(struct xdp_md* frame) {
  struct Headers* headers = headers_in(frame->data, frame->data_end);
  return headers && drops(headers) ? XDP_DROP : XDP_PASS;
}

SEC("xdp") int xdp_sieve(struct xdp_md* frame) {
  bpf_tail_call(frame, &stages, 0);
  return XDP_ABORTED;
}

SEC("tc") int tc_sieve(struct __sk_buff* packet) {
  bpf_skb_pull_data(packet, sizeof(struct Headers) + sizeof(__u64));
  struct Headers* headers = headers_in(packet->data, packet->data_end);
  return headers && drops(headers) ? TC_ACT_SHOT : TC_ACT_OK;
}

SEC("xdp") int xdp_mirror(struct xdp_md* frame) {
  struct Headers* headers = headers_in(frame->data, frame->data_end);
  if (!headers) return XDP_PASS;
  turn_round(headers);
  return bpf_get_prandom_u32() % 2 ? XDP_TX : bpf_redirect(frame->ingress_ifindex, 0);
}

SEC("tc") int tc_mirror(struct __sk_buff* packet) {
  bpf_skb_pull_data(packet, sizeof(struct Headers) + sizeof(__u64));
  struct Headers* headers = headers_in(packet->data, packet->data_end);
  if (!headers) return TC_ACT_OK;
  turn_round(headers);
  return bpf_redirect(packet->ifindex, 0);
}

SEC("tc") int tc_copier(struct __sk_buff* packet) {
  bpf_skb_pull_data(packet, sizeof(struct Headers) + sizeof(__u64));
  if (headers_in(packet->data, packet->data_end)) bpf_clone_redirect(packet, packet->ifindex, 0);
  return TC_ACT_OK;
}

// Each datagram's copy comes by again, and is dropped.
SEC("tc") int tc_doubler(struct __sk_buff* packet) {
  if (packet->mark != 0) return TC_ACT_SHOT;
  packet->mark = 1;
  bpf_clone_redirect(packet, packet->ifindex, BPF_F_INGRESS);
  packet->mark = 0;
  return TC_ACT_OK;
}

SEC("tc") int tc_wall(struct __sk_buff* packet) { return TC_ACT_SHOT; }

SEC("xdp") int xdp_to_socket(struct xdp_md* frame) {
  return headers_in(frame->data, frame->data_end) ? bpf_redirect_map(&sockets, 0, XDP_ABORTED) : XDP_PASS;
}

SEC("license") char kLicense[] = "GPL";
