// A report's figures as files. The page's own scripts make them, in a small JavaScript engine, so a file
// cannot differ from the page in its numbers, scales or names. See journal/figure-files.md.
#pragma once

#include <nlohmann/json.hpp>

#include "base/file.hpp"

namespace slowlight {

// Writes an SVG and a CSV for each figure of report_data(), and returns the number of figures. Throws Error.
size_t write_figures(const nlohmann::json& data, const Path& folder);

}  // namespace slowlight
