// How the segments of formats 2 and 3 hold their links' audits.
#pragma once

#include <vector>

#include "results/records.hpp"

namespace slowlight::earlier {

class LinkColumns {
 public:
  // Throws DecodeError.
  std::vector<LinkAudit> audits() const;

  void serialize(auto& archive) { archive(forms_, steps_, packets_, checksums_); }

 private:
  Bytes forms_;                      // for each audit: which tallies it stores
  Bytes steps_;                      // from one's link to the next's, at seven bits a byte
  Bytes packets_;                    // of each stored tally, likewise
  std::vector<uint64_t> checksums_;  // of each stored tally
};

}  // namespace slowlight::earlier
