// What a host's runtime and its RDMA NICs agree on. Usable without libc.
//
// The NICs run in the worker (src/rdma). They keep queue pairs, posted work and registrations, check every
// key, and make and take packets. They never touch a guest's memory: the runtime does that for them.
//
// The runtime lists *commands*, each stamped with its clock, and a NIC acts on one a bus delay later. A NIC
// lists *events*, each stamped with the time at which the host sees it, which is a bus delay after the fact.
// One list of each kind serves all of a host's NICs, and times never fall within it. Sockets' packets are
// not listed here: the worker puts their departures on the cable among the NIC's own.
//
// An activation's list has all the events before its horizon that no earlier list had, and lasts until the
// activation ends. Each event but a Placement or a tally wakes the host at its time, as an arrival does.
//
// A Placement wakes nobody, unless RdmaPort::watch says so. It may be listed long after its time, in an
// activation that has nothing else to do, and joined with others that no guest could have seen apart. All
// that depends on horizons. So it must change memory and nothing else: not the clock, a counter or a random
// stream. Store it before any guest runs at or after its time, and before any later event of the list is
// handled. Store those that are left when the activation ends. A tally is counted in the same way.
#pragma once

#include <type_traits>

#include "contract/port.hpp"

namespace slowlight::contract::rdma {

inline constexpr uint32_t kPiecesMax = 32;
inline constexpr uint32_t kMessageBytesMax = 1U << 31;
inline constexpr uint32_t kReadsMax = 128;  // and atomics, that one pair has under way

// It always exists, as a datagram pair that is ready to send. What it receives comes as a ManagerDatagram.
inline constexpr uint32_t kManagerPair = 1, kManagerQueueKey = 0x8001'0000;

// A datagram's receive begins with these, of which the last 20 are its IP header.
inline constexpr uint32_t kRoutingHeaderBytes = 40;

// These have the numbers of libibverbs' ibv_qp_state, ibv_wr_opcode, ibv_wc_status, ibv_access_flags and
// ibv_event_type.
enum class State : uint8_t { kReset, kInit, kReadyToReceive, kReadyToSend, kError = 6 };
enum class Verb : uint8_t { kWrite, kWriteImmediate, kSend, kSendImmediate, kRead, kCompareSwap, kFetchAdd };
enum class Status : uint8_t {
  kSuccess,
  kLocalLength,
  kLocalOperation,
  kLocalProtection = 4,
  kFlushed,
  kRemoteInvalidRequest = 9,
  kRemoteAccess,
  kRemoteOperation,
  kRetriesExceeded,
  kNotReadyRetriesExceeded,
};
enum Access : uint8_t { kLocalWrite = 1, kRemoteWrite = 2, kRemoteRead = 4, kRemoteAtomic = 8 };
enum class Alarm : uint8_t {
  kPairFatal = 1,
  kPairRequest,
  kPairAccess,
  kEstablished,
  kSharedLimit = 15,
  kLastReceive,
  kBarrierPassed = 255,  // ours
};

// The largest path MTU, in payload bytes, whose packets fit a link's MTU. 0 if none does.
constexpr uint32_t path_mtu_for(uint32_t link_mtu) {
  constexpr uint32_t kHeadersBytesMax = 64;
  uint32_t bytes = 4096;
  while (bytes >= 256 && bytes + kHeadersBytesMax > link_mtu) bytes /= 2;
  return bytes >= 256 ? bytes : 0;
}

enum class Kind : uint8_t {
  kRegister,
  kDeregister,
  kSetPair,
  kDestroyPair,
  kSetShared,
  kDestroyShared,
  kBarrier,
  kStampPacket,
  kSentInside,
  kPostReceive,
  kPostSend,
  kCarried,
  kFetched,

  kPlacement,
  kFetch,
  kAtomic,
  kCompletion,
  kNotice,
  kManagerDatagram,
  kPacketStamp,
  kPauseInside,
  kPassedInside,
  kPacketLeft,

  kQueryPair,
  kPacketNumbers,
  kQueryPort,
  kPortCounted,
  kSealed,
  kResetPort,
  kSendsEnded,
};

constexpr bool is_tally(Kind kind) { return kind == Kind::kPacketLeft || kind == Kind::kSendsEnded; }

// How each command and event begins. The next one follows at `bytes`, rounded up to 8.
struct Record {
  VirtualTime time;
  uint32_t bytes;  // with all that follows the struct
  Kind kind;
  uint8_t nic;  // among the host's, from 0

