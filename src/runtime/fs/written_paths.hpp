// Which paths a host's programs have been given in writing: in their arguments and variables, and in the
// launching machine's files that they have opened. A call does not tell how its path was made, but a program
// can only shorten a path that it has got from somewhere.
//
// The files are searched only when that is in question, and then each once for each path.
#pragma once

#include "runtime/fs/node.hpp"

namespace slowlight::runtime {

class WrittenPaths {
 public:
  // Call it once for each file, when its blob is known.
  void add(const Node& file);

  // The system's software names /tmp, /etc and the like throughout, so kOwn leaves out those of its files
  // that do not name /experiment.
  enum class Texts : uint8_t { kOwn, kAll };

  // Whether a path there is `start`, or lies below it.
  bool has(std::string_view start, Texts texts = Texts::kOwn);

 private:
  struct Source {
    BlobId blob;
    uint32_t bytes;
    bool is_systems;
  };

  struct Search {
    std::string_view start;
    Texts texts;
    bool has_found;
    uint32_t sources_read = 0;
  };

  static bool holds(const Source& source, std::string_view start);

  Vector<Source> sources_{arena()};
  Vector<Search> searches_{arena()};
};

}  // namespace slowlight::runtime
