// All that a researcher's own code sees of a switch. It runs in the sandbox of the NICs' transports.
//
// The switch keeps the packets, takes turns among its queues, and sends and obeys pauses. The code chooses a
// packet's port and queue, and whether it is marked, trimmed or dropped. It can hold queues, write into
// packets, set timers and send messages. Each switch has its own globals.
//
// Times are picoseconds since the run began, rates are bits a second, and sizes are IP lengths. A rack is a
// switch with hosts, and racks count from 0. A hook that breaks a rule below fails the run.
#ifndef SLOWLIGHT_SWITCH_H  // by name, so that a copy beside the code gives way to the program's own
#define SLOWLIGHT_SWITCH_H

#include "slowlight_nic.h"

#define SWITCH_NEVER NIC_NEVER
#define SWITCH_NONE UINT32_MAX  // no host, rack, port or distance

enum {
  SWITCH_PRIORITIES = 8,
  SWITCH_TAG_WORDS = 2,
  SWITCH_PAYLOAD_BYTES = 64,
  SWITCH_HEAD_BYTES = 60 + 60 + SWITCH_PAYLOAD_BYTES,
  SWITCH_QUEUES_MAX = 1024,
  SWITCH_PORT_STATE_BYTES_MAX = 1 << 16,
  SWITCH_RACK_STATE_BYTES_MAX = 1 << 16,
  SWITCH_TIMERS_MAX = 1 << 20,  // that are set at one time
  SWITCH_MESSAGES_MAX = 10000,  // that one hook sends
};
enum { SWITCH_HOST, SWITCH_TOR, SWITCH_AGGREGATION, SWITCH_CORE };  // the tiers

// Flags of a packet.
enum {
  SWITCH_ECN_CAPABLE = 1,
  SWITCH_MARKED = 2,
  SWITCH_MAY_TRIM = 4,
  SWITCH_TRIMMED = 8,
  SWITCH_LOSSLESS = 16,  // PFC protects it here, so it must be neither trimmed nor dropped
  SWITCH_MESSAGE = 32,   // a switch made it, and `source` is that switch's number
};

struct switch_packet {
  int64_t arrived;               // at this switch
  uint32_t source, destination;  // hosts, by number; a message to a switch goes to SWITCH_NONE
  uint32_t source_rack, destination_rack;
  uint32_t sequence;           // the low bits of its `seq` in the trace
  uint32_t flow;               // 24 bits of a hash of its addresses, ports and protocol
  uint32_t input;              // the port that it came by
  uint32_t queue;              // in `depart` and `lost`: the one that it was in
  uint32_t bytes, wire_bytes;  // the second with framing
  uint8_t priority, dscp;
  uint16_t flags;
  uint8_t source_nic, destination_nic;
  uint16_t ttl;

  // It is all zeros as a packet leaves its host, and takes no time on a link.
  uint64_t tag[SWITCH_TAG_WORDS];

  // Code that reads any of the rest is given `.reads_head`. To find that out, it is also built with them
  // moved. The payload follows the UDP or TCP header, or else the IP header. A fragment has none.
#ifdef SWITCH_HEAD_IS_MOVED
  uint8_t head[SWITCH_HEAD_BYTES];
#endif
  uint16_t protocol, source_port, destination_port;
  uint8_t payload_at, payload_bytes;  // the second up to SWITCH_PAYLOAD_BYTES
#ifndef SWITCH_HEAD_IS_MOVED
  uint8_t head[SWITCH_HEAD_BYTES];  // from the IP header to the end of those
#endif
};

// A packet is in a queue after `admit` and before `depart`, but during neither.
struct switch_port {
  int64_t rate;             // at present, which a fault may lower; in `start`, the cable's own
  int64_t latency;          // of its cable
  uint32_t leads_to;        // a tier
  uint32_t neighbour;       // that host's or switch's number
  uint32_t neighbour_rack;  // if it is a switch with hosts
  uint32_t paused;          // a bit for each priority that the far end holds
  uint32_t queue_bytes[SWITCH_PRIORITIES];
};

struct switch_device {
  int64_t now;
  uint64_t seed;                     // differs between switches, and with the experiment's seed
  int64_t buffer_bytes, free_bytes;  // of the shared buffer outside PFC's headroom; 0 if there is none
  uint32_t number;                   // among all switches, from 0
  uint32_t tier;
  uint32_t rack;               // SWITCH_NONE if it has no hosts
  uint32_t hosts, racks, mtu;  // of the network
  uint32_t port_count;
  uint32_t port_state_bytes, rack_state_bytes;  // rounded up to multiples of 8
  uint32_t unused;
  struct switch_port ports[];
};

enum switch_verdict {
  SWITCH_PASS,  // the switch goes on as its settings say, and so may still mark it or find no room
  SWITCH_MARK,  // likewise, and it is marked if it is ECN-capable. This needs `.marks`.
  SWITCH_TRIM,  // it is cut to its header, or dropped if it may not be trimmed. This needs switch.trim.
  SWITCH_DROP,
  // Its queue counts as full. As in a full buffer, lots are drawn among it and the last few to have come to
  // that queue, and the loser is trimmed or dropped. So no sender wins by its phase.
  SWITCH_FULL,
};

