// Which of the machine's mounts do not answer, so that a launch does not wait for one that nothing needs.
#pragma once

#include <set>

#include "base/file.hpp"

namespace slowlight {

// Paths are real. A mount is asked once in a process's life, when it is first met, for two seconds at most.
class Mounts {
 public:
  Mounts();

  bool is_silent(const Path& path) const;

  // Whether one of its own entries is.
  bool holds_silent(const Path& folder) const;

 private:
  std::set<Path> points_;
};

}  // namespace slowlight
