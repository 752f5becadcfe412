// What a pack holds in the place of files that its runs only listed or tested for. The pack's marker names
// them, so that a run with other settings takes none for the file itself.
#pragma once

#include <sys/stat.h>

#include <map>

#include "base/file.hpp"

namespace slowlight {

// It begins the stand-in of a file whose size is known, and zeros follow.
inline constexpr std::string_view kStandInText = "No run read this file, so only its size was packed.\n";

// Of a link that runs only listed.
inline constexpr std::string_view kUnfollowedTarget = "no-run-followed-this-link";

// In the pin of a question that a stand-in cannot answer.
inline constexpr std::string_view kStandInMark = "stand-in";

class StandIns {
 public:
  // What is true of a file's.
  enum class Kept : char { kName = 'n', kSize = 's' };

  // A line of the marker. A folder that no run listed has only the `names` that they used.
  static std::string line_for(const Path& within_pack, Kept kept);
  static std::string line_for_folder(const Path& within_pack, size_t names);

  // There are none if `pack` is empty. Throws Error.
  explicit StandIns(const Path& pack);

  // Both are false once the reader has put the true file there. `bytes` are a file's, or a folder's listing.
  bool lacks_entry(const Path& real, const struct stat& status) const;
  bool lacks_content(const Path& real, ByteView bytes) const;

 private:
  std::map<Path, Kept> kept_;
  std::map<Path, size_t> names_;  // by folder
};

}  // namespace slowlight
