#include "experiment/formats/data_file.hpp"

#include "experiment/limits.hpp"
#include "experiment/text.hpp"

namespace slowlight {

DataFile::DataFile(const Path& file, std::string text) : name_(file.string()) {
  // A no-break space, as text that was pasted from a page has, becomes a plain one.
  size_t size = std::min(text.find('\xc2'), text.size());
  for (size_t i = size; i < text.size(); ++i) {
    const bool no_break = text[i] == '\xc2' && text[i + 1] == '\xa0';
    text[size++] = no_break ? ' ' : text[i];
    i += no_break;
  }
  text.resize(size);
  whole_ = std::make_shared<const std::string>(std::move(text));
  text_ = *whole_;
}

std::vector<DataFile> DataFile::cut_rest(size_t bytes_min) {
  std::vector<DataFile> parts{*this};
  try {
    while (next_line(true)) {
      ++parts.back().lines_;
      if (position_ - parts.back().position_ < bytes_min) continue;
      parts.back().text_ = text_.substr(0, position_);
      parts.push_back(*this);
    }
  } catch (const InputError&) {  // The last part's reader meets it too, unless it finds an earlier one.
  }
  return parts;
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
  const std::string_view plain = rest.substr(0, rest.find('\n'));
  size_t size = std::min(plain.find('"'), plain.size());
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