// ---- What the code defines, as `const struct switch_hooks hooks`. Any part may be left out.

struct switch_hooks {
  uint32_t port_state_bytes;  // see switch_port_state()
  uint32_t rack_state_bytes;  // see switch_rack_state()
  uint32_t queues;            // on each port; 1 by default
  uint32_t marks;             // transports are then told that this switch marks, as if it had switch.ecn
  uint32_t manages_buffer;    // a lossy packet that passes needs only free room, whatever shared_buffer.alpha
  uint32_t tags;              // it sets packets' tags
  uint32_t reads_head;        // it reads or writes packets' bytes
  uint32_t sends;             // it sends messages
  uint32_t any_port;          // `route` and messages may take any port that leads to a switch

  void (*start)(const struct switch_device*);  // reads the parameters, and may set timers

  // Returns one of `ports`, which begin the shortest paths to the destination. There are at least two. With
  // `.any_port` there may be one, and it is asked everywhere but in the destination's rack.
  uint32_t (*route)(const struct switch_device*, const struct switch_packet*, const uint32_t* ports,
                    uint32_t count);

  // The packet has come, and is for this port.
  enum switch_verdict (*admit)(const struct switch_device*, const struct switch_packet*, uint32_t port);

  // A packet for which `admit` said PASS, MARK or FULL comes to exactly one of these two. The switch's own
  // messages, and the headers that it trims, come to none of the three.
  // Its first bit leaves. It can only pass or be marked.
  enum switch_verdict (*depart)(const struct switch_device*, const struct switch_packet*, uint32_t port);
  // It has found no room or lost its place, and is trimmed or dropped.
  void (*lost)(const struct switch_device*, const struct switch_packet*, uint32_t port);

  void (*receive)(const struct switch_device*, const struct switch_packet*);  // a message for this switch
  void (*timer)(const struct switch_device*, uint32_t number);  // before all else in its picosecond
};

// ---- What it may call.

// In `start`: a number under switch.own.parameters, given its name, fallback, least and most.
#define switch_parameter nic_parameter
#define switch_whole_parameter nic_whole_parameter
#define switch_time_parameter nic_time_parameter
#define switch_rate_parameter nic_rate_parameter
#define switch_size_parameter nic_size_parameter

// Fails the run with these words, once the hook has returned.
#define switch_fail nic_fail

// After `start`: adds a row to switch-series.csv, given a name and a value.
#define switch_log nic_log

// The code's own bytes for a port, and for any rack of the network. They start as zeros, and never move.
void* switch_port_state(const struct switch_device* device, uint32_t port);
void* switch_rack_state(const struct switch_device* device, uint32_t rack);

// These two change the packet that the hook was given. A UDP or TCP checksum is mended.
void switch_set_tag(uint32_t word, uint64_t value);
void switch_write_payload(uint32_t offset, const void* bytes, uint32_t count);  // within `payload_bytes`

// Has `timer` called once, at a time after `now`, or in `start` from 0 on. That replaces what the timer of
// this number was set to, and SWITCH_NEVER stops it.
void switch_set_timer(uint32_t number, int64_t at);

// A port chooses a priority as its settings say. The queues that have packets of that priority, and are not
// held, share it equally by bytes. A held queue's packets keep their room in the buffer.
void switch_enqueue_in(uint32_t queue);  // in `admit`; otherwise the packet goes to queue 0
void switch_hold(uint32_t port, uint32_t queue);
void switch_release(uint32_t port, uint32_t queue);
uint32_t switch_queue_bytes(uint32_t port, uint32_t queue);

uint32_t switch_rack_of(uint32_t host, uint32_t nic);

// The links from a port's neighbour to a rack's switch, without faults. SWITCH_NONE if no path leads there,
// or the neighbour is a host.
uint32_t switch_distance(uint32_t port, uint32_t rack);

// Counts the ports that now begin the shortest paths to another rack, and points `*ports` at them. They last
// until this is called again.
uint32_t switch_ports_toward(uint32_t rack, const uint32_t** ports);

// A UDP datagram of the switch's own. Once the hook has returned, it goes into queue 0 of its port, and then
// fares as any packet does. In the switch that makes it, PFC does not protect it.
struct switch_message {
  uint64_t tag[SWITCH_TAG_WORDS];
  uint32_t priority;
  uint32_t from, nic;  // to a host: the host whose address it bears, and the index of the NICs of both
  uint16_t source_port, destination_port;  // to 4791 or 4792, it is for the host's RDMA NIC
  uint32_t payload_bytes;
  uint32_t unused;
  uint8_t payload[SWITCH_PAYLOAD_BYTES];
};

// After `start`, with `.sends`. A switch that is sent to must have `receive`. With SWITCH_NONE for the port,
// a hash of the message's UDP ports chooses among the shortest paths.
void switch_send_to_neighbour(uint32_t port, const struct switch_message* message);
void switch_send_to_rack(uint32_t rack, uint32_t port, const struct switch_message* message);
void switch_send_to_host(uint32_t host, uint32_t port, const struct switch_message* message);

#endif
