// Small tools for the text of input files.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/file.hpp"
#include "base/trim.hpp"

namespace slowlight {

// The file as UTF-8 without a byte-order mark, and with \n for every kind of line end.
// Throws InputError if it cannot be read, is larger than `bytes_max`, or is not text.
std::string read_text(const Path& file, uint64_t bytes_max);

// A binary file, which gzip may have compressed. Throws likewise.
Bytes read_unzipped(const Path& file, uint64_t bytes_max);

std::string lower_case(std::string_view text);

// The pieces between any of the separators, leaving out empty ones.
std::vector<std::string_view> split(std::string_view text, std::string_view separators);

// For a message: in quotes, escaped, and cut short if long.
std::string quoted_text(std::string_view text);

}  // namespace slowlight
