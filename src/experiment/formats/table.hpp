// Rows and numbers of a table, as spreadsheets and scripts write them.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "experiment/formats/data_file.hpp"

namespace slowlight {

using Row = std::vector<std::string_view>;

inline bool has_only_digits(std::string_view text) {
  return std::ranges::all_of(text, [](char c) { return c >= '0' && c <= '9'; });
}

// Without quotes, padding, or empty fields at the end. The delimiter ' ' stands for any run of blanks.
Row split_row(std::string_view line, char delimiter);

// Each single delimiter ends a cell, even a blank. Empty cells at the end are kept.
Row split_at(std::string_view line, char delimiter);

Row without_empty_end(Row row);

// Whether the line is a # comment, rather than a row that begins with a spreadsheet's #N/A or #REF!.
bool is_comment(std::string_view line);

// Takes away the grouping of digits, and turns a decimal comma into a point. Refuses what could be either.
std::string plain_number(const DataFile& file, std::string_view field, char delimiter);

}  // namespace slowlight
