// All that a transport sees of an RDMA NIC.
//
// The NIC cuts messages into numbered packets, takes turns among connections, obeys pauses, checks keys,
// stores payloads and completes messages. A transport chooses which packet leaves, when and by which path,
// whether an arrival is accepted, and what goes back.
//
// All of a transport's state lies in the `state` of a device or a connection, which starts as zeros. That
// memory moves between hooks and between machines, so it must hold no pointer. Times are picoseconds since
// the run began, and rates are bits a second. A call that breaks a rule below fails the run.
#ifndef SLOWLIGHT_NIC_H  // by name, so that a copy beside a transport gives way to the program's own
#define SLOWLIGHT_NIC_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define NIC_NEVER (INT64_MAX / 2)
#define NIC_MICROSECOND INT64_C(1000000)
#define NIC_SECOND INT64_C(1000000000000)

enum {
  NIC_WORDS_MAX = 16,
  NIC_HOPS_MAX = 6,
  NIC_PATHS = 1 << 14,
  NIC_WINDOW = 1 << 16,      // packets: ample within a datacenter
  NIC_WINDOW_MAX = 1 << 21,  // how far beyond `delivered` a packet can be accepted
};

// Kinds of packet. All but the first three are *replies*.
enum {
  NIC_DATA,
  // In RoCE's format, a part of the answer to a read or an atomic. The NIC has dealt with it already.
  NIC_RESPONSE,
  // No packet: the peer was not ready for packet `number`, the wait is over, and it must be sent again. No
  // `transmit` or `timer` is called during that wait.
  NIC_RESEND,
  NIC_ACK,
  NIC_NACK,
  NIC_CNP,
  NIC_OWN,  // this and the next seven mean what the transport likes; only in the extended format
  NIC_KINDS = NIC_OWN + 8,
};

// Flags of a packet.
enum {
  NIC_WANTS_ACK = 1,  // the NIC sets it on the last packet of each message, and the last before `posted`
  // Of one that leaves.
  NIC_ECN_CAPABLE = 2,
  NIC_MAY_TRIM = 4,  // data in the extended format
  NIC_STAMPED = 8,   // a reply, to whose first word the NIC adds the time at which it starts to leave
  // Of either, in the extended format: it has four more bytes, in which its NIC and each switch add up for
  // how long it waited at their ports. They count nanoseconds, and wrap.
  NIC_TIMED = 128,
  // Of one that has arrived.
  NIC_MARKED = 16,
  NIC_TRIMMED = 32,   // it cannot be accepted, and words that were cut off are zeros; 64 bytes hold three
  NIC_RETURNED = 64,  // trimmed, and sent back by a switch: it is this connection's own data
};

struct nic_packet {
  // Data is numbered from 0 on each connection. In a response, or any reply but a CNP, the NIC tells the
  // number before which the peer has everything. It has raised `acked` to that, unless a response was lost:
  // then all from `acked` on must be sent again.
  int64_t number;
  uint16_t kind;
  uint16_t flags;
  uint16_t path;     // of one that leaves: below NIC_PATHS, and added to the UDP source port
  uint8_t priority;  // of a reply that leaves; data has its connection's
  uint8_t word_count;
  int64_t waited;                 // with NIC_TIMED: the sum so far, which need not start at 0
  uint64_t words[NIC_WORDS_MAX];  // the transport's own header, in the extended format
};

// A switch's port as it began to send the packet. Counters wrap.
struct nic_hop {
  uint32_t time_ns, wire_bytes_sent, queue_bytes, rate_mbps;
};

struct nic_device {
  int64_t rate;        // of the link
  int64_t round_trip;  // the network's longest when it is empty
  uint64_t seed;       // differs between NICs, and with the experiment's seed
  uint32_t address;
  uint32_t mtu;

  // What `setup` chooses. Packets are RoCEv2 unless `extended` is set. Extended ones can have words, ask for
  // telemetry and be trimmed; and responses are then data like any other, on a connection of their own.
  uint32_t device_bytes, connection_bytes;  // of the two kinds of `state`
  uint32_t extended;
  uint32_t data_words;      // the most in a data packet
  uint32_t telemetry_hops;  // for which each data packet has room; twice these and those words are at most 13
  uint32_t needs_ecn;       // the run is refused unless all switches mark, as it is without their telemetry
  uint32_t wants_ecn;       // ports for which the experiment says nothing of `ecn` mark as for DCQCN

  // More of the packet in `in`.
  uint32_t route;  // stands for the ports that added the hops
  struct nic_hop hops[NIC_HOPS_MAX];
  uint32_t hop_count;
  uint32_t payload_bytes;

  uint32_t slowest_mbps;  // the link's rate of the slowest NIC that this one can reach, itself included
  uint32_t is_law;        // for slowlight_law.h alone, whose ways the NIC knows

  int64_t now;
  int64_t timer_at;  // any hook may set it, to have `device_timer` called while a connection is open
  struct nic_packet in;
  uint64_t state[];
};

