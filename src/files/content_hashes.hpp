// Hashes of what a launch found in files and links. A new hard link, owner or mode dates an entry too, and a
// date proves nothing on another machine, so only these tell such an entry from an edited one.
#pragma once

#include <map>
#include <optional>

#include "files/blob_folder.hpp"

namespace slowlight {

// Of a regular file's bytes, or a link's text. Nothing if it cannot be read. Holes cost no time.
std::optional<uint64_t> hash_of_entry(const Path& path);

// The same for many, side by side. It says on standard error if that takes long, and leaves out those that it
// has not finished once a signal asks for the end.
std::vector<std::optional<uint64_t>> hashes_for_launch(const std::vector<Path>& paths);

// The closed file's name in the run's folder of blobs. Empty if there is none.
inline constexpr const char* kPrivateHashesPrefix = "hashes-";
std::string private_hashes_file(const Pins& record);

// By the hash of each entry's path.
class ContentHashes {
 public:
  ContentHashes() = default;

  // Those of a run's record, and the private ones in its `blob_folder` if this user may read them.
  ContentHashes(const Pins& record, const Path& blob_folder);

  void add(uint64_t key, uint64_t hash, bool is_private) { (is_private ? private_ : open_)[key] = hash; }
  std::optional<uint64_t> find(uint64_t key) const;

  // The record's readers could guess a short text from its hash, so the private ones go into a closed file.
  Pins store(const BlobFolder& blobs, int64_t launch_ns) const;

 private:
  using Table = std::map<uint64_t, uint64_t>;

  Table open_;
  Table private_;
};

}  // namespace slowlight
