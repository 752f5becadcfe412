#include "results/segment.hpp"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <set>
#include <span>
#include <tuple>

#include "base/check.hpp"
#include "base/codec.hpp"
#include "base/compress.hpp"
#include "base/file.hpp"
#include "base/model.hpp"
#include "results/record_columns.hpp"
#include "results/unchanged_hosts.hpp"

namespace slowlight {
namespace {

// A flood of output is coded so much at a time, so that it is not held twice.
constexpr size_t kBatchBytes = 16 << 20;

// What follows the columns.
void code_rest(auto&& archive, auto& segment, const auto& after_each_op) {
  cereal::size_type ops = segment.file_ops.size();
  archive(segment.start, segment.end, segment.packets_queued, segment.windows, cereal::make_size_tag(ops));
  if constexpr (requires { segment.file_ops.resize(ops); }) segment.file_ops.resize(ops);
  for (auto& op : segment.file_ops) {
    archive(op);
    after_each_op();
  }
  archive(segment.unsupported_calls, segment.measurements);
}

// Its whole pages take no memory any more, and read as zeros.
void release(std::span<char> bytes) {
  const auto page_bytes = static_cast<uintptr_t>(getpagesize());
  const size_t ahead = -reinterpret_cast<uintptr_t>(bytes.data()) % page_bytes;
  madvise(bytes.data() + ahead, (bytes.size() - ahead) / page_bytes * page_bytes, MADV_DONTNEED);
}

constexpr ByteView kPrivateEnding = " private\n";

Bytes header_for(int format, ByteView body, bool is_private) {
  return fmt::format("slowlight segment {} {:016x}{}", format, XXH3_64bits(body.data(), body.size()),
                     is_private ? kPrivateEnding : "\n");
}

// A closed file's or folder's mode is among the changes of each epoch that writes to it or names what it
// holds.
bool writes_private_bytes(std::span<const FileOp> ops) {
  std::set<std::pair<HostId, std::string_view>> all_closed;
  for (const FileOp& op : ops) {
    if (op.kind == FileOp::Kind::kMode && is_closed_mode(op.offset)) all_closed.emplace(op.host, op.path);
  }
  const auto lies_in_closed = [&](HostId host, std::string_view path) {
    while (!path.empty()) {
      path = path.substr(0, path.find('/') == path.npos ? 0 : path.rfind('/'));
      if (all_closed.contains({host, path})) return true;
    }
    return false;
  };
  return !all_closed.empty() && std::ranges::any_of(ops, [&](const FileOp& op) {
    return (op.kind <= FileOp::Kind::kAppend && all_closed.contains({op.host, op.path})) ||
           lies_in_closed(op.host, op.path) ||
           (op.kind == FileOp::Kind::kRename && lies_in_closed(op.host, op.data));
  });
}

template <class T>
void append(std::vector<T>& to, std::vector<T>& from) {
  to.insert(to.end(), std::make_move_iterator(from.begin()), std::make_move_iterator(from.end()));
}

// Joins one kind of the parts' records in the first part, with one allocation at most.
template <class T>
void gather(std::vector<Segment>& parts, std::vector<T> Segment::*kind) {
  size_t count = 0;
  for (const Segment& part : parts) count += (part.*kind).size();
  (parts[0].*kind).reserve(count);
  for (Segment& part : std::span(parts).subspan(1)) {
    append(parts[0].*kind, part.*kind);
    part.*kind = std::vector<T>();
  }
}

// Nearly always enough for its encoding, which would otherwise be copied to fresh pages whenever it doubles.
size_t room_for(const Segment& segment) {
  const auto bytes_of = [](const auto&... records) { return (std::span(records).size_bytes() + ...); };
  size_t bytes = bytes_of(segment.hosts, segment.links, segment.drops, segment.trace, segment.windows,
                          segment.file_ops, segment.completions);
  for (const FileOp& op : segment.file_ops) bytes += op.path.size() + op.data.size();
  for (const auto& [kind, records] : segment.measurements) bytes += records.size();
  return bytes + bytes / 16;
}

uint64_t number_of(VirtualTime time) { return to_ps(time); }
uint64_t number_of(uint64_t number) { return number; }

// `key` gives a tuple that starts with a time or a number. Those are spread widely, so one pass deals the
// records into small buckets, and that takes as long for a thousand sorted runs as for two.
template <class T>
void sort_records(std::vector<T>& records, const auto& key) {
  if (std::ranges::is_sorted(records, {}, key)) return;
  const auto number = [&](const T& record) { return number_of(std::get<0>(key(record))); };
  const auto [least, most] = std::ranges::minmax(records, {}, number);
  const uint64_t base = number(least), span = number(most) - base;
  const int shift = std::bit_width(span / records.size());
  std::vector<size_t> places((span >> shift) + 2);  // where each bucket goes on
  for (const T& record : records) ++places[((number(record) - base) >> shift) + 1];
  std::partial_sum(places.begin(), places.end(), places.begin());
  std::vector<T> dealt(records.size());
  for (const T& record : records) dealt[places[(number(record) - base) >> shift]++] = record;
  size_t start = 0;
  for (const size_t end : places) {
    if (end - start > 1) std::ranges::sort(std::span(dealt).subspan(start, end - start), {}, key);
    start = end;
  }
  records = std::move(dealt);
}

void add_to(LinkAudit& sum, const LinkAudit& part) {
  sum.sent += part.sent;
  sum.received += part.received;
  sum.on_wire += part.on_wire;
}

// Leaves one record for each link that carried anything, by link.
void add_up(std::vector<LinkAudit>& links) {
  sort_records(links, [](const LinkAudit& part) { return std::tuple(part.link); });
  size_t kept = 0;
  for (const LinkAudit& part : links) {
    if (part == LinkAudit{.link = part.link}) continue;
    if (kept == 0 || links[kept - 1].link != part.link) {
      links[kept++] = part;
      continue;
    }
    add_to(links[kept - 1], part);
  }
  links.resize(kept);
}

// As gather(). With more records than links, a table of all links is less work than to sort them.
void gather_links(std::vector<Segment>& parts) {
  uint64_t count = 0, last = 0;
  for (const Segment& part : parts) {
    count += part.links.size();
    for (const LinkAudit& audit : part.links) last = std::max(last, audit.link);
  }
  if (parts.size() == 1 || last >= count) return gather(parts, &Segment::links);
  std::vector<LinkAudit> sums(last + 1);
  for (uint64_t link = 0; link <= last; ++link) sums[link].link = link;
  for (Segment& part : parts) {
    for (const LinkAudit& audit : std::exchange(part.links, {})) add_to(sums[audit.link], audit);
  }
  parts[0].links = std::move(sums);
}

Receipts all_receipts(const Segment& segment) {
  Receipts receipts = segment.receipts;
  for (const LinkAudit& audit : segment.links) receipts.add(audit.link, audit.received.checksum);
  return receipts;
}

// One of them may have been stored by a release that kept every checksum.
bool have_same_links(const Segment& a, const Segment& b) {
  const auto stored = [](const LinkAudit& audit) {
    return LinkAudit{audit.link, audit.sent, {audit.received.packets}, audit.on_wire};
  };
  return std::ranges::equal(a.links, b.links, {}, stored, stored) && all_receipts(a) == all_receipts(b);
}

// A host that only one side lists is not compared here: its partition may have left it out as unchanged.
std::optional<HostId> first_different_totals(const Segment& a, const Segment& b) {
  for (const HostTotals& totals : a.hosts) {
    const auto other = std::ranges::lower_bound(b.hosts, totals.host, {}, &HostTotals::host);
    if (other != b.hosts.end() && other->host == totals.host && *other != totals) return HostId(totals.host);
  }
  return std::nullopt;
}

uint64_t checksum_of_all_hosts(const Segment& segment) {
  uint64_t sum = checksum_of(segment.hosts);
  for (const OmittedHosts& omitted : measurements_of<OmittedHosts>(segment)) sum += omitted.checksum;
  return sum;
}

std::optional<HostId> first_different_writer(const Segment& a, const Segment& b) {
  const auto writers = [](const Segment& segment) {
    std::vector<HostId> hosts;
    for (const FileOp& op : segment.file_ops) {
      if (op.kind == FileOp::Kind::kCreate || op.kind == FileOp::Kind::kMode)
        continue;  // earlier models have none
      if (hosts.empty() || hosts.back() != op.host) hosts.push_back(op.host);
    }
    hosts.emplace_back(kHostsMax);
    return hosts;
  };
  const std::vector<HostId> in_a = writers(a);
  const std::vector<HostId> in_b = writers(b);
  const auto [at_a, at_b] = std::ranges::mismatch(in_a, in_b);
  if (at_a == in_a.end()) return std::nullopt;
  return std::min(*at_a, *at_b);
}

}  // namespace

void Segment::absorb(Segment&& part) {
  packets_queued += part.packets_queued;
  append(hosts, part.hosts);
  append(links, part.links);
  receipts += part.receipts;
  append(drops, part.drops);
  append(trace, part.trace);
  append(windows, part.windows);
  append(file_ops, part.file_ops);
  append(completions, part.completions);
  for (const auto& [name, count] : part.unsupported_calls) unsupported_calls[name] += count;
  for (const auto& [kind, records] : part.measurements) measurements[kind] += records;
  part = {};
}

void put_in_order(Segment& segment) {
  add_up(segment.links);
  sort_records(segment.hosts, [](const HostTotals& totals) { return std::tuple(totals.host); });
  sort_records(segment.drops,
               [](const Drop& d) { return std::pair(d.time, packet_id(d.source, d.sequence)); });
  sort_records(segment.trace, [](const TraceEvent& event) { return event.order(); });
  sort_records(segment.windows, [](const WindowRecord& w) { return std::tuple(w.window, w.partition); });
  sort_records(segment.completions, [](const FlowDone& done) { return std::tuple(done.flow); });
  if (!std::ranges::is_sorted(segment.file_ops, {}, &FileOp::host))
    std::ranges::stable_sort(segment.file_ops, {}, &FileOp::host);
}

// A header, the Receipts, which `verify` reads, and the compressed content.
Bytes pack_segment(const Segment& segment) {
  Bytes content;
  content.reserve(room_for(segment));
  std::vector<size_t> cuts;
  ColumnWriter columns(content, cuts);
  write_columns(columns, segment);
  Bytes body = encode(all_receipts(segment));
  const auto compress_content = [&] {
    body = compress_in_parts(content, std::move(body), std::exchange(cuts, {}));
    content.clear();
  };
  code_rest(Encoder(content), segment, [&] {
    if (content.size() >= kBatchBytes) compress_content();
  });
  compress_content();
  return header_for(kSegmentFormat, body, writes_private_bytes(segment.file_ops)) + body;
}

bool is_private_segment(ByteView bytes) {
  return bytes.substr(0, bytes.find('\n') + 1).ends_with(kPrivateEnding);
}

std::optional<ByteView> segment_body(ByteView bytes, int format) {
  const ByteView body = bytes.substr(bytes.find('\n') + 1);
  if (!bytes.starts_with(header_for(format, body, is_private_segment(bytes)))) return std::nullopt;
  return body;
}

Segment unpack_segment(ByteView bytes) {
  const auto body = segment_body(bytes, kSegmentFormat);
  if (!body) throw Error("a segment is damaged, or comes from a later release");
  Segment segment{.receipts = decode<Receipts>(body->substr(0, sizeof(Receipts)))};
  Bytes content = decompress(body->substr(sizeof(Receipts)), kSegmentBytesMax);
  ColumnReader columns(content);
  read_columns(columns, segment);
  Decoder rest(columns.unread());
  size_t released = 0;
  code_rest(rest, segment, [&] {
    const size_t read = content.size() - rest.remaining() - released;
    if (read >= kBatchBytes) release({&content[std::exchange(released, released + read)], read});
  });
  if (rest.remaining() != 0) throw DecodeError("a segment has {} bytes too many", rest.remaining());
  return segment;
}

Segment merge_segments(std::vector<Segment> parts) {
  CHECK(!parts.empty());
  gather_links(parts);
  gather(parts, &Segment::drops);
  gather(parts, &Segment::trace);
  gather(parts, &Segment::file_ops);
  Segment whole = std::move(parts[0]);
  for (Segment& part : std::span(parts).subspan(1)) {
    if (part.start != whole.start || part.end != whole.end)
      throw Error("an epoch's segments cover different times");
    whole.absorb(std::move(part));
  }
  put_in_order(whole);
  return whole;
}

std::optional<std::string> first_difference(const Segment& committed, const Segment& replayed) {
  if (committed.start != replayed.start || committed.end != replayed.end)
    return "the epoch covers another time";
  std::optional<HostId> host = first_different_totals(committed, replayed);
  if (!host) host = first_different_writer(committed, replayed);
  if (host) return fmt::format("h{} sent, received or wrote something else", *host);
  if (!have_same_links(committed, replayed)) return "a link carried other packets";
  if (encode(committed.drops) != encode(replayed.drops)) return "other packets were dropped";
  if (checksum_of_all_hosts(committed) != checksum_of_all_hosts(replayed))
    return "a host sent, received or wrote something else";
  return std::nullopt;
}

}  // namespace slowlight
