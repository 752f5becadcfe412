#include "results/record_columns.hpp"

namespace slowlight {
namespace {

// How far back the last record with the same key lies, or 0. It may forget some, which costs only room.
template <class Record>
class Precedents {
 public:
  // A reader needs no table, since it is told.
  Precedents(const std::vector<Record>& records, bool is_writer)
      : records_(records),
        bits_(std::min<int>(std::bit_width(records.size()) + 1, 15)),
        last_(is_writer ? 1 << bits_ : 0) {}

  // For each index in turn. `key_of` gives a pair of numbers.
  uint64_t distance(size_t index, const auto& key_of) {
    const auto key = key_of(records_[index]);
    const uint64_t hash = (key.first * kGoldenRatio + key.second) * kGoldenRatio;
    const size_t last = std::exchange(last_[hash >> (64 - bits_)], static_cast<uint32_t>(index));
    return key_of(records_[last]) == key ? index - last : 0;
  }

 private:
  const std::vector<Record>& records_;
  const int bits_;
  std::vector<uint32_t> last_;
};

// A blank one for a distance of 0, and before the first.
template <class Record>
const Record& record_before(const std::vector<Record>& records, size_t index, uint64_t distance = 1) {
  static constexpr Record kBlank{};
  return distance - 1 < index ? records[index - distance] : kBlank;
}

template <class Coder>
void code_hosts(Coder& coder, auto& hosts) {
  enum { kHost, kDigest, kSent, kDelivered, kBytes, kColumns };
  coder.rows(hosts, kColumns, [&](size_t index) {
    auto& totals = hosts[index];
    coder.above(kHost, totals.host, record_before(hosts, index).host);
    coder.above(kDigest, totals.digest);
    coder.above(kSent, totals.sent);
    coder.above(kDelivered, totals.delivered);
    coder.above(kBytes, totals.bytes_delivered);
  });
}

template <class Coder>
void code_links(Coder& coder, auto& links) {
  enum { kLink, kForm, kSent, kSentSum, kReceived, kReceivedAlone, kOnWire, kOnWireSum, kColumns };
  constexpr uint8_t kHasSent = 1, kHasOnWire = 2;
  coder.rows(links, kColumns, [&](size_t index) {
    auto& audit = links[index];
    coder.above(kLink, audit.link, record_before(links, index).link);
    uint8_t form = (audit.sent != Tally{} ? kHasSent : 0) | (audit.on_wire != Tally{} ? kHasOnWire : 0);
    coder.above(kForm, form);
    if ((form & kHasSent) != 0) {
      coder.above(kSent, audit.sent.packets);
      coder.above(kSentSum, audit.sent.checksum);
      coder.near(kReceived, audit.received.packets, audit.sent.packets);
    } else {
      coder.above(kReceivedAlone, audit.received.packets);
    }
    if ((form & kHasOnWire) == 0) return;
    coder.above(kOnWire, audit.on_wire.packets);
    coder.above(kOnWireSum, audit.on_wire.checksum);
  });
}

// Most differ from a recent one only in time and sequence, and most others from one of another source.
template <class Coder>
void code_drops(Coder& coder, auto& drops) {
  enum {
    kTime,
    kLike,
    kStep,
    kPlaceLike,
    kSource,
    kSequence,
    kNode,
    kDestination,
    kBytes,
    kTos,
    kWhy,
    kColumns
  };
  const auto place_of = [](const Drop& drop) {
    return std::pair(bits_of(drop.node) << 32 | bits_of(drop.destination),
                     bits_of(drop.bytes) << 16 | bits_of(drop.tos) << 8 | bits_of(drop.reason));
  };
  const auto stream_of = [&](const Drop& drop) {
    return std::pair(place_of(drop).first, bits_of(drop.source) << 32 | place_of(drop).second);
  };
  Precedents streams(drops, Coder::kWrites), places(drops, Coder::kWrites);
  coder.rows(drops, kColumns, [&](size_t index) {
    auto& drop = drops[index];
    coder.above(kTime, drop.time, record_before(drops, index).time);
    uint64_t back = Coder::kWrites ? streams.distance(index, stream_of) : 0;
    const uint64_t place_back = Coder::kWrites ? places.distance(index, place_of) : 0;
    coder.above(kLike, back);
    if (back != 0) {
      coder.same(drop.source, record_before(drops, index, back).source);
      coder.near(kStep, drop.sequence, record_before(drops, index, back).sequence);
    } else {
      coder.above(kSource, drop.source);
      coder.above(kSequence, drop.sequence);
      coder.above(kPlaceLike, back = place_back);
    }
    const Drop& like = record_before(drops, index, back);
    const auto code = [&](size_t column, auto field) {
      back != 0 ? coder.same(drop.*field, like.*field) : coder.above(column, drop.*field);
    };
    code(kNode, &Drop::node);
    code(kDestination, &Drop::destination);
    code(kBytes, &Drop::bytes);
    code(kTos, &Drop::tos);
    code(kWhy, &Drop::reason);
  });
}

// Most follow an event of the same packet, and an arrival's is on the same link.
template <class Coder>
void code_trace(Coder& coder, auto& trace) {
  enum {
    kTime,
    kLike,
    kSource,
    kSequence,
    kDestination,
    kBytes,
    kTos,
    kKind,
    kArrivesBy,
    kLeavesBy,
    kLasts,
    kDone,
    kOrdinal,
    kColumns
  };
  const auto packet_of = [](const TraceEvent& event) {
    return std::pair(bits_of(event.source) << 32 | event.sequence,
                     bits_of(event.destination) << 32 | bits_of(event.bytes) << 8 | event.tos);
  };
  Precedents packets(trace, Coder::kWrites);
  coder.rows(trace, kColumns, [&](size_t index) {
    auto& event = trace[index];
    coder.above(kTime, event.time, record_before(trace, index).time);
    uint64_t back = Coder::kWrites ? packets.distance(index, packet_of) : 0;
    coder.above(kLike, back);
    const TraceEvent& like = record_before(trace, index, back);
    const auto code = [&](size_t column, auto field) {
      back != 0 ? coder.same(event.*field, like.*field) : coder.above(column, event.*field);
    };
    code(kSource, &TraceEvent::source);
    code(kSequence, &TraceEvent::sequence);
    code(kDestination, &TraceEvent::destination);
    code(kBytes, &TraceEvent::bytes);
    code(kTos, &TraceEvent::tos);
    coder.above(kKind, event.kind);
    if (event.kind == TraceEvent::Kind::kTransmit) {
      coder.above(kLeavesBy, event.link);
      coder.above(kLasts, event.done, event.time);
    } else {
      coder.near(kArrivesBy, event.link, like.link);
      coder.above(kDone, event.done);
    }
    coder.above(kOrdinal, event.ordinal);
  });
}

template <class Coder>
void code_completions(Coder& coder, auto& completions) {
  enum { kFlow, kDone, kColumns };
  coder.rows(completions, kColumns, [&](size_t index) {
    coder.above(kFlow, completions[index].flow, record_before(completions, index).flow);
    coder.above(kDone, completions[index].done);
  });
}

void code_columns(auto& coder, auto& segment) {
  code_hosts(coder, segment.hosts);
  code_links(coder, segment.links);
  code_drops(coder, segment.drops);
  code_trace(coder, segment.trace);
  code_completions(coder, segment.completions);
}

}  // namespace

void write_columns(ColumnWriter& writer, const Segment& segment) { code_columns(writer, segment); }
void read_columns(ColumnReader& reader, Segment& segment) { code_columns(reader, segment); }

}  // namespace slowlight
