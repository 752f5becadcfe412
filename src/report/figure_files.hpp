// A report's figures as files. The page's own scripts make them, in a small JavaScript engine, so a file
// cannot differ from the page in its numbers, scales or names. See journal/figure-files.md.
#pragma once

#include <nlohmann/json.hpp>

#include "base/file.hpp"

namespace slowlight {

struct WrittenFigures {
  size_t count = 0;
  std::vector<Path> kept;  // of the last report's files, those that someone has changed and none replaced
};

// Throws InputError if the folder has an earlier report's files that cannot be known.
void check_figures_folder(const Path& folder);

// Writes an SVG and a CSV for each figure of report_data(), in place of the last report's. Throws Error.
WrittenFigures write_figures(const nlohmann::json& data, const Path& folder);

}  // namespace slowlight
