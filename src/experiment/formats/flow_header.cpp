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

bool has_digit(std::string_view text) { return text.find_first_of("0123456789") != text.npos; }

// The next line that may be a flow.
std::optional<std::string_view> next_row(DataFile& file) {
  while (const auto line = file.next_line(true))
    if (!is_comment(*line) && has_digit(*line)) return line;
  return {};
}

// Whether the row has a flow's numbers, `shift` cells to the right of their names.
bool fits(const Row& row, const FlowHeader& header, size_t shift) {
  return std::ranges::all_of(required(header), [&](size_t column) {
    return column + shift < row.size() && (has_digit(row[column + shift]) || is_endless(row[column + shift]));
  });
}

// In "# src dst bytes start_ns", the # heads a column of row numbers only if some row is wide enough for it.
bool has_row_numbers(DataFile& file, const FlowHeader& header) {
  bool has_rows = false, could_have = true;
  file.go_past(header.line);
  while (const auto line = next_row(file)) {
    const Row row = split_row(*line, header.delimiter);
    if ((header.delimiter == ' ' ? row : split_at(*line, '\t')).size() >= header.names.size()) return true;
    has_rows = true;
    could_have &= fits(row, header, 0);
  }
  if (has_rows && could_have) {
    file.fail_at(header.line,
                 "this # could begin a comment, or head a column of row numbers.\n"
                 "Remove it, or if the rows begin with their numbers, write row in its place.");
  }
  return false;
}

// pandas and R give row numbers no heading. The cell too many goes unseen if another is empty.
void refuse_unheaded_row_numbers(DataFile& file, const FlowHeader& header) {
  bool has_rows = false;
  file.go_past(header.line);
  while (const auto line = next_row(file)) {
    const Row row = split_at(*line, header.delimiter);
    if (row.size() != header.names.size() + 1 || row[0].empty() || !fits(row, header, 1) ||
        split_row(*line, header.delimiter).size() == row.size())
      return;
    has_rows = true;
  }
  if (has_rows) {
    file.fail_at(header.line,
                 "every row has a cell more than this header, which could be row numbers, or a spare "
                 "separator.\nPut a column row at the header's start, or remove the separator that ends each "
                 "row.");
  }
}

bool is_same_order(const FlowHeader& one, const FlowHeader& other) {
  const auto known = [](std::vector<std::string> names) {
    std::erase_if(names,
                  [](const std::string& name) { return std::ranges::count(FlowHeader::kNames, name) == 0; });
    return names;
  };
  const auto first = known(one.names), second = known(other.names);
  const auto [left, right] = std::ranges::mismatch(first, second);
  return left == first.end() || right == second.end();
}

// Above the rows or among them. A comment with several more words is a sentence about the columns.
void refuse_rival_comment(DataFile& file, const FlowHeader& header) {
  constexpr size_t kSentenceWordsMin = 3;
  file.rewind();
  while (const auto line = file.next_line()) {
    if (!is_comment(*line)) continue;
    const FlowHeader rival = best_match(*line);
    if (missing(rival) == 0 && unknown(rival) < unknown(header) + kSentenceWordsMin &&
        !is_same_order(header, rival)) {
      file.fail(
          "this comment and the one on line {} order the columns differently.\n"
          "Give all rows one order, and put its header above them, without a #.",
          header.line);
    }
  }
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
      if (missing(best) == 0 && has_digit(*line)) break;
    }
    if (missing(header) < missing(best) || (missing(header) == 0 && unknown(header) < unknown(best)))
      best = std::move(header);
  }
  return best;
}

}  // namespace

bool is_endless(std::string_view size) {
  const std::string word = lower_case(size);
  return word == "endless" || word == "inf";
}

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
  const std::string_view whole_line = file.next_line().value_or(""), line = trim(whole_line);
  if (is_comment(line)) refuse_rival_comment(file, header);
  if (line.starts_with('#') && header.names[0].empty() &&
      (header.delimiter == ' ' || header.delimiter == '\t') && !has_row_numbers(file, header)) {
    const uint64_t number = header.line;
    header = match_flow_header(trim(line.substr(line.find_first_of(" \t"))), header.delimiter);
    header.line = number;
  }
  if (!whole_line.ends_with(header.delimiter)) refuse_unheaded_row_numbers(file, header);
  file.go_past(header.line);
  return header;
}

}  // namespace slowlight
