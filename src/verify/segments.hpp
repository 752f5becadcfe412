// Reads an epoch's stored segments a small piece at a time.
#pragma once

#include <optional>
#include <span>

#include "verify/record.hpp"

namespace slowlight::verify {

struct FilePart {
  std::string file;
  uint64_t offset = 0, bytes = 0;
};

// A segment opens with a weighted sum of the checksums of what its links received, as their far ends had
// them.
struct ReceivedSum {
  uint64_t sum = 0;
  bool is_known = true;  // not if a segment is of model 14 or earlier

  void add(const ReceivedSum& other) {
    sum += other.sum;
    is_known &= other.is_known;
  }
};

// Of the column in links.csv.
uint64_t received_sum_of(std::span<const LinkRow> links);

// Nothing unless `part` is exactly the segments of these sizes and checksums. Throws Error if its file cannot
// be opened.
std::optional<ReceivedSum> read_segments(const FilePart& part,
                                         std::span<const std::pair<uint64_t, uint64_t>> segments);

}  // namespace slowlight::verify
