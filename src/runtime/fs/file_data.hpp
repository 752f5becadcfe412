// The bytes of a written file. They lie in extents of the host's block that never move, so that they can be
// mapped. Extents double from one page to 1 MiB, since most files are tiny; one never written takes no
// memory. In a file of huge pages each is one of those.
#pragma once

#include <span>

#include "freestanding/vector.hpp"
#include "runtime/kernel.hpp"

namespace slowlight::runtime {

// For all of a host's files together, beyond which a write fails with ENOSPC. Standard streams do not count.
inline constexpr uint64_t kWrittenBytesMax = 1ULL << 30;

// A file with holes may be larger than that.
inline constexpr uint64_t kFileBytesMax = 64ULL << 30;

class FileData {
 public:
  FileData() = default;
  ~FileData() {
    clear_from(0);
    reserve(0);
  }

  // From `offset` to the end of its extent. In a hole the span has a size but no data.
  std::span<char> find(uint64_t offset) const;

  // The same, but fills a hole with zeros, and ends with the last of the `bytes` that the host has room for.
  std::span<char> claim(uint64_t offset, uint64_t bytes);
  bool claim_all(uint64_t offset, uint64_t end);

  uint64_t charged_bytes() const;  // toward kWrittenBytesMax, or the huge pages

  // For a file of huge pages: takes or returns those that a new size needs. False if there are too few.
  bool reserve(uint64_t size);

  // Makes all from `offset` read as zeros, and gives the memory of whole extents back to the machine.
  void clear_from(uint64_t offset);

  // No call tells of a store through a mapping, so checksums do. This is true if the `page` at `offset` is
  // not as it was at the last call, or before the first, not all zeros. It must not be a hole.
  bool note_page(uint64_t offset, std::span<const char> page);

  bool is_huge = false;     // set while it is empty
  bool lacks_tail = false;  // see kKeptReportBytes in node_file.cpp
  bool is_watched = false;  // see watch_stores
  bool mapped = false;      // ever

 private:
  struct Extent {
    char* memory;         // null for a hole
    uint64_t* checksums;  // one for each page, 0 for zeros; null until one is noted
    uint64_t charged;     // the pages from its start that count toward kWrittenBytesMax, in bytes
  };

  size_t extent_at(uint64_t offset) const;
  uint64_t start_of(size_t extent) const;
  uint64_t bytes_of(size_t extent) const { return start_of(extent + 1) - start_of(extent); }
  uint64_t checksum_bytes_of(size_t extent) const { return bytes_of(extent) / kPageBytes * sizeof(uint64_t); }

  Vector<Extent> extents_{arena()};
  uint64_t huge_pages_ = 0;
};

}  // namespace slowlight::runtime
