// The stored form of a segment, and the joining and comparing of an epoch's segments.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "results/records.hpp"

namespace slowlight {

// Sorts the records, and leaves one for each link. A worker does so with its own, so that merging them is
// quick.
void put_in_order(Segment& segment);

// Versioned, compressed and checksummed. The checksums of what links received go into its `receipts`.
Bytes pack_segment(const Segment& segment);

// Whether a packed one holds bytes of a file that not all may read.
bool is_private_segment(ByteView bytes);

// Throws Error if the bytes are damaged or of another format than today's.
Segment unpack_segment(ByteView bytes);

// What follows its header. Nothing if the bytes are damaged or of another format.
std::optional<ByteView> segment_body(ByteView bytes, int format);

inline constexpr size_t kSegmentBytesMax = size_t{64} << 30;  // before compression

// Joins the segments of one epoch, in an order that does not depend on the placement.
Segment merge_segments(std::vector<Segment> parts);

// Compares two merged runs of one epoch. Says what differs, naming the lowest such host; nothing if equal.
std::optional<std::string> first_difference(const Segment& committed, const Segment& replayed);

}  // namespace slowlight
