// A name by which the kernel finds a path of any length, for as long as this object lives. A guest's longest
// path is too long once an output folder's stands before it.
#pragma once

#include "base/file.hpp"

namespace slowlight {

class ShortPath {
 public:
  // If a folder on the way is missing, and is not to be made, so is what this names.
  explicit ShortPath(std::string path, bool makes_folders = false);

  // Whether it stays as it is.
  static bool is_short(std::string_view path);

  const char* c_str() const { return path_.c_str(); }
  Path path() const { return path_; }

 private:
  std::string path_;
  Fd folder_;
};

}  // namespace slowlight