  constexpr uint32_t padded_bytes() const { return (bytes + 7) / 8 * 8; }
};

// Registered memory. Addresses are those that work requests use, so the runtime adds any offset. A key may
// have been deregistered while an event was on its way: then store nothing, and answer with zeros.
struct Piece {
  using Plain = void;

  uint64_t address;
  uint32_t bytes;
  uint32_t key;
};

// ---- Commands. The runtime chooses keys and the numbers of pairs (24 bits), shared queues (not 0) and
// protection domains, for each NIC, and does not reuse them soon. It keeps queues within their capacities.

struct Register : Record {
  static constexpr Kind kKind = Kind::kRegister;
  uint64_t address, length;
  uint32_t key;  // both local and remote
  uint32_t domain;
  uint8_t access;
};

struct Deregister : Record {
  static constexpr Kind kKind = Kind::kDeregister;
  uint32_t key;
};

struct PairSettings {
  using Plain = void;

  uint32_t domain;
  uint32_t shared;  // the queue of its receives, or 0 if it has its own
  uint32_t epoch;   // comes back in its events: raise it at a reset, and ignore those that were on their way
  uint32_t queue_key;
  uint32_t peer_address;  // IPv4, in host byte order; may be this host's, or nobody's
  uint32_t peer_pair;
  uint32_t receive_psn;  // read on becoming ready to receive, as the peer and the path MTU are
  uint32_t send_psn;     // read on becoming ready to send
  uint16_t path_mtu;     // in bytes
  uint16_t source_port;  // of UDP; 0 leaves it to the NIC
  State state;
  bool is_datagram;
  uint8_t access;
  uint8_t tos;                // its top three bits are the priority
  uint8_t timeout;            // 4.096 us times two to this power; 0 for none
  uint8_t retries;            // 0 to 7
  uint8_t not_ready_retries;  // 7 is for ever
  uint8_t not_ready_timer;    // InfiniBand's code
  uint16_t reads_max;         // that it may have under way; 0 counts as 1
  bool is_unreliable;         // a connection whose packets are neither acknowledged nor repeated
  uint8_t unused;
};

// Creates a pair or changes it, with all its settings each time. One that has failed stays so until a reset.
struct SetPair : Record {
  static constexpr Kind kKind = Kind::kSetPair;
  uint32_t pair;
  PairSettings settings;
};

// Like a reset, it drops the pair's work without completions, but for a shared receive that it has taken.
struct DestroyPair : Record {
  static constexpr Kind kKind = Kind::kDestroyPair;
  uint32_t pair;
};

// PacketNumbers answers it, if the pair exists.
struct QueryPair : Record {
  static constexpr Kind kKind = Kind::kQueryPair;
  uint32_t pair;
};

// At a crash and at the restart. Its counts begin anew, and the packets of SentInside pass at once.
struct ResetPort : Record {
  static constexpr Kind kKind = Kind::kResetPort;
};

// PortCounted answers it.
struct QueryPort : Record {
  static constexpr Kind kKind = Kind::kQueryPort;
};

// Creates a shared receive queue, or arms it again.
struct SetShared : Record {
  static constexpr Kind kKind = Kind::kSetShared;
  uint32_t shared;
  uint32_t limit;   // one Alarm::kSharedLimit comes when fewer receives than this are left
  uint32_t domain;  // of its receives' keys
};

struct DestroyShared : Record {
  static constexpr Kind kKind = Kind::kDestroyShared;
  uint32_t shared;
};

// Alarm::kBarrierPassed answers it. No later event is of a pair or a key that an earlier command took away.
struct Barrier : Record {
  static constexpr Kind kKind = Kind::kBarrier;
};

// Followed by its Pieces.
struct PostReceive : Record {
  static constexpr Kind kKind = Kind::kPostReceive;
  uint64_t id;
  uint32_t pair, shared;  // one of them is 0
};

// Followed by its Pieces. A read has at most kPiecesMax, and an atomic one of 8 bytes.
//
// The NIC asks for a send's or a write's bytes with Fetches, a megabyte ahead of the wire. With kIsCarried
// they come in Carried records straight after this one instead, which spares a wake and two bus delays.
// That is the way for messages of up to kCarriedBytesMax, while the pair has no fence waiting and less than
// that carried and not ended.
struct PostSend : Record {
  static constexpr Kind kKind = Kind::kPostSend;
  static constexpr uint32_t kCarriedBytesMax = 2 << 20;
  enum Flag : uint8_t {
    kFence = 1,
    kSignaled = 2,
    kSolicited = 4,
    kInline = 8,
    kIsCarried = 16,
    kTellsDeparture = 32
  };

