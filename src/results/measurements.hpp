// The fabric's optional records, each kind under its name in Segment::measurements. Unlike other records they
// may be split or pruned differently under another placement; the tables made from them are the same.
#pragma once

#include <array>
#include <bit>
#include <tuple>
#include <utility>
#include <vector>

#include "contract/counts.hpp"
#include "contract/goodput.hpp"
#include "results/records.hpp"

namespace slowlight {

// One switch port over one interval. There is none for an interval in which the port had nothing to show.
struct PortSample {
  using Plain = void;
  static constexpr const char* kKind = "ports.2";           // intervals that ended in the epoch
  static constexpr const char* kOpenKind = "ports.2.open";  // the interval that the epoch ended in, so far

  VirtualTime start;
  Duration busy{};
  Duration paused{};             // with any priority held by PFC
  uint64_t queue_byte_ns = 0;    // the queue's length, integrated
  uint64_t queue_bytes_max = 0;  // of what had to wait
  uint64_t bytes = 0;            // IP lengths of the packets begun
  uint64_t packets = 0;
  uint64_t marks = 0;
  uint64_t trims = 0;
  uint64_t drops = 0;
  LinkId link = 0;
  uint32_t named = 0;  // 1 if the experiment lists the port, 0 if it only competes to be among the busiest

  bool operator==(const PortSample&) const = default;
};

// Stands for the samples of whole intervals in which a switch's own code held a queue, and nothing else
// happened.
struct HeldPort {
  using Plain = void;
  static constexpr const char* kKind = "ports.held";

  VirtualTime from, until;  // both begin intervals
  uint64_t queue_bytes = 0;
  LinkId link = 0;
  uint32_t named = 0;
};

// What a port has marked and trimmed since time zero, measured or not. Left out while it is nothing.
struct PortMarks {
  using Plain = void;
  static constexpr const char* kKind = "marks";

  uint64_t link = 0;
  uint64_t marks = 0;
  uint64_t trims = 0;
};

// What a switch or a host's NIC did in the epoch. Records of one node add up.
struct NodeCounts {
  using Plain = void;
  static constexpr const char* kKind = "counts.2";

  uint32_t node = 0;
  uint32_t nic = 0;  // its index, at a host
  uint64_t marks = 0;
  uint64_t trims = 0;
  uint64_t pauses = 0;      // of one priority of one of its ports
  uint64_t held_ports = 0;  // that PFC began to hold, less those that it let go
  // The times when it let go, less those when it began, in two words: 64 ports fill one in three days.
  std::array<uint64_t, 2> held_ps{};
  uint64_t narrow_records = 0;  // that came with only the first of those words

  // The masks are the priorities that a port has held so far, and those that it holds from now on.
  void obey_pause(uint8_t before, uint8_t after, VirtualTime now) {
    pauses += std::popcount(static_cast<uint8_t>(after & ~before));
    const uint64_t more = uint64_t{after != 0} - uint64_t{before != 0};
    held_ports += more;
    add_held(-__int128_t{static_cast<int64_t>(more)} * to_ps(now));
  }

  void add_held(__uint128_t ps) {
    held_ps = std::bit_cast<decltype(held_ps)>(std::bit_cast<__uint128_t>(held_ps) + ps);
  }

  void add(const NodeCounts& other) {
    marks += other.marks;
    trims += other.trims;
    pauses += other.pauses;
    held_ports += other.held_ports;
    add_held(std::bit_cast<__uint128_t>(other.held_ps));
    narrow_records += other.narrow_records;
  }

  // Of the sum of all epochs until then.
  __uint128_t paused_ps_by(VirtualTime end) const {
    const __uint128_t sum = std::bit_cast<__uint128_t>(held_ps) + __uint128_t{held_ports} * to_ps(end);
    return narrow_records == 0 ? sum : static_cast<uint64_t>(sum);
  }

  // Moves what has been counted into the segment, if anything.
  void close_epoch(NodeId own, Segment& segment, uint32_t own_nic = 0);

