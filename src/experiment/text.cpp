#include "experiment/text.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <zlib.h>

#include <array>
#include <memory>

#include "base/error.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

// Also takes a pipe, whose size is not known beforehand. `read_block` is like read().
Bytes read_at_most(const Path& file, uint64_t bytes_max, const auto& read_block) {
  const auto too_large = [&] {
    return InputError("{} is larger than the limit of {}.\nCheck that it is the right file.", file.string(),
                      format_bytes(bytes_max));
  };
  std::error_code no_size;
  const auto size = std::filesystem::file_size(file, no_size);
  if (!no_size && size > bytes_max) throw too_large();
  const Fd fd(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  Bytes bytes;
  if (!no_size) bytes.reserve(size);
  std::array<char, 65536> block{};
  ssize_t count = -1;
  while (fd && (count = read_block(fd.get(), block.data(), block.size())) > 0) {
    if (bytes.append(block.data(), count).size() > bytes_max) throw too_large();
  }
  if (count < 0) {
    throw InputError("cannot read {}: {}.\nCheck the path.", file.string(),
                     std::generic_category().message(errno));
  }
  return bytes;
}

// What Windows tools call "Unicode". Empty if it is malformed.
std::string from_utf16(ByteView bytes) {
  const size_t high = bytes.starts_with("\xfe\xff") ? 0 : 1;
  std::u16string units;
  for (size_t i = 2; i + 1 < bytes.size(); i += 2) {
    units += static_cast<char16_t>(static_cast<uint8_t>(bytes[i + high]) << 8 |
                                   static_cast<uint8_t>(bytes[i + 1 - high]));
  }
  try {
    return Path(units).string();
  } catch (const std::filesystem::filesystem_error&) {
    return {};
  }
}

}  // namespace

Bytes read_unzipped(const Path& file, uint64_t bytes_max) {
  std::unique_ptr<gzFile_s, int (*)(gzFile)> stream(nullptr, gzclose);
  return read_at_most(file, bytes_max, [&](int fd, char* block, size_t size) {
    if (!stream) stream.reset(gzdopen(fcntl(fd, F_DUPFD_CLOEXEC, 0), "rb"));
    const int count = gzread(stream.get(), block, size);
    int error = Z_OK;
    gzerror(stream.get(), &error);
    if (error != Z_OK && error != Z_ERRNO)
      throw InputError("{} is a damaged or incomplete gzip file.\nCopy it again.", file.string());
    return count;
  });
}

std::string read_text(const Path& file, uint64_t bytes_max) {
  std::string text = read_at_most(file, bytes_max, read);
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) text = from_utf16(text);
  if (text.starts_with("\ufeff")) text.erase(0, 3);
  if (text.find('\0') != text.npos) {
    throw InputError("{} is not a text file.\nSave it as plain text or CSV, in UTF-8.", file.string());
  }
  size_t size = std::min(text.find('\r'), text.size());
  for (size_t i = size; i < text.size(); ++i) {
    if (text[i] != '\r' || text[i + 1] != '\n') text[size++] = text[i] == '\r' ? '\n' : text[i];
  }
  text.resize(size);
  return text;
}

std::string lower_case(std::string_view text) {
  std::string lower(text);
  for (char& c : lower) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  return lower;
}

std::vector<std::string_view> split(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> pieces;
  for (size_t start = 0; (start = text.find_first_not_of(separators, start)) != text.npos;) {
    pieces.push_back(text.substr(start, text.find_first_of(separators, start) - start));
    start += pieces.back().size();
  }
  return pieces;
}

std::string quoted_text(std::string_view text) {
  constexpr size_t kShownBytes = 100;
  return fmt::format("{:?}{}", text.substr(0, kShownBytes), text.size() > kShownBytes ? "..." : "");
}

}  // namespace slowlight
