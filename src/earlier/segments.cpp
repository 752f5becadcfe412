#include "earlier/segments.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "base/compress.hpp"
#include "contract/tcp_sample.hpp"
#include "earlier/link_columns.hpp"
#include "results/measurements.hpp"
#include "results/polling.hpp"
#include "results/segment.hpp"
#include "results/skew_record.hpp"

namespace slowlight::earlier {
namespace {

// These are stored as they are today. One that changes needs its old layout below.
static_assert(sizeof(HostTotals) == 40 && sizeof(LinkAudit) == 56 && sizeof(WindowRecord) == 24 &&
              sizeof(FlowDone) == 16 && sizeof(Drop) == 32 && sizeof(TraceEvent) == 48);
static_assert(sizeof(PortSample) == 88 && sizeof(PendingGoodput) == 8 && sizeof(UnsentDrops) == 16 &&
              sizeof(CaptureRecord) == 24 && sizeof(PollingRecord) == 24 && sizeof(SkewRecord) == 40);

// The fields of these structs are the stored layout, and never change.

struct StoredDrop {
  using Plain = void;

  VirtualTime time;
  uint32_t sequence;
  NodeId node;
  uint16_t source, destination, bytes;
  uint8_t tos;
  DropReason reason;

  Drop today() const {
    return {.time = time,
            .sequence = sequence,
            .node = node,
            .source = NicId{source},
            .destination = NicId{destination},
            .bytes = bytes,
            .tos = tos,
            .reason = reason};
  }
};

struct StoredTraceEvent {
  using Plain = void;

  VirtualTime time, done;
  uint64_t ordinal;
  uint32_t sequence;
  LinkId link;
  uint16_t source, destination, bytes;
  uint8_t tos;
  TraceEvent::Kind kind;

  TraceEvent today() const {
    return {.time = time,
            .done = done,
            .ordinal = ordinal,
            .sequence = sequence,
            .link = link,
            .source = NicId{source},
            .destination = NicId{destination},
            .bytes = bytes,
            .tos = tos,
            .kind = kind};
  }
};

struct StoredGoodput {
  VirtualTime start;
  uint16_t source, destination, source_port, destination_port;
  uint64_t protocol, bytes;

  GoodputSample today() const {
    return {.start = start,
            .source = NicId{source},
            .destination = NicId{destination},
            .source_port = source_port,
            .destination_port = destination_port,
            .protocol = static_cast<uint16_t>(protocol),
            .bytes = bytes};
  }
};

struct StoredTcpSample {
  VirtualTime time;
  Duration rtt;
  uint64_t window_bytes, threshold_bytes, in_flight_bytes;
  uint16_t source, destination, source_port, destination_port;

  contract::TcpSample today() const {
    return {.time = time,
            .rtt = rtt,
            .window_bytes = window_bytes,
            .threshold_bytes = threshold_bytes,
            .in_flight_bytes = in_flight_bytes,
            .source = NicId{source},
            .destination = NicId{destination},
            .source_port = source_port,
            .destination_port = destination_port};
  }
};

constexpr const char* kStallKind = "pfc.stalls";
constexpr const char* kStallAtOutageKind = "pfc.outages";

struct Model7Stall {
  using Plain = void;

  VirtualTime since;
  LinkId input, output;
  uint64_t priority, bytes = 0, bytes_to_hold = 0;

  Stall today() const { return {since, input, output, priority, bytes, bytes_to_hold}; }
};

struct Model7StallAtOutage {
  using Plain = void;

  VirtualTime time;
  Model7Stall stall;
};

// With no bytes, any stall is enough to hold its input.
struct StoredStall {
  VirtualTime since;
  LinkId input, output;
  uint64_t priority;

  Model7Stall today() const { return {since, input, output, priority}; }
};

struct StoredStallAtOutage {
  VirtualTime time;
  StoredStall stall;

  Model7StallAtOutage today() const { return {time, stall.today()}; }
};

// Model 1's.
struct StoredPortSample {
  VirtualTime start;
  Duration busy, paused;
  uint64_t queue_byte_ns, queue_bytes_max, bytes;
  uint32_t packets, marks, trims, drops;
  LinkId link;
  uint32_t named;

