// The whole contract between a worker and one of its hosts. Usable without libc.
//
// A host's state is one sparse block of shared memory. Its processes map all of it, at an address that
// depends on the host's id alone, so ordinary pointers work there and survive a restore. The worker touches
// only the regions named here and believes nothing that it reads: a guest may have scribbled on any of it.
// The two sides take turns. In one *activation* the worker fills in a horizon and the arrivals before it; the
// host does everything that comes before the horizon, lists what left it, and says when it next has work.
// In between it may *pause* to have a full list emptied or a question answered, which takes no virtual time.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/drop_reason.hpp"
#include "base/host_clock.hpp"
#include "base/ids.hpp"
#include "base/rate.hpp"
#include "base/time.hpp"
#include "contract/counts.hpp"
#include "contract/cpu_settings.hpp"
#include "contract/footprint.hpp"
#include "contract/goodput.hpp"
#include "contract/net_settings.hpp"
#include "contract/outages.hpp"
#include "contract/spread.hpp"
#include "contract/tcp_sample.hpp"

namespace slowlight::contract {

inline constexpr uint64_t kPageBytes = 4096;

constexpr uint64_t page_floor(uint64_t address) { return address & -kPageBytes; }
constexpr uint64_t page_ceil(uint64_t address) { return page_floor(address + kPageBytes - 1); }

// A part of the block.
struct Region {
  uint64_t offset;
  uint64_t bytes;

