#include "experiment/formats/flow_header.hpp"

#include <algorithm>
#include <optional>
#include <span>

#include "experiment/formats/flow_list.hpp"
#include "experiment/formats/table.hpp"
#include "experiment/text.hpp"

namespace slowlight {
namespace {

std::span<const size_t> required(const FlowHeader& header) {
  return {header.position.data(), FlowHeader::kClass};
}

size_t missing(const FlowHeader& header) { return std::ranges::count(required(header), FlowHeader::kAbsent); }

size_t unknown(const FlowHeader& header) {
  return std::ranges::count_if(header.names, [](const std::string& name) {
    return !name.empty() && std::ranges::count(FlowHeader::kNames, name) == 0;
  });
}

FlowHeader best_match(std::string_view line) {
  FlowHeader best = match_flow_header(line, ',');
  for (const char delimiter : {';', '\t', '|', ' '}) {
    FlowHeader header = match_flow_header(line, delimiter);
    if (missing(header) < missing(best)) best = std::move(header);
  }
  return best;
}

// In "# src dst bytes start_ns", the # heads a column of row numbers only if some row is wide enough for it.
bool has_row_numbers(DataFile& file, const FlowHeader& header) {
  bool could_have = true;
  std::optional<double> last;
  file.go_past(header.line);
  while (const auto line = file.next_line(true)) {
    const Row row = split_row(*line, header.delimiter);
    if (row.empty() || is_comment(*line) || line->find_first_of("0123456789") == line->npos) continue;
    if ((header.delimiter == ' ' ? row : split_at(*line, '\t')).size() >= header.names.size()) return true;
    const auto number = parse_number(row[0]);
    could_have &= number && (last ? *number == *last + 1 : *number <= 1) &&
                  std::ranges::all_of(required(header), [&](size_t column) {
                    return column < row.size() && row[column].find_first_of("0123456789") != line->npos;
                  });
    last = number;
  }
  if (could_have && last) {
    file.fail_at(header.line,
                 "this # could begin a comment, or head a column of row numbers.\n"
                 "Remove it, or if the rows begin with their numbers, write row in its place.");
  }
  return false;
}

// A comment serves only if no other header stands above the rows. Of several, the least wordy does.
FlowHeader choose_header(DataFile& file) {
  constexpr int kTitleLinesMax = 100;
  FlowHeader best = best_match("");
  for (int i = 0; i < kTitleLinesMax; ++i) {
    const auto line = file.next_line();
    if (!line) break;
    FlowHeader header = best_match(*line);
    header.line = file.line();
    if (!is_comment(*line)) {
      if (missing(header) == 0) return header;
      if (missing(best) == 0 && line->find_first_of("0123456789") != line->npos) break;
    }
    if (missing(header) < missing(best) || (missing(header) == 0 && unknown(header) < unknown(best)))
      best = std::move(header);
  }
  return best;
}

}  // namespace

FlowHeader match_flow_header(std::string_view line, char delimiter) {
  FlowHeader header{delimiter, line.find("  ") != line.npos || line.find('\t') != line.npos};
  for (const std::string_view cell : split_row(line, delimiter)) header.names.push_back(column_name(cell));
  std::ranges::transform(FlowHeader::kNames, header.position.begin(), [&](std::string_view name) {
    const auto found = std::ranges::find(header.names, name);
    return found == header.names.end() ? FlowHeader::kAbsent : found - header.names.begin();
  });
  return header;
}

FlowHeader find_flow_header(DataFile& file) {
  FlowHeader header = choose_header(file);
  if (missing(header) != 0) {
    file.fail_at(1, "there is no column {}.\nBegin the file with the header src,dst,bytes,start_ns.",
                 FlowHeader::kNames[std::ranges::find(header.position, FlowHeader::kAbsent) -
                                    header.position.begin()]);
  }
  for (const std::string_view name : FlowHeader::kNames) {
    if (std::ranges::count(header.names, name) > 1)
      file.fail_at(header.line, "two columns are called {}.\nRename or remove one.", name);
  }
  file.go_past(header.line - 1);
  const std::string_view line = trim(file.next_line().value_or(""));
  if (line.starts_with('#') && header.names[0].empty() &&
      (header.delimiter == ' ' || header.delimiter == '\t') && !has_row_numbers(file, header)) {
    const uint64_t number = header.line;
    header = match_flow_header(trim(line.substr(line.find_first_of(" \t"))), header.delimiter);
    header.line = number;
  }
  file.go_past(header.line);
  return header;
}

}  // namespace slowlight
