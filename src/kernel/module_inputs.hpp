// A module is built in a copy of its folder. This is all that the build may read besides that copy.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/file.hpp"

namespace slowlight {

// As far below `top` as `folder` is below the root, so that each folder above it has a stand-in.
Path place_of_copy(const Path& top, const Path& folder);

// Links what lies above `folder`, and its hidden files, to the same places from `copy`. Returns the links.
std::vector<Path> link_surroundings(const Path& copy, const Path& folder);

// They would be written through those links.
void refuse_outside_objects(const Path& folder, const Path& file, const Bytes& bytes);

// Watches a build in `copy`, for whether it may depend on more than the headers that Linux's build lists.
// Tests and tools often have Makefiles and programs, which count only if the build opens or makes them.
class UnlistedReads {
 public:
  UnlistedReads(const std::map<Path, Bytes>& sources, const Path& copy);
  bool may_have_happened() const;

 private:
  Path copy_;
  std::set<Path> executables_;  // before the build
  Fd openings_;
  bool is_assumed_ = false;
};

// Once the links are gone: a line for each listed header outside the copy and Linux, with its content's name.
// Nothing if those do not tell whether the build still holds.
std::optional<std::string> outside_inputs(const Path& copy, const Path& top);

}  // namespace slowlight
