// Text without its padding. Usable without libc.
#pragma once

#include <algorithm>
#include <string_view>

namespace slowlight {

constexpr std::string_view trim(std::string_view text, std::string_view padding = " \t\n") {
  text.remove_prefix(std::min(text.find_first_not_of(padding), text.size()));
  text.remove_suffix(text.size() - (text.find_last_not_of(padding) + 1));
  return text;
}

// As CSV libraries write them: perhaps padded, quoted or after a byte-order mark.
constexpr std::string_view bare_cell(std::string_view cell) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (cell.starts_with(kByteOrderMark)) cell.remove_prefix(kByteOrderMark.size());
  return trim(cell, " \t\"");
}

}  // namespace slowlight
