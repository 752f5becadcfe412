// The machine's mounts: which do not answer, so that a launch does not wait for one that nothing needs, and
// which are those that a launch had.
#pragma once

#include <map>

#include "base/file.hpp"

namespace slowlight {

// Paths are real. A mount is asked once in a process's life, when it is first met, for two seconds at most.
class Mounts {
 public:
  Mounts();

  bool is_point(const Path& path) const { return points_.contains(path); }
  bool is_silent(const Path& path) const;

  // Whether one of its own entries is.
  bool holds_silent(const Path& folder) const;

  // A hash of each mount point, and one of what is mounted there. They outlast a reboot. On another machine
  // only the same share of a file server has the same.
  using Marks = std::map<uint64_t, uint64_t>;
  Marks marks(const std::string& machine) const;

  // Two names for this machine. The first has its host name, which may change. The second has a folder that
  // the launch made, which an earlier clone of the disk lacks. It is empty unless that lies on a local disk.
  static std::string name_by_host();
  std::string name_by_folder(const Path& folder) const;

  // A third, for when the output lies elsewhere. Each launch leaves a token on the machine's own disk, which
  // an earlier clone lacks too. The name is empty without that.
  static void leave_token(int64_t launch_ns);
  std::string name_by_token(int64_t launch_ns) const;

  // Whether `path` lies on the file system on which it lay then.
  bool is_as_in(const Marks& then, const std::string& machine, Path path) const;

 private:
  struct Mount {
    std::string type;
    std::string origin;  // tells it from this machine's others
  };

  bool is_local(const Path& path) const;
  static uint64_t mark_of(const Mount& mount, const std::string& machine);

  std::map<Path, Mount> points_;
};

}  // namespace slowlight
