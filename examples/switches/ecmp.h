// What the examples do with the packets that they leave alone.
#pragma once

#include "slowlight_switch.h"

static inline uint32_t hash_of(uint64_t key) {
  key = (key ^ key >> 31) * 0x9e3779b97f4a7c15;
  return (uint32_t)((key ^ key >> 29) * 0xbf58476d1ce4e5b9 >> 32);
}

// Tells a flow from all others, unless two between the same hosts have one hash. It is never 0.
static inline uint64_t key_of(const struct switch_packet* p) {
  return (uint64_t)(p->source + 1) << 43 | (uint64_t)p->destination << 24 | p->flow;
}

static inline uint32_t ecmp(const struct switch_device* s, const struct switch_packet* p,
                            const uint32_t* ports, uint32_t count) {
  return ports[hash_of(s->seed + p->flow) % count];
}

static inline int is_among(uint32_t port, const uint32_t* ports, uint32_t count) {
  while (count > 0 && ports[count - 1] != port) --count;
  return count > 0;
}

// RoCE's acknowledgements and congestion notices, by the first byte of their base header.
static inline int is_roce_reply(const struct switch_packet* p) {
  const uint8_t opcode = p->head[p->payload_at];
  return p->destination_port == 4791 && p->payload_bytes != 0 && (opcode == 0x11 || opcode == 0x81);
}
