// A row of completions.csv, as both the worker and the runtime read it. Usable without libc.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/trim.hpp"

namespace slowlight::contract {

inline constexpr size_t kReportBytesMax = 200;

struct ReportRow {
  std::optional<uint64_t> flow, done_ns;  // unless they are no whole numbers
  bool says_nothing = false;              // it is empty, or a header
};

// `row` is without its newline.
inline ReportRow parse_report(std::string_view row) {
  const auto whole_number = [](std::string_view cell) {
    uint64_t value = 0;
    const auto [end, error] = std::from_chars(cell.begin(), cell.end(), value);
    return error == std::errc{} && end == cell.end() ? std::optional(value) : std::nullopt;
  };
  row = trim(row, " \t\r");
  if (bare_cell(row).empty()) return {.says_nothing = true};
  const size_t comma = std::min(row.find(','), row.size() - 1);
  const std::string_view first = bare_cell({row.data(), comma});
  std::string_view second = bare_cell({row.begin() + comma + 1, row.end()});
  if (first == "flow" && second == "done_ns") return {.says_nothing = true};
  // A language that keeps its times in floating point prints a fraction of a nanosecond.
  const size_t point = second.find_last_not_of("0123456789");
  if (point != second.npos && second[point] == '.') second = {second.data(), point};
  return {whole_number(first), whole_number(second)};
}

}  // namespace slowlight::contract
