#include "experiment/formats/data_file.hpp"

#include "experiment/limits.hpp"
#include "experiment/text.hpp"

namespace slowlight {

DataFile::DataFile(const Path& file, std::string text) : name_(file.string()), text_(std::move(text)) {
  // A no-break space, as text that was pasted from a page has, becomes a plain one.
  size_t size = 0;
  for (size_t i = 0; i < text_.size(); ++i) {
    const bool no_break = text_[i] == '\xc2' && text_[i + 1] == '\xa0';
    text_[size++] = no_break ? ' ' : text_[i];
    i += no_break;
  }
  text_.resize(size);
}

void DataFile::rewind() {
  position_ = 0;
  line_ = next_line_ = 1;
}

void DataFile::go_past(uint64_t line) {
  rewind();
  for (uint64_t i = 0; i < line; ++i) next_line();
}

std::optional<std::string_view> DataFile::next_line(bool quoted_newlines) {
  if (position_ >= text_.size()) return {};
  const std::string_view rest = std::string_view(text_).substr(position_);
  line_ = next_line_;
  size_t size = 0;
  for (bool in_quotes = false; size < rest.size() && (in_quotes || rest[size] != '\n'); ++size) {
    next_line_ += rest[size] == '\n';
    // A quote inside a bare field, as in 19" rack, opens nothing.
    if (quoted_newlines && rest[size] == '"') {
      in_quotes = !in_quotes && (size == 0 || std::string_view(",;\t| \"").find(rest[size - 1]) != rest.npos);
    }
    if (in_quotes && size + 1 == rest.size())
      fail("a quote opens here and never closes.\nClose it, or remove it.");
  }
  if (size > kLineBytesMax)
    fail("this line is longer than the limit of {}.\nCheck that it is the right file.",
         format_bytes(kLineBytesMax));
  ++next_line_;
  position_ += size + 1;
  return rest.substr(0, size);
}

std::vector<std::string_view> DataFile::next_words() {
  while (const auto line = next_line()) {
    auto words = split(trim(line->substr(0, line->find('#'))), " \t");
    if (!words.empty()) return words;
  }
  return {};
}

uint64_t DataFile::integer(std::string_view word, std::string_view what, uint64_t min, uint64_t max) const {
  const auto value = parse_scaled(word, 1);
  if (!value || *value < min)
    fail("{} is {}.\nWrite a whole number from {} to {}.", what, quoted_text(word), min, max);
  if (*value > max) fail("{} is {}, but the limit is {}.\nLower it.", what, word, max);
  return *value;
}

}  // namespace slowlight
