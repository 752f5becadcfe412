// What one partition did in one epoch. Committed segments are the only source of a run's results: every
// table and every file under hosts/ is derived from them.
//
// Records may be added in any order, except that one host's FileOps keep theirs. Each record's time lies in
// the epoch. Apart from `windows`, the union over an epoch's segments does not depend on the placement.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "base/bytes.hpp"
#include "base/drop_reason.hpp"
#include "base/ids.hpp"
#include "base/random.hpp"
#include "base/time.hpp"

namespace slowlight {

// A host's totals since time zero. A segment may leave out a host for which nothing changed.
struct HostTotals {
  using Plain = void;
  uint64_t host = 0;
  uint64_t digest = 0;           // of its arrivals (time and bytes), its drops and its FileOps
  uint64_t sent = 0;             // packets that its NIC put on the link
  uint64_t delivered = 0;        // packets that arrived and that its stack did not drop
  uint64_t bytes_delivered = 0;  // their IP lengths

  bool operator==(const HostTotals&) const = default;
};

// A count and an order-free checksum of the packets that passed one point of a link.
struct Tally {
  using Plain = void;
  uint64_t packets = 0;
  uint64_t checksum = 0;

  // Both ends give the time at which the last bit reaches the far end.
  void add(uint64_t packet_id, VirtualTime arrival) {
    ++packets;
    checksum += mix(packet_id * kGoldenRatio + to_ps(arrival));
  }
  Tally& operator+=(const Tally& other) {
    packets += other.packets;
    checksum += other.checksum;
    return *this;
  }
  bool operator==(const Tally&) const = default;
};

// Records of one link add up, within a segment and across segments, and one of all zeros may be left out.
// At every epoch's end: all that was sent = all that was received + this epoch's `on_wire`.
// A packet that a modeled fault loses on the link is received, and then dropped at the far node.
struct LinkAudit {
  using Plain = void;
  uint64_t link = 0;
  Tally sent;      // in this epoch, counted by the port when serialization starts
  Tally received;  // in this epoch, counted by the far end when it handles the arrival
  Tally on_wire;   // at the epoch's end, counted by looking at what waits for the far end

  bool operator==(const LinkAudit&) const = default;
};

// Stands for the checksums of what links have received, which a stored segment lacks. Those are most of a
// large run's records, since a link into a split switch has a share in every partition. Once an epoch's
// segments are joined, each follows from its link's other tallies, unless the two ends disagree. These sums
// tell whether any do, as surely as a checksum does, and which if it is one. Those of separate records add
// up.
struct Receipts {
  using Plain = void;
  uint64_t sum = 0;      // of the checksums, each times an odd number, so that no single error vanishes
  uint64_t by_link = 0;  // the same, each times its link too

  void add(uint64_t link, uint64_t checksum) {
    const uint64_t weighted = (mix(link + kGoldenRatio) | 1) * checksum;
    *this += {weighted, weighted * link};
  }
  Receipts& operator+=(const Receipts& other) {
    sum += other.sum;
    by_link += other.by_link;
    return *this;
  }
  bool operator==(const Receipts&) const = default;
};

struct Drop {
  using Plain = void;
  VirtualTime time;
  uint32_t sequence = 0;  // with `source`, the packet's identity
  NodeId node = 0;        // where: a switch, or the receiving host
  NicId source = 0;
  NicId destination = 0;
  uint16_t bytes = 0;  // IP length
  uint8_t tos = 0;
  DropReason reason{};
  uint32_t unused = 0;
};

// One packet in 4,096 is traced at every hop, whatever the `trace` settings are.
constexpr bool is_sampled(uint64_t packet_id) { return mix(packet_id) >> 52 == 0; }

// One end of a traced packet's passage over a link. Its drop, if any, is among the Drops. A switch records an
// arrival when it handles it, after its latency, and so perhaps in a later epoch.
struct TraceEvent {
  using Plain = void;
  enum class Kind : uint8_t {
    kTransmit,  // `time` is when the first bit leaves, `done` when the last does
    kArrive,    // `time` is when the last bit arrives, as the far end saw it; `done` is unused
  };

  VirtualTime time;
  VirtualTime done;
  uint64_t ordinal = 0;   // for an arrival at a host: how many packets were handed to that host before it
  uint32_t sequence = 0;  // with `source`, the packet's identity
  LinkId link = 0;
  NicId source = 0;
  NicId destination = 0;
  uint16_t bytes = 0;  // IP length on this link
  uint8_t tos = 0;
  Kind kind{};
  uint32_t unused = 0;

  // A switch without delay starts to send at the instant of the arrival, which comes first.
  auto order() const { return std::tuple(time, kind == Kind::kTransmit, link, source, sequence); }
};

// A partition's published times when it has finished a window. Only with `trace.windows`.
struct WindowRecord {
  using Plain = void;
  uint32_t window = 0;  // counted alike by all partitions, rising within an epoch
  PartitionId partition = 0;
  VirtualTime clock;
  VirtualTime next;
};

// A change to a host's folder. Paths are relative to it; standard streams are "stdout", "stdout.2" and so on.
// Missing folders are made on the way, so there is no operation for that.
struct FileOp {
  enum class Kind : uint8_t {
    kWrite,   // `data` at `offset`
    kAppend,  // `data` at the end
    kResize,  // to `offset` bytes; to none, it removes the file
    kRemove,  // a file, or a folder with all that it holds
    kRename,  // a file or a folder, to the path in `data`, replacing what is there
    kCreate,  // an empty file, replacing what is there
    kFolder,  // makes it, unless it is there; with no path, the host's own
    kLink,    // a symbolic link to `data`
    kMode,    // `offset` is the type and mode of a file or folder, which is made unless it is there
  };

  HostId host = 0;
  Kind kind{};
  std::string path;
  uint64_t offset = 0;
  Bytes data;

  void serialize(auto& archive) { archive(host, kind, path, offset, data); }
};

// A checked row of a host's completions.csv.
struct FlowDone {
  using Plain = void;
  uint64_t flow = 0;
  VirtualTime done;
};

struct Segment {
  VirtualTime start;
  VirtualTime end;
  uint64_t packets_queued = 0;  // in switches at `end`, counted by looking: neither on a wire nor dropped
  std::vector<HostTotals> hosts;
  std::vector<LinkAudit> links;
  Receipts receipts;  // of the checksums that `links` lack
  std::vector<Drop> drops;
  std::vector<TraceEvent> trace;
  std::vector<WindowRecord> windows;
  std::vector<FileOp> file_ops;
  std::vector<FlowDone> completions;
  std::map<std::string, uint64_t> unsupported_calls;  // by name: how many hosts first made it in this epoch

  // Records of optional measurements, by the name of their kind: Plain records laid end to end, or any
  // other form in which two values can be joined by appending.
  std::map<std::string, Bytes> measurements;

  // A kind that marks an epoch, never committed, in which a host failed after the final SIGTERM.
  static constexpr const char* kFailedAtEnd = "failed-at-end";

  // Moves in the records of another part of the same epoch: a thread's, or a partition's.
  void absorb(Segment&& part);

  void serialize(auto& archive) {
    archive(start, end, packets_queued, hosts, links, receipts, drops, trace, windows, file_ops, completions,
            unsupported_calls, measurements);
  }
};

}  // namespace slowlight
