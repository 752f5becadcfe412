// The stored form of the records that a segment has many of: its hosts, links, drops, trace and completions.
//
// Any records come back in their order, but those of put_in_order() take least room. They come back exactly,
// except that a link's `received` lacks its checksum. See Receipts.
#pragma once

#include "results/columns.hpp"
#include "results/records.hpp"

namespace slowlight {

void write_columns(ColumnWriter& writer, const Segment& segment);

// Throws DecodeError.
void read_columns(ColumnReader& reader, Segment& segment);

}  // namespace slowlight