  constexpr uint64_t end() const { return offset + bytes; }
};

// Every activation starts with cold caches, and each page table that it needs costs two misses in a virtual
// machine. So all that an ordinary activation touches lies in the first kNearBytes, which one table maps.
namespace block {

inline constexpr uint64_t kNearBytes = 2 << 20;
inline constexpr uint64_t kBytes = 4ULL << 30;
inline constexpr Region kFar{3ULL << 30, 1 << 30};

inline constexpr Region kPort{0, 16 << 10};
inline constexpr Region kNearPool{kPort.end(), 1264 << 10};  // see transmit_pool.hpp
inline constexpr Region kArena{kNearPool.end(),
                               kFar.offset - kNearPool.end()};  // the host's own; starts as zeros
inline constexpr Region kJournal{kFar.offset, 256 << 10};       // JournalRecords
inline constexpr Region kMessage{kJournal.end(), 1792 << 10};   // a pause's text or request, then the reply
inline constexpr Region kLaunch{kMessage.end(), 2 << 20};       // what HostConfig points to
inline constexpr Region kRdma{kLaunch.end(), 256 << 10};        // see rdma.hpp
inline constexpr Region kFarPool{kRdma.end(), kBytes - kRdma.end()};

}  // namespace block

// Arrivals are staged in an area of the worker's thread, which every host's processes can read and none can
// write. It stays in that core's cache, where one for each host would send every packet to memory and back.
namespace staging {

inline constexpr uint64_t kAddress = 0x7000'3a00'0000;
inline constexpr uint32_t kThreadBytes = 2 << 20;
inline constexpr uint32_t kThreadsMax = 512;

}  // namespace staging

// Hosts that share a real process are a *pack*. The worker decides them, so nothing that a guest can see may
// depend on who is in its pack, or on whether anybody is.
inline constexpr uint32_t kPackHostsMax = 64;

// The ids in a pack of hosts with Linux's stack have one quotient by this. A process has 15 protection keys.
inline constexpr uint32_t kKeyedHostsMax = 8;

constexpr uint32_t doorbell_bit(HostId host) { return 1U << host % 32; }

// Linux's default vm.max_map_count, which every worker's machine must allow.
inline constexpr uint32_t kProcessMappingsMax = 65530;

// A host's *plot* is the addresses that no other host of its pack uses. From the bottom: a gap, the range in
// which its guests are loaded, the stack of its runtime, and its block. The plots lie between the places
// that Go, Java and AddressSanitizer ask for.
namespace plot {

inline constexpr uint32_t kCount = 1024;
inline constexpr uint64_t kBytes = 48ULL << 30;
inline constexpr uint64_t kGapBytes = 4ULL << 30;

constexpr Region of(HostId host) { return {0x4f00'0000'0000 - (host % kCount + 1) * kBytes, kBytes}; }

// The lowest id whose plot has this address.
constexpr HostId owner_of(uint64_t address) {
  return HostId{static_cast<uint32_t>((of(HostId{0}).end() - 1 - address) / kBytes)};
}

// The page table of its block's near part. That ends a gigabyte, whose page directory it shares with the
// guest's stack, heap and libraries.
constexpr uint64_t near_table(HostId host) { return of(host).end() - block::kBytes - block::kNearBytes; }

// Blocks are staggered, or the same page of every host would compete for one set of the TLB.
constexpr uint64_t block_address(HostId host) { return near_table(host) + host % 32 * kPageBytes; }

constexpr Region runtime_stack(HostId host) { return {block_address(host) - (256 << 10), 64 << 10}; }

// So are the tops of these.
constexpr Region guest_range(HostId host) {
  const uint64_t bottom = of(host).offset + kGapBytes;
  return {bottom, near_table(host) - (1536 << 10) + host * 37 % 256 * kPageBytes - bottom};
}

}  // namespace plot

// A host that has its processes to itself may also use the addresses outside its plot, up to the runtime.
inline constexpr Region kGuestAddresses{64 << 10, 0x7000'3808'0000 - (64 << 10)};

struct ProgramConfig {
  VirtualTime start;
  const char* executable;   // absolute
  const char* const* argv;  // both end with a null pointer
  const char* const* envp;
  uint8_t priority;  // of the packets for which it sets none
  bool plays_flows;
  bool is_bundled;
};

struct KernelConfig;

// Written once, before the first activation.
inline constexpr uint64_t kGuestHugePageBytes = 2 << 20;

// Who gets what arrives at a host's NICs.
enum class NicOwner : uint8_t {
  kStack,
  kDpdk,          // the program that drives each as a PCI device
  kPacketSocket,  // the packet sockets that have rings
};

struct HostConfig {
  HostId id;
  uint32_t host_count;  // in the experiment
  uint64_t seed;
  uint32_t mtu;
  Duration uptime;  // what CLOCK_MONOTONIC shows at time zero, without the clock's offset
  Duration call_cost;
  CpuSettings cpu;
  Duration rdma_poll_cost;  // 0 if it has no RDMA devices
  Duration watchdog;
  uint32_t poll_backoff;  // a divisor; 0 for none
  bool debugged;          // by `slowlight replay`: see runtime/debug/
  bool reports_turns;     // to that too: see DebugEvent::Kind::kLongTurn
  bool skips_polling;     // false in tests that compare with every round being made
  bool runs_ahead;        // false in tests that compare with single steps that pay before each access
  bool poisons_memory;    // true in tests: see Arena::poisons
  bool has_traffic;
  bool has_waits;  // some flow of the run does
  bool trims;      // some switch may
  bool drains;     // after its last program, it counts as running until it has nothing left to send
  NetSettings net;
  TcpWatch tcp_watch;
  GoodputWatch goodput_watch;
  uint32_t program_count;  // may be 0
  const ProgramConfig* programs;
  const KernelConfig* kernel;      // null if its stack is the model
  uint32_t nics = 1;               // of each host
  Rate link_rates[kHostNicsMax];   // by the NIC's index
  uint16_t reaches[kHostNicsMax];  // likewise: a bit for each index of which the switches lead to some NIC
  bool has_slowed_nics = false;    // see Port::sending_rates
  NicOwner nic_owner = NicOwner::kStack;
  Duration pcie_delay{};    // to its RDMA NICs
  uint32_t huge_pages = 0;  // of kGuestHugePageBytes
  bool has_ipv6 = false;
  HostClock clock;
  Spreads spreads;
  const Outages* outages = nullptr;  // null if it has none

  bool has_route(uint32_t from, uint32_t to) const { return from == to || (reaches[from] >> to & 1) != 0; }
  bool has(NicId nic) const { return host_of(nic) < host_count && index_of(nic) < nics; }
};

// A whole IP packet, with TOS, TTL and total length as the fabric left them. For checksums see IpHeader.
// Its bytes last until the activation ends.
//
// With no bytes it is a PFC pause frame: from `time` until the next one, the NIC starts no packet of a
// priority whose bit is set in `tos`.
//
// One that ends as an earlier arrival does may be staged only up to kHeadBytes, and refer to that one's
// *tail*.
struct Arrival {
  static constexpr uint32_t kHeadBytes = 192;
  static constexpr uint32_t kAlignment = 64;