  bool operator==(const NodeCounts&) const = default;
};

// The messages of a switch's own code since time zero. Every epoch has it, once it is more than nothing.
struct SwitchTotals {
  using Plain = void;
  static constexpr const char* kKind = "switch.messages";

  uint64_t node = 0;
  uint64_t sent = 0;
  uint64_t received = 0;
};

// What a host's stack and CPU have counted since time zero.
struct HostCounts {
  using Plain = void;
  static constexpr const char* kKind = "counts.host";

  uint32_t host = 0;
  uint16_t has_sent_datagram = 0;  // so that only its programs know all that it repeated
  uint16_t has_call_times = 0;
  contract::TransportCounts tcp;
  contract::CallTimes calls;
};

// See runtime/sched/call_meter.hpp. Left out while it is nothing.
struct PressedHost {
  using Plain = void;
  static constexpr const char* kKind = "counts.pressed";

  uint64_t host = 0;
  Duration time{};
};

// When it was pressed or saturated. Left out if it never was.
struct StrainedHost {
  using Plain = void;
  static constexpr const char* kKind = "counts.strained";

  uint64_t host = 0;
  contract::Cover when;
};

// HostCounts' like for an RDMA NIC. Left out while it is nothing.
struct RdmaCounts {
  using Plain = void;
  static constexpr const char* kKind = "counts.rdma";

  uint32_t host = 0;
  uint32_t nic = 0;  // its index
  contract::TransportCounts counts;
};

// A host's queue pairs that have run out of retries, since time zero. Left out while there is none.
struct ExhaustedPairs {
  using Plain = void;
  static constexpr const char* kKind = "counts.exhausted";

  uint64_t host = 0;
  uint64_t pairs = 0;
};

// The most bytes of each priority that one of some ports of a switch has held, with the packet that had just
// come. The greatest of a node's records counts.
struct QueuePeaks {
  using Plain = void;
  static constexpr const char* kKind = "counts.peaks";
  using ByPriority = std::array<uint32_t, 8>;

  uint32_t node = 0;
  ByPriority bytes{};
};

// Keeps the named samples and, of the rest, each interval's `busiest`: by longest queue, then by busy time.
void keep_busiest(std::vector<PortSample>& samples, uint32_t busiest);

// Transport payload that reached a host in one interval. Records with the same key add up, modulo 2^64.
struct GoodputSample {
  using Plain = void;
  static constexpr const char* kKind = "goodput";
  static constexpr uint16_t kReported = UINT16_MAX;  // a report's protocol, so that it follows what came

  VirtualTime start;
  NicId source = 0, destination = 0;
  uint16_t source_port = 0, destination_port = 0;
  uint16_t protocol = 0;
  contract::GoodputBasis basis{};
  uint8_t unused = 0;
  uint64_t bytes = 0;

  auto row() const { return std::tuple(start, source, destination, protocol, source_port, destination_port); }
  auto key() const { return std::tuple_cat(row(), std::tuple(basis)); }
};

// The latest arrival so far that awaits a player's report. Left out if the epoch had none.
struct LastForPlayer {
  using Plain = void;
  static constexpr const char* kKind = "goodput.last";

  uint64_t host = 0;
  VirtualTime arrival;
};

// At an epoch's end, arrivals wait for their stack or for missing bytes. They may add to earlier intervals.
struct PendingGoodput {
  using Plain = void;
  static constexpr const char* kKind = "goodput.pending";

  VirtualTime first_arrival;
};

// Packets that Linux's stack has dropped on their way to the link, since time zero. Left out while there is
// none.
struct UnsentDrops {
  using Plain = void;
  static constexpr const char* kKind = "drops.unsent";

  uint64_t host = 0;
  uint64_t packets = 0;
};

// A host's goodput in the epoch, as far as it lies in the measured part of the LoadPeriod.
struct LoadSample {
  using Plain = void;
  static constexpr const char* kKind = "load";

