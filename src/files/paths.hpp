// Finding and comparing paths by their spelling alone.
#pragma once

#include <fnmatch.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/file.hpp"

namespace slowlight {

// A folder is within itself.
inline bool is_within(const Path& path, const Path& folder) {
  return std::mismatch(folder.begin(), folder.end(), path.begin(), path.end()).first == folder.end();
}

bool is_within_any(const Path& path, const auto& folders) {
  return std::ranges::any_of(folders, [&](const auto& folder) { return is_within(path, folder); });
}

bool leads_to_any(const Path& path, const auto& places) {
  return std::ranges::any_of(places, [&](const auto& place) { return is_within(place, path); });
}

// Whether it fits one of the shell's `patterns`.
bool matches_any(const Path& name, const auto& patterns) {
  return std::ranges::any_of(patterns,
                             [&](const char* pattern) { return fnmatch(pattern, name.c_str(), 0) == 0; });
}

// The parts of an argument that could be paths: "--key=a:b c" gives "--key", "a", "b" and "c".
// What follows a shell's ">" is left out, since it will be written and not read.
std::vector<std::string> paths_in(const std::string& word);

}  // namespace slowlight
