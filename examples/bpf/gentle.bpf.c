// SPDX-License-Identifier: GPL-2.0-only OR Apache-2.0
// The congestion control of ../kernel-module/gentle/, as a BPF program.
#include <linux/types.h>
// These need the types.
#include <bpf/bpf_helpers.h>
#include <bpf/bpf_tracing.h>

#define TARGET_US 12
#define UNKNOWN (~0U)

// Only the fields that are used. The loader finds where the kernel has them.
#define OF_THE_KERNEL __attribute__((preserve_access_index))
struct sock {
} OF_THE_KERNEL;
struct inet_connection_sock {
  __u64 icsk_ca_priv[13];
} OF_THE_KERNEL;
struct tcp_sock {
  __u32 snd_nxt, snd_una, snd_cwnd, snd_ssthresh;
} OF_THE_KERNEL;
struct ack_sample {
  __s32 rtt_us;
} OF_THE_KERNEL;

struct tcp_congestion_ops {
  char name[16];
  void (*init)(struct sock*);
  void (*pkts_acked)(struct sock*, const struct ack_sample*);
  void (*cong_avoid)(struct sock*, __u32, __u32);
  __u32 (*ssthresh)(struct sock*);
  __u32 (*undo_cwnd)(struct sock*);
};

extern void tcp_reno_cong_avoid(struct sock* sk, __u32 ack, __u32 acked) __ksym;
extern __u32 tcp_reno_ssthresh(struct sock* sk) __ksym;
extern __u32 tcp_reno_undo_cwnd(struct sock* sk) __ksym;

struct state {
  __u32 shortest_us;  // of all round trips
  __u32 lowest_us;    // in this round
  __u32 round_end;    // the sequence number whose acknowledgement ends it
};

static __u32 max(__u32 first, __u32 second) { return first > second ? first : second; }

static struct state* state_of(struct sock* sk) {
  return (struct state*)((struct inet_connection_sock*)sk)->icsk_ca_priv;
}

static void begin_round(struct sock* sk) {
  state_of(sk)->lowest_us = UNKNOWN;
  state_of(sk)->round_end = ((struct tcp_sock*)sk)->snd_nxt;
}

SEC("struct_ops/init")
void BPF_PROG(gentle_init, struct sock* sk) {
  state_of(sk)->shortest_us = UNKNOWN;
  begin_round(sk);
}

SEC("struct_ops/acked")
void BPF_PROG(gentle_acked, struct sock* sk, const struct ack_sample* sample) {
  struct state* state = state_of(sk);
  struct tcp_sock* tp = (struct tcp_sock*)sk;

  if (sample->rtt_us <= 0) return;
  const __u32 rtt_us = sample->rtt_us;
  if (rtt_us < state->shortest_us) state->shortest_us = rtt_us;
  if (rtt_us < state->lowest_us) state->lowest_us = rtt_us;
  if ((__s32)(tp->snd_una - state->round_end) < 0) return;

  const __u32 allowed_us = state->shortest_us + TARGET_US;
  if (state->lowest_us > allowed_us) {
    const __u32 window = (__u64)tp->snd_cwnd * allowed_us / state->lowest_us;
    tp->snd_cwnd = tp->snd_ssthresh = max(window, max(tp->snd_cwnd / 2, 2));
  }
  begin_round(sk);
}

SEC("struct_ops/grow")
void BPF_PROG(gentle_grow, struct sock* sk, __u32 ack, __u32 acked) { tcp_reno_cong_avoid(sk, ack, acked); }

SEC("struct_ops/ssthresh")
__u32 BPF_PROG(gentle_ssthresh, struct sock* sk) { return tcp_reno_ssthresh(sk); }

SEC("struct_ops/undo")
__u32 BPF_PROG(gentle_undo, struct sock* sk) { return tcp_reno_undo_cwnd(sk); }

SEC(".struct_ops")
struct tcp_congestion_ops gentle = {
    .name = "gentle",
    .init = (void*)gentle_init,
    .pkts_acked = (void*)gentle_acked,
    .cong_avoid = (void*)gentle_grow,
    .ssthresh = (void*)gentle_ssthresh,
    .undo_cwnd = (void*)gentle_undo,
};

SEC("license") char kLicense[] = "GPL";
