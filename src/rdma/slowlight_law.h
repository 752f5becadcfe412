// The short way to write a transport: a *law* turns events into a rate, a window and a path.
//
// Include this and define `static const struct law law = {...}`. Acknowledgements, repeats and pacing are
// then done for it, by the hooks of slowlight_nic.h. Times are picoseconds, and rates bits a second.
// Windows and *sizes* are bytes on the wire, in units of a full packet, so a short packet is a fraction.
#pragma once

#include <stdbool.h>

#include "slowlight_nic.h"

// The sending side of a connection.
struct law_flow {
  // Any hook may set these.
  double rate;    // on the wire. It starts as 0, for no pacing.
  double window;  // a packet may leave while `size_in_flight` is below this. It starts without a limit.
  uint32_t path;  // taken modulo NIC_PATHS

  // These are kept for it.
  int32_t in_flight;       // packets
  double size_in_flight;   // of those
  int64_t sent;            // packets, with repeats
  int64_t round_trip_min;  // of a full packet on the empty path; where `ways_differ`, of the last one
                           // acknowledged
  double packet_bytes;     // of a full packet on the wire, about
  double packet_time;      // of that, at the link's rate

  // Any hook may set this too. From then on, `review` is called once before another packet leaves, and
  // without waiting for the flow's pace.
  int64_t review_at;

  // And this, which is 0 whenever a hook begins. Until then, or until the flow's next hook, neither `refresh`
  // nor `send` is called, which makes a run over LAW_ROCE much quicker.
  int64_t send_idle_until;
};

// Its pointers hold until the hook returns. Another flow of the NIC is `law_of(nic_find(id))->flow`.
struct law_event {
  const struct nic_device* device;  // has `now`
  const struct nic_connection* connection;
  struct law_flow* flow;
  void* settings;  // the law's own, for each NIC; null without `settings_bytes`
  void* state;     // and for each flow; null without `state_bytes`. Both start as zeros.

  int32_t packets;  // newly acknowledged, or lost
  double size;      // of those
  bool is_trimmed;  // of a loss

  // Of the packet that brought an acknowledgement about. LAW_ROCE tells none of this. If another reply is the
  // last to acknowledge anything, the event has no mark, and the latest path and round trip.
  bool is_marked;
  uint32_t path;
  int64_t round_trip;
  uint32_t hop_count, route;  // with `telemetry_hops`
  const struct nic_hop* hops;

  // With LAW_SELECTIVE: the paths of up to three other packets that it acknowledges, the latest first. They
  // had no mark.
  uint32_t earlier_count;
  uint16_t earlier_paths[3];
};

enum law_delivery {
  LAW_SELECTIVE,  // in any order; only what was lost or trimmed is repeated
  LAW_GO_BACK_N,
  LAW_ROCE,  // go-back-N in RoCEv2's own packets, where marks come back as CNPs
};

// Any field may be left out, but a law needs at least one of the hooks from `open` on.
struct law {
  enum law_delivery delivery;
  uint32_t settings_bytes, state_bytes;
  uint32_t ack_every;       // that parameter's default, or else 1
  uint32_t telemetry_hops;  // likewise, or else none; only for LAW_GO_BACK_N
  bool needs_ecn;

  void (*start)(const struct nic_device*, void* settings);  // calls nic_parameter
  void (*open)(const struct law_event*);
  void (*send)(const struct law_event*);  // a packet is about to leave, by the path that this leaves set
  void (*ack)(const struct law_event*);
  void (*cnp)(const struct law_event*);
  void (*loss)(const struct law_event*);
  void (*silence)(const struct law_event*);  // nothing comes back, so a probe or a repeat is about to leave
  void (*review)(const struct law_event*);   // for a rate that changes with time alone: see `review_at`

  // For timers that need not have run until a packet is about to leave. It comes just before `send`, and sets
  // `send_idle_until` to the next of them. That counts only in a law without `send`, which sees every packet.
  void (*refresh)(const struct law_event*);
};

static inline double law_min(double a, double b) { return a < b ? a : b; }
static inline double law_max(double a, double b) { return a > b ? a : b; }
static inline double law_clamp(double x, double least, double most) {
  return law_max(least, law_min(x, most));
}

#ifndef LAW_WITHOUT_HOOKS
#include "law_hooks.h"
#endif
