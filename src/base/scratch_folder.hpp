// A new folder that only its owner can open. It is removed with its scope.
#pragma once

#include <cstdlib>

#include "base/error.hpp"
#include "base/file.hpp"

namespace slowlight {

class ScratchFolder {
 public:
  explicit ScratchFolder(const Path& stem) {
    std::string name = stem.string() + "-XXXXXX";
    or_throw(mkdtemp(name.data()) == nullptr ? -1 : 0, "make the folder " + name);
    path_ = name;
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder() {
    std::error_code ignored;
    remove_all(path_, ignored);
  }

  const Path& path() const { return path_; }

 private:
  Path path_;
};

}  // namespace slowlight
