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
  if (!file.finish()) file.replace();  // a damaged one
}

bool matches(const SegmentRef& reference, ByteView segment) {
  return segment.size() == reference.bytes && checksum(segment) == reference.checksum;
}

std::optional<std::vector<Bytes>> load_segments(ReadableDisk& ledger, const Manifest& manifest) {
  if (manifest.is_stand_in()) return std::nullopt;
  std::vector<Bytes> segments;
  const auto is_sound = [&](ByteView rest) {
    segments.clear();
    for (const SegmentRef& reference : manifest.segments) {
      if (!matches(reference, segments.emplace_back(rest.substr(0, reference.bytes)))) return false;
      rest.remove_prefix(reference.bytes);
    }
    return rest.empty();
  };
  if (!ledger.read_accepted(segments_file(manifest), is_sound)) return std::nullopt;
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
    const auto has_it = [&](ByteView file) {
      segment = file.substr(std::min<uint64_t>(offset, file.size()), manifest.segments[part].bytes);
      return matches(manifest.segments[part], segment);
    };
    if (matches(manifest.segments[part], segment) || ledger.read_accepted(segments_file(manifest), has_it))
      segments[part] = std::move(segment);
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