  VirtualTime time;             // of its last bit; never falling, and before the horizon
  uint32_t sequence;            // with `source`, the packet's identity
  uint32_t source : 23;         // a NicId
  uint32_t is_trimmed : 1 = 0;  // by a switch; a sender can set the bit in `tos` too
  uint8_t nic;                  // the index of the one that it arrives at
  uint32_t offset : 24;         // from Port::staging, in units of kAlignment
  uint8_t tos;
  uint16_t bytes;
  uint16_t tail_back = 0;  // if not 0, its bytes from kHeadBytes on begin so many units before `offset`
};

static_assert(sizeof(Arrival) == 24);
static_assert(staging::kThreadBytes / Arrival::kAlignment * staging::kThreadsMax <= 1 << 24);

// Listed when its serialization starts, which is before the horizon and not before its NIC's last one ended.
struct Departure {
  VirtualTime time;  // when the last bit leaves: the start + its serialization at the NIC's rate
  uint32_t buffer;   // a TransmitPool::Buffer that holds an IP packet, bound for another host
  uint16_t bytes;
  uint16_t nic;  // the index of the one that sends it
};

// An arrival that the stack dropped.
struct HostDrop {
  VirtualTime time;
  uint32_t sequence;  // these four as in its Arrival
  NicId source;
  uint16_t bytes;
  uint8_t tos;
  DropReason reason;
  uint8_t nic;
};

// Followed by the path and then the data, and padded to 8 bytes.
struct JournalRecord {
  // The first nine are FileOp's (results/records.hpp). The next two name a call or a file in `path`, once
  // per host. The data of the last two are a TcpSample and a Release.
  enum class Kind : uint8_t {
    kWrite,
    kAppend,
    kResize,
    kRemove,
    kRename,
    kCreate,
    kFolder,
    kLink,
    kMode,
    kUnsupported,
    kWithheld,
    kTcpSample,
    kRelease
  };

  VirtualTime time;
  uint64_t offset;
  uint32_t data_bytes;
  uint16_t path_bytes;
  Kind kind;

  constexpr uint64_t bytes() const { return (sizeof *this + path_bytes + data_bytes + 7) / 8 * 8; }
};

// Why the host gave the turn back. Only runtime/link/ and supervisor/ need the details.
enum class Pause : uint8_t {
  kDone,          // the activation is over
  kFlush,         // a list is full
  kFiles,         // the message is for the FileCache
  kTranslate,     // the message is a translation::Request
  kLeave,         // it needs a process of its own
  kDebug,         // the message is a DebugEvent
  kProgramEnded,  // the message is a ProgramEnd
  kFailed,        // the message is a ProgramEnd and then a text
  kExhausted,     // the machine ran out of something: the message is a ProgramEnd (status: errno) and a text
};

enum class Command : uint8_t {
  kRun,
  kCopyMemory,  // for a checkpoint: the message is a protocol::CopyRequest
  kSplit,       // the message is a protocol::Split
};

struct ProgramEnd {
  // The status of one that has met the bound on work after the final SIGTERM. It reads as SIGKILL.
  static constexpr int32_t kCutOff = 1 << 16 | 9;

  uint32_t program;
  int32_t status;    // as from wait()
  uint32_t process;  // the slot of the one that tells
  uint16_t has_registers;
  uint16_t ignores_starts;  // it has flows that wait, and never opened kStartsPath
  uint64_t registers[17];   // r8 to rip, in the order of gregset_t
};

// Since time zero. See runtime/sched/polling.hpp.
struct PollingTotals {
  uint64_t calls;  // fruitless, and in a long spell of such
  Duration added;  // to their cost, by host.poll_backoff
};

// One of the host's real processes. Only the one that has the turn runs.
struct ProcessSlot {
  enum Turn : uint32_t { kWait, kRun, kCopyMemory };

  int32_t pid;    // 0: the slot is free
  uint32_t turn;  // a futex that holds a Turn
};

// What passes through the cables of a host's NICs in an activation.
struct NicPort {
  // So that an ordinary activation touches one page of the port.
  static constexpr uint32_t kArrivalsMax = 60;
  static constexpr uint32_t kDeparturesMax = 80;
  static constexpr uint32_t kDropsMax = 96;

  NicId id;                // written once
  uint32_t arrival_count;  // set by the worker for each activation

  // Raised by the host. The worker empties the lists at every pause.
  uint32_t departure_count;
  uint32_t drop_count;

