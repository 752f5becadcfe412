#include "experiment/formats/table.hpp"

#include <algorithm>
#include <regex>

#include "experiment/text.hpp"

namespace slowlight {
namespace {

// Quotes keep a cell together, even an empty one. But a spreadsheet that took the row for one cell quotes all
// of it.
Row split_at_blanks(std::string_view line) {
  Row row;
  for (size_t start = 0; (start = line.find_first_not_of(" \t", start)) != line.npos;) {
    const bool is_quoted = line[start] == '"';
    start += is_quoted ? 1 : 0;
    const size_t end = std::min(line.find_first_of(is_quoted ? "\"" : " \t", start), line.size());
    row.push_back(trim(line.substr(start, end - start)));
    start = end + 1;
  }
  row = without_empty_end(std::move(row));
  return row.size() == 1 ? split(row[0], " \t") : row;
}

}  // namespace

Row without_empty_end(Row row) {
  while (!row.empty() && row.back().empty()) row.pop_back();
  return row;
}

Row split_row(std::string_view line, char delimiter) {
  return delimiter == ' ' ? split_at_blanks(line) : without_empty_end(split_at(line, delimiter));
}

Row split_at(std::string_view line, char delimiter) {
  constexpr size_t kUsualCellsMax = 16;
  Row row;
  row.reserve(kUsualCellsMax);
  for (size_t start = 0; start <= line.size();) {
    size_t end = delimiter == ' ' ? start : line.find_first_not_of(' ', start);
    while (end < line.size() && line[end] == '"')
      end = std::min(line.find('"', end + 1), line.size() - 1) + 1;
    end = std::min(line.find(delimiter, end), line.size());
    std::string_view field = trim(line.substr(start, end - start));
    if (field.size() >= 2 && field.starts_with('"') && field.ends_with('"'))
      field = trim(field.substr(1, field.size() - 2));
    row.push_back(field);
    start = end + 1;
  }
  return row;
}

bool is_comment(std::string_view line) {
  line = trim(line);
  if (!line.starts_with('#')) return false;
  static const std::regex kErrorCell("#(N/A|NV|[A-Z/0]+[!?]|##+[,;\t]).*");
  return !std::regex_match(std::string(line.substr(0, 32)), kErrorCell);
}

std::string plain_number(const DataFile& file, std::string_view field, char delimiter) {
  std::string text(field);
  if (has_only_digits(text) || text.size() > 64) return text;
  static const std::regex kGrouped(
      "[1-9][0-9]{0,2}(,|\\.| |'|\u2019|\u202f)[0-9]{3}(\\1[0-9]{3})*([.,][0-9]+)?");
  std::smatch parts;
  if (std::regex_match(text, parts, kGrouped) && parts.str(3).substr(0, 1) != parts.str(1)) {
    const std::string mark = parts.str(1);
    // A program that separates fields by commas writes decimals with a point.
    if (!parts[2].matched && !parts[3].matched && (mark == "." || (mark == "," && delimiter != ','))) {
      file.fail(
          "the {:?} in {} could mark thousands or decimals.\nSave the numbers plainly, without separators or "
          "decimals.",
          mark, text);
    }
    for (size_t at = 0; (at = text.find(mark)) != text.npos;) text.erase(at, mark.size());
  }
  std::ranges::replace(text, ',', '.');
  return text;
}

}  // namespace slowlight
