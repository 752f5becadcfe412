// A new folder that only its owner can open. It is removed with its scope, or by a process of its own if a
// signal ends this one.
#pragma once

#include <sys/types.h>

#include "base/fd.hpp"
#include "base/file.hpp"

namespace slowlight {

class TemporaryFolder {
 public:
  explicit TemporaryFolder(const Path& stem);
  TemporaryFolder(const TemporaryFolder&) = delete;
  ~TemporaryFolder();

  const Path& path() const { return path_; }

 private:
  Path path_;
  Fd lifeline_;         // the remover waits for it to close
  pid_t remover_ = -1;  // none, if the machine has no process to spare
};

}  // namespace slowlight
