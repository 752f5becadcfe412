// Which of a folder's files are its run's. A backup that is used again keeps those of an earlier run too.
#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <unordered_set>

#include "base/file.hpp"

namespace slowlight::verify {

// Any thread may ask.
class ResultList {
 public:
  explicit ResultList(Path folder) : folder_(std::move(folder)) {}

  // Whether it exists, and files.csv lists it under that very name. Without a list to read, all that exist.
  bool has(const std::string& name) const;

 private:
  Path folder_;
  mutable std::once_flag is_read_;
  mutable std::optional<std::unordered_set<std::string>> listed_;
};

inline bool has_result(const Path& folder, const std::string& name) { return ResultList(folder).has(name); }

}  // namespace slowlight::verify
