// A file that a worker derives from the experiment for one host, such as its list of flows.
//
// The lists of 100 million flows would fill 10 GB. So a long one is kept nowhere: the worker only notes where
// each of its pieces begins, and makes those again that a guest reads. Its name is still the hash of its
// bytes, so it can become a real blob at any time, and on any worker.
#pragma once

#include <functional>
#include <vector>

#include "files/blob_folder.hpp"

namespace slowlight {

// Gives `take` a file's pieces in order, from number `first` on, until that returns false.
using Pieces = std::function<void(size_t first, const std::function<bool(ByteView)>& take)>;

// Above this a list is made as it is read, in a run of so many hosts.
uint64_t stored_list_bytes_max(uint32_t hosts);

class MadeFile {
 public:
  // It goes into `blobs`, unless it is small, or has several pieces and more than `stored_bytes_max`.
  MadeFile(const Pieces& pieces, uint64_t stored_bytes_max, const BlobFolder& blobs);

  const Pin& pin() const { return pin_; }
  bool is_made_as_read() const { return !ends_.empty(); }
  bool needs_no_blob() const { return is_made_as_read() || pin_.size <= contract::kSmallBlobBytesMax; }

  // Of one that needs no blob, as far as it goes.
  Bytes read(const Pieces& pieces, uint64_t offset, uint64_t bytes) const;

 private:
  Pin pin_{.kind = EntryKind::kFile};
  Bytes text_;  // if it is small: making and removing a file would be much of a short run's time
  std::vector<uint64_t> ends_;  // of each piece, if it is made as it is read
};

void store_pieces(const Pieces& pieces, const BlobFolder& blobs);

}  // namespace slowlight