  Departure departures[kDeparturesMax];
  Arrival arrivals[kArrivalsMax];
  HostDrop drops[kDropsMax];
};

struct Port {
  static constexpr uint32_t kNics = 1;
  static constexpr uint32_t kReceiptsMax = 128;
  static constexpr uint32_t kProcessesMax = 512;

  // No stray write is likely to imitate kPaused.
  enum State : uint32_t { kDue, kRunning, kPaused = 0x9d3c'51a7 };

  // Set by the worker for each activation.
  VirtualTime horizon;
  // kNever until the run ends. At this time, which is before the horizon, every program that still runs gets
  // SIGTERM, those that have not started never do, and no more packets arrive. The host then runs for
  // kGraceMin, and each time that it sets a `wake` for twice as long, up to kGrace. See
  // runtime/process/ending.hpp.
  static constexpr Duration kGraceMin = 10ms, kGrace = 164s;
  VirtualTime terminate;
  const uint8_t* staging;

  // Kept by the host.
  VirtualTime now;          // the clock of the core that runs: the watchdog and crash reports read it
  VirtualTime wake;         // at the end of an activation: its next work, not before the horizon, or kNever
  uint32_t programs_alive;  // processes that run, plus programs yet to start
  uint32_t pool_reach;      // above the index of every large buffer taken since the worker last cleared it
  PollingTotals polling;

  // Raised by the host, and emptied by the worker at every pause.
  uint32_t journal_bytes;
  uint32_t receipt_count;
  GoodputTotals goodput;

  // Between runtime/link/ and supervisor/.
  uint32_t last_slot;  // no process has ever had a higher one
  uint32_t message_bytes;
  uint32_t listener;  // 1 + the supervisor's HostRunner that sleeps until the next pause, or 0
  uint32_t state;     // a State
  uint32_t doorbell;  // a futex, with the doorbell_bit() of each due host. A process uses its first host's.
  Pause pause;
  Command command;
  bool overdue;        // the watchdog's SIGXCPU is meant for this host, or its own count has run out
  bool solitary;       // it has needed a process of its own, and never shares one again
  uint32_t holder;     // the slot of the process that has the turn
  void* parked_stack;  // where that process goes on; null before the host starts

  Footprint footprint;                      // the worker does not read it
  alignas(64) uint8_t buffer_states[1024];  // see transmit_pool.hpp
  NicPort nics[kNics];
  VirtualTime last_exit;    // of a process; kept by the host
  uint64_t dropped_unsent;  // packets, by Linux's stack since time zero
  TransportCounts tcp_counts;
  MeteredTimes call_times;           // set once its programs are gone, or the run has ended
  uint64_t has_sent_datagram;        // to another host, so that it may hold a repeat which no stack can see
  uint32_t traps, slices;            // handled and ended so far, for the watchdog to allow for. They wrap.
  VirtualTime computing_since;       // of the oldest free computation at the last slice's end; or time zero
  VirtualTime in_vain_from;          // another host has failed by then, so this one need compute no longer
  uint32_t wide_features;            // all that any WideState of the host has had, and so its CPU must have
  uint64_t output_bytes;             // of the journal since time zero, without measurements
  VirtualTime goodput_pending_from;  // arrivals from this time on may yet add to goodput.csv
  VirtualTime last_for_player;       // the latest arrival that awaits a player's report of goodput
  Rate sending_rates[kHostNicsMax];  // with `has_slowed_nics`: set by the worker for each activation
  VirtualTime sending_ends[kHostNicsMax];  // of last packets that met another rate; the host clears these
  HostConfig config;
  ProcessSlot processes[kProcessesMax];
  Receipt receipts[kReceiptsMax];

  uint8_t* at(uint64_t offset) { return reinterpret_cast<uint8_t*>(this) + offset; }
  const uint8_t* bytes_of(const Arrival& arrival) const {
    return staging + size_t{Arrival::kAlignment} * arrival.offset;
  }
  const uint8_t* tail_of(const Arrival& arrival) const {
    return arrival.tail_back != 0 ? bytes_of(arrival) - size_t{Arrival::kAlignment} * arrival.tail_back
                                  : nullptr;
  }
};

static_assert(sizeof(Port) <= block::kPort.bytes);
static_assert(offsetof(Port, nics[0].drops) <= kPageBytes);

}  // namespace slowlight::contract
