// A tree of links to a user's source, in which `make` can trust the dates.
//
// A file that is restored or unpacked may have any date. So one that has changed in any way since the last
// build is replaced by a copy, which is newer than all that was made from it.
#pragma once

#include <map>
#include <string>

#include "base/file.hpp"

namespace slowlight {

class Mirror {
 public:
  // Notes the state of each file. Reading them all would take seconds at every launch.
  explicit Mirror(const Path& source);

  // Changes whenever a file does.
  std::string version() const;

  // What `folder` holds besides is left alone.
  void update(const Path& folder) const;

 private:
  Path source_;
  std::map<std::string, std::string> stamps_;  // by relative path
};

}  // namespace slowlight
