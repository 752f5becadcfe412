// A folder of immutable files, each named by the hash of its bytes. Threads and processes may share one.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/file.hpp"
#include "files/pin.hpp"

struct XXH3_state_s;

namespace slowlight {

BlobId blob_id(ByteView bytes);

// The same, of bytes that come in pieces.
class BlobHash {
 public:
  BlobHash();
  void add(ByteView bytes);
  BlobId value() const;

 private:
  std::shared_ptr<XXH3_state_s> state_;
};

// Of all that `next_block` gives before an empty one.
BlobId blob_id_of_blocks(const std::function<ByteView()>& next_block);

// Holds a block at a time.
BlobId blob_id_of_file(const Path& path);

// The reverse of BlobId::name.
std::optional<BlobId> blob_named(const std::string& name);

class BlobFolder {
 public:
  // Makes the folder if need be.
  explicit BlobFolder(Path folder);

  const Path& folder() const { return folder_; }
  Path path(BlobId blob) const { return folder_ / blob.name().data(); }

  // Whether the blob is here and undamaged. Reads all of it.
  bool holds(BlobId blob) const;

  // Nothing if the blob is missing or damaged.
  std::optional<Bytes> read(BlobId blob) const;

  // `mode` is for a new blob, less the umask.
  BlobId put(ByteView bytes, mode_t mode = 0600) const;

  // The same, as a hard link if `other` has the blob for no more readers, and the file system allows.
  BlobId put(ByteView bytes, mode_t mode, const BlobFolder& other) const;

  // Likewise for a file whose name says in some other way what it holds.
  void put_as(std::string_view name, ByteView bytes, mode_t mode = 0600) const;

  // For one that guests will map: writing out a page then visits every mapping, which takes seconds for
  // 65,536 hosts' program.
  void start_flushing(BlobId blob) const;

  // Returns once these blobs would survive a power cut.
  void make_durable(const std::vector<BlobId>& blobs) const;

 private:
  Path folder_;
};

}  // namespace slowlight
