// Proof that installed software which no guest has used yet is the launching machine's, on a machine that is
// not known to be that one. It covers only the folders that it was given.
//
// The launch must be quick, so it takes one hash of the statuses in each folder. That serves on the same
// disk, under any name. A reserve takes hashes of the contents, which serve on any machine.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <map>
#include <set>

#include "base/file.hpp"
#include "files/pin.hpp"

namespace slowlight {

class SoftwareNotes {
 public:
  using Entries = std::map<std::string, struct stat>;  // of a folder, by name

  // Throws if the folder cannot be listed.
  static Entries entries_of(const Path& folder);

  // For a reserve. It reads the smallest files first. `is_unchanged` is asked of each entry once it is read.
  static Pin contents_pin(const std::map<Path, Entries>& folders, uint64_t bytes_max,
                          const std::function<bool(const Path&)>& is_unchanged);

  // Takes in those of `pins` that are such notes.
  void load(const Pins& pins);

  void note_statuses(const Path& folder, const Entries& entries);
  Pin statuses_pin() const;

  // Whether all its entries were found to have the statuses that the launch saw. Dates tell of later changes.
  bool has_same_statuses(const Path& folder) const;

  // A folder's content is its names.
  bool has_same_content(const Path& path, const struct stat& status) const;

 private:
  using Table = std::map<uint64_t, uint64_t>;  // by the hash of a path

  Table statuses_;
  Table contents_;
  mutable std::set<Path> same_;  // by their statuses
};

}  // namespace slowlight
