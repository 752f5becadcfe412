// When the guests first asked about each of the launching machine's files.
//
// A pin has no time, and is committed with whichever epoch is next. So only these tell what a failed run had
// read by its failure, beyond which other hosts may have run as far as their placement let them; and what an
// unfinished one has read by its last commit.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "contract/file_request.hpp"
#include "results/records.hpp"

namespace slowlight {

// Any thread may use it.
class FileAsks {
 public:
  struct Ask {
    contract::FileQuestion question{};
    std::string path;
    VirtualTime time;

    void serialize(auto& archive) { archive(question, path, time); }
  };

  // ---- In a worker. A segment gets each ask that was earlier than any of its kind that the worker knew.

  void note(const Ask& ask);
  void close_epoch(Segment& segment);

  // ---- From the segments.

  // Returns whether the segment has any.
  bool add_epoch(const Segment& segment);
  bool was_asked_by(VirtualTime time, contract::FileQuestion question, const std::string& path) const;

 private:
  bool keep_if_first(const Ask& ask);

  mutable std::mutex mutex_;  // guards the next two
  std::map<std::pair<contract::FileQuestion, std::string>, VirtualTime> first_;
  Bytes unrecorded_;  // encoded, end to end
};

}  // namespace slowlight