  PortSample today() const {
    return {start, busy,  paused, queue_byte_ns, queue_bytes_max, bytes, packets, marks,
            trims, drops, link,   named};
  }
};

// Up to model 14.
struct StoredNodeCounts {
  uint32_t node, nic;
  uint64_t marks, trims, pauses, held_ports, held_ps;

  NodeCounts today() const { return {node, nic, marks, trims, pauses, held_ports, {held_ps, 0}, 1}; }
};

struct StoredFileOp {
  FileOp op;

  void serialize(auto& archive) { archive(op.host, op.kind, op.path, op.offset, op.data); }
};

// A field of today's Segment that is not listed stays empty.
template <class Links, class AnyDrop, class AnyTraceEvent>
struct StoredSegment {
  Segment rest;
  Links links;
  std::vector<AnyDrop> drops;
  std::vector<AnyTraceEvent> trace;

  void serialize(auto& archive) {
    std::vector<StoredFileOp> file_ops;
    archive(rest.start, rest.end, rest.packets_queued, rest.hosts, links, drops, trace, rest.windows,
            file_ops, rest.completions, rest.unsupported_calls, rest.measurements);
    for (StoredFileOp& stored : file_ops) rest.file_ops.push_back(std::move(stored.op));
  }
};

template <class Stored>
void convert(Segment& segment, const char* stored_kind, const char* kind) {
  const std::vector<Stored> records = measurements_of<Stored>(segment, stored_kind);
  segment.measurements.erase(stored_kind);
  for (const Stored& record : records) add_measurement(segment, record.today(), kind);
}

// Format 3 has the same layout.
Segment decode_format_2(ByteView content) {
  auto [segment, links, drops, trace] = decode<StoredSegment<LinkColumns, Drop, TraceEvent>>(content);
  segment.links = links.audits();
  segment.drops = std::move(drops);
  segment.trace = std::move(trace);
  return std::move(segment);
}

Segment decode_format_1(ByteView content) {
  auto [segment, links, drops, trace] =
      decode<StoredSegment<std::vector<LinkAudit>, StoredDrop, StoredTraceEvent>>(content);
  segment.links = std::move(links);
  for (const StoredDrop& drop : drops) segment.drops.push_back(drop.today());
  for (const StoredTraceEvent& event : trace) segment.trace.push_back(event.today());
  convert<StoredGoodput>(segment, "goodput", GoodputSample::kKind);
  convert<StoredTcpSample>(segment, "tcp", contract::TcpSample::kKind);
  convert<StoredStall>(segment, kStallKind, kStallKind);
  convert<StoredStallAtOutage>(segment, kStallAtOutageKind, kStallAtOutageKind);
  convert<StoredPortSample>(segment, "ports", PortSample::kKind);
  convert<StoredPortSample>(segment, "ports.open", PortSample::kOpenKind);
  return std::move(segment);
}

}  // namespace

Segment unpack_any_segment(ByteView bytes) {
  for (const int format : {1, 2, 3}) {
    if (!bytes.starts_with(fmt::format("slowlight segment {} ", format))) continue;
    const auto body = segment_body(bytes, format);
    if (!body) break;
    const Bytes content = decompress(*body, kSegmentBytesMax);
    Segment segment = format == 1 ? decode_format_1(content) : decode_format_2(content);
    convert<StoredNodeCounts>(segment, "counts", NodeCounts::kKind);
    return segment;
  }
  return unpack_segment(bytes);
}

void restate_stalls(Segment& epoch) {
  constexpr Duration kAgeMin = 1ms;
  const auto is_empty = [](const LinkAudit& link) { return link.on_wire.packets == 0; };
  const std::vector<Model7Stall> stalls = measurements_of<Model7Stall>(epoch, kStallKind);
  const bool is_idle = !stalls.empty() && std::ranges::all_of(epoch.links, is_empty);
  for (const Model7Stall& stall : stalls) {
    if (is_idle || epoch.end - stall.since >= kAgeMin) add_measurement(epoch, stall.today());
  }
  for (const auto& [time, stall] : measurements_of<Model7StallAtOutage>(epoch, kStallAtOutageKind)) {
    if (time - stall.since >= kAgeMin) add_measurement(epoch, StallAtOutage{time, stall.today()});
  }
}

}  // namespace slowlight::earlier