  uint64_t id;
  uint64_t remote_address;
  uint64_t compare_or_add, swap;
  uint32_t pair;
  uint32_t remote_key;               // or a datagram's queue key
  uint32_t immediate;                // as libibverbs has it, in network byte order
  uint32_t peer_address, peer_pair;  // these and the next two are a datagram's
  uint16_t source_port;              // as in PairSettings
  uint8_t tos;
  Verb verb;
  uint8_t flags;  // kInline needs kIsCarried, and its Pieces' keys are not checked
};

// The next `length` bytes of a message or an answer. They follow, or else they are zeros. How they are cut
// into records, and which zeros are spelled out, changes nothing.
struct Data : Record {
  static constexpr uint32_t kSpelledBytesMax = 64 << 10;
  uint64_t length;
};
struct Carried : Data {
  static constexpr Kind kKind = Kind::kCarried;
};
struct Fetched : Data {
  static constexpr Kind kKind = Kind::kFetched;
};

// No command, but a hint: this memory is zeros, and stays so until a Placement of other bytes, an Atomic or
// RdmaPort::has_unsealed. A host that sleeps need then not be woken by a Fetch of it. Whether a host says so
// depends on the machine, so a Fetch must change no more than a Placement does.
struct Sealed : Record {
  static constexpr Kind kKind = Kind::kSealed;
  uint64_t address, length;
  uint32_t key;
};

// ---- Events.

// The bytes follow, or else they are zeros.
struct Placement : Record {
  static constexpr Kind kKind = Kind::kPlacement;
  Piece to;
};

// Answer each of these two with Fetched records, at once and in full.
struct Fetch : Record {
  static constexpr Kind kKind = Kind::kFetch;
  Piece from;
};

// The answer is the 8 bytes that were there before.
struct Atomic : Record {
  static constexpr Kind kKind = Kind::kAtomic;
  Piece at;
  uint64_t compare_or_add, swap;
  Verb verb;
};

// A send that is not signaled has one only if it fails.
struct Completion : Record {
  static constexpr Kind kKind = Kind::kCompletion;
  uint64_t id;
  uint32_t pair, epoch;
  uint32_t length;  // a datagram's includes kRoutingHeaderBytes
  uint32_t immediate;
  uint32_t source_pair;
  uint32_t sends_done;  // of a send: how many the pair has finished since its reset, this one too
  uint32_t shared;      // of a receive: as in PairSettings
  Status status;
  Verb verb;  // of a receive: the sender's
  bool is_receive;
  bool is_solicited;
  uint8_t tos;        // of a datagram
  bool is_departure;  // the send is not done, but its last packet has left for the first time
};

// In its place, for one that is carried or fenced. The program learns nothing, and its queue stays as full.
struct SendsEnded : Record {
  static constexpr Kind kKind = Kind::kSendsEnded;
  uint32_t pair, epoch, sends_done;
};

// After the first three Alarms, as after any Completion that failed, the pair is in State::kError.
struct Notice : Record {
  static constexpr Kind kKind = Kind::kNotice;
  uint32_t number;  // of the pair or the shared queue
  uint32_t epoch;
  Alarm alarm;
};

// The number that a pair expects next from its peer, and the first that none of its own requests has taken.
struct PacketNumbers : Record {
  static constexpr Kind kKind = Kind::kPacketNumbers;
  uint32_t pair, epoch;
  uint32_t receive_psn, send_psn;  // only 24 bits count
};

// Of a NIC's own packets on its cable, and so without those of sockets. Bytes are IP's.
struct PortCounts {
  using Plain = void;

  uint64_t sent, sent_bytes, received, received_bytes, marked;
  uint64_t cnps_sent, cnps_received, out_of_sequence, nacks_received, timeouts, without_receive;
};

struct PortCounted : Record {
  static constexpr Kind kKind = Kind::kPortCounted;
  PortCounts counts;
};

// Followed by its payload.
struct ManagerDatagram : Record {
  static constexpr Kind kKind = Kind::kManagerDatagram;
  uint32_t source_address, source_pair;
};

template <class T>
const uint8_t* after(const T& record) {
  return reinterpret_cast<const uint8_t*>(&record + 1);
}
template <class T>
uint8_t* after(T& record) requires(!std::is_const_v<T>) {
  return reinterpret_cast<uint8_t*>(&record + 1);
}

}  // namespace slowlight::contract::rdma
