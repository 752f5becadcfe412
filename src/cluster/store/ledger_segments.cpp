// The files of a ledger that hold its epochs' segments.
#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include <algorithm>
#include <atomic>

#include "base/side_by_side.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"
#include "earlier/segments.hpp"
#include "results/segment.hpp"

namespace slowlight {
namespace {

// It stays in a core's cache, and malloc gives the same memory for the next. A whole file's would be new
// pages, which cost more than the reading and the checksum together.
constexpr uint64_t kPieceBytes = 512 << 10;

bool matches_at(ReadableDisk& ledger, const std::string& name, uint64_t offset, const SegmentRef& reference) {
  XXH3_state_t state;
  XXH3_64bits_reset(&state);
  for (const uint64_t end = offset + reference.bytes; offset < end;) {
    const Bytes piece = ledger.read_or_none(name, offset, std::min(end - offset, kPieceBytes));
    if (piece.empty()) return false;
    XXH3_64bits_update(&state, piece.data(), piece.size());
    offset += piece.size();
  }
  return XXH3_64bits_digest(&state) == reference.checksum;
}

}  // namespace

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

// A small file may have been joined, and one that fails here may have another copy.
bool has_sound_segments(ReadableDisk& ledger, const Manifest& manifest) {
  const std::string name = segments_file(manifest);
  std::vector<uint64_t> offsets = {0};
  for (const SegmentRef& reference : manifest.segments) offsets.push_back(offsets.back() + reference.bytes);
  std::atomic<bool> is_sound =
      offsets.back() > kPieceBytes && ledger.read_or_none(name, offsets.back() - 1, 2).size() == 1;
  const auto check = [&](size_t part) {
    if (is_sound && !matches_at(ledger, name, offsets[part], manifest.segments[part])) is_sound = false;
  };
  side_by_side(manifest.segments.size(), check, std::min(offsets.back() / kPieceBytes, busy_threads()));
  return is_sound || load_segments(ledger, manifest);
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
  std::vector<ByteView> packed(segments.begin(), segments.end());
  std::erase(packed, "");
  std::vector<Segment> parts(packed.size());
  side_by_side(
      parts.size(), [&](size_t part) { parts[part] = earlier::unpack_any_segment(packed[part]); },
      std::min(bytes / kBytesPerThread, busy_threads()));
  Segment epoch = merge_segments(std::move(parts));
  earlier::restate_stalls(epoch);
  return epoch;
}

}  // namespace slowlight