// One end of a stream of packets each way: a reliable queue pair's requests, or its responses. RoCE does not
// acknowledge responses, so there `acked` rises as soon as one is sent.
struct nic_connection {
  // Any hook may set these. Both start as NIC_NEVER.
  int64_t send_at;   // from this time on, `transmit` is called whenever the connection's turn comes
  int64_t timer_at;  // when `timer` is called, with this set to NIC_NEVER again

  // The NIC keeps the rest.
  int64_t posted;      // the packets from `acked` up to this one can be sent
  int64_t acked;       // the peer has all before this one
  int64_t delivered;   // and this end has all of the peer's before this one
  int64_t full_until;  // from `acked` up to this one all are full; nic_bytes_before() tells of the rest
  int64_t timeout;     // the requesting queue pair's, or NIC_NEVER
  int64_t rate;        // the link's, or the rate inside the host if the peer is there too
  uint32_t id;         // small, and reused after `close`
  uint32_t peer_address;
  uint32_t payload_bytes;  // of a full packet
  uint32_t priority;
  // Of a full packet and a short reply on the empty network, by the routes that now hold for `path`: the
  // slowest way that switches may give it, or the quickest of NIC_PATHS. Within a host it is the device's.
  int64_t round_trip;
  int64_t longest_round_trip;  // the device's `round_trip`, or this connection's on a longer detour
  int64_t ways_differ;  // 1 while switches choose among ways of unequal times for `path`, and otherwise 0

  // Its own hooks may set these, which take effect with the next.
  int64_t path;         // that its packets take, or NIC_PATHS for all
  int64_t extra_bytes;  // that `state` has beyond `connection_bytes`; it never shrinks
  uint64_t state[];
};

// ---- What a transport defines, as `const struct nic_transport transport`. Any hook may be left out.

struct nic_transport {
  void (*setup)(struct nic_device*);  // it has no `state` yet
  void (*start)(struct nic_device*);  // reads the parameters
  void (*device_timer)(struct nic_device*);
  void (*open)(struct nic_device*, struct nic_connection*);
  void (*close)(struct nic_device*, struct nic_connection*);
  void (*posted)(struct nic_device*, struct nic_connection*);  // that number has changed
  // The link is free, and a packet would start at `now`. Send one, or else put `send_at` off.
  void (*transmit)(struct nic_device*, struct nic_connection*);
  void (*receive)(struct nic_device*, struct nic_connection*);  // the last bit of `in` arrives at `now`
  void (*timer)(struct nic_device*, struct nic_connection*);
};

// ---- What it may call.

// In `setup` and `start`: a number under host.rdma.parameters. Names that neither asks for are refused.
// So is a value of another kind, as 50 for a time. A whole number may be written as true or false.
enum { NIC_NUMBER, NIC_WHOLE, NIC_TIME, NIC_RATE, NIC_SIZE };
double nic_quantity(uint32_t kind, const char* name, double fallback, double least, double most);
#define nic_parameter(...) nic_quantity(NIC_NUMBER, __VA_ARGS__)
#define nic_whole_parameter(...) nic_quantity(NIC_WHOLE, __VA_ARGS__)
#define nic_time_parameter(...) nic_quantity(NIC_TIME, __VA_ARGS__)
#define nic_rate_parameter(...) nic_quantity(NIC_RATE, __VA_ARGS__)
#define nic_size_parameter(...) nic_quantity(NIC_SIZE, __VA_ARGS__)

// Once in `transmit`: sends data, and returns its bytes on the wire, with framing. It raises the packet's
// `number` to the next one to send, which is by more than one after a read in RoCE's format.
uint32_t nic_send(struct nic_packet* packet);

// Queues a reply, which goes ahead of the data of its priority. The NIC gives it its `number`.
void nic_reply(uint32_t connection, const struct nic_packet* packet);

// In `receive`: accepts the data that has arrived, in any order. Programs see its effects in order.
enum {
  NIC_ACCEPTED,
  NIC_DUPLICATE,
  NIC_TOO_FAR,
  NIC_REFUSED,  // packet `delivered` cannot be carried out, and the NIC tells the peer why
};
uint32_t nic_accept(void);

// Which of the peer's 64 packets from `first` on have been accepted, from the lowest bit up.
uint64_t nic_accepted(uint32_t connection, int64_t first);

// The payload of all packets before one that is from `acked` to `posted`.
int64_t nic_bytes_before(uint32_t connection, int64_t number);

// Says that `timeout` has passed without progress. The queue pair fails when it has no retry left.
void nic_timed_out(uint32_t connection);

// Any open connection, until the hook returns.
struct nic_connection* nic_find(uint32_t connection);

// Adds a row to the host's nic-series.csv.
void nic_log(const char* name, double value);

// Fails the run with these words, once the hook has returned.
void nic_fail(const char* reason);

#ifdef __cplusplus
}
#endif
#endif
