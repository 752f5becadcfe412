// The stored form of a segment's link audits, which are most of a large network's segments.
//
// A checksum cannot be compressed, but a link's two ends usually have the same one, or a partition has only
// one end. So each is stored once, and the small numbers lie apart, in columns that compress well.
#pragma once

#include <span>
#include <vector>

#include "results/records.hpp"

namespace slowlight {

class LinkColumns {
 public:
  LinkColumns() = default;
  explicit LinkColumns(std::span<const LinkAudit> audits);

  // Exactly those again, in their order. Throws DecodeError.
  std::vector<LinkAudit> audits() const;

  void serialize(auto& archive) { archive(forms_, steps_, packets_, checksums_); }

 private:
  Bytes forms_;                      // for each audit: which tallies it stores
  Bytes steps_;                      // from one's link to the next's, at seven bits a byte
  Bytes packets_;                    // of each stored tally, likewise
  std::vector<uint64_t> checksums_;  // of each stored tally
};

}  // namespace slowlight
