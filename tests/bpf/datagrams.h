// What the BPF programs and their driver share.
#pragma once

#include <linux/if_ether.h>
#include <linux/ip.h>
#include <linux/types.h>
#include <linux/udp.h>

enum { kFirstPort = 9000, kPorts = 8, kPayloadBytesMax = 1400, kRingBytes = 1 << 14 };

struct __attribute__((packed)) Headers {
  struct ethhdr ethernet;
  struct iphdr ip;
  struct udphdr udp;
};

// Of a datagram that the sieve dropped. Its size does not divide a ring's.
struct Event {
  __u64 time_ns, number, sum;
  __u64 filler[2];
};

// The sieve's global variables.
struct Counts {
  __u64 passed, dropped, lost_events, unnoted, ticks;
};

// No checksum changes.
static inline void turn_round(struct Headers* headers) {
  const struct Headers old = *headers;
  __builtin_memcpy(headers->ethernet.h_dest, old.ethernet.h_source, ETH_ALEN);
  __builtin_memcpy(headers->ethernet.h_source, old.ethernet.h_dest, ETH_ALEN);
  headers->ip.saddr = old.ip.daddr;
  headers->ip.daddr = old.ip.saddr;
  headers->udp.source = old.udp.dest;
  headers->udp.dest = old.udp.source;
}
