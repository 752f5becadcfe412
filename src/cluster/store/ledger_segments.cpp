// The files of a ledger that hold its epochs' segments.
#include <algorithm>

#include "base/side_by_side.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"
#include "earlier/segments.hpp"
#include "results/segment.hpp"

namespace slowlight {

std::string segments_file(const Manifest& manifest) {
  return name_of(manifest.epoch, manifest.incarnation) + ".segments";
}

void store_segments(Disk& ledger, const Manifest& manifest, std::span<const Bytes> segments) {
  NewFile file(ledger, segments_file(manifest));
  if (std::ranges::any_of(segments, is_private_segment)) file.close_to_others();
  for (const Bytes& segment : segments) file.append(segment);
  file.finish();
}

bool matches(const SegmentRef& reference, ByteView segment) {
  return segment.size() == reference.bytes && checksum(segment) == reference.checksum;
}

std::optional<std::vector<Bytes>> load_segments(ReadableDisk& ledger, const Manifest& manifest) {
  if (manifest.is_stand_in()) return std::nullopt;
  const Bytes file = ledger.read_or_none(segments_file(manifest));
  ByteView rest = file;
  std::vector<Bytes> segments;
  for (const SegmentRef& reference : manifest.segments) {
    if (!matches(reference, segments.emplace_back(rest.substr(0, reference.bytes)))) return std::nullopt;
    rest.remove_prefix(reference.bytes);
  }
  if (!rest.empty()) return std::nullopt;
  return segments;
}

std::map<PartitionId, Bytes> load_some_segments(ReadableDisk& ledger, const Manifest& manifest,
                                                const std::set<PartitionId>& parts) {
  std::map<PartitionId, Bytes> segments;
  uint64_t offset = 0;
  for (PartitionId part = 0; part < manifest.segments.size();
       offset += manifest.segments[part].bytes, ++part) {
    if (!parts.contains(part)) continue;
    Bytes segment = ledger.read_or_none(segments_file(manifest), offset, manifest.segments[part].bytes);
    if (matches(manifest.segments[part], segment)) segments[part] = std::move(segment);
  }
  return segments;
}

Segment load_epoch(ReadableDisk& ledger, const Manifest& manifest) {
  const auto segments = load_segments(ledger, manifest);
  if (!segments) {
    throw Error("{}/{} is damaged. `slowlight resume` runs that epoch again.", kLedgerFolder,
                segments_file(manifest));
  }
  return merge_packed(*segments);
}

Segment merge_packed(std::span<const Bytes> segments) {
  constexpr size_t kBytesPerThread = 256 << 10;
  size_t bytes = 0;
  for (const Bytes& segment : segments) bytes += segment.size();
  std::vector<Segment> parts(segments.size());
  side_by_side(
      parts.size(), [&](size_t part) { parts[part] = earlier::unpack_any_segment(segments[part]); },
      std::min(bytes / kBytesPerThread, busy_threads()));
  Segment epoch = merge_segments(std::move(parts));
  earlier::restate_stalls(epoch);
  return epoch;
}

}  // namespace slowlight