  uint64_t host = 0;
  uint64_t bytes = 0;
};

// The part of that which came in streams. Only of a host with several programs.
struct StreamLoadSample {
  using Plain = void;
  static constexpr const char* kKind = "load.streams";

  uint64_t host = 0;
  uint64_t bytes = 0;
};

// Two parts of the rest. Only of a host with a program that plays no flows.
struct OpaqueLoadSample {
  using Plain = void;
  static constexpr const char* kKind = "load.opaque";

  uint64_t host = 0;
  uint64_t others_bytes = 0;   // datagrams for such programs
  uint64_t unknown_bytes = 0;  // that nobody can free of repeats
};

// Of players' datagrams that came on one side of an end of that period, and left their sockets on the other.
struct LateLoadSample {
  using Plain = void;
  static constexpr const char* kKind = "load.late";

  uint64_t host = 0;
  uint64_t in_bytes = 0;   // came before the period, and left in it
  uint64_t out_bytes = 0;  // came in it, and left after it
};

// What has come in that period to the streams of processes that write carried.csv. It counts when they do.
struct ReporterLoadSample {
  using Plain = void;
  static constexpr const char* kKind = "load.reporters";

  uint64_t host = 0;
  uint64_t bytes = 0;
  uint64_t read_bytes = 0;  // what calls took from those streams in it
};

// All of a host's goodput in the epoch.
struct ReceiptSample {
  using Plain = void;
  static constexpr const char* kKind = "receipts";

  uint64_t host = 0;
  uint64_t bytes = 0;
  uint64_t opaque_bytes = 0;  // of those, in protocols whose repeats the stack cannot see
};

// Followed by `captured` bytes of the packet.
struct CaptureRecord {
  using Plain = void;
  static constexpr const char* kKind = "pcap";

  VirtualTime time;    // when its first bit left, or its last bit reached a host
  LinkId port = 0;     // a switch port, or a host's own link for both directions at that host
  uint32_t bytes = 0;  // IP length
  uint32_t captured = 0;
  uint32_t inbound = 0;
};

// By time. The bytes lie in the segment. Throws Error if the records are cut short.
std::vector<std::pair<CaptureRecord, ByteView>> captures_of(const Segment& segment);

// At an epoch's end, packets that came by `input` wait at `output`, which PFC holds.
struct Stall {
  using Plain = void;
  static constexpr const char* kKind = "pfc.waits";

  VirtualTime since;  // when the pause began
  LinkId input = 0, output = 0;
  uint64_t priority = 0;
  uint64_t bytes = 0;
  uint64_t bytes_to_hold = 0;  // this many of the input's keep its sender paused, whatever the threshold
  uint64_t shared_bytes = 0;   // the most of the input's that can lower the threshold
  VirtualTime quiet_from{};    // nothing comes by the input from then on; kNever if its sender is not paused

  // The bytes may change while a stall lasts.
  auto key() const { return std::tuple(since, input, output, priority); }
  auto operator<=>(const Stall& other) const { return key() <=> other.key(); }
  bool operator==(const Stall& other) const { return key() == other.key(); }
};

// The same at a time when a link goes down, which may end a deadlock.
struct StallAtOutage {
  using Plain = void;
  static constexpr const char* kKind = "pfc.waits_at_outages";

  VirtualTime time;
  Stall stall;
};

template <class Record>
void add_measurement(Segment& segment, const Record& record, const char* kind = Record::kKind) {
  static_assert(std::has_unique_object_representations_v<Record>);
  segment.measurements[kind].append(reinterpret_cast<const char*>(&record), sizeof record);
}

template <class Record>
std::vector<Record> measurements_of(const Segment& segment, const char* kind = Record::kKind) {
  const auto found = segment.measurements.find(kind);
  if (found == segment.measurements.end() || found->second.size() < sizeof(Record)) return {};
  std::vector<Record> records(found->second.size() / sizeof(Record));
  found->second.copy(reinterpret_cast<char*>(records.data()), records.size() * sizeof(Record));
  return records;
}

}  // namespace slowlight
